package io.blipdb.sql.ddl.online;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.MoreExecutors;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.Progress;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.ddl.edit.FormerKeyspaceLocks;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.PeriodicTasks;
import io.blipdb.sql.error.SqlException;
import java.time.Clock;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Continues the schema changes that have stopped making progress, as when the node that started one dies. Every node
 * runs it. A needless takeover is harmless, and ends as soon as another runner commits a batch. It also
 * executes the {@link TableMigration}, for which no session waits.
 */
public final class SchemaChangeRecovery implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SchemaChangeRecovery.class);
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

    private final CatalogTransactions transactions;
    private final LoadProbe loadProbe;
    private final FormerKeyspaceLocks formerKeyspaceLocks;
    private final ExecutionMarkers markers;
    private final Duration stallTimeout;
    private final TableMigration migration;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("schema-change-recovery").daemon().factory());
    private Map<Integer, Long> previousBatchCounts = Map.of();

    /** The groups that were pending when this node first became ready, and so may come from a backup; null until then. */
    private @Nullable Set<Integer> initialGroupIds;

    /** Starts a thread that takes over any change that commits no batch for {@code stallTimeout}. */
    public SchemaChangeRecovery(CatalogTransactions transactions, LoadProbe loadProbe, Duration stallTimeout) {
        this(transactions, loadProbe, new ExecutionMarkers(null), stallTimeout);
    }

    /** Also records its executions in {@code markers}, and reports the crashes that those have recorded. */
    public SchemaChangeRecovery(
            CatalogTransactions transactions, LoadProbe loadProbe, ExecutionMarkers markers, Duration stallTimeout) {
        this.markers = markers;
        this.transactions = transactions;
        this.loadProbe = loadProbe;
        this.formerKeyspaceLocks = new FormerKeyspaceLocks(transactions.manager());
        this.stallTimeout = stallTimeout;
        this.migration = new TableMigration(transactions, Clock.systemUTC());
        PeriodicTasks.scheduleTask(
                executor,
                this::resumeStalledChanges,
                stallTimeout.toMillis(),
                stallTimeout.toMillis(),
                TimeUnit.MILLISECONDS);
    }

    private void resumeStalledChanges() {
        try {
            boolean isReady = transactions.manager().getStatus().isReady();
            if (isReady && initialGroupIds == null) {
                // An edit of a table drops the record of its former keyspaces.
                Optional.ofNullable(formerKeyspaceLocks.moveLocks()).ifPresent(BlockingTransactions::awaitCompletion);
                // A local read could precede the end of the restored log.
                initialGroupIds = transactions
                        .manager()
                        .<Map<Integer, Long>>executeBlocking(this::readBatchCounts)
                        .keySet();
            }
            if (isReady) {
                reportCrashes();
            }
            Map<Integer, Long> batchCounts = isReady ? readBatchCounts() : Map.of();
            Map<Integer, Long> stalledChanges =
                    Maps.difference(previousBatchCounts, batchCounts).entriesInCommon();
            previousBatchCounts = batchCounts;
            stalledChanges.forEach(this::resumeChange);
            migrateTables();
        } catch (TransactionException failure) {
            LOGGER.info("Cannot resume a schema change now: {}", failure.getMessage());
        }
    }

    private void reportCrashes() {
        if (transactions.manager().getClusterVersion() < VersionRange.VERSION_6) {
            return;
        }
        for (ExecutionMarkers.Execution crash : markers.listCrashes()) {
            LOGGER.warn("This node ran out of heap while it executed schema change {}", crash.groupId());
            new SchemaChangeRunner(transactions, crash.groupId(), loadProbe).recordOutOfMemory(crash.id());
            markers.removeCrash(crash);
        }
    }

    private void checkRunning() {
        if (executor.isShutdown()) {
            throw new TransactionException(TransactionException.Reason.OUTCOME_UNKNOWN, "The node is stopping");
        }
    }

    private void migrateTables() {
        while (!executor.isShutdown() && transactions.manager().getStatus().isReady()) {
            OptionalInt groupId = migration.startNextChange();
            if (groupId.isEmpty()) {
                return;
            }
            executeChange(groupId.getAsInt(), 0);
        }
    }

    /**
     * A restored cluster must not commit what its backup had not, so it cancels the changes that clients of another
     * cluster asked for. An earlier release records no cluster. Its change belongs to this one if it started while
     * this node was running.
     */
    private void resumeChange(int groupId, long initialBatchCount) {
        SchemaChange change = findChange(groupId);
        if (change == null) {
            return;
        }
        TransactionManager manager = transactions.manager();
        boolean isOfThisCluster = change.clusterId() == null
                ? !requireNonNull(initialGroupIds).contains(groupId)
                : Objects.equals(change.clusterId(), manager.getClusterId());
        if (change.isMigration() ? !TableMigration.isObsolete(change) : isOfThisCluster) {
            LOGGER.info("Resuming schema change {} after batch {}", groupId, initialBatchCount);
            executeChange(groupId, initialBatchCount);
        } else {
            LOGGER.warn("Cancelling schema change {}, which started before a restore, recovery or upgrade", groupId);
            new SchemaChangeRunner(transactions, groupId, loadProbe)
                    .cancelChange(new SqlException(ErrorCode.QUERY_INTERRUPTED));
        }
    }

    private @Nullable SchemaChange findChange(int groupId) {
        return transactions.cache().getLocalCatalog().getChangingTables().stream()
                .map(table -> requireNonNull(table.getPendingChange()))
                .filter(change -> change.getGroupId() == groupId)
                .findFirst()
                .orElse(null);
    }

    private void executeChange(int groupId, long initialBatchCount) {
        markers.callWithMarker(groupId, () -> {
            executeSteps(groupId, initialBatchCount);
            return true;
        });
    }

    private void executeSteps(int groupId, long initialBatchCount) {
        // No client would learn of a timeout.
        var runner = new SchemaChangeRunner(
                transactions.withLockWaitTimeout(ChronoUnit.FOREVER.getDuration()), groupId, loadProbe);
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (!executor.isShutdown() && runner.executeStep(this::checkRunning)) {
            if (stopwatch.elapsed().compareTo(stallTimeout) >= 0) {
                // A long change must not delay the migration of a table for which writes wait.
                migrateTables();
                stopwatch.reset().start();
            }
            if (readBatchCounts().getOrDefault(groupId, 0L) > initialBatchCount + runner.getCommittedBatchCount()) {
                return;
            }
        }
    }

    private Map<Integer, Long> readBatchCounts() {
        try (Transaction snapshot = transactions.manager().beginLocalRead()) {
            return readBatchCounts(snapshot);
        }
    }

    private Map<Integer, Long> readBatchCounts(Transaction snapshot) {
        Map<Integer, Long> batchCounts = new TreeMap<>();
        for (Table table : transactions.cache().getCatalog(snapshot).getChangingTables()) {
            SchemaChange change = requireNonNull(table.getPendingChange());
            batchCounts.merge(
                    change.getGroupId(),
                    requireNonNull(Progress.readFrom(snapshot, change.id())).batchCount(),
                    Long::sum);
        }
        return batchCounts;
    }

    @Override
    public void close() {
        MoreExecutors.shutdownAndAwaitTermination(executor, Duration.ofSeconds(SHUTDOWN_TIMEOUT_SECONDS));
    }
}
