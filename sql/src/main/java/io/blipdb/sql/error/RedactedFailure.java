package io.blipdb.sql.error;

/** A copy of a failure for a log, without its messages, which may quote a statement or a row. */
public final class RedactedFailure extends Exception {
    private static final long serialVersionUID = 1;
    private static final int MAX_CAUSE_COUNT = 8;

    public RedactedFailure(Throwable failure) {
        this(failure, MAX_CAUSE_COUNT);
    }

    private RedactedFailure(Throwable failure, int maxCauseCount) {
        super(
                failure.getClass().getName() + (failure instanceof SqlException error ? " " + error.getCode() : ""),
                failure.getCause() == null || maxCauseCount == 0
                        ? null
                        : new RedactedFailure(failure.getCause(), maxCauseCount - 1));
        setStackTrace(failure.getStackTrace());
    }
}
