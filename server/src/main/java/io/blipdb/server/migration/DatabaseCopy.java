package io.blipdb.server.migration;

import static com.google.common.base.Preconditions.checkArgument;
import static io.blipdb.server.migration.Queries.executeStatement;
import static io.blipdb.server.migration.Queries.queryRows;
import static io.blipdb.sql.catalog.SqlQuoting.quoteString;

import io.blipdb.server.migration.Finding.Severity;
import io.blipdb.server.migration.SourceSchema.Definition;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Copies databases from one snapshot of a running source into a cluster, on several threads. */
public record DatabaseCopy(Connector source, Connector target, int threadCount, Consumer<Finding> findings) {
    /** {@code positionStatement} makes a follower continue after the snapshot; it is null if the source has no binary log. */
    public record Result(long rowCount, @Nullable String positionStatement, boolean isPositionSet) {}

    /** Throws unless all rows were copied. A view or stored program that does not load is a finding. */
    public Result copyDatabases(List<String> requestedDatabases, LongConsumer progress) throws SQLException {
        try (var readers = new SnapshotReaders(source, threadCount)) {
            List<String> databases = SourceObject.selectDatabases(readers.getReader(0), requestedDatabases);
            SourceSchema schema = SourceSchema.readSchema(readers.getReader(0), databases);
            checkTarget(databases);
            SourceLock.Position position;
            try (var lock = new SourceLock(source)) {
                readers.startSnapshots();
                position = lock.readPosition();
            }
            try {
                long rowCount = copyRows(readers, createTables(readers.getReader(0), schema), progress);
                return finishCopy(databases, schema, position, rowCount);
            } catch (SQLException error) {
                throw new SQLException(
                        "the copy is incomplete, so drop its databases from the target before you repeat it: "
                                + error.getMessage(),
                        error);
            }
        }
    }

    private void checkTarget(List<String> databases) throws SQLException {
        try (Connection cluster = target.openWriter()) {
            List<String> existingNames = SourceObject.selectDatabases(cluster, List.of()).stream()
                    .filter(databases::contains)
                    .toList();
            checkArgument(existingNames.isEmpty(), "the target already has %s; nothing was copied", existingNames);
            checkArgument(
                    !FollowerStatus.readStatus(cluster).isRunning(),
                    "the target follows a source; run STOP REPLICA first");
        }
    }

    private List<TableLayout> createTables(Connection reader, SourceSchema schema) throws SQLException {
        List<TableLayout> layouts = new ArrayList<>();
        try (Connection cluster = target.openWriter()) {
            for (String sql : schema.databaseStatements()) {
                executeStatement(cluster, sql);
            }
            // A table's default can use a sequence of any database.
            for (Definition definition : schema.definitions().stream()
                    .filter(Definition::holdsRows)
                    .sorted(Comparator.comparing(candidate -> candidate.object().isTable()))
                    .toList()) {
                SourceObject object = definition.object();
                try {
                    definition.createObject(cluster);
                } catch (SQLException error) {
                    throw describeFailure(object, error);
                }
                if (object.isTable()) {
                    layouts.add(TableLayout.readLayout(reader, object));
                } else {
                    String nextValue = queryRows(reader, "SELECT next_not_cached_value FROM " + object.formatName())
                            .getFirst()
                            .getFirst();
                    executeStatement(
                            cluster, "DO SETVAL(%s, %d, 0)".formatted(object.formatName(), Long.parseLong(nextValue)));
                }
            }
        }
        return layouts;
    }

    private long copyRows(SnapshotReaders readers, List<TableLayout> layouts, LongConsumer progress)
            throws SQLException {
        var ranges = new KeyRanges(layouts);
        var rowCount = new LongAdder();
        Set<SourceObject> tablesWithWarnings = ConcurrentHashMap.newKeySet();
        readers.runSteps(index -> {
            KeyRanges.Range range = ranges.takeRange(readers.getReader(index));
            if (range == null) {
                return false;
            }
            SourceObject table = range.layout().table();
            try (Connection cluster = target.openWriter()) {
                var inserter = new RowInserter(range.layout(), cluster, warning -> {
                    if (tablesWithWarnings.add(table)) {
                        findings.accept(new Finding(Severity.DIFFERS, table.formatSubject(), warning));
                    }
                });
                range.layout().readRows(readers.getReader(index), range.condition(), row -> {
                    inserter.addRow(row);
                    rowCount.increment();
                });
                inserter.flushRows();
            } catch (SQLException error) {
                throw describeFailure(table, error);
            }
            progress.accept(rowCount.sum());
            return true;
        });
        return rowCount.sum();
    }

    private Result finishCopy(
            List<String> databases, SourceSchema schema, SourceLock.@Nullable Position position, long rowCount)
            throws SQLException {
        try (Connection reader = source.openReader();
                Connection cluster = target.openWriter()) {
            if (!SourceSchema.readSchema(reader, databases).withoutCounters().equals(schema.withoutCounters())) {
                throw new SQLException("a definition has changed on the source meanwhile");
            }
            createRemainingObjects(cluster, schema);
            if (position == null) {
                return new Result(rowCount, null, false);
            }
            String sql = "CHANGE REPLICATION SOURCE TO SOURCE_LOG_FILE = %s, SOURCE_LOG_POS = %d"
                    .formatted(quoteString(position.file()), position.offset());
            boolean hasSource = FollowerStatus.readStatus(cluster).hasSource();
            if (hasSource) {
                executeStatement(cluster, sql);
            }
            return new Result(rowCount, sql, hasSource);
        }
    }

    /** Triggers must not see the copied rows. A view can read a later one, so errors count once a pass has created nothing. */
    private void createRemainingObjects(Connection cluster, SourceSchema schema) {
        List<Definition> remaining = new ArrayList<>(schema.definitions());
        remaining.removeIf(Definition::holdsRows);
        List<Finding> failures = new ArrayList<>();
        do {
            failures.clear();
        } while (remaining.removeIf(definition -> {
            try {
                definition.createObject(cluster);
                return true;
            } catch (SQLException error) {
                failures.add(Finding.ofError(Severity.FAILS, definition.object().formatSubject(), error));
                return false;
            }
        }));
        failures.forEach(findings);
    }

    private static SQLException describeFailure(SourceObject object, SQLException error) {
        return new SQLException(object.formatSubject() + ": " + Finding.formatError(error), error);
    }
}
