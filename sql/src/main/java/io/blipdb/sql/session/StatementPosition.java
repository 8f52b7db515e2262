package io.blipdb.sql.session;

/** How a statement relates to its transaction. */
enum StatementPosition {
    /** It uses no transaction, or has not begun. */
    NONE,
    /** It takes the snapshot of a transaction that outlasts it. */
    FIRST,
    LATER,
    /** It is the whole transaction, so executing it again loses nothing. */
    ONLY,
    /** Like ONLY, without a read barrier, so that only a commit with writes proves its result. */
    SPECULATIVE;

    boolean ownsTransaction() {
        return this == ONLY || this == SPECULATIVE;
    }

    boolean takesFirstSnapshot() {
        return this == FIRST || ownsTransaction();
    }
}
