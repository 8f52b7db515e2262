package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL beside locks. The expected results are those of MySQL 8.4. */
@Timeout(600)
class DefinitionLockTest {
    private static final String TABLE_COPY = "ALTER TABLE shop.seat MODIFY price DECIMAL(10, 2)";
    private static final String CREATE_CHILD =
            "CREATE TABLE shop.ticket (id INT, FOREIGN KEY (id) REFERENCES shop.seat (id) ON DELETE CASCADE)";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection holder = cluster.openConnection(0);
    private final SimulatedConnection other = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(holder, """
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY, price INT);
                INSERT INTO shop.seat VALUES (1, 100)""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            buyer INT, KEY (buyer) | AUTO_INCREMENT = 1
            buyer INT UNIQUE       | AUTO_INCREMENT = 1
            buyer INT              | AUTO_INCREMENT = 1
            buyer INT              | MODIFY buyer CHAR(9), AUTO_INCREMENT = 1
            """)
    void autoIncrementResetSkipsTheIdOfAnOpenTransaction(String buyerDefinition, String action) {
        SimulatedConnection observer = cluster.openConnection(1);
        String insert = "INSERT INTO shop.sale () VALUES ()";
        cluster.executeScript(
                holder,
                "CREATE TABLE shop.sale (id INT AUTO_INCREMENT PRIMARY KEY, " + buyerDefinition + "); BEGIN; "
                        + insert);
        List<String> firstId = queryValues(holder, "SELECT LAST_INSERT_ID()");

        CompletableFuture<Response> reset = other.submitStatement("ALTER TABLE shop.sale " + action);
        checkState(cluster.waitUntil(() -> reset.isDone()
                || !queryValues(observer, "SELECT 1 FROM performance_schema.data_lock_waits")
                        .isEmpty()));
        assertThat(reset).as("the reset before the COMMIT").isNotDone();
        cluster.executeStatement(holder, "COMMIT");
        assertThat(cluster.awaitResult(reset).errorNumber()).isZero();
        CompletableFuture<Response> secondInsert = other.submitStatement(insert);

        assertThat(cluster.awaitResult(secondInsert).errorNumber())
                .as("the error of inserting the id after the reset")
                .isZero();
        assertThat(queryValues(other, "SELECT LAST_INSERT_ID()"))
                .as("the id after the reset")
                .isNotEqualTo(firstId);
    }

    @Test
    void autoIncrementResetWaitsForEachOfOverlappingInserters() {
        String insert = "BEGIN; INSERT INTO shop.sale () VALUES ()";
        List<SimulatedConnection> inserters = List.of(holder, cluster.openConnection(2));
        cluster.executeScript(holder, "CREATE TABLE shop.sale (id INT AUTO_INCREMENT PRIMARY KEY); " + insert);

        CompletableFuture<Response> reset = other.submitStatement("ALTER TABLE shop.sale AUTO_INCREMENT = 1");
        for (int round = 0; round < 5; round++) {
            cluster.executeScript(inserters.get((round + 1) % 2), insert);
            cluster.executeStatement(inserters.get(round % 2), "COMMIT");
        }
        cluster.executeStatement(inserters.get(1), "COMMIT");

        assertThat(cluster.awaitResult(reset).errorNumber()).isZero();
        cluster.executeStatement(other, "INSERT INTO shop.sale () VALUES ()");
        assertThat(queryValues(other, "SELECT COUNT(*) FROM shop.sale HAVING MAX(id) = LAST_INSERT_ID()"))
                .containsExactly("7");
    }

    @Test
    void autoIncrementResetSkipsTheIdOfATransactionOnASilentNode() {
        String insert = "INSERT INTO shop.sale () VALUES ()";
        // The cut must be a blip.
        try (var blipCluster = new SqlCluster(1, UnaryOperator.identity(), Duration.ofSeconds(10))) {
            SimulatedConnection inserter = blipCluster.openConnection(0);
            SimulatedConnection changer = blipCluster.openConnection(1);
            blipCluster.executeScript(inserter, """
                    CREATE DATABASE shop; CREATE TABLE shop.seat (id INT PRIMARY KEY);
                    CREATE TABLE shop.sale (id INT AUTO_INCREMENT PRIMARY KEY); %s;
                    BEGIN; SELECT * FROM shop.seat FOR UPDATE""".formatted(insert));
            blipCluster.executeStatement(inserter, insert);
            Runnable heal = blipCluster.isolateNode(0);

            CompletableFuture<Response> reset = changer.submitStatement("ALTER TABLE shop.sale AUTO_INCREMENT = 1");
            blipCluster.runInRealTime(reset::isDone, Duration.ofSeconds(5));
            assertThat(reset).as("the reset during the blip").isDone();
            assertThat(blipCluster.executeStatement(changer, "SHOW WARNINGS").listKeys())
                    .containsExactly("Warning");
            blipCluster.executeStatement(changer, insert);
            heal.run();

            assertThat(blipCluster.tryStatement(inserter, "COMMIT"))
                    .as("the error of COMMIT")
                    .isZero();
            assertThat(blipCluster.awaitResult(reset).errorNumber()).isZero();
            blipCluster.executeStatement(changer, insert);
            assertThat(blipCluster
                            .executeStatement(changer, "SELECT id FROM shop.sale")
                            .listKeys())
                    .containsExactly("1", "2", "3", "4");
        }
    }

    @Test
    void counterThatIsKeptForASilentNodeSkipsToTheRequestedValue() {
        String insert = "INSERT INTO shop.sale () VALUES ()";
        try (var blipCluster = new SqlCluster(1, UnaryOperator.identity(), Duration.ofSeconds(10))) {
            SimulatedConnection changer = blipCluster.openConnection(1);
            // Ids above 32 come from a range that the node has reserved.
            blipCluster.executeScript(
                    changer,
                    "CREATE DATABASE shop; CREATE TABLE shop.sale (id INT AUTO_INCREMENT PRIMARY KEY)"
                            + ("; " + insert).repeat(100));
            var _ = blipCluster.isolateNode(0);

            CompletableFuture<Response> reset = changer.submitStatement("ALTER TABLE shop.sale AUTO_INCREMENT = 103");
            blipCluster.runInRealTime(reset::isDone, Duration.ofSeconds(5));

            assertThat(reset).as("the reset during the blip").isDone();
            assertThat(blipCluster.executeStatement(changer, "SHOW WARNINGS").listKeys())
                    .containsExactly("Warning");
            blipCluster.executeStatement(changer, insert);
            assertThat(blipCluster
                            .executeStatement(changer, "SELECT MAX(id) FROM shop.sale")
                            .listKeys())
                    .containsExactly("103");
        }
    }

    @Test
    void schemaChangeDoesNotOutlastTheNamedLockOfItsSession() {
        cluster.stopSchemaChangeRecovery();
        String pendingChanges = "SELECT table_name FROM performance_schema.blipdb_schema_changes";
        insertLargeRows();
        cluster.executeStatement(holder, "DO GET_LOCK('migration', 0)");
        CompletableFuture<Response> _ = holder.submitStatement(TABLE_COPY);
        waitForRow(other, pendingChanges);

        Runnable rejoin = cluster.evictNode(0);
        checkState(cluster.waitUntil(() -> !cluster.getTransactionManager(1).isMemberInView(0)));
        boolean isFree = queryValues(other, "SELECT GET_LOCK('migration', 0)").contains("1");
        boolean isPending = !queryValues(other, pendingChanges).isEmpty();
        rejoin.run();

        assertThat(isFree && isPending).as("the lock is free during the change").isFalse();
    }

    @Test
    void killCancelsAChangeThatWaitsForOtherDdl() {
        SimulatedConnection client = cluster.openConnection(0);
        SimulatedConnection dropper = cluster.openConnection(0);
        String connectionId = queryValues(client, "SELECT CONNECTION_ID()").getFirst();
        insertLargeRows();
        cluster.executeScript(holder, """
                CREATE TABLE shop.draft (id INT PRIMARY KEY) SELECT 1 AS id;
                BEGIN;
                SELECT * FROM shop.draft FOR UPDATE""");
        CompletableFuture<Response> change = client.submitStatement(TABLE_COPY);
        waitForRow(other, "SELECT 1 FROM performance_schema.blipdb_schema_changes");
        CompletableFuture<Response> drop = dropper.submitStatement("DROP TABLE shop.draft");
        // The waiters are the DROP, the session's publication and that of SchemaChangeRecovery.
        waitForLockWaiters(3);

        cluster.executeStatement(holder, "KILL QUERY " + connectionId);
        assertThat(cluster.awaitResult(change).errorNumber())
                .as("the error of the killed statement")
                .isEqualTo(1317);
        assertThat(drop).isNotDone();

        // These prices do not fit the target of the cancelled change.
        cluster.executeScript(other, """
                INSERT INTO shop.seat (id, price) VALUES (21, 2000000000);
                UPDATE shop.seat SET price = 2000000000 WHERE id = 1;
                DELETE FROM shop.seat WHERE id IN (1, 21)""");
        cluster.executeStatement(holder, "COMMIT");
        checkState(cluster.waitUntil(() -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
            return queryValues(other, "SELECT 1 FROM performance_schema.blipdb_schema_changes")
                    .isEmpty();
        }));
        assertThat(queryValues(other, "SELECT data_type FROM information_schema.columns WHERE column_name = 'price'"))
                .containsExactly("int");
    }

    @Test
    void dropWaitsForARowLockBeyondItsFirstAttempt() {
        cluster.executeScript(holder, "BEGIN; SELECT * FROM shop.seat FOR UPDATE");
        CompletableFuture<Response> drop = other.submitStatement("DROP TABLE shop.seat");
        waitForLockWaiters(1);

        cluster.runUntil(drop::isDone, Duration.ofSeconds(55));
        cluster.executeStatement(cluster.openConnection(2), "CREATE TABLE shop.draft (id INT)");
        cluster.executeStatement(holder, "COMMIT");

        assertThat(cluster.awaitResult(drop).errorNumber()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"READ LOCAL, 1205", "READ /* dump */ LOCAL, 1205", "READ /*!32311 LOCAL */, 0"})
    void readLocalBlocksWritersUnlessADumpProgramSendsIt(String lockType, int expectedError) {
        cluster.executeStatement(holder, "LOCK TABLES shop.seat " + lockType);
        cluster.executeStatement(other, "SET lock_wait_timeout = 1");

        Response write = cluster.awaitResult(other.submitStatement("UPDATE shop.seat SET price = 1"));

        assertThat(write.errorNumber()).isEqualTo(expectedError);
        assertThat(queryValues(holder, "SELECT price FROM shop.seat")).containsExactly("100");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SKIP LOCKED", "NOWAIT"})
    void waitingDropHidesNoFreeRow(String waitOption) {
        SimulatedConnection dropper = cluster.openConnection(2);
        String connectionId = queryValues(dropper, "SELECT CONNECTION_ID()").getFirst();
        cluster.executeScript(holder, "INSERT INTO shop.seat VALUES (2, 1); BEGIN; DELETE FROM shop.seat WHERE id = 1");
        var _ = dropper.submitStatement("DROP TABLE shop.seat");
        waitForLockWaiters(1);
        cluster.executeStatement(other, "BEGIN");

        var read = other.submitStatement("SELECT id FROM shop.seat WHERE id = 2 FOR UPDATE " + waitOption);
        cluster.runUntil(read::isDone, Duration.ofMillis(100));
        cluster.executeStatement(holder, "KILL QUERY " + connectionId);

        assertThat(cluster.awaitResult(read).listKeys()).containsExactly("2");
    }

    @Test
    void dropOfTheOnlyLockedTableUnlocksItsParent() {
        cluster.executeScript(holder, CREATE_CHILD + "; LOCK TABLES shop.ticket WRITE; DROP TABLE shop.ticket");

        assertThat(cluster.awaitResult(other.submitStatement("UPDATE shop.seat SET price = 1"))
                        .errorNumber())
                .isZero();
    }

    @Test
    void parentIsWrittenWhileItsCascadeTargetIsLockedForReading() {
        cluster.executeScript(
                holder,
                CREATE_CHILD + "; INSERT INTO shop.ticket VALUES (1); LOCK TABLES shop.seat WRITE, shop.ticket READ");

        cluster.executeScript(holder, "UPDATE shop.seat SET price = 1; DELETE FROM shop.seat");

        assertThat(queryValues(holder, "SELECT * FROM shop.ticket")).isEmpty();
        assertThat(cluster.awaitResult(holder.submitStatement("DELETE FROM shop.ticket"))
                        .errorNumber())
                .isEqualTo(1099);
    }

    /** Each batch takes virtual time, so a copy of these rows stays pending during the next steps of a test. */
    private void insertLargeRows() {
        cluster.executeStatement(holder, "ALTER TABLE shop.seat ADD picture MEDIUMBLOB");
        for (int id = 2; id <= 20; id++) {
            cluster.executeStatement(holder, "INSERT INTO shop.seat VALUES (" + id + ", 100, REPEAT('x', 600000))");
        }
    }

    private void waitForRow(SimulatedConnection connection, String sql) {
        checkState(cluster.waitUntil(() -> !queryValues(connection, sql).isEmpty()), "No row from %s", sql);
    }

    private List<String> queryValues(SimulatedConnection connection, String sql) {
        return cluster.executeStatement(connection, sql).listKeys();
    }

    /** Polls in real time, which SchemaChangeRecovery uses, so that no lock wait times out in virtual time. */
    private void waitForLockWaiters(int waiterCount) {
        checkState(cluster.waitUntil(() -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
            return queryValues(holder, "SELECT 1 FROM performance_schema.data_lock_waits")
                            .size()
                    >= waiterCount;
        }));
    }
}
