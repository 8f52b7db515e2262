package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** At READ COMMITTED, what a locking read has passed over may change before its transaction ends, as in MySQL. */
@Timeout(300)
class ReadCommittedGapTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection first = cluster.openConnection(0);
    private final SimulatedConnection second = cluster.openConnection(1);

    private static final String LOCK_ABSENT_JOB = "SELECT id FROM job WHERE id = 4 FOR UPDATE";

    @BeforeEach
    void createSchema() {
        cluster.executeScript(second, """
                CREATE DATABASE d;
                USE d;
                CREATE TABLE job (id INT PRIMARY KEY, done INT, queue INT, KEY (queue));
                INSERT INTO job VALUES (3, 1, 1), (5, 0, 1), (6, 0, 1)""");
        cluster.executeScript(first, "USE d; SET transaction_isolation = 'READ-COMMITTED'; BEGIN");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PRIMARY | INSERT INTO job VALUES (4, 0, 1)
            queue   | INSERT INTO job VALUES (4, 0, 1)
            PRIMARY | UPDATE job SET done = 0 WHERE id = 3
            queue   | UPDATE job SET done = 0 WHERE id = 3
            """)
    void workerFinishesItsJobAfterALowerOneAppears(String index, String write) {
        String query = "SELECT id FROM job FORCE INDEX (%s) WHERE queue = 1 AND done = 0 ORDER BY id LIMIT 1 FOR UPDATE"
                .formatted(index);
        assertThat(cluster.executeScript(first, query).listKeys()).containsExactly("5");
        cluster.executeScript(second, write);

        assertThat(cluster.tryStatement(first, "UPDATE job SET done = 1 WHERE id = 5"))
                .isZero();
        assertThat(cluster.tryStatement(first, "COMMIT")).isZero();
    }

    /** In MySQL each query waits for the row of the other transaction, so one is the victim of a deadlock. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id FROM job WHERE done = 2 FOR UPDATE                                   | 1213
            SELECT COUNT(*) FROM job WHERE done = 2 FOR SHARE                              | 1213
            SELECT id FROM job WHERE done = 2 FOR UPDATE NOWAIT                            | 1213
            SELECT id FROM job FORCE INDEX (queue) WHERE queue = 1 AND done = 2 FOR UPDATE | 1213
            SELECT id FROM job WHERE done = 2 AND id % 2 = :parity FOR UPDATE              | 0
            """)
    void lockingReadsDoNotBothMissTheUncommittedUpdateOfTheOther(String query, int expectedError) {
        cluster.executeScript(first, "UPDATE job SET done = 2 WHERE id = 5");
        cluster.executeScript(
                second, "SET transaction_isolation = 'READ-COMMITTED'; BEGIN; UPDATE job SET done = 2 WHERE id = 6");
        cluster.executeScript(first, query.replace(":parity", "1"));
        cluster.executeScript(second, query.replace(":parity", "0"));

        cluster.executeScript(first, "COMMIT");

        assertThat(cluster.tryStatement(second, "COMMIT")).isEqualTo(expectedError);
    }

    @Test
    void deleteCommitsAfterAMatchingRowWasInserted() {
        cluster.executeScript(first, "DELETE FROM job WHERE done = 1");
        cluster.executeScript(second, "INSERT INTO job VALUES (4, 1, 1)");

        assertThat(cluster.executeScript(first, "COMMIT; SELECT id FROM job WHERE done = 1")
                        .listKeys())
                .containsExactly("4");
    }

    @Test
    void repeatedLockingReadReturnsTheRowThatWasAbsent() {
        cluster.executeScript(first, LOCK_ABSENT_JOB);
        cluster.executeScript(second, "INSERT INTO job VALUES (4, 0, 1)");

        assertThat(cluster.executeScript(first, LOCK_ABSENT_JOB).listKeys()).containsExactly("4");
    }

    @ParameterizedTest
    @ValueSource(strings = {LOCK_ABSENT_JOB, "UPDATE job SET done = 1 WHERE id = 4"})
    void getOrCreateThatLosesItsRaceGetsADuplicateKeyError(String read) {
        cluster.executeScript(first, read + "; SAVEPOINT s");
        cluster.executeScript(second, "BEGIN; INSERT INTO job VALUES (4, 0, 1)");
        CompletableFuture<Response> insert = cluster.startStatement(first, "INSERT INTO job VALUES (4, 0, 2)");

        cluster.executeScript(second, "COMMIT");

        assertThat(cluster.awaitResult(insert).errorNumber()).isEqualTo(1062);
        assertThat(cluster.executeScript(first, "ROLLBACK TO s; " + LOCK_ABSENT_JOB)
                        .listKeys())
                .containsExactly("4");
        cluster.executeScript(first, "UPDATE job SET done = 1 WHERE id = 4; COMMIT");
    }
}
