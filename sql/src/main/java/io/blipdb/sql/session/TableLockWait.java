package io.blipdb.sql.session;

import com.google.common.base.Stopwatch;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.lock.ExcludingLock;
import io.blipdb.sql.session.lock.TableLocks;
import io.blipdb.sql.session.lock.TableUse;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.variable.SystemVariable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds back one statement while another session's LOCK TABLES or schema change excludes it, for at most {@code lock_wait_timeout}. */
final class TableLockWait {
    private final Session session;
    private final boolean isReplay;
    private @Nullable Stopwatch stopwatch;

    TableLockWait(Session session, boolean isReplay) {
        this.isReplay = isReplay;
        this.session = session;
    }

    /** Returns if {@code plan} may execute now, and otherwise throws the exception that repeats or fails it. */
    void checkStatement(Plan plan, Transaction transaction, Catalog latestCatalog) {
        TableLocks locks = session.getTableLocks();
        Catalog snapshotCatalog = session.getEngine().getLocalCatalog().getAtSnapshot(transaction);
        for (TableUse use : plan.tableUses()) {
            locks.checkTableIsLocked(use);
            ExcludingLock snapshotLock = locks.findExcludingLock(snapshotCatalog, use);
            boolean mayWait = snapshotLock != null
                    || (!transaction.hasWrites()
                            && !transaction.getLockOwnership().holdsAcknowledgedLocks());
            ExcludingLock laterLock = mayWait ? null : locks.findExcludingLock(latestCatalog, use);
            if (laterLock != null
                    && (!keepsSnapshot(plan, transaction)
                            || transaction.getStatementControl().isFenced())) {
                // A writer from before the lock may hold row locks that the holder needs. If so, this fails it.
                laterLock.advanceSnapshot(transaction);
            }
            if (isExcluded(latestCatalog, use)) {
                ExcludingLock lock = locks.findExcludingLock(latestCatalog, use);
                if (isReplay) {
                    transaction.getStatementControl().releaseUnconfirmedLocks(List.of());
                } else if (lock != null) {
                    releaseLocksInLockedTables(latestCatalog, transaction);
                    lock.releaseUnconfirmedLocks(transaction);
                }
                if (lock != null) {
                    checkForDeadlock(lock, use.table(), transaction);
                }
                throw TableLocks.createWait();
            }
            // A pinned snapshot cannot move past the release. Row locks detect what the holder has changed.
            boolean passesReleasedLock = transaction.getStatementControl().isSnapshotPinned()
                    && (plan.changesData() || plan.hasLockingRead())
                    && latestCatalog.getVersion() > snapshotCatalog.getVersion();
            if (snapshotLock != null && !keepsSnapshot(plan, transaction) && !passesReleasedLock) {
                snapshotLock.advanceSnapshot(transaction);
            }
        }
    }

    /** Returns whether the statement has to wait for a lock in {@code catalog}, or throws if it has waited too long. */
    boolean isExcluded(Catalog catalog, TableUse use) {
        if (session.getTableLocks().findExcludingLock(catalog, use) == null) {
            return false;
        }
        if (!session.getEngine().getTransactionManager().isPrimary()) {
            throw Failures.createNotPrimaryError();
        }
        if (isReplay) {
            releaseReplayLocks(catalog, use);
        }
        if (stopwatch == null) {
            stopwatch = Stopwatch.createStarted(
                    session.getEngine().getTransactionManager().getLockWaitTicker());
        }
        if (stopwatch.elapsed().toSeconds() >= session.getVariables().getInteger(SystemVariable.LOCK_WAIT_TIMEOUT)) {
            throw new SqlException(ErrorCode.LOCK_WAIT_TIMEOUT);
        }
        return true;
    }

    /**
     * The holder of a table lock may need rows in any of its tables, not only in the one for which the statement waits: a trigger,
     * a routine or a foreign key takes both sessions to further tables.
     */
    private void releaseLocksInLockedTables(Catalog catalog, Transaction transaction) {
        TableLocks locks = session.getTableLocks();
        // While a release is in flight, holdsLockInKeyspace returns false, so the list precedes the first release.
        List<Table> tables = catalog.getTables().stream()
                .filter(table ->
                        table.listKeyspaceIds().stream().anyMatch(transaction.getLockOwnership()::holdsLockInKeyspace))
                .toList();
        for (Table table : tables) {
            QualifiedName name = table.getQualifiedName();
            ExcludingLock writeLock = locks.findExcludingLock(catalog, new TableUse(name, false, true));
            if (writeLock != null) {
                writeLock.releaseUnconfirmedLocks(transaction);
                checkForDeadlock(writeLock, name, transaction);
            } else if (!locks.hasGlobalReadLock()
                    && locks.findExcludingLock(catalog, new TableUse(name, true, true)) != null) {
                transaction.getStatementControl().releaseUnconfirmedWriteLocks(table.listKeyspaceIds());
            }
        }
    }

    private static void checkForDeadlock(ExcludingLock lock, QualifiedName table, Transaction transaction) {
        if (lock.mayWaitFor(transaction)) {
            throw new TransactionException(
                    TransactionException.Reason.DEADLOCK,
                    "The transaction holds a row lock in the locked table " + table);
        }
    }

    /**
     * A replay keeps the row locks of its transaction, which the holder of a table lock may need. That holder has waited for all
     * of them but the weak ones that it overtook, so the replay gives those up.
     */
    private void releaseReplayLocks(Catalog catalog, TableUse use) {
        Transaction transaction = session.getState().getTransaction().findTransaction();
        if (transaction != null
                && !transaction.getLockOwnership().tryReleaseWeakLocks(TableLocks.listLockedKeyspaceIds(catalog))) {
            throw new TransactionException(
                    TransactionException.Reason.DEADLOCK,
                    "Table " + use.table() + " was locked during the transaction");
        }
    }

    /** As in MySQL, a plain read at REPEATABLE READ uses the snapshot of an earlier statement even after a wait. */
    private boolean keepsSnapshot(Plan plan, Transaction transaction) {
        return transaction.getIsolationLevel() == IsolationLevel.REPEATABLE_READ
                && !plan.changesData()
                && !plan.hasLockingRead()
                && !session.getState().getTransaction().isInFirstStatement();
    }
}
