package io.blipdb.sql.session.lock;

import io.blipdb.replication.RowKey;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.sql.catalog.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A lock of LOCK TABLES or of a pending change, for which a statement has to wait.
 *
 * @param catalogKey the record that changes when the lock is released
 * @param ownedTable the table if the holder may go on to change its keys, and otherwise null
 */
public record ExcludingLock(RowKey catalogKey, @Nullable Table ownedTable) {
    /** Throws the exception that moves the snapshot of {@code transaction} past the acquisition or release of this lock. */
    public void advanceSnapshot(Transaction transaction) {
        transaction.requireCurrent(catalogKey.bytes());
        throw new TransactionException(
                TransactionException.Reason.CONFLICT, "The snapshot cannot move past a table lock");
    }

    /** Releases what the waiting statement of {@code transaction} was granted, since the holder may need it. */
    public void releaseUnconfirmedLocks(Transaction transaction) {
        transaction
                .getStatementControl()
                .releaseUnconfirmedLocks(ownedTable == null ? List.of() : ownedTable.listKeyspaceIds());
    }

    /** Returns whether the holder may wait for a lock of {@code transaction}. Deadlock detection cannot see that cycle. */
    public boolean mayWaitFor(Transaction transaction) {
        return ownedTable != null
                && ownedTable.listKeyspaceIds().stream().anyMatch(transaction.getLockOwnership()::holdsLockInKeyspace);
    }
}
