package io.blipdb.sql.executor.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.SqlEngineOptions;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two engines over one store have separate AUTO_INCREMENT blocks and sessions, like two nodes. */
class ConcurrentWriteTest {
    private static final String BUY = "UPDATE events SET remaining = remaining - 1 WHERE id = 1 AND remaining >= 1";

    private final TestDatabase database = new TestDatabase();
    private final SqlEngine secondEngine = new SqlEngine(
            database.getTransactionManager(),
            new SqlEngineOptions(
                    "second-node", "", 2, Duration.ofMinutes(1), Path.of(System.getProperty("java.io.tmpdir"))),
            Map::of);
    private final TestConnection first = database.connect();
    private final TestConnection second = new TestConnection(secondEngine);
    private final HotCounter counter = new HotCounter(database, "events", "price = -price, changed = changed");

    @BeforeEach
    void createTables() {
        second.logIn("root", "", "test");
        first.execute("""
                CREATE TABLE events (id INT PRIMARY KEY, remaining INT CHECK (remaining >= 0), price INT,
                  changed TIMESTAMP NULL ON UPDATE CURRENT_TIMESTAMP);
                CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, event_id INT, note INT,
                  FOREIGN KEY (event_id) REFERENCES events (id) ON DELETE CASCADE);
                INSERT INTO events VALUES (1, 2, 50, NULL)""");
    }

    @AfterEach
    void closeDatabase() {
        second.close();
        secondEngine.close();
        database.close();
    }

    @Test
    void concurrentIncrementsCommuteWithEachOtherAndWithReadersOfOtherColumns() {
        String sale =
                "BEGIN; SELECT price FROM events WHERE id = 1; " + BUY + "; INSERT INTO orders (event_id) VALUES (1)";
        counter.beginWithDeltas(Map.of(first, sale, second, sale));
        assertThat(second.commitWithoutReplay()).isZero();
        assertThat(first.commitWithoutReplay()).isZero();

        assertThat(first.queryRow("SELECT remaining, changed IS NOT NULL FROM events"))
                .isEqualTo("0|1");
        assertThat(first.execute(BUY).update().affectedRowCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {BUY, "UPDATE events SET remaining = remaining - 1 WHERE id = 1"})
    void guardOrCheckOfAnOpenDeltaCannotBeFalsified(String decrement) {
        first.execute("UPDATE events SET remaining = 1000000");
        counter.beginWithDeltas(Map.of(first, "BEGIN; " + decrement + "; INSERT INTO orders (event_id) VALUES (1)"));
        second.execute("SET innodb_lock_wait_timeout = 1");

        assertThat(second.getErrorNumber("UPDATE events SET remaining = remaining - 1000000 WHERE id = 1"))
                .isEqualTo(1205);

        assertThat(first.commitWithoutReplay()).isZero();
        assertThat(first.queryRow("SELECT remaining, (SELECT COUNT(*) FROM orders) FROM events"))
                .isEqualTo("999999|1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "remaining - '1' WHERE id = '1' AND remaining >= '1'",
                "remaining - 1e0 WHERE id = 1",
                "COALESCE(events.remaining, 0) - 1 WHERE id = 1",
                "GREATEST(remaining - 1, 0) WHERE id = 1",
                "remaining - 1 WHERE id = 1 LIMIT 1"
            })
    void otherFormsOfAnIncrementCommute(String form) {
        String decrement = "UPDATE events SET remaining = " + form;
        counter.beginWithDeltas(Map.of(first, "BEGIN; " + decrement));
        second.execute("SET innodb_lock_wait_timeout = 1; " + decrement);
        assertThat(first.commitWithoutReplay()).isZero();
        assertThat(first.queryRow("SELECT remaining FROM events")).isEqualTo("0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            2 | GREATEST(amount - 5, 1) | 1 | 1
            2 | LEAST(amount + 5, 4) | 1 | 4
            NULL | IFNULL(amount, 7) + 1 | 1 | 8
            2 | amount + '1.6' | 1 | 4
            2 | amount + 1 | 0 | 2
            9007199254740992 | amount + '1' | 1 | 9007199254740992
            """)
    void incrementThatIsNotLinearForItsRowHasTheOrdinaryResult(
            String initialValue, String expression, int limit, String expectedValue) {
        first.execute("CREATE TABLE counters (id INT PRIMARY KEY, amount BIGINT)");
        first.execute("INSERT INTO counters VALUES (1, " + initialValue + ")");
        first.execute("UPDATE counters SET amount = " + expression + " WHERE id = 1 LIMIT " + limit);
        assertThat(first.queryRow("SELECT amount FROM counters")).isEqualTo(expectedValue);
    }

    @ParameterizedTest
    @ValueSource(strings = {"REPEATABLE READ", "READ COMMITTED"})
    void hotCounterTakesDeltasBelowSerializableAndStillProtectsLaterReads(String isolationLevel) {
        String increment = "UPDATE events SET remaining = remaining + 1 WHERE id = 1";
        String sale = "SET TRANSACTION ISOLATION LEVEL " + isolationLevel + "; BEGIN; " + increment
                + "; SELECT COUNT(*) FROM orders; INSERT INTO orders (note) VALUES (1)";
        counter.beginWithDeltas(Map.of(first, sale, second, sale));
        first.execute("COMMIT");
        assertThat(second.commitWithoutReplay()).isEqualTo(1213);
    }

    @Test
    void incrementWithLimitZeroEvaluatesNoGuard() {
        assertThat(first.getErrorNumber(BUY + " AND remaining + 9223372036854775807 > 0 LIMIT 0"))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "SELECT id FROM events WHERE id = 0 FOR SHARE; "})
    void incrementOfACounterThatIsNotHotExcludesOtherIncrements(String earlierStatement) {
        first.execute("BEGIN; " + earlierStatement + BUY);

        assertThat(second.getErrorNumber("SET innodb_lock_wait_timeout = 1; " + BUY))
                .isEqualTo(1205);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO events (id) VALUES (2) | 1
            INSERT INTO events (id) VALUES (2); INSERT INTO events (id) VALUES (3) | 2
            INSERT INTO events (id) VALUES (2); DELETE FROM events WHERE id = 1 | 2
            INSERT INTO orders (event_id) VALUES (1) | 1
            INSERT INTO journal VALUES (1) | 1
            INSERT INTO notes (note) VALUES (1) | 1
            INSERT INTO notes (note) VALUES (1); INSERT INTO notes (note) VALUES (2) | 2
            INSERT INTO notes (note) VALUES (1); INSERT INTO events (id) VALUES (2) | 2
            SELECT * FROM events WHERE id = 1 FOR UPDATE; DELETE FROM orders; INSERT INTO events (id) VALUES (2) | 3
            SELECT * FROM events WHERE id = 1 FOR UPDATE; UPDATE events SET remaining = 0 WHERE id = 1 | 1
            """)
    void writeLocksExplicitlyUnlessItsKeysAreLocked(String statements, int expectedRequestCount) {
        first.execute("CREATE TABLE notes (id INT AUTO_INCREMENT PRIMARY KEY, note INT)");
        first.execute("CREATE TABLE journal (note INT); INSERT INTO journal VALUES (0)");
        first.execute("INSERT INTO orders (note) VALUES (0); INSERT INTO notes (note) VALUES (0)");
        long previousCount = getLockRequestCount();
        // The statements of one request would share their lock request.
        Splitter.on("; ").split("BEGIN; " + statements).forEach(first::execute);

        assertThat(getLockRequestCount() - previousCount).isEqualTo(expectedRequestCount);
    }

    private long getLockRequestCount() {
        var counters = database.getTransactionManager().getStatus().counters();
        return counters.get("cluster_lock_requests") + counters.get("weak_lock_requests");
    }

    @Test
    void incrementTakesRowLockBelowSerializable() {
        first.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN; " + BUY);

        assertThat(second.getErrorNumber("SELECT * FROM events WHERE id = 1 FOR UPDATE NOWAIT"))
                .isEqualTo(3572);
    }

    @ParameterizedTest
    @CsvSource({
        "SERIALIZABLE, true",
        "SERIALIZABLE, false",
        "REPEATABLE READ, true",
        "REPEATABLE READ, false",
        "READ COMMITTED, true",
        "READ COMMITTED, false"
    })
    void childInsertAndParentDeleteNeverBothCommit(String isolationLevel, boolean childCommitsFirst) {
        String setLevel = "SET TRANSACTION ISOLATION LEVEL " + isolationLevel + "; ";
        var earlierPermit = new CompletableFuture<Boolean>();
        var laterPermit = new CompletableFuture<Boolean>();
        CompletableFuture<TestResult> insertion = first.executeUntilCommit(
                setLevel + "INSERT INTO orders (event_id) VALUES (1)", childCommitsFirst ? earlierPermit : laterPermit);
        CompletableFuture<TestResult> deletion = second.executeUntilCommit(
                setLevel + "DELETE FROM events WHERE id = 1", childCommitsFirst ? laterPermit : earlierPermit);

        earlierPermit.complete(true);
        assertThat(TestConnection.getErrorNumber(childCommitsFirst ? insertion : deletion))
                .isZero();
        laterPermit.complete(true);

        assertThat(TestConnection.getErrorNumber(childCommitsFirst ? deletion : insertion))
                .isEqualTo(1213);
        assertThat(first.query("SELECT * FROM orders WHERE event_id NOT IN (SELECT id FROM events)"))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO orders SET note = 3",
                "INSERT IGNORE INTO orders SET note = 3",
                "REPLACE INTO orders SET note = 3",
                "INSERT INTO orders SET note = 3 ON DUPLICATE KEY UPDATE note = 4"
            })
    void generatedIdSkipsValueThatAnotherNodeInsertedExplicitly(String insert) {
        first.execute("INSERT INTO orders SET note = 1");
        second.execute("INSERT INTO orders SET id = 2, note = 2");

        first.execute(insert);

        assertThat(first.query("SELECT note FROM orders ORDER BY id")).containsExactly("1", "2", "3");
    }

    @Test
    void generatedIdSkipsExplicitValueWithoutUniqueIndex() {
        first.execute("CREATE TABLE items (id INT AUTO_INCREMENT, KEY (id)); INSERT INTO items VALUES ()");
        second.execute("INSERT INTO items VALUES (2)");

        first.execute("INSERT INTO items VALUES ()");

        assertThat(first.query("SELECT id FROM items")).hasSize(3).doesNotHaveDuplicates();
    }

    @Test
    void idsOfOneStatementAreConsecutiveWhileBothNodesInsert() {
        Random random = new Random(1);
        for (int round = 0; round < 40; round++) {
            String row = "(" + round + ")";
            int rowCount = 1 + random.nextInt(round % 10 == 0 ? 3000 : 30);
            String insert = "INSERT INTO orders (note) VALUES " + String.join(",", Collections.nCopies(rowCount, row));
            CompletableFuture<TestResult> concurrentInsert = second.submit(insert);
            for (TestResult result : List.of(first.execute(insert), concurrentInsert.join())) {
                long firstId = result.update().insertId();
                assertThat(first.queryRow("SELECT COUNT(*) FROM orders WHERE note = " + round + " AND id >= " + firstId
                                + " AND id < " + (firstId + rowCount)))
                        .isEqualTo(String.valueOf(rowCount));
            }
        }
    }

    @Test
    void mixingExplicitAndGeneratedIdsWastesFewValues() {
        for (int round = 0; round < 200; round++) {
            (round % 2 == 0 ? first : second)
                    .execute("INSERT INTO orders (id) SELECT MAX(id) + 1 FROM orders; INSERT INTO orders VALUES ()");
        }

        assertThat(Long.parseLong(first.queryRow("SELECT MAX(id) FROM orders"))).isLessThan(100_000);
    }

    @Test
    void exhaustedSequenceFailsInsteadOfReplacingLastRow() {
        first.execute("CREATE TABLE items (id TINYINT AUTO_INCREMENT PRIMARY KEY); INSERT INTO items VALUES (127)");

        assertThat(second.getErrorNumber("REPLACE INTO items VALUES ()")).isEqualTo(1467);
    }
}
