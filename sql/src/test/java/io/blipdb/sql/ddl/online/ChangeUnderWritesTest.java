package io.blipdb.sql.ddl.online;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each transaction applies one statement to the altered table and to an unaltered copy, which is the expected result.
 */
class ChangeUnderWritesTest {
    private static final int ROW_COUNT = 4000;
    private static final int HOT_ROW_INTERVAL = 500;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ADD INDEX i (a)",
                "ADD UNIQUE i (a, id), ADD INDEX (b), ADD extra INT DEFAULT 3",
                "MODIFY b DECIMAL(12), ADD INDEX i (a)",
                "DROP PRIMARY KEY, ADD UNIQUE (id), ADD number INT AUTO_INCREMENT PRIMARY KEY, ADD INDEX i (a)"
            })
    void noRowIsMissedOrLeftBehind(String actions) {
        try (TestDatabase database = new TestDatabase();
                ExecutorService executor = Executors.newCachedThreadPool()) {
            TestConnection connection = database.connect();
            connection.execute(
                    "CREATE TABLE altered (id INT PRIMARY KEY, a INT, b INT); CREATE TABLE expected LIKE altered");
            connection.execute("INSERT INTO altered VALUES "
                    + IntStream.range(0, ROW_COUNT)
                            .mapToObj(id -> "(" + id + ", 0, 0)")
                            .collect(joining(",")));
            connection.execute("INSERT INTO expected SELECT * FROM altered");

            CompletableFuture<TestResult> change = connection.submit("ALTER TABLE altered " + actions);
            List<CompletableFuture<Void>> writers = Stream.of("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")
                    .map(level -> CompletableFuture.runAsync(
                            () -> writeUntil(change::isDone, database.connect(), level), executor))
                    .toList();
            assertThat(TestConnection.getErrorNumber(change)).isZero();
            writers.forEach(CompletableFuture::join);

            assertThat(connection.query("SELECT id, a, b FROM altered ORDER BY id"))
                    .isEqualTo(connection.query("SELECT id, a, b FROM expected ORDER BY id"));
            assertThat(connection.query("SELECT id, a FROM altered FORCE INDEX (i) WHERE a >= 0 ORDER BY id"))
                    .isEqualTo(connection.query("SELECT id, a FROM expected ORDER BY id"));
        }
    }

    private static void writeUntil(BooleanSupplier isDone, TestConnection connection, String isolationLevel) {
        Random random = new Random(isolationLevel.hashCode());
        connection.execute("SET SESSION TRANSACTION ISOLATION LEVEL " + isolationLevel);
        while (!isDone.getAsBoolean()) {
            String statement = generateStatement(random);
            int errorNumber = connection.getErrorNumber(
                    "BEGIN; " + statement.formatted("altered") + "; " + statement.formatted("expected") + "; COMMIT");
            assertThat(errorNumber).as(statement).isIn(0, 1062, 1213);
            connection.execute("ROLLBACK");
        }
    }

    private static String generateStatement(Random random) {
        int id = random.nextInt(ROW_COUNT);
        int hotId = id - id % HOT_ROW_INTERVAL;
        return switch (random.nextInt(6)) {
            case 0 -> "DELETE FROM %s WHERE id = " + id;
            case 1 -> "REPLACE INTO %s (id, a, b) VALUES (" + 2 * id + ", 1, 1)";
            case 2 -> "UPDATE %s SET id = -id WHERE id = " + id;
            case 3 -> "UPDATE %s SET a = a + 1 WHERE id = " + id;
            case 4 -> "UPDATE %s SET a = a + 1 WHERE id = " + hotId;
            default -> "UPDATE %s SET b = b + 1 WHERE id = " + hotId;
        };
    }
}
