package io.blipdb.sql.session.lock;

import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.TableLock;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one session's LOCK TABLES, and its view of those of other sessions. They are catalog records, so
 * while no table is locked a statement checks one flag of the catalog that it has anyway.
 */
public final class TableLocks {
    /** The caller checks for KILL and its own timeout between attempts. */
    private static final Duration ROW_LOCK_TIMEOUT = Duration.ofSeconds(1);

    private final NamedLockService service;
    private final CatalogTransactions catalogs;
    private final SessionLocks rows;

    public TableLocks(
            NamedLockService service, CatalogTransactions catalogs, long connectionId, Runnable lockLossHandler) {
        this.service = service;
        this.catalogs = catalogs;
        rows = new SessionLocks(service, connectionId, lockLossHandler);
    }

    /** Acquires all of {@code uses} in one transaction, which rules out deadlocks. Returns false after {@code timeout}. */
    public boolean acquireLocks(List<TableUse> uses, Duration timeout, Consumer<Duration> sleeper) {
        List<String> rowNames = uses.stream().map(this::getRowName).distinct().toList();
        return rows.acquireLocks(
                rowNames,
                () -> service.tryAcquireLocks(rowNames, rows, rowWriter -> commitLocksAfterRowLocks(uses, rowWriter)),
                () -> areAvailable(uses, catalogs.cache().getLocalCatalog()),
                timeout,
                sleeper);
    }

    public boolean hasLocks() {
        return rows.hasLocks();
    }

    /** Releases all locks in the background. */
    public void abandonLocks() {
        rows.abandonLocks();
    }

    /** See {@link SessionLocks#checkLocksHeld}. */
    public void checkLocksHeld() {
        rows.checkLocksHeld();
    }

    /**
     * Returns the lock of another session in {@code catalog} that excludes {@code use}, or null. Throws error 1099 for an
     * exclusive use of a table that this session has locked only for reading.
     */
    public @Nullable TableLock findExcludingLock(Catalog catalog, TableUse use) {
        if (use.exclusive()
                && rows.holdsLock(getRowName(new TableUse(use.table(), false)))
                && !rows.holdsLock(getRowName(use))) {
            throw new SqlException(
                    ErrorCode.TABLE_NOT_LOCKED_FOR_WRITE, use.table().name());
        }
        return catalog.getTableLocks(use.table()).stream()
                .filter(lock -> (lock.exclusive() || use.exclusive())
                        && catalogs.manager().isMemberInView(lock.holder().memberId())
                        && !lock.holder().equals(service.createRecord(rows)))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether another session excludes one of {@code uses} at the snapshot of {@code transaction}. */
    public boolean isExcludedAt(Transaction transaction, List<TableUse> uses) {
        Catalog catalog = catalogs.cache().getCatalog(transaction);
        return uses.stream().anyMatch(use -> findExcludingLock(catalog, use) != null);
    }

    /** Returns the exception that repeats a statement a little later. */
    public static RestartStatementException createWait() {
        return new RestartStatementException(new CompletableFuture<Boolean>()
                .completeOnTimeout(true, SessionLocks.choosePollIntervalMillis(), TimeUnit.MILLISECONDS));
    }

    /** Throws the exception that moves the snapshot of {@code transaction} past the release of {@code lock}. */
    public void advanceSnapshot(Transaction transaction, TableLock lock) {
        service.refreshSnapshot(transaction, lock.getRowName());
        throw new TransactionException(
                TransactionException.Reason.CONFLICT,
                "The snapshot cannot move past the lock of table " + lock.lockName());
    }

    /** A transaction that has locked a row may have acted on it outside the database, so it has to finish first. */
    private boolean commitLocksAfterRowLocks(List<TableUse> uses, Consumer<Transaction> rowWriter) {
        Catalog catalog = catalogs.cache().getLocalCatalog();
        if (!areAvailable(uses, catalog)) {
            return false;
        }
        try (Transaction guard = catalogs.manager().begin(IsolationLevel.READ_COMMITTED, Runnable::run)) {
            guard.setLockWaitTimeout(ROW_LOCK_TIMEOUT);
            BlockingTransactions.executeStatement(guard, _ -> {
                for (TableUse use : uses) {
                    guard.lockKeyspace(
                            catalog.getTable(use.table()).getPrimaryIndex().keyspaceId(),
                            use.exclusive() ? LockMode.EXCLUSIVE : LockMode.SHARED);
                }
                return true;
            });
            return commitLocks(uses, rowWriter);
        } catch (TransactionException failure) {
            return switch (failure.getReason()) {
                case LOCK_WAIT_TIMEOUT, DEADLOCK, LOCK_LOST, CONFLICT -> false;
                default -> throw failure;
            };
        }
    }

    private boolean commitLocks(List<TableUse> uses, Consumer<Transaction> rowWriter) {
        return catalogs.executeEdit(editor -> {
            Catalog catalog = editor.getOriginalCatalog();
            if (!areAvailable(uses, catalog)) {
                return false;
            }
            uses.forEach(use -> editor.fenceWriters(catalog.getTable(use.table())));
            rowWriter.accept(editor.getTransaction());
            return true;
        });
    }

    /** A schema change in progress would replace its table under the lock. */
    private boolean areAvailable(List<TableUse> uses, Catalog catalog) {
        return uses.stream()
                .allMatch(use -> catalog.getTable(use.table()).getPendingChange() == null
                        && findExcludingLock(catalog, use) == null);
    }

    private String getRowName(TableUse use) {
        return new TableLock(TableLock.getLockName(use.table()), use.exclusive(), service.createRecord(rows))
                .getRowName();
    }
}
