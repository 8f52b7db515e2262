package io.blipdb.sql.session.digest;

/**
 * Whether a replay has lately found that statements of one shape had told their client something outdated. Such a shape
 * takes stronger locks. Thread-safe, but concurrent executions may be counted as one.
 */
public final class ConflictHistory {
    /** Bounds the cost of one conflict for a frequent statement, and keeps a rare one protected for long. */
    private static final int CONTENDED_EXECUTION_COUNT = 10_000;

    private volatile int remainingExecutionCount;

    public void recordMismatch() {
        remainingExecutionCount = CONTENDED_EXECUTION_COUNT;
    }

    /** Records a wait or a changed row, which shows that the stronger locks are still needed. */
    public void recordRestart() {
        if (remainingExecutionCount > 0) {
            recordMismatch();
        }
    }

    /** Counts an execution, and returns whether it is contended. */
    public boolean beginExecution() {
        int count = remainingExecutionCount;
        if (count > 0) {
            remainingExecutionCount = count - 1;
        }
        return count > 0;
    }
}
