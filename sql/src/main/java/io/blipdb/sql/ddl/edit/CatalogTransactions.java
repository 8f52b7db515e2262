package io.blipdb.sql.ddl.edit;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSet;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.HeapBudget;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Savepoint;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.error.StepCounter;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Executes changes of the catalog. Thread-safe.
 *
 * @param interruptCheck throws to cancel an edit whose commit has not started
 * @param lockWaitTimeout how long an edit waits for another edit or a row lock
 */
public record CatalogTransactions(
        TransactionManager manager, CatalogCache cache, Runnable interruptCheck, Duration lockWaitTimeout) {
    /** Every member holds the whole catalog in its heap, both encoded and decoded. */
    private static final int HEAP_BYTES_PER_CATALOG_BYTE = 3;

    /** An edit that waits for a row lock blocks all other edits, so a longer wait continues in short attempts. */
    private static final Duration FIRST_ATTEMPT_TIMEOUT = Duration.ofSeconds(50);

    private static final Duration LATER_ATTEMPT_TIMEOUT = Duration.ofSeconds(1);

    private static final ImmutableSet<TransactionException.Reason> LOCK_FAILURES = ImmutableSet.of(
            TransactionException.Reason.LOCK_WAIT_TIMEOUT,
            TransactionException.Reason.DEADLOCK,
            TransactionException.Reason.LOCK_LOST);

    public CatalogTransactions(TransactionManager manager, CatalogCache cache) {
        this(manager, cache, () -> {}, FIRST_ATTEMPT_TIMEOUT);
    }

    public CatalogTransactions withInterruptCheck(Runnable check) {
        return new CatalogTransactions(manager, cache, check, lockWaitTimeout);
    }

    public CatalogTransactions withLockWaitTimeout(Duration timeout) {
        return new CatalogTransactions(manager, cache, interruptCheck, timeout);
    }

    public CatalogTransactions withDefaultLockWaitTimeout() {
        return withLockWaitTimeout(FIRST_ATTEMPT_TIMEOUT);
    }

    /**
     * Executes {@code body} on the current catalog and commits its changes. It is repeated after a conflict.
     *
     * @throws PendingChangeException if it affects a table that has a pending change
     * @throws LockedRowsException if it does not get its table locks
     */
    public <T> T executeEdit(Function<CatalogEditor, T> body) {
        return executeTransaction(editor -> applyEdit(editor, body));
    }

    /**
     * Checks {@code body} like {@link #executeEdit}, but commits only its allocation of ids, and the writes that {@code
     * preparation} makes for its result.
     */
    public <T> T prepareEdit(Function<CatalogEditor, T> body, BiConsumer<CatalogEditor, T> preparation) {
        return executeTransaction(editor -> {
            Transaction transaction = editor.getTransaction();
            Savepoint savepoint = transaction.createSavepoint();
            T result = applyEdit(editor, body);
            boolean changesCatalog = transaction.hasWrites();
            transaction.rollbackTo(savepoint);
            if (changesCatalog) {
                editor.writeNextId();
                preparation.accept(editor, result);
            }
            return result;
        });
    }

    /**
     * Commits {@code rowWriter} and {@code edit} as one transaction, and returns the result of the former. The edit is a
     * later statement on a new snapshot, so a long write neither blocks other edits nor conflicts with them. It gets that
     * result. Each attempt increments {@code attemptCount}. From the second on, the write excludes other edits and new
     * table locks, so that they cannot make it fail again.
     */
    public <T> T executeWriteAndEdit(
            AtomicInteger attemptCount, Function<Transaction, T> rowWriter, BiFunction<CatalogEditor, T, ?> edit) {
        return BlockingTransactions.executeStatements(manager, IsolationLevel.READ_COMMITTED, transaction -> {
            if (attemptCount.incrementAndGet() > 1) {
                transaction.getStatementControl().updateLockPolicy(policy -> policy.withKind(StatementKind.QUERY));
                executeStatement(transaction, this::createEditor);
            }
            transaction.getStatementControl().updateLockPolicy(policy -> policy.withKind(StatementKind.APPEND));
            T result = executeStatement(transaction, rowWriter);
            transaction.getStatementControl().updateLockPolicy(policy -> policy.withKind(StatementKind.QUERY));
            transaction
                    .getStatementControl()
                    .updateLockPolicy(
                            policy -> policy.withWaitTimeout(Comparators.min(lockWaitTimeout, FIRST_ATTEMPT_TIMEOUT)));
            executeStatement(
                    transaction, _ -> applyEdit(createEditor(transaction), editor -> edit.apply(editor, result)));
            return result;
        });
    }

    private <T> T executeTransaction(Function<CatalogEditor, T> body) {
        Duration remainingTime = lockWaitTimeout;
        Stopwatch realTime = Stopwatch.createStarted();
        Set<Integer> lockedKeyspaceIds = new HashSet<>();
        for (Duration limit = FIRST_ATTEMPT_TIMEOUT; ; limit = LATER_ATTEMPT_TIMEOUT) {
            Duration timeout = Comparators.min(remainingTime, limit);
            Stopwatch attemptTime = Stopwatch.createStarted(manager.getLockWaitTicker());
            try {
                return BlockingTransactions.executeStatements(manager, IsolationLevel.SERIALIZABLE, transaction -> {
                    transaction.getStatementControl().updateLockPolicy(policy -> policy.withWaitTimeout(timeout));
                    return executeEditStatement(transaction, body, lockedKeyspaceIds);
                });
            } catch (TransactionException failure) {
                throwIfTableLockFailed(failure, lockedKeyspaceIds);
                remainingTime = remainingTime.minus(Comparators.min(timeout, attemptTime.elapsed()));
                if (failure.getReason() != TransactionException.Reason.LOCK_WAIT_TIMEOUT) {
                    throw failure;
                }
                if (realTime.elapsed().compareTo(lockWaitTimeout) >= 0) {
                    remainingTime = awaitFaultEnd(remainingTime);
                }
                if (!remainingTime.isPositive()) {
                    throw failure;
                }
            }
        }
    }

    /** An attempt blocks other edits and writers, which a node's fault must not prolong. Returns the rest of {@code timeout}. */
    private Duration awaitFaultEnd(Duration timeout) {
        Stopwatch waitTime = Stopwatch.createStarted(manager.getLockWaitTicker());
        while (waitTime.elapsed().compareTo(timeout) < 0 && manager.hasImpairedNode()) {
            interruptCheck.run();
            Uninterruptibles.sleepUninterruptibly(RowLockWait.POLL_INTERVAL);
        }
        return timeout.minus(waitTime.elapsed());
    }

    /** Adds the keyspaces that {@code body} locks to {@code lockedKeyspaceIds}. */
    private <T> T executeEditStatement(
            Transaction transaction, Function<CatalogEditor, T> body, Set<Integer> lockedKeyspaceIds) {
        try {
            return executeStatement(transaction, _ -> {
                CatalogEditor editor = createEditor(transaction);
                T result = body.apply(editor);
                lockedKeyspaceIds.addAll(editor.getLockedKeyspaceIds());
                return result;
            });
        } catch (TransactionException failure) {
            // The caller would repeat it at once after a deadlock, and so delay the table's writers again.
            throwIfTableLockFailed(failure, lockedKeyspaceIds);
            throw failure;
        }
    }

    private static void throwIfTableLockFailed(TransactionException failure, Set<Integer> lockedKeyspaceIds) {
        if (!lockedKeyspaceIds.isEmpty() && LOCK_FAILURES.contains(failure.getReason())) {
            throw new LockedRowsException(lockedKeyspaceIds);
        }
    }

    private <T> T executeStatement(Transaction transaction, Function<Transaction, T> body) {
        return BlockingTransactions.executeStatement(
                transaction, future -> BlockingTransactions.awaitInterruptibly(future, interruptCheck), body);
    }

    private CatalogEditor createEditor(Transaction transaction) {
        return new CatalogEditor(transaction, cache.getCatalog(transaction), manager);
    }

    private <T> T applyEdit(CatalogEditor editor, Function<CatalogEditor, T> body) {
        T result = StepCounter.callWithChecks(interruptCheck, () -> body.apply(editor));
        editor.writeChanges();
        editor.checkGrowth(
                new HeapBudget(manager.getSmallestHeapBytes()).getCatalogBytes() / HEAP_BYTES_PER_CATALOG_BYTE);
        return result;
    }
}
