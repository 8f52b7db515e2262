package io.blipdb.sql.session;

/** The steps of a statement. Each may end with one wait. Only {@link RestartPolicy} departs from {@link #getNext}. */
enum StatementStep {
    PLAN("waiting for MAX_CONCURRENT_STATEMENTS"),
    COMMIT_PREVIOUS("waiting for commit"),
    CONFIRM_ACCOUNT("waiting for read barrier"),
    BEGIN("waiting for read barrier"),
    PREFETCH_LOCKS("waiting for row lock"),
    EXECUTE(""),
    VALIDATE("waiting for row lock"),
    COMMIT("waiting for commit"),
    REPLY(""),

    // The steps that lead back into the pipeline.
    REFRESH_CATALOG("waiting for read barrier"),
    AWAIT_RESTART("waiting for row lock"),
    RESTART("");

    private final String waitDescription;

    StatementStep(String waitDescription) {
        this.waitDescription = waitDescription;
    }

    /** Returns the state of the process list during the step's wait. */
    String getWaitDescription() {
        return waitDescription;
    }

    /** Returns whether the step reads the store, and so may need a worker. */
    boolean mayBlock() {
        return this == PLAN || this == PREFETCH_LOCKS || this == EXECUTE || this == VALIDATE;
    }

    StatementStep getNext() {
        return switch (this) {
            case REFRESH_CATALOG -> PLAN;
            case PLAN -> COMMIT_PREVIOUS;
            case COMMIT_PREVIOUS -> CONFIRM_ACCOUNT;
            case CONFIRM_ACCOUNT -> BEGIN;
            case AWAIT_RESTART -> RESTART;
            case BEGIN -> PREFETCH_LOCKS;
            case PREFETCH_LOCKS, RESTART -> EXECUTE;
            case EXECUTE -> VALIDATE;
            case VALIDATE -> COMMIT;
            case COMMIT, REPLY -> REPLY;
        };
    }
}
