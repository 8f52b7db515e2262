package io.blipdb.sql.session;

import io.blipdb.replication.TransactionManager;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a session's request is still on a worker although the node has left the primary component. A worker that
 * is blocked on a hung disk cannot be interrupted, so the event loop has to answer the client without it.
 */
final class WorkerWatchdog {
    /** The second check comes at least a second after the first, which a request that is not blocked seldom needs. */
    private static final int TIMEOUT_CHECK_COUNT = 2;

    private final TransactionManager transactionManager;
    private @Nullable Runnable timeoutHandler;
    private int nonPrimaryCheckCount;

    WorkerWatchdog(TransactionManager transactionManager) {
        this.transactionManager = transactionManager;
    }

    void start(Runnable newTimeoutHandler) {
        timeoutHandler = newTimeoutHandler;
        nonPrimaryCheckCount = 0;
    }

    void stop() {
        timeoutHandler = null;
    }

    void checkTimeout() {
        if (timeoutHandler == null || transactionManager.isPrimary()) {
            nonPrimaryCheckCount = 0;
        } else if (++nonPrimaryCheckCount == TIMEOUT_CHECK_COUNT) {
            timeoutHandler.run();
        }
    }
}
