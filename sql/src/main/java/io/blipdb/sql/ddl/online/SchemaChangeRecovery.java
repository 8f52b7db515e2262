package io.blipdb.sql.ddl.online;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.MoreExecutors;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Continues the schema changes that have stopped making progress, as when the node that started one dies. Every node
 * runs it. A needless takeover is harmless, and ends as soon as another runner commits a batch.
 */
public final class SchemaChangeRecovery implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SchemaChangeRecovery.class);
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

    private final CatalogTransactions transactions;
    private final LoadProbe loadProbe;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("schema-change-recovery").daemon().factory());
    private Map<Integer, Long> previousBatchCounts = Map.of();

    /** Starts a thread that takes over any change that commits no batch for {@code stallTimeout}. */
    public SchemaChangeRecovery(CatalogTransactions transactions, LoadProbe loadProbe, Duration stallTimeout) {
        this.transactions = transactions;
        this.loadProbe = loadProbe;
        executor.scheduleWithFixedDelay(
                this::resumeStalledChanges, stallTimeout.toMillis(), stallTimeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void resumeStalledChanges() {
        try {
            Map<Integer, Long> batchCounts =
                    transactions.manager().getStatus().isReady() ? readBatchCounts() : Map.of();
            Map<Integer, Long> stalledChanges =
                    Maps.difference(previousBatchCounts, batchCounts).entriesInCommon();
            previousBatchCounts = batchCounts;
            stalledChanges.forEach(this::resumeChange);
        } catch (TransactionException failure) {
            LOGGER.info("Cannot resume a schema change now: {}", failure.getMessage());
        } catch (RuntimeException failure) {
            LOGGER.error("Failed to resume a schema change", failure);
        }
    }

    private void resumeChange(int changeId, long initialBatchCount) {
        LOGGER.info("Resuming schema change {} after batch {}", changeId, initialBatchCount);
        SchemaChangeRunner runner = new SchemaChangeRunner(transactions, changeId, loadProbe);
        while (!executor.isShutdown() && runner.executeStep()) {
            if (readBatchCounts().getOrDefault(changeId, 0L) > initialBatchCount + runner.getCommittedBatchCount()) {
                return;
            }
        }
    }

    private Map<Integer, Long> readBatchCounts() {
        Map<Integer, Long> batchCounts = new TreeMap<>();
        try (Transaction snapshot = transactions.manager().beginLocalRead()) {
            for (Table table : transactions.cache().getCatalog(snapshot).getChangingTables()) {
                int changeId = requireNonNull(table.getPendingChange()).id();
                batchCounts.put(
                        changeId,
                        requireNonNull(Progress.readFrom(snapshot, changeId)).batchCount());
            }
        }
        return batchCounts;
    }

    @Override
    public void close() {
        MoreExecutors.shutdownAndAwaitTermination(executor, Duration.ofSeconds(SHUTDOWN_TIMEOUT_SECONDS));
    }
}
