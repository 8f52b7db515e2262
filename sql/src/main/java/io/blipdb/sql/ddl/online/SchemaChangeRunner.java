package io.blipdb.sql.ddl.online;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.MigrationFailure;
import io.blipdb.sql.catalog.Progress;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import io.blipdb.sql.catalog.TableLock;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.ddl.edit.CatalogPropagation;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.ddl.edit.LockedRowsException;
import io.blipdb.sql.ddl.edit.PendingChangeException;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.BudgetedContext;
import io.blipdb.sql.executor.MemoryAccount;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one group of pending changes to its end, a transaction at a time. Runners on several nodes are safe together, because
 * every batch certifies the {@link Progress} that it continues from.
 */
final class SchemaChangeRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(SchemaChangeRunner.class);
    private static final Duration DISCARD_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration WEAK_LOCK_TIMEOUT = Duration.ofSeconds(1);

    /** A batch is attempted this often, {@link #MEMORY_RETRY_DELAY} apart, while other statements hold memory that it may need. */
    private static final int MAX_MEMORY_ATTEMPT_COUNT = 10;

    private static final Duration MEMORY_RETRY_DELAY = Duration.ofSeconds(1);

    private final CatalogTransactions transactions;
    private final int groupId;
    private final BatchExecutor batchExecutor;
    private final BatchPacer pacer;
    private final PublicationWait publicationWait;
    private long committedBatchCount;
    private long visitedRowCount;
    private long pauseNanos;
    private int memoryFailureCount;

    SchemaChangeRunner(CatalogTransactions transactions, int groupId, LoadProbe loadProbe) {
        this.transactions = transactions;
        this.groupId = groupId;
        this.batchExecutor = new BatchExecutor(transactions.manager());
        this.pacer = new BatchPacer(loadProbe, Ticker.systemTicker());
        this.publicationWait = new PublicationWait(transactions);
    }

    /** Returns the number of rows that the last phase has visited, once this runner has seen its end. */
    long getVisitedRowCount() {
        return visitedRowCount;
    }

    /** Returns the number of batches that this runner has committed. */
    long getCommittedBatchCount() {
        return committedBatchCount;
    }

    /**
     * Pauses if the cluster is busy, and attempts the next transaction. Returns false once the change is published or
     * cancelled.
     */
    boolean executeStep() {
        return executeStep(() -> {});
    }

    /** Cancels the change if {@code interruptCheck} throws an {@link SqlException} before its publication commits. */
    boolean executeStep(Runnable interruptCheck) {
        try {
            if (commitBatch(interruptCheck) || !publicationWait.pollAttempt(this::commitEmptyBatch)) {
                return true;
            }
            publishChange(interruptCheck);
        } catch (LockedRowsException lockedRows) {
            publicationWait.recordFailure(lockedRows);
            return true;
        } catch (PendingChangeException _) {
            publicationWait.recordFailure(null);
            return true;
        } catch (TransactionException failure) {
            switch (failure.getReason()) {
                case NOT_PRIMARY, OUTCOME_UNKNOWN -> throw failure;
                case DISK_FULL ->
                    cancelChange(
                            SqlException.withMessage(ErrorCode.RECORD_FILE_FULL, requireNonNull(failure.getMessage())));
                case TOO_LARGE ->
                    cancelChange(
                            SqlException.withMessage(ErrorCode.TRANS_CACHE_FULL, requireNonNull(failure.getMessage())));
                case CONFLICT, DEADLOCK, LOCK_LOST, LOCK_WAIT_TIMEOUT, FENCED, LOCK_NOT_AVAILABLE, LOCK_TABLE_FULL ->
                    batchExecutor.recordConflict();
            }
            return true;
        } catch (SqlException error) {
            if (error.getCode() == ErrorCode.OUT_OF_SORTMEMORY
                    && MemoryAccount.STATEMENT_POOL.getAvailableBytes() < MemoryAccount.PROCESS_LIMIT_BYTES
                    && ++memoryFailureCount < MAX_MEMORY_ATTEMPT_COUNT) {
                pauseNanos = MEMORY_RETRY_DELAY.toNanos();
                return true;
            }
            cancelChange(error, interruptCheck);
        }
        return false;
    }

    /** Records that a node ran out of heap during the execution {@code executionId}. Repeating the call has no effect. */
    void recordOutOfMemory(long executionId) {
        transactions
                .manager()
                .executeBlocking(
                        transaction -> updateProgress(transaction, progress -> progress.afterOutOfMemory(executionId)));
    }

    /** Discards the target and its data, unless the change has ended already. */
    void cancelChange(SqlException error) {
        cancelChange(error, () -> {});
    }

    /**
     * Discarding the target is a catalog edit, which waits for other edits. The failure is therefore stored first. If {@code
     * interruptCheck} throws after a wait, {@link SchemaChangeRecovery} discards the target.
     */
    void cancelChange(SqlException error, Runnable interruptCheck) {
        transactions
                .manager()
                .executeBlocking(transaction -> updateProgress(transaction, progress -> progress.withFailure(error)));
        while (!tryDiscardTarget(error)) {
            try {
                interruptCheck.run();
            } catch (SqlException _) {
                return;
            }
        }
    }

    /** Shows the other nodes that the change has a runner. */
    private void commitEmptyBatch() {
        if (transactions
                .manager()
                .executeBlocking(transaction -> updateProgress(transaction, Progress::afterEmptyBatch))) {
            committedBatchCount +=
                    findChangingTables(transactions.cache().getLocalCatalog()).size();
        }
    }

    /** Updates the progress of each change of the group that has not failed. */
    private boolean updateProgress(Transaction transaction, UnaryOperator<Progress> update) {
        for (Table table : findChangingTables(transactions.cache().getCatalog(transaction))) {
            int changeId = requireNonNull(table.getPendingChange()).id();
            Progress progress = Progress.readFrom(transaction, changeId);
            if (progress != null && progress.failure() == null) {
                update.apply(progress).writeTo(transaction, changeId);
            }
        }
        return transaction.hasWrites();
    }

    private boolean tryDiscardTarget(SqlException error) {
        try {
            discardTarget(transactions.withLockWaitTimeout(DISCARD_TIMEOUT), error);
            return true;
        } catch (TransactionException failure) {
            if (failure.getReason() != TransactionException.Reason.LOCK_WAIT_TIMEOUT) {
                throw failure;
            }
            return false;
        }
    }

    private void discardTarget(CatalogTransactions editTransactions, SqlException error) {
        endChange(editTransactions, "cancelled with error " + error.getCode().getNumber(), (editor, table) -> {
            SchemaChange change = requireNonNull(table.getPendingChange());
            if (change.isMigration()) {
                TableMigration.recordFailure(editor, table, MigrationFailure.of(error, System.currentTimeMillis()));
                editor.getTransaction().delete(CatalogKeys.encodeProgressKey(change.id()));
            } else {
                editor.putTable(new Table(table.getDefinition().withPendingChange(null)));
                requireNonNull(Progress.readFrom(editor.getTransaction(), change.id()))
                        .withFailure(error)
                        .writeTo(editor.getTransaction(), change.id());
            }
        });
    }

    /** Returns false if no batch remains. */
    private boolean commitBatch(Runnable interruptCheck) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(pauseNanos));
        pauseNanos = 0;
        Stopwatch totalTime = Stopwatch.createStarted();
        Stopwatch executionTime = Stopwatch.createUnstarted();
        try (Transaction transaction = transactions.manager().begin(IsolationLevel.SERIALIZABLE, Runnable::run)) {
            transaction.getStatementControl().updateLockPolicy(policy -> policy.withKind(StatementKind.BACKGROUND));
            BlockingTransactions.awaitCompletion(
                    transaction.getStatementControl().beginStatement());
            executionTime.start();
            if (!BlockingTransactions.executeStatement(transaction, _ -> executeBatch(transaction, interruptCheck))) {
                return false;
            }
            executionTime.stop();
            BlockingTransactions.awaitCompletion(transaction.commit());
        }
        batchExecutor.recordCommit();
        memoryFailureCount = 0;
        committedBatchCount++;
        long elapsedNanos = totalTime.elapsed().toNanos();
        pauseNanos = pacer.recordBatch(
                elapsedNanos, elapsedNanos - executionTime.elapsed().toNanos());
        return true;
    }

    private boolean executeBatch(Transaction transaction, Runnable interruptCheck) {
        Catalog catalog = transactions.cache().getCatalog(transaction);
        for (Table table : findChangingTables(catalog)) {
            int changeId = requireNonNull(table.getPendingChange()).id();
            Progress progress = readProgressOrFail(transaction, changeId);
            if (progress != null && progress.phase() != Progress.Phase.PUBLISH) {
                transaction.requireUnchanged(table.getDescriptorKey());
                BudgetedContext.callWithOwnBudget(
                                () -> {
                                    interruptCheck.run();
                                    checkPending(changeId);
                                },
                                () -> batchExecutor.executeBatch(
                                        transaction, new ChangePlan(table, catalog), progress, pacer.getMaxRowCount()))
                        .writeTo(transaction, changeId);
                return true;
            }
            visitedRowCount = progress == null ? 0 : progress.rowCount();
        }
        return false;
    }

    /** Ends a long batch once its change has failed or ended on any node. */
    private void checkPending(int changeId) {
        try (Transaction snapshot = transactions.manager().beginLocalRead()) {
            readProgressOrFail(snapshot, changeId);
            if (findChangingTables(transactions.cache().getCatalog(snapshot)).isEmpty()) {
                throw new SqlException(ErrorCode.QUERY_INTERRUPTED);
            }
        }
    }

    /** Throws the failure that any runner has stored. */
    private static @Nullable Progress readProgressOrFail(Transaction transaction, int changeId) {
        Progress progress = Progress.readFrom(transaction, changeId);
        if (progress != null && progress.failure() != null) {
            throw progress.failure().toException();
        }
        return progress;
    }

    private void publishChange(Runnable interruptCheck) {
        boolean areIdsLocked = tryAwaitWeakLocks();
        endChange(
                transactions.withInterruptCheck(interruptCheck).withDefaultLockWaitTimeout(),
                "published",
                (editor, table) -> {
                    SchemaChange change = requireNonNull(table.getPendingChange());
                    readProgressOrFail(editor.getTransaction(), change.id());
                    if (change.isMigration()) {
                        SchemaChanges.lockChangedKeys(editor, table, new Table(change.target()));
                        // Its foreign keys are valid again only once all tables of the group are replaced.
                        editor.putTable(new Table(change.target()));
                    } else {
                        checkNewNameUnlocked(editor.getOriginalCatalog(), table, change);
                        TableDefinition target = areIdsLocked
                                ? change.target()
                                : SchemaChanges.preventLowering(editor.getTransaction(), table, change.target());
                        SchemaChanges.publishTarget(editor, table, new Table(target), change);
                    }
                    editor.getTransaction().delete(CatalogKeys.encodeProgressKey(change.id()));
                });
    }

    /**
     * A node that has applied a pending counter has requested the weak locks of its earlier ids, and awaits those of later ones.
     * Until then it may have ids of which no lock tells, so the counter must not be lowered.
     */
    private boolean tryAwaitWeakLocks() {
        Stopwatch stopwatch = Stopwatch.createStarted();
        return findChangingTables(transactions.cache().getLocalCatalog()).stream()
                        .noneMatch(SchemaChange::replacesCounter)
                || CatalogPropagation.tryAwaitMembers(transactions.manager(), interval -> {
                    Uninterruptibles.sleepUninterruptibly(interval);
                    return stopwatch.elapsed().compareTo(WEAK_LOCK_TIMEOUT) < 0;
                });
    }

    /** Another session may have locked the name since the change started, and still holds it after dropping its table. */
    private void checkNewNameUnlocked(Catalog catalog, Table table, SchemaChange change) {
        if (!change.newName().equals(table.getQualifiedName())
                && catalog.getTableLocks(change.newName()).stream()
                        .map(TableLock::holder)
                        .anyMatch(holder -> transactions.manager().isMemberInView(holder.memberId())
                                && !Objects.equals(change.connectionId(), holder.connectionId()))) {
            throw new PendingChangeException();
        }
    }

    private void endChange(
            CatalogTransactions editTransactions, String outcome, BiConsumer<CatalogEditor, Table> edit) {
        List<QualifiedName> endedNames = editTransactions.executeEdit(editor -> {
            List<Table> tables = findChangingTables(editor.getOriginalCatalog());
            for (Table table : tables) {
                editor.endPendingChange(table.getQualifiedName());
                edit.accept(editor, table);
            }
            return tables.stream().map(Table::getQualifiedName).toList();
        });
        if (!endedNames.isEmpty()) {
            LOGGER.info("Schema change {} was {}: {}", groupId, outcome, endedNames);
        }
    }

    private List<Table> findChangingTables(Catalog catalog) {
        return catalog.getChangingTables().stream()
                .filter(table -> requireNonNull(table.getPendingChange()).getGroupId() == groupId)
                .toList();
    }
}
