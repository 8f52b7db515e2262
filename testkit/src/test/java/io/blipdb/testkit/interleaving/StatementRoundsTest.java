package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.ReplicationStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/**
 * Counts the quorum rounds that each kind of statement waits for. Each line of a script has the statement's read barriers, its
 * awaited log entries, its error number and its text. The scripts use different rows.
 */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StatementRoundsTest {
    private static final int NODE_ID = 1;

    /** Lets the entries that a statement has not awaited arrive, and ends the period in which a commit replaces a barrier. */
    private static final Duration IDLE_TIME = Duration.ofMillis(150);

    private SqlCluster cluster;
    private SimulatedConnection connection;

    @BeforeAll
    void createTables() {
        cluster = new SqlCluster(1);
        // Its first run has a barrier, at a real time.
        cluster.stopSchemaChangeRecovery();
        connection = cluster.openConnection(NODE_ID);
        cluster.executeScript(connection, """
                CREATE DATABASE d; USE d; CREATE TABLE events (id INT PRIMARY KEY, name TEXT);
                CREATE TABLE seats (event_id INT, number INT, booking_id INT, PRIMARY KEY (event_id, number));
                CREATE TABLE bookings (id INT PRIMARY KEY, reference INT UNIQUE, customer_id INT, status INT, KEY (customer_id));
                CREATE TABLE tickets (booking_id INT, number INT, PRIMARY KEY (booking_id, number));
                CREATE TABLE ledger (id BIGINT AUTO_INCREMENT PRIMARY KEY, booking_id INT, KEY (booking_id)) AUTO_INCREMENT 1000;
                CREATE TABLE orders (id BIGINT AUTO_INCREMENT PRIMARY KEY, event_id INT,
                  FOREIGN KEY (event_id) REFERENCES events (id)) AUTO_INCREMENT 1000;
                INSERT INTO events VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd');
                INSERT INTO seats SELECT a.id, b.id, NULL FROM events a, events b;
                INSERT INTO bookings VALUES (1, 1, 1, 0), (2, 2, 2, 0)""");
        // The ranges of generated ids grow, and each reservation is a commit.
        for (int index = 0; index < 40; index++) {
            cluster.executeScript(
                    connection, "INSERT INTO ledger (booking_id) VALUES (0); INSERT INTO orders (event_id) VALUES (1)");
        }
    }

    @AfterAll
    void closeCluster() {
        cluster.close();
    }

    @Test
    void autocommitStatements() {
        assertRounds("""
                0 0 0 SELECT 1
                0 0 0 SET NAMES utf8mb4
                1 0 0 SELECT * FROM seats WHERE event_id = 4
                1 1 0 UPDATE events SET name = 'x' WHERE id = 4
                1 1 0 INSERT INTO ledger (booking_id) VALUES (0)
                """);
    }

    @Test
    void callThatContainsItsTransaction() {
        for (String procedure : List.of(
                "rename_event() BEGIN START TRANSACTION; SELECT name INTO @name FROM events WHERE id = 4 FOR UPDATE; UPDATE events SET name = CONCAT(@name, '+') WHERE id = 4; UPDATE events SET name = 'y' WHERE id = 4; COMMIT; END",
                "book(n INT) BEGIN START TRANSACTION; INSERT INTO bookings VALUES (n, n, n, 0); INSERT INTO ledger (booking_id) VALUES (n); COMMIT; END")) {
            cluster.executeStatement(connection, "CREATE PROCEDURE " + procedure);
        }
        assertRounds("""
        1 1 0 CALL rename_event()
        1 1 0 CALL book(50)
        """);
    }

    @Test
    void insertAwaitsTheLocksOfItsTrigger() {
        cluster.executeScript(connection, """
                CREATE TABLE notes (id BIGINT AUTO_INCREMENT PRIMARY KEY, line TEXT) AUTO_INCREMENT 1000;
                CREATE TRIGGER mark_event AFTER INSERT ON notes FOR EACH ROW UPDATE events SET name = NEW.line WHERE id = 4""");
        for (int index = 0; index < 40; index++) {
            cluster.executeScript(connection, "INSERT INTO notes (line) VALUES ('')");
        }
        assertRounds("""
                0 0 0 BEGIN
                0 1 0 INSERT INTO bookings VALUES (60, 60, 60, 0)
                0 1 0 INSERT INTO notes (line) VALUES ('a')
                0 1 0 COMMIT
                """);
    }

    @Test
    void hold() {
        assertRounds("""
                0 0 0 BEGIN
                0 1 0 SELECT * FROM seats WHERE event_id = 1 AND number BETWEEN 1 AND 2 AND booking_id IS NULL FOR UPDATE
                0 0 0 UPDATE seats SET booking_id = 10 WHERE event_id = 1 AND number BETWEEN 1 AND 2
                0 1 0 INSERT INTO bookings VALUES (10, 10, 10, 0)
                0 0 0 INSERT INTO ledger (booking_id) VALUES (10)
                0 1 0 COMMIT
                """);
    }

    @Test
    void purchase() {
        assertRounds("""
                0 0 0 BEGIN
                0 1 0 SELECT * FROM bookings WHERE id = 1 FOR UPDATE
                0 1 0 UPDATE seats SET booking_id = 1 WHERE event_id = 2 AND number BETWEEN 1 AND 2
                0 0 0 UPDATE bookings SET status = 1 WHERE id = 1
                0 1 0 INSERT INTO tickets VALUES (1, 1), (1, 2)
                0 0 0 INSERT INTO ledger (booking_id) VALUES (1)
                0 1 0 COMMIT
                """);
    }

    @Test
    void transactionOfAnOrm() {
        assertRounds("""
                0 0 0 BEGIN
                1 0 0 SELECT * FROM events WHERE id = 3
                0 0 0 SELECT * FROM seats WHERE event_id = 3 AND number = 1
                0 0 0 SAVEPOINT s
                0 1 0 SELECT * FROM seats WHERE event_id = 3 AND number = 1 FOR UPDATE
                0 0 0 INSERT INTO orders (event_id) VALUES (3)
                0 0 0 UPDATE seats SET booking_id = 3 WHERE event_id = 3 AND number = 1
                0 0 0 RELEASE SAVEPOINT s
                0 0 0 SELECT * FROM seats WHERE event_id = 3
                0 1 0 COMMIT
                """);
    }

    @Test
    void plainReadsNeedOneBarrierExceptAtReadCommitted() {
        assertRounds("""
                0 0 0 SET TRANSACTION ISOLATION LEVEL REPEATABLE READ
                0 0 0 BEGIN
                1 0 0 SELECT * FROM events
                0 0 0 SELECT * FROM seats
                0 0 0 COMMIT
                0 0 0 SET TRANSACTION ISOLATION LEVEL READ COMMITTED
                0 0 0 BEGIN
                1 0 0 SELECT * FROM events
                1 0 0 SELECT * FROM seats
                0 0 0 COMMIT
                """);
    }

    @Test
    void laterStatementThatDependsOnTheLatestCommitsHasABarrier() {
        assertRounds("""
                0 0 0 SET TRANSACTION ISOLATION LEVEL REPEATABLE READ
                0 0 0 BEGIN
                0 1 0 SELECT * FROM bookings WHERE id = 2 FOR UPDATE
                1 0 0 UPDATE bookings SET status = (SELECT COUNT(*) FROM events) WHERE id = 2
                0 1 1452 INSERT INTO orders (event_id) VALUES (99)
                1 1 0 SELECT * FROM seats WHERE event_id = 4 LIMIT 1 FOR UPDATE SKIP LOCKED
                0 1 0 ROLLBACK
                """);
    }

    /** The last test, because a real thread may look at the record of the released lock. */
    @Test
    @Order(Integer.MAX_VALUE)
    void holderOfANamedLockHasABarrierForEachStatement() {
        cluster.executeStatement(connection, "SELECT GET_LOCK('a', 0)");
        assertRounds("""
                0 0 0 BEGIN
                1 0 0 SELECT * FROM events
                1 0 0 SELECT * FROM seats
                0 0 0 COMMIT
                """);
        cluster.executeStatement(connection, "SELECT RELEASE_LOCK('a')");
    }

    private void assertRounds(String script) {
        List<String> measuredLines = new ArrayList<>();
        for (String line : script.lines().toList()) {
            String sql = line.split(" ", 4)[3];
            cluster.runUntil(() -> false, IDLE_TIME);
            ReplicationStatus before = getStatus();
            int errorNumber = cluster.tryStatement(connection, sql);
            ReplicationStatus after = getStatus();
            measuredLines.add("%d %d %d %s"
                    .formatted(
                            after.counters().get("barrier_rounds")
                                    - before.counters().get("barrier_rounds"),
                            after.appliedSeqno() - before.appliedSeqno(),
                            errorNumber,
                            sql));
        }
        assertThat(String.join("\n", measuredLines)).isEqualTo(script.strip());
    }

    private ReplicationStatus getStatus() {
        return cluster.getTransactionManager(NODE_ID).getStatus();
    }
}
