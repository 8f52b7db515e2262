package io.blipdb.server.migration;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.server.migration.Finding.Severity;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Compares the rows of a source with those of a cluster, at one point of the source's log if the cluster follows it. */
public record DatabaseComparison(Connector source, Connector target, int threadCount, Consumer<Finding> findings) {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(1);

    /** The source's writers wait for this long at most. */
    private static final Duration LOCKED_CATCH_UP_TIMEOUT = Duration.ofSeconds(5);

    /** Returns the number of rows on the source. Each table that differs is a finding. */
    public long compareDatabases(List<String> requestedDatabases, LongConsumer progress) throws SQLException {
        try (var sourceReaders = new SnapshotReaders(source, threadCount);
                var targetReaders = new SnapshotReaders(target, threadCount)) {
            Connection reader = sourceReaders.getReader(0);
            checkArgument(
                    SourceObject.canSeeAll(reader), "the source may hide tables; %s", SourceObject.PRIVILEGE_ADVICE);
            startSnapshots(sourceReaders, targetReaders);
            List<SourceObject> tables = new ArrayList<>();
            for (String database : SourceObject.selectDatabases(reader, requestedDatabases)) {
                // Fails for a database that does not exist.
                reader.setCatalog(database);
                tables.addAll(listCommonTables(reader, targetReaders.getReader(0), database));
            }
            return compareTables(
                    tables, sourceReaders, index -> Session.ofConnection(targetReaders.getReader(index)), progress);
        }
    }

    /** Compares {@code tables} in the snapshot of {@code sourceReaders} with what the target session of each thread reads. */
    @CanIgnoreReturnValue
    long compareTables(
            List<SourceObject> tables,
            SnapshotReaders sourceReaders,
            IntFunction<Session> targetSessions,
            LongConsumer progress)
            throws SQLException {
        Map<TableLayout, TableComparison> comparisons = new LinkedHashMap<>();
        for (SourceObject table : tables) {
            TableLayout layout =
                    TableLayout.readLayout(sourceReaders.getReader(0), table).withoutVirtualColumns();
            TableLayout targetLayout =
                    targetSessions.apply(0).executeRequest(cluster -> TableLayout.readLayout(cluster, table));
            comparisons.put(layout, new TableComparison(layout, targetLayout.columns()));
        }
        var ranges = new KeyRanges(List.copyOf(comparisons.keySet()));
        var rowCount = new LongAdder();
        sourceReaders.runSteps(index -> {
            Connection reader = sourceReaders.getReader(index);
            KeyRanges.Range range = ranges.takeRange(reader);
            if (range == null) {
                return false;
            }
            try {
                rowCount.add(requireNonNull(comparisons.get(range.layout()))
                        .compareRange(Session.ofConnection(reader), targetSessions.apply(index), range.condition()));
            } catch (SQLException error) {
                throw range.layout().table().describeFailure(error);
            }
            progress.accept(rowCount.sum());
            return true;
        });
        comparisons.values().forEach(comparison -> comparison.findDifference().ifPresent(findings));
        return rowCount.sum();
    }

    private void startSnapshots(SnapshotReaders sourceReaders, SnapshotReaders targetReaders) throws SQLException {
        Connection cluster = targetReaders.getReader(0);
        awaitFollower(cluster, SourceLock.Position.readPosition(sourceReaders.getReader(0)), CATCH_UP_TIMEOUT);
        try (var lock = new SourceLock(source)) {
            sourceReaders.startSnapshots();
            awaitFollower(cluster, lock.readPosition(), LOCKED_CATCH_UP_TIMEOUT);
            targetReaders.startSnapshots();
            // Proves that the lock was held until here.
            var _ = lock.readPosition();
        }
    }

    private static void awaitFollower(Connection cluster, SourceLock.@Nullable Position position, Duration timeout)
            throws SQLException {
        if (position != null && FollowerStatus.readStatus(cluster).isRunning()) {
            FollowerStatus.awaitPosition(cluster, position, timeout);
        }
    }

    private Set<SourceObject> listCommonTables(Connection reader, Connection cluster, String database)
            throws SQLException {
        Set<SourceObject> sourceTables = listTables(reader, database);
        Set<SourceObject> targetTables = listTables(cluster, database);
        Sets.symmetricDifference(sourceTables, targetTables)
                .forEach(table -> findings.accept(new Finding(
                        Severity.DIFFERS,
                        table.formatSubject(),
                        "exists only on the " + (sourceTables.contains(table) ? "source" : "target"))));
        return Sets.intersection(sourceTables, targetTables);
    }

    private static Set<SourceObject> listTables(Connection server, String database) throws SQLException {
        return SourceObject.listObjects(server, database).stream()
                .filter(SourceObject::isTable)
                .collect(toImmutableSet());
    }
}
