package io.blipdb.program;

/** Which CONTINUE handlers may take an error. An EXIT handler may take any. */
public enum Resumability {
    ANY_HANDLER,
    /** Only one that names the error's number or SQL state. */
    SPECIFIC_HANDLER,
    NO_HANDLER;

    boolean permitsFilter(ConditionFilter filter) {
        return this == ANY_HANDLER || (this == SPECIFIC_HANDLER && !(filter instanceof ConditionFilter.Category));
    }
}
