package io.blipdb.sql.parser.tree;

/** The scope that a statement names for a system variable, a status variable or transaction characteristics. */
public enum VariableScope {
    UNSPECIFIED,
    SESSION,
    GLOBAL,
    /** Only in SET. */
    PERSIST
}
