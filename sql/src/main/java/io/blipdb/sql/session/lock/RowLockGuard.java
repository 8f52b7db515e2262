package io.blipdb.sql.session.lock;

import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Makes one statement that locks tables wait for their row locks, whose holders may have acted outside the database. It
 * keeps its position in the queues for the whole wait, so that later transactions cannot starve it.
 */
final class RowLockGuard {
    private final TransactionManager manager;
    private final boolean isGlobal;
    private final LockWaitTimer timer;

    /** The keyspaces that the latest attempt has locked. */
    private Map<Integer, LockMode> modesByKeyspaceId = Map.of();

    /** With {@code isGlobal} it takes the global lock instead of locks on the tables. */
    RowLockGuard(TransactionManager manager, boolean isGlobal, LockWaitTimer timer) {
        this.manager = manager;
        this.isGlobal = isGlobal;
        this.timer = timer;
    }

    /**
     * Runs {@code committer} while no row lock conflicts with {@code uses}. Returns false if the statement has to try again,
     * and throws error 1205 after the timeout.
     */
    boolean runAfterRowLocks(List<TableUse> uses, Catalog catalog, BooleanSupplier committer) {
        if (timer.isExtendedByFault()) {
            return false;
        }
        modesByKeyspaceId = chooseLocks(uses, catalog);
        try (Transaction guard = manager.begin(IsolationLevel.READ_COMMITTED, Runnable::run)) {
            LockWaitTimer.disableRowLockTimeout(guard);
            BlockingTransactions.executeStatement(guard, step -> awaitStep(guard, step), _ -> {
                if (isGlobal) {
                    guard.lockGlobally();
                } else {
                    modesByKeyspaceId.forEach(guard::lockKeyspace);
                }
                return true;
            });
            return committer.getAsBoolean();
        } catch (TransactionException failure) {
            return switch (failure.getReason()) {
                case LOCK_WAIT_TIMEOUT, DEADLOCK, LOCK_LOST, CONFLICT -> false;
                default -> throw failure;
            };
        }
    }

    /**
     * Returns whether the running attempt has the locks for {@code uses} in {@code catalog}. A table may have been copied,
     * truncated or renamed while it waited.
     */
    boolean coversUses(List<TableUse> uses, Catalog catalog) {
        return isGlobal
                || modesByKeyspaceId
                        .entrySet()
                        .containsAll(chooseLocks(uses, catalog).entrySet());
    }

    /** The holder of a WRITE lock may change the table's keys, for which it needs the secondary indexes too. */
    private static Map<Integer, LockMode> chooseLocks(List<TableUse> uses, Catalog catalog) {
        Map<Integer, LockMode> modes = new HashMap<>();
        for (TableUse use : uses) {
            Table table = catalog.getTable(use.table());
            if (use.exclusive()) {
                table.listKeyspaceIds().forEach(keyspaceId -> modes.put(keyspaceId, LockMode.EXCLUSIVE));
            } else {
                modes.putIfAbsent(table.getPrimaryIndex().keyspaceId(), LockMode.SHARED);
            }
        }
        return modes;
    }

    /** Later writers queue behind {@code guard}, so a fault must not keep it queued beyond the timeout. */
    private void awaitStep(Transaction guard, CompletableFuture<?> step) {
        if (!timer.tryAwaitStep(guard, step, timer::isExtendedByFault)) {
            throw new TransactionException(
                    TransactionException.Reason.LOCK_WAIT_TIMEOUT, "A node's fault prolongs the wait for row locks");
        }
    }
}
