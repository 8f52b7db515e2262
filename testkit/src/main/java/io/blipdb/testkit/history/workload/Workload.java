package io.blipdb.testkit.history.workload;

import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One kind of application. An instance serves one round, and all its clients call it concurrently. */
public interface Workload {
    /** A {@code BIGINT NOT NULL DEFAULT 0} column of a table whose primary key ends with {@code id}. */
    record Column(String table, String name) {}

    /** Returns the statements that create and fill the workload's tables. */
    List<String> getSchema();

    /** Runs one operation, which must access a table. */
    void runOperation(Session session, RandomGenerator random) throws SQLException;

    /** Returns queries that find no row in any correct state. They run during the load and after it. */
    default List<String> getInvariantQueries() {
        return List.of();
    }

    /** Returns the columns that {@link SchemaChangeWorkload} indexes and converts during the load. */
    default List<Column> getAlterableColumns() {
        return List.of();
    }

    /** Compares {@code history} with the final state, which it reads through {@code connection}. */
    default void checkHistory(List<Operation> history, SqlConnection connection, Violations violations)
            throws SQLException {}

    /**
     * Returns an INSERT of {@code rowCount} rows, where {@code formatValues} gives the values of the row at an index.
     */
    static String formatInsert(String table, int rowCount, IntFunction<String> formatValues) {
        return IntStream.range(0, rowCount)
                .mapToObj(formatValues)
                .collect(Collectors.joining("), (", "INSERT INTO " + table + " VALUES (", ")"));
    }

    static String chooseOption(RandomGenerator random, String... options) {
        return options[random.nextInt(options.length)];
    }
}
