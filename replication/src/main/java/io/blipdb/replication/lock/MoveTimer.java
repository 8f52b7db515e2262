package io.blipdb.replication.lock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides when the router of a lock's holder has had enough time to move it. A move needs the log, so the timer's clock
 * advances only while entries are applied, and stands still during an election. The monitor of the {@link LockManager}
 * guards it.
 */
final class MoveTimer {
    /** Covers a router's suspicion and its first entry in the log. Waiters pay it only if the move fails. */
    private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

    /** Bounds the extensions, which the moves of unrelated sessions also cause. */
    private static final long MAX_EXTENDED_TIMEOUT_NANOS = MILLISECONDS.toNanos(2000);

    /** The clock counts this much of a longer interval without progress. */
    private static final long MAX_STEP_NANOS = MILLISECONDS.toNanos(25);

    private long logTimeNanos;
    private long lastProgressNanos;
    private long lastSeqno;
    private long lastMoveLogTimeNanos;
    private volatile boolean hasNewMove;

    MoveTimer(long nowNanos) {
        lastProgressNanos = nowNanos;
    }

    long getLogTimeNanos() {
        return logTimeNanos;
    }

    /** Records that a fence or a takeover was applied, which restarts the timeout. Thread-safe. */
    void recordMove() {
        hasNewMove = true;
    }

    void recordProgress(long nowNanos, long appliedSeqno) {
        if (appliedSeqno == lastSeqno) {
            return;
        }
        logTimeNanos += Math.min(nowNanos - lastProgressNanos, MAX_STEP_NANOS);
        lastProgressNanos = nowNanos;
        lastSeqno = appliedSeqno;
        if (hasNewMove) {
            hasNewMove = false;
            lastMoveLogTimeNanos = logTimeNanos;
        }
    }

    /** {@code startLogTimeNanos} is an earlier result of {@link #getLogTimeNanos}. */
    boolean hasExpired(long startLogTimeNanos) {
        return logTimeNanos - Math.max(startLogTimeNanos, lastMoveLogTimeNanos) >= TIMEOUT_NANOS
                || logTimeNanos - startLogTimeNanos >= MAX_EXTENDED_TIMEOUT_NANOS;
    }
}
