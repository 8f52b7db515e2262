package io.blipdb.sql.session;

import io.blipdb.replication.StatementControl;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.error.ErrorCode;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Releases the snapshot of a session's transaction if writes wait for the disk space that it retains. The transaction's next
 * read is then a conflict, which a replay resolves unless an earlier result has changed. It runs on the session's event loop.
 */
final class SnapshotExpiry {
    /** No other interruption has this code. It rolls the transaction back. */
    static final ErrorCode INTERRUPTION_REASON = ErrorCode.LOCK_DEADLOCK;

    private static final Logger LOG = LoggerFactory.getLogger(SnapshotExpiry.class);

    /** A short transaction ends by itself between two checks. */
    private static final int EXPIRY_CHECK_COUNT = 2;

    /** A statement on a worker may be reading the snapshot, so it must end first. */
    private static final int INTERRUPTION_CHECK_COUNT = 6;

    private final Session session;

    /** The consecutive checks that have found the snapshot to block writes. */
    private int checkCount;

    SnapshotExpiry(Session session) {
        this.session = session;
    }

    /** Must be called once a second, with the current {@code execution}. */
    void checkSnapshot(@Nullable StatementExecution execution) {
        checkCount = findBlockingSnapshot() == null ? 0 : checkCount + 1;
        if (execution == null || !execution.isOnWorker()) {
            expireIfDue();
        } else if (checkCount >= INTERRUPTION_CHECK_COUNT) {
            execution.interrupt(INTERRUPTION_REASON);
        }
    }

    /** No worker may be executing a statement of the session. */
    void expireIfDue() {
        StatementControl control = checkCount < EXPIRY_CHECK_COUNT ? null : findBlockingSnapshot();
        if (control != null) {
            LOG.warn(
                    "Releasing the snapshot of connection {}, because writes wait for its disk space", session.getId());
            control.expireSnapshot();
            checkCount = 0;
        }
    }

    private @Nullable StatementControl findBlockingSnapshot() {
        if (!session.getEngine().getTransactionManager().needsSnapshotExpiry()) {
            return null;
        }
        Transaction transaction = session.getState().getTransaction().findTransaction();
        return transaction != null && transaction.getStatementControl().retainsReplacedData()
                ? transaction.getStatementControl()
                : null;
    }
}
