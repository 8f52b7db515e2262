package io.blipdb.bench.neighbor;

import static io.blipdb.bench.neighbor.NeighborTables.BULK_ROW_COUNT;
import static io.blipdb.bench.neighbor.NeighborTables.NUMBER_COUNT;
import static io.blipdb.bench.neighbor.NeighborTables.REPORT_ROW_COUNT;
import static io.blipdb.bench.neighbor.NeighborTables.SMALL_TABLE_COUNT;

import io.blipdb.bench.client.Queries;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** The kinds of heavy client. Each connection repeats one operation. */
public enum Neighbor {
    /** Updates a million rows in one statement. */
    BULK_UPDATE(1),
    /** Inserts 96 MB in one statement, and truncates the table. */
    LARGE_TRANSACTIONS(6),
    /** Sorts 100,000 rows. */
    REPORTS(200),
    /** Selects a million rows, and reads 100 of them a second. */
    SLOW_READERS(1000),
    /** Waits in {@code SLEEP}. */
    SLEEPERS(1000),
    /** Waits for one named lock, and keeps it. */
    LOCK_WAITERS(1000),
    /** Changes the schema among 10,000 tables. */
    SCHEMA_CHANGES(1);

    private static final int WAIT_SECONDS = 5;
    private static final Duration ROW_READ_INTERVAL = Duration.ofMillis(10);
    private static final int REPORT_PAGE_ROW_COUNT = 20;

    private final int defaultConnectionCount;

    Neighbor(int defaultConnectionCount) {
        this.defaultConnectionCount = defaultConnectionCount;
    }

    public int getDefaultConnectionCount() {
        return defaultConnectionCount;
    }

    void loadData(Statement statement) throws SQLException {
        switch (this) {
            case BULK_UPDATE, SLOW_READERS -> NeighborTables.loadRows(statement, "neighbor_bulk", BULK_ROW_COUNT);
            case REPORTS -> NeighborTables.loadRows(statement, "neighbor_report", REPORT_ROW_COUNT);
            case LARGE_TRANSACTIONS -> NeighborTables.loadNumbers(statement);
            case SCHEMA_CHANGES -> NeighborTables.createSmallTables(statement);
            case SLEEPERS, LOCK_WAITERS -> {}
        }
    }

    /** Runs one operation. Only a slow reader ends it early, at {@code deadline}, with its result still open. */
    void runOperation(Statement statement, int connectionIndex, Instant deadline) throws SQLException {
        switch (this) {
            case BULK_UPDATE ->
                checkRowCount(statement.executeUpdate("UPDATE neighbor_bulk SET amount = amount + 1"), BULK_ROW_COUNT);
            case LARGE_TRANSACTIONS -> insertLargeRows(statement, "neighbor_large_" + connectionIndex);
            case REPORTS -> runReport(statement);
            case SLOW_READERS -> readSlowly(statement, deadline);
            case SLEEPERS -> Queries.queryNumber(statement, "SELECT SLEEP(" + WAIT_SECONDS + ")");
            case LOCK_WAITERS -> waitForLock(statement);
            case SCHEMA_CHANGES -> changeSchema(statement);
        }
    }

    private static void insertLargeRows(Statement statement, String table) throws SQLException {
        statement.execute("CREATE TABLE IF NOT EXISTS " + table + " (id INT PRIMARY KEY, content LONGBLOB)");
        statement.execute("TRUNCATE " + table);
        checkRowCount(
                statement.executeUpdate(
                        "INSERT INTO " + table + " SELECT n, REPEAT(MD5(RAND()), 300) FROM neighbor_numbers"),
                NUMBER_COUNT);
    }

    private static void runReport(Statement statement) throws SQLException {
        int rowCount = 0;
        try (ResultSet rows =
                statement.executeQuery("SELECT * FROM neighbor_report ORDER BY note DESC, amount LIMIT %d, %d"
                        .formatted(REPORT_ROW_COUNT / 10 * 9, REPORT_PAGE_ROW_COUNT))) {
            while (rows.next()) {
                rowCount++;
            }
        }
        checkRowCount(rowCount, REPORT_PAGE_ROW_COUNT);
    }

    private static void readSlowly(Statement statement, Instant deadline) throws SQLException {
        statement.setFetchSize(1);
        // Closing the result would read the rest of it.
        ResultSet rows = statement.executeQuery("SELECT * FROM neighbor_bulk");
        while (Instant.now().isBefore(deadline) && rows.next()) {
            LockSupport.parkNanos(ROW_READ_INTERVAL.toNanos());
        }
    }

    private static void waitForLock(Statement statement) throws SQLException {
        if (Queries.queryNumber(statement, "SELECT GET_LOCK('neighbor', " + WAIT_SECONDS + ")") == 1) {
            LockSupport.parkNanos(Duration.ofSeconds(WAIT_SECONDS).toNanos());
            Queries.queryNumber(statement, "SELECT RELEASE_LOCK('neighbor')");
        }
    }

    private static void changeSchema(Statement statement) throws SQLException {
        String table =
                NeighborTables.getSmallTableName(ThreadLocalRandom.current().nextInt(SMALL_TABLE_COUNT));
        statement.execute("TRUNCATE " + table);
        statement.execute("ALTER TABLE " + table + " ADD COLUMN extra INT");
        statement.execute("DROP TABLE " + table);
        NeighborTables.createSmallTable(statement, table);
    }

    private static void checkRowCount(int rowCount, int expectedCount) throws SQLException {
        if (rowCount != expectedCount) {
            throw new SQLException("The row count is " + rowCount + ", expected " + expectedCount);
        }
    }
}
