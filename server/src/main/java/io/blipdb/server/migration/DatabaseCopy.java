package io.blipdb.server.migration;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.blipdb.server.migration.Finding.Severity;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Copies databases from one snapshot of a running source into a cluster, on several threads. */
public record DatabaseCopy(
        Connector source, HostAndPort sourceAddress, Connector target, int threadCount, Consumer<Finding> findings) {
    /** {@code followingAdvice} tells the operator how the cluster continues after the snapshot, or why it cannot. */
    public record Result(long rowCount, String followingAdvice) {}

    /** Throws unless all rows were copied. A table that then differs is a finding, as is a view or program that does not load. */
    public Result copyDatabases(List<String> requestedDatabases, LongConsumer progress) throws SQLException {
        try (var readers = new SnapshotReaders(source, threadCount)) {
            Connection reader = readers.getReader(0);
            List<String> databases = SourceObject.selectDatabases(reader, requestedDatabases);
            SourceSchema earlierSchema = SourceSchema.readSchema(reader, databases);
            checkTarget(
                    databases,
                    FollowerHandover.readHandover(
                            reader, sourceAddress, databases, SourceLock.Position.readPosition(reader)));
            SourceLock.Position position;
            try (var lock = new SourceLock(source)) {
                readers.startSnapshots();
                position = lock.readPosition();
            }
            var handover = FollowerHandover.readHandover(reader, sourceAddress, databases, position);
            checkTarget(databases, handover);
            // Its AUTO_INCREMENT counters also cover the rows that were inserted and deleted before the snapshot.
            SourceSchema schema = readUnchangedSchema(databases, earlierSchema);
            List<RetryingSession> writers = Stream.generate(() -> new RetryingSession(target))
                    .limit(threadCount)
                    .toList();
            try {
                var loader = new SchemaLoader(schema, writers.getFirst(), findings);
                List<SourceObject> tables =
                        loader.createTables(reader, new ColumnLiterals(reader, source::openWriter, findings));
                long rowCount = copyRows(tables, readers, writers, progress);
                new DatabaseComparison(source, target, threadCount, findings)
                        .compareTables(tables, readers, writers::get, count -> progress.accept(rowCount + count));
                var _ = readUnchangedSchema(databases, schema);
                // Triggers must not see the copied rows.
                loader.createRemainingObjects();
                return new Result(rowCount, writers.getFirst().executeRequest(handover::setPosition));
            } catch (SQLException error) {
                throw new SQLException(
                        "the copy is incomplete, so drop its databases from the target before you repeat it: "
                                + error.getMessage(),
                        error);
            } finally {
                for (RetryingSession writer : writers) {
                    writer.close();
                }
            }
        }
    }

    private void checkTarget(List<String> databases, FollowerHandover handover) throws SQLException {
        try (Connection cluster = target.openWriter()) {
            List<String> existingNames = SourceObject.selectDatabases(cluster, List.of()).stream()
                    .filter(databases::contains)
                    .toList();
            checkArgument(existingNames.isEmpty(), "the target already has %s; nothing was copied", existingNames);
            Optional<String> obstacle = handover.findObstacle(cluster);
            checkArgument(obstacle.isEmpty(), "%s; nothing was copied", obstacle.orElse(""));
        }
    }

    private SourceSchema readUnchangedSchema(List<String> databases, SourceSchema expected) throws SQLException {
        try (Connection reader = source.openReader()) {
            SourceSchema schema = SourceSchema.readSchema(reader, databases);
            if (!schema.withoutCounters().equals(expected.withoutCounters())) {
                throw new SQLException("a definition has changed on the source meanwhile");
            }
            return schema;
        }
    }

    private long copyRows(
            List<SourceObject> tables, SnapshotReaders readers, List<RetryingSession> writers, LongConsumer progress)
            throws SQLException {
        List<TableLayout> layouts = new ArrayList<>();
        for (SourceObject table : tables) {
            layouts.add(TableLayout.readLayout(readers.getReader(0), table).withoutVirtualColumns());
        }
        var ranges = new KeyRanges(layouts);
        var rowCount = new LongAdder();
        Set<SourceObject> tablesWithWarnings = ConcurrentHashMap.newKeySet();
        readers.runSteps(index -> {
            KeyRanges.Range range = ranges.takeRange(readers.getReader(index));
            if (range == null) {
                return false;
            }
            TableLayout layout = range.layout();
            SourceObject table = layout.table();
            // Each range takes the next of the target's addresses.
            try (RetryingSession writer = writers.get(index)) {
                var inserter = new RowInserter(layout, writer, warning -> {
                    if (tablesWithWarnings.add(table)) {
                        findings.accept(new Finding(Severity.DIFFERS, table.formatSubject(), warning));
                    }
                });
                layout.readRows(readers.getReader(index), layout.listSelections(), range.condition(), row -> {
                    inserter.addRow(row);
                    rowCount.increment();
                });
                inserter.flushRows();
            } catch (SQLException error) {
                throw table.describeFailure(error);
            }
            progress.accept(rowCount.sum());
            return true;
        });
        return rowCount.sum();
    }
}
