package io.blipdb.server.migration;

import io.blipdb.server.migration.Finding.Severity;
import io.blipdb.server.warmup.ScratchDatabase;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Rehearses a copy: it only reads the source, and executes what a copy would on a scratch database in
 * memory. So the engine's own errors and warnings are the findings, apart from {@link MariaDbDifferences}.
 */
public final class MigrationCheck {
    private final Connector connector;
    private final Consumer<Finding> findings;
    private final ScratchDatabase scratch = new ScratchDatabase();

    /** Several threads call {@code findings}. */
    public MigrationCheck(Connector connector, Consumer<Finding> findings) {
        this.connector = connector;
        this.findings = findings;
    }

    /**
     * Runs the check once, and returns the number of rows that it has read.
     *
     * @param databases empty for all but the system databases
     * @param maxRowCount the limit for each table
     */
    public long checkSource(List<String> databases, long maxRowCount, int threadCount)
            throws IOException, SQLException {
        try (ScratchDatabase _ = scratch;
                Connection source = connector.openReader()) {
            scratch.startInMemory();
            try (Connection target = openTarget()) {
                List<SourceObject> tables = new SchemaCheck(source, target, findings)
                        .loadSchema(SourceObject.selectDatabases(source, databases));
                long rowCount = checkRows(tables, maxRowCount, threadCount);
                // The first connection may have timed out meanwhile.
                try (Connection laterSource = connector.openReader();
                        Connection laterTarget = openTarget()) {
                    new SettingsCheck(laterSource, laterTarget, findings).compareSettings();
                }
                return rowCount;
            }
        }
    }

    private long checkRows(List<SourceObject> tables, long maxRowCount, int threadCount) {
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            List<CompletableFuture<Long>> rowCounts = tables.stream()
                    .map(table -> CompletableFuture.supplyAsync(() -> checkTable(table, maxRowCount), executor))
                    .toList();
            return rowCounts.stream().mapToLong(CompletableFuture::join).sum();
        }
    }

    private long checkTable(SourceObject table, long maxRowCount) {
        try (Connection source = connector.openReader();
                Connection target = openTarget()) {
            return new RowCheck(table, source, target).checkRows(maxRowCount, findings);
        } catch (SQLException error) {
            findings.accept(Finding.ofError(Severity.UNCHECKED, "rows of " + table.formatName(), error));
            return 0;
        }
    }

    private Connection openTarget() throws SQLException {
        Connector scratchConnector = () -> scratch.openConnection(false);
        return scratchConnector.openWriter();
    }
}
