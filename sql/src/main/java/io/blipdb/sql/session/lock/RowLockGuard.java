package io.blipdb.sql.session.lock;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Makes one statement that locks tables wait for their row locks, whose holders may have acted outside the database. It
 * keeps its position in the queues for the whole wait, so that later transactions cannot starve it.
 */
final class RowLockGuard {
    private final TransactionManager manager;
    private final boolean isGlobal;
    private final Duration timeout;
    private final Consumer<Duration> sleeper;
    private final Stopwatch stopwatch = Stopwatch.createStarted();

    /** The keyspaces that the latest attempt has locked. */
    private Map<Integer, LockMode> modesByKeyspaceId = Map.of();

    /**
     * @param isGlobal whether it takes the global lock instead of locks on the tables
     * @param sleeper throws if the statement is interrupted
     */
    RowLockGuard(TransactionManager manager, boolean isGlobal, Duration timeout, Consumer<Duration> sleeper) {
        this.manager = manager;
        this.isGlobal = isGlobal;
        this.timeout = timeout;
        this.sleeper = sleeper;
    }

    Duration getRemainingTime() {
        return Comparators.max(timeout.minus(stopwatch.elapsed()), Duration.ZERO);
    }

    /**
     * Runs {@code committer} while no row lock conflicts with {@code uses}. Returns false if the statement has to try again,
     * and throws error 1205 after the timeout.
     */
    boolean runAfterRowLocks(List<TableUse> uses, Catalog catalog, BooleanSupplier committer) {
        modesByKeyspaceId = chooseLocks(uses, catalog);
        boolean hasLocks = false;
        try (Transaction guard = manager.begin(IsolationLevel.READ_COMMITTED, Runnable::run)) {
            guard.getStatementControl().updateLockPolicy(policy -> policy.withWaitTimeout(getRemainingTime()));
            BlockingTransactions.executeStatement(
                    guard,
                    future -> BlockingTransactions.awaitInterruptibly(future, () -> sleeper.accept(Duration.ZERO)),
                    _ -> {
                        if (isGlobal) {
                            guard.lockGlobally();
                        } else {
                            modesByKeyspaceId.forEach(guard::lockKeyspace);
                        }
                        return true;
                    });
            hasLocks = true;
            return committer.getAsBoolean();
        } catch (TransactionException failure) {
            if (failure.getReason() == TransactionException.Reason.LOCK_WAIT_TIMEOUT && !hasLocks) {
                throw new SqlException(ErrorCode.LOCK_WAIT_TIMEOUT);
            }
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
}
