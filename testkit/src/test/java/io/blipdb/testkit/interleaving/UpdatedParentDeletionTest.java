package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction at READ COMMITTED updates the parent of its own child, which passes other children, then counts and deletes them. */
@Timeout(300)
class UpdatedParentDeletionTest {
    private static final String INSERT_CHILD = "INSERT INTO booking VALUES (1, 1)";
    private static final String WRITE_OWN_CHILD =
            "INSERT INTO booking VALUES (5, 1); DELETE FROM booking WHERE id = 5 AND event_id = 1; ";
    private static final String UPDATE_PARENT =
            WRITE_OWN_CHILD + "UPDATE event SET remaining = remaining - 1 WHERE id = 1";
    private static final String COUNT_CHILDREN = "SELECT COUNT(*) FROM booking WHERE event_id = 1";

    /** A plain count would wait for an uncommitted child. */
    private static final String COUNT_FREE_CHILDREN = COUNT_CHILDREN + " FOR SHARE SKIP LOCKED";

    private static final String DELETE_PARENT = "DELETE FROM event WHERE id = 1";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection writer = cluster.openConnection(1);
    private final SimulatedConnection deleter = cluster.openConnection(0);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id           | CASCADE  | INSERT INTO booking VALUES (1, 1) | false
            id           | CASCADE  | INSERT INTO booking VALUES (1, 1) | true
            id           | CASCADE  | UPDATE booking SET event_id = 1 WHERE id = 9 | false
            id           | SET NULL | INSERT INTO booking VALUES (1, 1) | false
            event_id, id | CASCADE  | INSERT INTO booking VALUES (1, 1) | true
            """)
    void cascadeKeepsAChildThatTheCountMissed(String primaryKey, String action, String write, boolean deleteWaits) {
        createSchema(primaryKey, action);
        cluster.executeScript(writer, "BEGIN; " + write);
        cluster.executeScript(deleter, UPDATE_PARENT + "; SELECT id FROM event WHERE id = 1 FOR UPDATE");
        assertThat(cluster.executeScript(deleter, COUNT_FREE_CHILDREN).listKeys())
                .containsExactly("0");
        if (!deleteWaits) {
            cluster.executeScript(writer, "COMMIT");
        }
        cluster.executeScript(deleter, "UPDATE event SET remaining = -1 WHERE id = 1");

        CompletableFuture<Response> deletion = deleter.submitStatement(DELETE_PARENT);
        cluster.runUntil(deletion::isDone, Duration.ofMillis(100));
        cluster.executeScript(writer, "COMMIT");

        assertThat(cluster.awaitResult(deletion).errorNumber()).isEqualTo(1213);
        assertThat(cluster.executeScript(writer, COUNT_CHILDREN).listKeys()).containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            remaining - 0 | DELETE FROM event WHERE id = 1
            remaining - 1 | DELETE FROM booking WHERE event_id = 1
            remaining - 1 | DELETE FROM booking
            remaining - 1 | REPLACE INTO event VALUES (1, 10)
            remaining - 1 | UPDATE event SET id = 3 WHERE id = 1
            """)
    void otherStatementsKeepAChildThatTheCountMissed(String value, String sql) {
        createSchema("id", "CASCADE ON UPDATE CASCADE");
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);
        cluster.executeScript(deleter, WRITE_OWN_CHILD + "UPDATE event SET remaining = " + value + " WHERE id = 1");
        assertThat(cluster.executeScript(deleter, COUNT_FREE_CHILDREN).listKeys())
                .containsExactly("0");
        cluster.executeScript(writer, "COMMIT");

        assertThat(cluster.awaitResult(deleter.submitStatement(sql)).errorNumber())
                .isEqualTo(1213);
        assertThat(cluster.executeScript(writer, COUNT_CHILDREN).listKeys()).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "booking b WHERE event_id = 1 FOR UPDATE",
                "booking b WHERE event_id = 1 FOR SHARE",
                "booking b WHERE id = 1 FOR UPDATE",
                "booking b STRAIGHT_JOIN event e ON e.id = b.id WHERE b.event_id = 1 FOR UPDATE"
            })
    void cascadeKeepsAChildThatSkipLockedMissed(String source) {
        createSchema("id", "CASCADE");
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);
        cluster.executeScript(deleter, UPDATE_PARENT);
        assertThat(cluster.executeScript(deleter, "SELECT b.id FROM " + source + " SKIP LOCKED")
                        .listKeys())
                .isEmpty();
        cluster.executeScript(writer, "COMMIT");

        assertThat(cluster.awaitResult(deleter.submitStatement(DELETE_PARENT)).errorNumber())
                .as("the error of the cascade")
                .isEqualTo(1213);
        assertThat(cluster.executeScript(writer, COUNT_CHILDREN).listKeys()).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cascadeWithoutAnOutdatedReadNeedsNoReplay(boolean countsChildren) {
        createSchema("id", "CASCADE");
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);
        cluster.executeScript(deleter, "SELECT GET_LOCK('a', 0); " + UPDATE_PARENT);
        cluster.executeScript(writer, "COMMIT");
        if (countsChildren) {
            cluster.executeScript(deleter, COUNT_CHILDREN);
        }

        cluster.executeScript(deleter, DELETE_PARENT + "; COMMIT");

        assertThat(cluster.executeScript(writer, COUNT_CHILDREN).listKeys()).containsExactly("0");
    }

    @Test
    void cascadeKeepsAChildThatHasLeftTheCertificationWindow() {
        createSchema("id", "CASCADE");
        cluster.executeScript(writer, "CREATE TABLE filler (id VARBINARY(3000) PRIMARY KEY); BEGIN; " + INSERT_CHILD);
        cluster.executeScript(deleter, UPDATE_PARENT + "; " + COUNT_FREE_CHILDREN);
        cluster.executeScript(writer, "COMMIT");
        for (int batchIndex = 0; batchIndex < 15; batchIndex++) {
            cluster.executeScript(writer, """
                    INSERT INTO filler WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 900)
                    SELECT RPAD(CONCAT(%d, '-', n), 3000, 'x') FROM s""".formatted(batchIndex));
        }

        assertThat(cluster.awaitResult(deleter.submitStatement(DELETE_PARENT)).errorNumber())
                .isEqualTo(1213);
    }

    @Test
    void cascadeDeletesAChildThatTheCountIncluded() {
        createSchema("id", "CASCADE");
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);
        cluster.executeScript(deleter, UPDATE_PARENT);
        cluster.executeScript(writer, "COMMIT");

        cluster.executeScript(deleter, COUNT_CHILDREN + "; " + DELETE_PARENT + "; COMMIT");

        assertThat(cluster.executeScript(writer, COUNT_CHILDREN).listKeys()).containsExactly("0");
    }

    @Test
    void cascadeDeletesAChildThatPrecededTheUpdate() {
        createSchema("id", "CASCADE");
        cluster.executeScript(deleter, "UPDATE event SET remaining = 0 WHERE id = 2; " + COUNT_CHILDREN);
        cluster.executeScript(writer, INSERT_CHILD);

        cluster.executeScript(deleter, UPDATE_PARENT + "; " + DELETE_PARENT + "; COMMIT");

        assertThat(cluster.executeScript(writer, COUNT_CHILDREN).listKeys()).containsExactly("0");
    }

    private void createSchema(String primaryKey, String action) {
        cluster.executeScript(writer, """
                CREATE DATABASE d;
                USE d;
                CREATE TABLE event (id INT PRIMARY KEY, remaining INT);
                CREATE TABLE booking (id INT, event_id INT, PRIMARY KEY (%s),
                    FOREIGN KEY (event_id) REFERENCES event (id) ON DELETE %s);
                INSERT INTO event VALUES (1, 10), (2, 10);
                INSERT INTO booking VALUES (9, 2)""".formatted(primaryKey, action));
        cluster.executeScript(deleter, "USE d; SET transaction_isolation = 'READ-COMMITTED'; BEGIN");
    }
}
