package io.blipdb.sql.ddl.online;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.time.Duration;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one pending change to its end, a transaction at a time. Runners on several nodes are safe together, because
 * every batch certifies the {@link Progress} that it continues from.
 */
final class SchemaChangeRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(SchemaChangeRunner.class);

    private final CatalogTransactions transactions;
    private final int changeId;
    private final BatchExecutor batchExecutor;
    private final BatchPacer pacer;
    private long committedBatchCount;
    private long pauseNanos;

    SchemaChangeRunner(CatalogTransactions transactions, int changeId, LoadProbe loadProbe) {
        this.transactions = transactions;
        this.changeId = changeId;
        this.batchExecutor = new BatchExecutor(transactions.manager());
        this.pacer = new BatchPacer(loadProbe, Ticker.systemTicker());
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
        try {
            if (commitBatch()) {
                return true;
            }
            publishChange();
        } catch (TransactionException failure) {
            switch (failure.getReason()) {
                case NOT_PRIMARY, OUTCOME_UNKNOWN -> throw failure;
                case TOO_LARGE ->
                    cancelChange(
                            SqlException.withMessage(ErrorCode.TRANS_CACHE_FULL, requireNonNull(failure.getMessage())));
                case CONFLICT, DEADLOCK, LOCK_WAIT_TIMEOUT, LOCK_NOT_AVAILABLE -> batchExecutor.recordConflict();
            }
            return true;
        } catch (SqlException error) {
            cancelChange(error);
        }
        return false;
    }

    /** Discards the target and its data, unless the change has ended already. */
    void cancelChange(SqlException error) {
        endChange("cancelled with error " + error.getCode().getNumber(), (editor, table) -> {
            editor.putTable(new Table(table.getDefinition().withPendingChange(null)));
            requireNonNull(Progress.readFrom(editor.getTransaction(), changeId))
                    .withFailure(error)
                    .writeTo(editor.getTransaction(), changeId);
        });
    }

    /** Returns false if no batch remains. */
    private boolean commitBatch() {
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(pauseNanos));
        pauseNanos = 0;
        Stopwatch totalTime = Stopwatch.createStarted();
        Stopwatch executionTime = Stopwatch.createUnstarted();
        try (Transaction transaction = transactions.manager().begin(IsolationLevel.SERIALIZABLE, Runnable::run)) {
            BlockingTransactions.awaitCompletion(transaction.beginStatement());
            executionTime.start();
            if (!BlockingTransactions.executeStatement(transaction, this::executeBatch)) {
                return false;
            }
            executionTime.stop();
            BlockingTransactions.awaitCompletion(transaction.commit());
        }
        batchExecutor.recordCommit();
        committedBatchCount++;
        long elapsedNanos = totalTime.elapsed().toNanos();
        pauseNanos = pacer.recordBatch(
                elapsedNanos, elapsedNanos - executionTime.elapsed().toNanos());
        return true;
    }

    private boolean executeBatch(Transaction transaction) {
        Catalog catalog = transactions.cache().getCatalog(transaction);
        Table table = findChangingTable(catalog);
        Progress progress = Progress.readFrom(transaction, changeId);
        if (table == null || progress == null || progress.phase() == Progress.Phase.PUBLISH) {
            return false;
        }
        transaction.requireUnchanged(table.getDescriptorKey());
        batchExecutor
                .executeBatch(transaction, new ChangePlan(table, catalog), progress, pacer.getMaxRowCount())
                .writeTo(transaction, changeId);
        return true;
    }

    private void publishChange() {
        endChange("published", (editor, table) -> {
            SchemaChange change = requireNonNull(table.getPendingChange());
            SchemaChanges.publishTarget(editor, table, change);
            editor.getTransaction().delete(CatalogKeys.encodeProgressKey(changeId));
        });
    }

    private void endChange(String outcome, BiConsumer<CatalogEditor, Table> edit) {
        boolean ended = transactions.executeEdit(editor -> {
            Table table = findChangingTable(editor.getOriginalCatalog());
            if (table != null) {
                editor.endPendingChange(table.getQualifiedName());
                edit.accept(editor, table);
            }
            return table != null;
        });
        if (ended) {
            LOGGER.info("Schema change {} was {}", changeId, outcome);
        }
    }

    private @Nullable Table findChangingTable(Catalog catalog) {
        return catalog.getChangingTables().stream()
                .filter(table -> requireNonNull(table.getPendingChange()).id() == changeId)
                .findFirst()
                .orElse(null);
    }
}
