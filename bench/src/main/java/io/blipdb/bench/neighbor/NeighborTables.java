package io.blipdb.bench.neighbor;

import io.blipdb.bench.client.Queries;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Loads the tables of the heavy clients. Each method adds only what is missing. */
final class NeighborTables {
    static final int NUMBER_COUNT = 10_000;
    static final int BULK_ROW_COUNT = 1_000_000;
    static final int REPORT_ROW_COUNT = 100_000;
    static final int SMALL_TABLE_COUNT = 10_000;

    private NeighborTables() {}

    static void loadNumbers(Statement statement) throws SQLException {
        statement.execute("CREATE TABLE IF NOT EXISTS neighbor_numbers (n INT PRIMARY KEY)");
        statement.execute(IntStream.range(0, NUMBER_COUNT)
                .mapToObj(number -> "(" + number + ")")
                .collect(Collectors.joining(",", "INSERT IGNORE INTO neighbor_numbers VALUES ", "")));
    }

    /** {@code rowCount} is a multiple of NUMBER_COUNT. */
    static void loadRows(Statement statement, String table, int rowCount) throws SQLException {
        loadNumbers(statement);
        statement.execute("CREATE TABLE IF NOT EXISTS " + table
                + " (id INT PRIMARY KEY, customer INT, amount INT, created DATETIME, note VARCHAR(60))");
        long loadedCount = Queries.queryNumber(statement, "SELECT MAX(id) + 1 FROM " + table);
        for (long firstId = loadedCount; firstId < rowCount; firstId += NUMBER_COUNT) {
            statement.execute(
                    "INSERT INTO %s SELECT n + %d, n * 7919 %% 50000, n %% 100, NOW(), MD5(n + %d) FROM neighbor_numbers"
                            .formatted(table, firstId, firstId));
        }
    }

    static void createSmallTables(Statement statement) throws SQLException {
        Set<String> existingTables = new HashSet<>();
        try (ResultSet tables = statement.executeQuery("SHOW TABLES")) {
            while (tables.next()) {
                existingTables.add(tables.getString(1));
            }
        }
        for (int index = 0; index < SMALL_TABLE_COUNT; index++) {
            if (!existingTables.contains(getSmallTableName(index))) {
                createSmallTable(statement, getSmallTableName(index));
            }
        }
    }

    static String getSmallTableName(int index) {
        return "neighbor_small_" + index;
    }

    static void createSmallTable(Statement statement, String table) throws SQLException {
        statement.execute(
                "CREATE TABLE " + table + " (id BIGINT AUTO_INCREMENT PRIMARY KEY, customer INT,"
                        + " name VARCHAR(50), created DATETIME, price DECIMAL(10,2), note TEXT, KEY (customer), UNIQUE KEY (name))");
    }
}
