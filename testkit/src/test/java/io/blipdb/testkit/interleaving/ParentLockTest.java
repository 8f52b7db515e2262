package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The exclusion between the writer of a child row and an exclusive lock or a write of its parent. */
@Timeout(300)
class ParentLockTest {
    private static final String INSERT_CHILD = "INSERT INTO booking VALUES (1, 1)";
    private static final String LOCK_PARENT = "SELECT id FROM event WHERE id = 1 FOR UPDATE";
    private static final String COUNT_CHILDREN = "SELECT COUNT(*) FROM booking WHERE event_id = 1";
    private static final String DECREMENT_PARENT = "UPDATE event SET remaining = remaining - 1 WHERE id = 1";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection writer = cluster.openConnection(1);
    private final SimulatedConnection reader = cluster.openConnection(0);

    /** As in a dump, the child is created first, so its keys precede those of its parent. */
    @BeforeEach
    void createSchema() {
        cluster.executeScript(writer, """
                CREATE DATABASE d;
                USE d;
                SET foreign_key_checks = 0, innodb_lock_wait_timeout = 2;
                CREATE TABLE booking (id INT AUTO_INCREMENT PRIMARY KEY, event_id INT,
                    FOREIGN KEY (event_id) REFERENCES event (id) ON DELETE CASCADE);
                CREATE TABLE event (id INT PRIMARY KEY, remaining INT, code INT UNIQUE);
                SET foreign_key_checks = 1;
                INSERT INTO event VALUES (1, 10, 1), (2, 10, 2);
                INSERT INTO booking VALUES (9, NULL)""");
        cluster.executeScript(
                reader, "USE d; SET innodb_lock_wait_timeout = 2, transaction_isolation = 'READ-COMMITTED'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            READ COMMITTED  | INSERT INTO booking VALUES (1, 1)         | id = 1        | false
            READ COMMITTED  | INSERT INTO booking (event_id) VALUES (1) | remaining > 0 | true
            REPEATABLE READ | UPDATE booking SET event_id = 1           | code = 1      | false
            SERIALIZABLE    | INSERT INTO booking VALUES (1, 1)         | id < 5        | false
            """)
    void lockOfAParentWaitsForItsUncommittedChild(String level, String write, String condition, boolean isWeakLock) {
        cluster.executeScript(writer, "BEGIN; " + write);
        if (isWeakLock) {
            cluster.runLogRound();
        }
        cluster.executeScript(reader, "SET TRANSACTION ISOLATION LEVEL " + level + "; BEGIN");
        CompletableFuture<Response> read =
                cluster.startStatement(reader, "SELECT * FROM event WHERE " + condition + " FOR UPDATE");
        assertThat(read).isNotDone();

        cluster.executeScript(writer, "COMMIT");

        assertThat(cluster.awaitResult(read).errorNumber()).isZero();
        assertThat(cluster.executeScript(reader, COUNT_CHILDREN).listKeys()).containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            READ COMMITTED  | INSERT INTO booking VALUES (1, 1), (2, 99)
            REPEATABLE READ | INSERT INTO booking VALUES (1, 1), (2, 99)
            READ COMMITTED  | INSERT INTO booking (event_id) VALUES (1), (99)
            """)
    void childLocksAParentThatAFailedStatementHasChecked(String level, String failingSql) {
        cluster.executeScript(writer, "SET TRANSACTION ISOLATION LEVEL " + level + "; BEGIN; SELECT id FROM event");
        assertThat(cluster.tryStatement(writer, failingSql)).isEqualTo(1452);

        cluster.executeScript(writer, INSERT_CHILD);
        cluster.runLogRound();

        cluster.executeScript(reader, "BEGIN");
        assertThat(cluster.tryStatement(reader, LOCK_PARENT + " NOWAIT")).isEqualTo(Response.LOCK_NOT_AVAILABLE);
        cluster.executeScript(writer, "COMMIT");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id FROM event WHERE id = 1 FOR UPDATE NOWAIT | 3572
            SELECT * FROM event FOR UPDATE NOWAIT               | 3572
            SELECT id FROM event WHERE id = 2 FOR UPDATE NOWAIT | 0
            SELECT id FROM event WHERE id = 1 FOR SHARE NOWAIT  | 0
            UPDATE event SET remaining = 0 WHERE id = 1         | 1205
            UPDATE event SET remaining = 0 WHERE id = 2         | 0
            INSERT INTO booking VALUES (2, 1)                   | 0
            """)
    void uncommittedChildExcludesOnlyExclusiveLocksOfItsParent(String sql, int expectedError) {
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);
        cluster.executeScript(reader, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; BEGIN");

        assertThat(cluster.awaitResult(reader.submitStatement(sql)).errorNumber())
                .isEqualTo(expectedError);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            READ COMMITTED  | BEGIN | UPDATE event SET remaining = 0 WHERE id = 1
            READ COMMITTED  | BEGIN | UPDATE event SET remaining = remaining - 1 WHERE id = 1
            READ COMMITTED  | BEGIN | UPDATE event SET remaining = 10 WHERE code = 1
            READ COMMITTED  | BEGIN | INSERT INTO event VALUES (1, 0, 1) ON DUPLICATE KEY UPDATE remaining = 0
            READ COMMITTED  | DO 0  | UPDATE event SET remaining = 0 WHERE id = 1
            READ COMMITTED  | DO 0  | SELECT id FROM event WHERE id = 1 FOR UPDATE
            READ COMMITTED  | BEGIN; INSERT INTO booking VALUES (2, 2) | UPDATE event SET remaining = 0 WHERE id = 1
            REPEATABLE READ | BEGIN | UPDATE event SET remaining = 0 WHERE id = 1
            REPEATABLE READ | BEGIN; UPDATE event SET remaining = 0 WHERE id = 2 | SELECT id FROM event FOR UPDATE
            SERIALIZABLE    | BEGIN; UPDATE event SET remaining = 0 WHERE id = 2 | UPDATE event SET remaining = 1
            """)
    void writeOfAParentWaitsForItsUncommittedChild(String level, String start, String sql) {
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);
        cluster.executeScript(reader, "SET SESSION TRANSACTION ISOLATION LEVEL " + level + "; " + start);
        CompletableFuture<Response> write = cluster.startStatement(reader, sql);
        assertThat(write).isNotDone();

        cluster.executeScript(writer, "COMMIT");

        assertThat(cluster.awaitResult(write).errorNumber()).isZero();
        assertThat(cluster.executeScript(reader, COUNT_CHILDREN).listKeys()).containsExactly("1");
    }

    @Test
    void salesThatInsertAChildAndThenUpdateItsParentDoNotDeadlock() {
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);
        cluster.executeScript(reader, "BEGIN; INSERT INTO booking VALUES (2, 1); " + DECREMENT_PARENT);
        CompletableFuture<Response> decrement = cluster.startStatement(writer, DECREMENT_PARENT);

        cluster.executeScript(reader, COUNT_CHILDREN + "; COMMIT");

        assertThat(cluster.awaitResult(decrement).errorNumber()).isZero();
        assertThat(cluster.executeScript(writer, "COMMIT; " + COUNT_CHILDREN).listKeys())
                .containsExactly("2");
    }

    /** The decrement does not wait, as it would in InnoDB, where two such sales deadlock. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            READ COMMITTED  | SELECT COUNT(*) FROM booking WHERE event_id = 1
            REPEATABLE READ | SELECT COUNT(*) FROM booking WHERE event_id = 1
            READ COMMITTED  | SELECT COUNT(*) FROM event JOIN booking ON event_id = event.id
            """)
    void countByTheWriterOfAChildAndItsParentWaitsForOtherUncommittedChildren(String level, String query) {
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);
        cluster.executeScript(
                reader,
                "SET TRANSACTION ISOLATION LEVEL %s; BEGIN; INSERT INTO booking VALUES (2, 1); %s"
                        .formatted(level, DECREMENT_PARENT));
        cluster.executeScript(reader, "SELECT remaining FROM event WHERE id = 1");
        CompletableFuture<Response> count = cluster.startStatement(reader, query);
        assertThat(count).isNotDone();

        cluster.executeScript(writer, "COMMIT");

        assertThat(cluster.awaitResult(count).listKeys()).containsExactly("2");
        cluster.executeScript(reader, "COMMIT");
    }

    @Test
    void writerOfAChildUpdatesAndReadsAParentThatIsAChildItself() {
        cluster.executeScript(writer, """
                CREATE TABLE venue (id INT PRIMARY KEY);
                INSERT INTO venue VALUES (1), (2);
                ALTER TABLE event ADD FOREIGN KEY (code) REFERENCES venue (id);
                BEGIN;
                """ + INSERT_CHILD);
        cluster.executeScript(reader, "BEGIN; INSERT INTO booking VALUES (2, 1); " + DECREMENT_PARENT);

        assertThat(cluster.tryStatement(reader, "SELECT * FROM event JOIN venue ON code = venue.id"))
                .isZero();
    }

    @Test
    void updateThatStoresTheCountOfChildrenWaitsForAnUncommittedOne() {
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);
        cluster.executeScript(reader, "BEGIN; INSERT INTO booking VALUES (2, 1)");
        CompletableFuture<Response> update =
                cluster.startStatement(reader, "UPDATE event SET remaining = (" + COUNT_CHILDREN + ") WHERE id = 1");
        assertThat(update).isNotDone();

        cluster.executeScript(writer, "COMMIT");

        assertThat(cluster.awaitResult(update).errorNumber()).isZero();
        assertThat(cluster.executeScript(reader, "COMMIT; SELECT remaining FROM event WHERE id = 1")
                        .listKeys())
                .containsExactly("2");
    }

    @Test
    void waitingCountPassesTheWriterOfAChildThatGoesOnToUpdateTheParent() {
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);
        cluster.executeScript(reader, "BEGIN; INSERT INTO booking VALUES (2, 1); " + DECREMENT_PARENT);
        CompletableFuture<Response> count = cluster.startStatement(reader, COUNT_CHILDREN);

        CompletableFuture<Response> decrement = cluster.startStatement(writer, DECREMENT_PARENT);

        assertThat(cluster.awaitResult(count).listKeys()).containsExactly("1");
        cluster.executeScript(reader, "COMMIT");
        assertThat(cluster.awaitResult(decrement).errorNumber()).isZero();
        assertThat(cluster.executeScript(writer, "COMMIT; " + COUNT_CHILDREN).listKeys())
                .containsExactly("2");
    }

    @Test
    void updateAfterAnIgnoredInsertOfTheParentWaitsForItsUncommittedChild() {
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);
        cluster.executeScript(reader, "BEGIN; INSERT IGNORE INTO event VALUES (1, 0, 1)");

        assertThat(cluster.tryStatement(reader, DECREMENT_PARENT)).isEqualTo(1205);
    }

    @Test
    void skipLockedOmitsTheParentOfAnUncommittedChild() {
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);

        assertThat(cluster.executeScript(
                                reader, "BEGIN; SELECT id FROM event ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
                        .listKeys())
                .containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {LOCK_PARENT, DECREMENT_PARENT, "DELETE FROM event WHERE id = 1"})
    void writerOfAChildUpdatesTheParentForWhichAnotherWaits(String sql) {
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);
        cluster.executeScript(reader, "BEGIN");
        CompletableFuture<Response> waiter = cluster.startStatement(reader, sql);

        cluster.executeScript(writer, DECREMENT_PARENT + "; COMMIT");

        assertThat(cluster.awaitResult(waiter).errorNumber()).isZero();
    }

    @Test
    void holderOfAnUpdatedParentLocksItWhileTheWriterOfAChildWaits() {
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);
        cluster.executeScript(reader, "BEGIN; INSERT INTO booking VALUES (2, 1); " + DECREMENT_PARENT);
        CompletableFuture<Response> decrement = cluster.startStatement(writer, DECREMENT_PARENT);

        cluster.executeScript(reader, LOCK_PARENT + " NOWAIT; COMMIT");

        assertThat(cluster.awaitResult(decrement).errorNumber()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"COMMIT, 0", "ROLLBACK, 1452"})
    void childWaitsForTheUncommittedInsertOfItsParent(String endSql, int expectedError) {
        cluster.executeScript(reader, "BEGIN; INSERT INTO event VALUES (3, 10, 3)");
        cluster.executeScript(writer, "BEGIN");
        CompletableFuture<Response> insert = cluster.startStatement(writer, "INSERT INTO booking VALUES (1, 3)");

        cluster.executeScript(reader, endSql);

        assertThat(cluster.awaitResult(insert).errorNumber()).isEqualTo(expectedError);
    }

    /** With a short delay, the node of the insert has not applied the parent lock yet. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void childrenStayUnchangedUnderAConcurrentParentLock(int autocommit) {
        // This caches the plans. Planning takes real time, in which the insert could overtake the lock or time out.
        cluster.executeScript(reader, "BEGIN; " + LOCK_PARENT + "; " + COUNT_CHILDREN + " FOR UPDATE; COMMIT");
        cluster.executeScript(writer, "SET autocommit = " + autocommit);
        for (int delayMicros = 0; delayMicros <= 500; delayMicros += 50) {
            cluster.executeScript(writer, "DELETE FROM booking; COMMIT");
            cluster.executeScript(reader, "BEGIN");
            CompletableFuture<Response> lock = reader.submitStatement(LOCK_PARENT);
            cluster.runUntil(() -> false, Duration.ofNanos(1000L * delayMicros));
            CompletableFuture<Response> insert = cluster.startStatement(writer, INSERT_CHILD);

            assertThat(cluster.awaitResult(lock).errorNumber()).isZero();
            assertThat(insert).isNotDone();
            assertThat(cluster.executeScript(reader, COUNT_CHILDREN + " FOR UPDATE")
                            .listKeys())
                    .containsExactly("0");
            cluster.executeScript(reader, "COMMIT");
            assertThat(cluster.awaitResult(insert).errorNumber()).isZero();
        }
    }

    /** One of the two parents is locked at all times, unless the insert keeps the first while it awaits the second. */
    @Test
    void autocommitInsertIsNotStarvedByAlternatingParentLocks() {
        SimulatedConnection secondReader = cluster.openConnection(2);
        cluster.executeScript(reader, "BEGIN; " + LOCK_PARENT);
        CompletableFuture<Response> insert =
                cluster.startStatement(writer, "INSERT INTO booking VALUES (1, 1), (2, 2)");
        cluster.executeScript(secondReader, "BEGIN; SELECT id FROM d.event WHERE id = 2 FOR UPDATE");
        cluster.executeScript(reader, "COMMIT; BEGIN");
        CompletableFuture<Response> laterLock = cluster.startStatement(reader, LOCK_PARENT);

        cluster.executeScript(secondReader, "COMMIT");

        assertThat(cluster.awaitResult(insert).errorNumber()).isZero();
        assertThat(cluster.awaitResult(laterLock).errorNumber()).isZero();
    }

    @Test
    void writerOfAChildUpdatesTheParentForWhichAnAutocommitDeleteWaits() {
        cluster.executeScript(writer, """
                CREATE TABLE ticket (id INT PRIMARY KEY, event_id INT,
                    FOREIGN KEY (event_id) REFERENCES event (id) ON DELETE CASCADE);
                BEGIN;
                INSERT INTO ticket VALUES (1, 1)""");
        assertThat(cluster.startStatement(reader, "DELETE FROM event WHERE id = 1"))
                .isNotDone();

        assertThat(cluster.awaitResult(writer.submitStatement(DECREMENT_PARENT)).errorNumber())
                .as("the error of UPDATE")
                .isZero();
    }

    @Test
    void autocommitLockingReadSeesAnUncommittedChild() {
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);

        assertThat(cluster.awaitResult(reader.submitStatement(LOCK_PARENT + " NOWAIT"))
                        .errorNumber())
                .as("the error of NOWAIT")
                .isEqualTo(3572);
    }

    @Test
    void lockOfAnUpdatedParentWaitsForItsUncommittedChild() {
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);
        cluster.executeScript(reader, "BEGIN");

        assertThat(cluster.startStatement(reader, DECREMENT_PARENT).isDone()
                        && cluster.startStatement(reader, LOCK_PARENT).isDone())
                .as("whether the reader holds the parent")
                .isFalse();
    }

    @Test
    void cascadeAfterAnUpdateWithoutChangesKeepsAnUncountedChild() {
        cluster.executeScript(writer, "BEGIN; " + INSERT_CHILD);
        cluster.executeScript(reader, "BEGIN");
        CompletableFuture<Response> update =
                cluster.startStatement(reader, "UPDATE event SET remaining = 10 WHERE id = 1");
        boolean isCountZero = update.isDone()
                && cluster.executeScript(reader, COUNT_CHILDREN).listKeys().contains("0");
        cluster.executeScript(writer, "COMMIT");
        assertThat(cluster.awaitResult(update).errorNumber()).isZero();

        if (isCountZero) {
            assertThat(cluster.awaitResult(reader.submitStatement("DELETE FROM event WHERE id = 1"))
                            .errorNumber())
                    .isIn(0, 1213);
        }
        assertThat(cluster.awaitResult(reader.submitStatement("COMMIT")).errorNumber())
                .isIn(0, 1213);

        assertThat(cluster.executeScript(writer, COUNT_CHILDREN).listKeys())
                .as("the committed children")
                .containsExactly("1");
    }
}
