package io.blipdb.server.migration;

import static io.blipdb.server.migration.Queries.executeStatement;
import static io.blipdb.server.migration.Queries.queryRows;

import com.google.common.collect.ImmutableSet;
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
 * Rehearses a dump and restore: it only reads the source, and executes what a dump would contain on a scratch database in
 * memory. So the engine's own errors and warnings are the findings, apart from {@link MariaDbDifferences}.
 */
public final class MigrationCheck {
    private static final ImmutableSet<String> SYSTEM_DATABASES =
            ImmutableSet.of("information_schema", "mysql", "performance_schema", "sys");

    /** Opens a new connection to the source. */
    public interface Connector {
        Connection openConnection() throws SQLException;
    }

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
                Connection source = openSource()) {
            scratch.startInMemory();
            try (Connection target = openTarget()) {
                SchemaCheck schema = new SchemaCheck(source, target, findings);
                List<SchemaCheck.LoadedTable> tables =
                        schema.loadDatabases(databases.isEmpty() ? listDatabases(source) : databases);
                schema.loadAccounts();
                long rowCount = checkRows(tables, maxRowCount, threadCount);
                // The first connection may have timed out meanwhile.
                try (Connection laterSource = openSource();
                        Connection laterTarget = openTarget()) {
                    new SettingsCheck(laterSource, laterTarget, findings).compareSettings();
                }
                return rowCount;
            }
        }
    }

    private static List<String> listDatabases(Connection source) throws SQLException {
        return queryRows(source, "SHOW DATABASES").stream()
                .map(List::getFirst)
                .filter(name -> !SYSTEM_DATABASES.contains(name))
                .toList();
    }

    private long checkRows(List<SchemaCheck.LoadedTable> tables, long maxRowCount, int threadCount) {
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            List<CompletableFuture<Long>> rowCounts = tables.stream()
                    .map(table -> CompletableFuture.supplyAsync(() -> checkTable(table, maxRowCount), executor))
                    .toList();
            return rowCounts.stream().mapToLong(CompletableFuture::join).sum();
        }
    }

    private long checkTable(SchemaCheck.LoadedTable table, long maxRowCount) {
        try (Connection source = openSource();
                Connection target = openTarget()) {
            return new RowCheck(table, source, target).checkRows(maxRowCount, findings);
        } catch (SQLException error) {
            findings.accept(Finding.ofError(Severity.UNCHECKED, "rows of " + table.formatName(), error));
            return 0;
        }
    }

    private Connection openSource() throws SQLException {
        return configureSession(
                connector.openConnection(),
                "SET SESSION TRANSACTION READ ONLY",
                "SET sql_mode = '', time_zone = '+00:00', net_write_timeout = 3600, sql_select_limit = DEFAULT");
    }

    private Connection openTarget() throws SQLException {
        return configureSession(
                scratch.openConnection(false),
                "SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO', time_zone = '+00:00', foreign_key_checks = 0");
    }

    private static Connection configureSession(Connection connection, String... statements) throws SQLException {
        try {
            for (String sql : statements) {
                executeStatement(connection, sql);
            }
            return connection;
        } catch (SQLException error) {
            connection.close();
            throw error;
        }
    }
}
