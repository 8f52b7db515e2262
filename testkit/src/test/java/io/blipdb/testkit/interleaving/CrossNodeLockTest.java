package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.CatalogKeys;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Row, table and named locks between sessions on different nodes. */
@Timeout(300)
class CrossNodeLockTest {
    private static final int TABLE_NOT_LOCKED = 1100;
    private static final int LOCK_WAIT_TIMEOUT = 1205;
    private static final int NAMED_LOCK_DEADLOCK = 3058;

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection first = cluster.openConnection(0);
    private final SimulatedConnection second = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(first, """
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY, code INT, buyer INT);
                INSERT INTO shop.seat VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0)""");
        for (SimulatedConnection connection : List.of(first, second)) {
            cluster.executeScript(connection, "USE shop; SET lock_wait_timeout = 1, innodb_lock_wait_timeout = 1");
        }
    }

    @Test
    void deadlockOfNamedLocksFailsOneWaiter() {
        cluster.executeScript(first, "DO GET_LOCK('a', 0)");
        cluster.executeScript(second, "DO GET_LOCK('b', 0)");

        List<CompletableFuture<Response>> waits = List.of(
                first.submitStatement("SELECT GET_LOCK('b', 3)"), second.submitStatement("SELECT GET_LOCK('a', 3)"));

        assertThat(waits.stream().map(cluster::awaitResult).map(Response::errorNumber))
                .as("the errors of both waiters")
                .contains(NAMED_LOCK_DEADLOCK);
    }

    @Test
    void locksOfAnEvictedNodeStayFreeWhenItReturns() {
        TransactionManager manager = cluster.getTransactionManager(0);
        cluster.executeScript(cluster.openConnection(2), "DO GET_LOCK('job', 0); LOCK TABLES shop.seat WRITE");
        Runnable resumeNode = cluster.pauseUntilEvicted(2);
        assertThat(cluster.waitUntil(() -> !hasKeys(manager, CatalogKeys.encodeTableLockPrefix())
                        && !hasKeys(manager, Keys.getKeyspaceStart(CatalogKeys.NAMED_LOCK_KEYSPACE_ID))))
                .as("the other nodes have deleted the rows of the locks")
                .isTrue();

        resumeNode.run();

        assertThat(cluster.waitUntil(() -> manager.isMemberInView(2))).isTrue();
        assertThat(cluster.executeStatement(first, "SELECT IS_FREE_LOCK('job') FROM seat WHERE id = 1")
                        .listKeys())
                .containsExactly("1");
    }

    @Test
    void plainReadOfAnOpenWriterWaitsForATableWriteLock() {
        cluster.executeScript(first, """
                CREATE TABLE cart (id INT PRIMARY KEY);
                SET transaction_isolation = 'REPEATABLE-READ';
                BEGIN;
                INSERT INTO cart VALUES (1)""");
        cluster.executeScript(second, "LOCK TABLES seat WRITE");

        assertThat(tryStatement(first, "SELECT * FROM seat").errorNumber())
                .as("the read")
                .isEqualTo(LOCK_WAIT_TIMEOUT);
    }

    @Test
    void ignoredDuplicatesInOppositeOrdersDoNotDeadlock() {
        String insert = "INSERT IGNORE INTO seat VALUES (%d, 0, 0)";
        cluster.executeScript(first, "BEGIN; INSERT INTO seat VALUES (4, 4, 0); " + insert.formatted(1));
        cluster.executeScript(second, "BEGIN; INSERT INTO seat VALUES (5, 5, 0); " + insert.formatted(2));

        List<CompletableFuture<Response>> inserts =
                List.of(first.submitStatement(insert.formatted(2)), second.submitStatement(insert.formatted(1)));

        assertThat(inserts.stream().map(cluster::awaitResult).map(Response::errorNumber))
                .as("the errors of both inserts")
                .containsOnly(0);
    }

    @Test
    void consistentSnapshotWritesAfterAnEarlierReadLockHasEnded() {
        cluster.executeStatement(second, "LOCK TABLES seat READ");
        cluster.executeStatement(first, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
        cluster.executeStatement(second, "UNLOCK TABLES");

        assertThat(tryStatement(first, "UPDATE seat SET buyer = 1 WHERE id = 1").errorNumber())
                .as("the write")
                .isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    INSERT INTO ticket VALUES (2, 2, 0) | DELETE FROM seat WHERE id = 2
                    UPDATE ticket SET buyer = 7 WHERE id = 1 | SELECT id FROM ticket WHERE buyer = 7 FOR UPDATE
                    """)
    void answeredWriteLocksItsParentAndItsIndexEntries(String write, String otherStatement) {
        cluster.executeScript(first, """
                CREATE TABLE ticket (id INT PRIMARY KEY, seat_id INT, buyer INT, KEY (buyer),
                    FOREIGN KEY (seat_id) REFERENCES seat (id) ON DELETE CASCADE);
                INSERT INTO ticket VALUES (1, 1, 0);
                BEGIN;
                """ + write);
        cluster.executeStatement(second, "BEGIN");

        assertThat(tryStatement(second, otherStatement).errorNumber())
                .as("the other statement")
                .isEqualTo(LOCK_WAIT_TIMEOUT);
    }

    @Test
    void laterIncrementExcludesOnAnotherNode() {
        cluster.executeScript(first, """
                BEGIN;
                SELECT id FROM seat WHERE id = 1 FOR UPDATE;
                UPDATE seat SET code = code - 2 WHERE id = 2 AND code >= 2""");

        assertThat(tryStatement(second, "SELECT id FROM seat WHERE id = 2 FOR UPDATE NOWAIT")
                        .errorNumber())
                .isEqualTo(Response.LOCK_NOT_AVAILABLE);
    }

    @Test
    void ignoredDuplicateAsTheFirstLockLetsItsHolderUpdateTheRow() {
        String insert = "INSERT IGNORE INTO seat VALUES (1, 0, 0)";
        cluster.executeScript(first, "BEGIN; " + insert);
        cluster.executeStatement(second, "BEGIN");

        assertThat(tryStatement(second, insert).errorNumber()).isEqualTo(LOCK_WAIT_TIMEOUT);
        cluster.executeScript(first, "UPDATE seat SET buyer = 1 WHERE id = 1; COMMIT");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    INSERT INTO ticket (seat_id) VALUES (2) | DELETE FROM seat WHERE id = 2
                    SELECT id FROM ticket WHERE id = 1 FOR UPDATE; UPDATE ticket SET buyer = 7 WHERE id = 1 | SELECT id FROM ticket WHERE buyer = 7 FOR UPDATE
                    """)
    void writeWithoutALockRequestLocksItsParentAndItsIndexEntries(String write, String otherStatement) {
        cluster.executeScript(first, """
                CREATE TABLE ticket (id INT AUTO_INCREMENT PRIMARY KEY, seat_id INT, buyer INT, KEY (buyer),
                    FOREIGN KEY (seat_id) REFERENCES seat (id) ON DELETE CASCADE);
                INSERT INTO ticket VALUES (1, 1, 0);
                BEGIN;
                """ + write);
        cluster.runLogRound();
        cluster.executeStatement(second, "BEGIN");

        assertThat(tryStatement(second, otherStatement).errorNumber())
                .as("the other statement")
                .isEqualTo(LOCK_WAIT_TIMEOUT);
    }

    @Test
    void tableLockWaitsForTheWriterOfAChildRow() {
        createChildTables();
        cluster.executeScript(
                first, "SET transaction_isolation = 'REPEATABLE-READ'; BEGIN; UPDATE ticket SET buyer = 1");

        assertThat(tryStatement(second, "LOCK TABLES seat WRITE").errorNumber()).isEqualTo(LOCK_WAIT_TIMEOUT);

        cluster.executeScript(first, "SELECT buyer FROM seat WHERE id = 2; COMMIT");
        cluster.executeScript(second, "LOCK TABLES seat WRITE; DELETE FROM seat WHERE id = 1");
        assertThat(tryStatement(second, "SELECT * FROM ticket").errorNumber()).isEqualTo(TABLE_NOT_LOCKED);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            seat WRITE, SELECT * FROM ticket, 1205
            seat WRITE, SELECT * FROM review, 0
            seat WRITE, DELETE FROM review, 1205
            seat READ, DELETE FROM ticket, 0
            ticket WRITE, SELECT * FROM seat, 0
            ticket WRITE, UPDATE seat SET buyer = 1, 1205
            ticket WRITE, DELETE FROM review, 0
            """)
    void tableLockCoversTheTablesOfItsForeignKeys(String lock, String otherStatement, int expectedError) {
        createChildTables();
        cluster.executeStatement(first, "LOCK TABLES " + lock);

        assertThat(tryStatement(second, otherStatement).errorNumber()).isEqualTo(expectedError);
    }

    private void createChildTables() {
        cluster.executeScript(first, """
                CREATE TABLE ticket (id INT PRIMARY KEY, buyer INT, FOREIGN KEY (id) REFERENCES seat (id) ON DELETE CASCADE);
                CREATE TABLE review (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES seat (id));
                INSERT INTO ticket VALUES (1, 0)""");
    }

    private Response tryStatement(SimulatedConnection connection, String sql) {
        return cluster.awaitResult(connection.submitStatement(sql));
    }

    private static boolean hasKeys(TransactionManager manager, byte[] prefix) {
        try (Transaction snapshot = manager.beginLocalRead();
                Cursor cursor =
                        snapshot.scan(prefix, Keys.getPrefixEnd(prefix), false, ColumnMask.ALL, LockMode.PLAIN)) {
            return cursor.next();
        }
    }
}
