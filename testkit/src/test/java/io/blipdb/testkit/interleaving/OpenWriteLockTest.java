package io.blipdb.testkit.interleaving;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each kind of write in an open transaction excludes the locking reads of another node. */
@Timeout(300)
class OpenWriteLockTest {
    private static final String BEGIN_READ_COMMITTED = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection writer = cluster.openConnection(0);
    private final SimulatedConnection reader = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(writer, """
                CREATE DATABASE shop;
                USE shop;
                CREATE TABLE job (id INT);
                CREATE TABLE note (id INT AUTO_INCREMENT PRIMARY KEY, line INT);
                CREATE TABLE seat (id INT PRIMARY KEY, buyer INT);
                CREATE TABLE stock (id INT PRIMARY KEY, remaining INT);
                INSERT INTO stock VALUES (1, 100)""");
        cluster.executeScript(reader, "USE shop; SET innodb_lock_wait_timeout = 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO job VALUES (2) | job
            INSERT INTO note (line) VALUES (1), (2) | note WHERE id = 2
            INSERT INTO note (line) VALUES (1); INSERT INTO note (line) VALUES (2) | note WHERE id > 1
            SELECT * FROM stock WHERE id = 1 FOR UPDATE; \
                INSERT INTO seat VALUES (1, 0), (2, (SELECT remaining FROM stock WHERE id = 1 FOR UPDATE)) | seat WHERE id = 2
            SELECT add_seat(1); SELECT add_seat(2) | seat WHERE id = 2
            SET @first = add_seat(1), @second = add_seat(2) | seat WHERE id = 2
            DO add_seat(1), add_seat(2) | seat WHERE id = 2
            UPDATE stock SET remaining = remaining - 1 WHERE id = 1 | seat WHERE id = 2
            CALL sell_seats() | seat WHERE id = 2
            """)
    void lockingReadSeesAnUncommittedInsert(String writes, String rows) {
        for (String definition : List.of(
                "FUNCTION add_seat(id INT) RETURNS INT DETERMINISTIC BEGIN INSERT INTO seat VALUES (id, 0); RETURN id; END",
                "TRIGGER add_seats AFTER UPDATE ON stock FOR EACH ROW INSERT INTO seat VALUES (1, 0), (2, 0)",
                "PROCEDURE sell_seats() UPDATE stock SET remaining = remaining - 1 WHERE id = 1")) {
            cluster.executeStatement(writer, "CREATE " + definition);
        }
        cluster.executeScript(writer, "BEGIN; " + writes);
        cluster.runTick();

        for (String begin : List.of("BEGIN", BEGIN_READ_COMMITTED)) {
            cluster.executeScript(reader, begin);
            assertThat(cluster.tryStatement(reader, "SELECT id FROM " + rows + " FOR UPDATE NOWAIT"))
                    .as(begin)
                    .isEqualTo(Response.LOCK_NOT_AVAILABLE);
            cluster.executeStatement(reader, "ROLLBACK");
        }
        cluster.executeStatement(writer, "COMMIT");
    }

    @Test
    void insertsIntoATableWithoutKeyDoNotWaitForEachOther() {
        cluster.executeScript(writer, "BEGIN; INSERT INTO job VALUES (1)");
        cluster.runTick();
        cluster.executeScript(reader, "BEGIN; INSERT INTO job VALUES (1); COMMIT");

        assertThat(cluster.executeScript(writer, "COMMIT; SELECT id FROM job").listKeys())
                .containsExactly("1", "1");
    }

    @ParameterizedTest
    @CsvSource({"NOWAIT, 3572", "'', 1205"})
    void readCommittedSeesAnInsertBehindManyAbsentKeys(String waitPolicy, int expectedError) {
        cluster.executeScript(
                writer,
                IntStream.range(0, 160)
                        .mapToObj(id -> "(" + id + ", 0)")
                        .collect(joining(",", "DELETE FROM stock; INSERT INTO stock VALUES ", "")));
        cluster.executeScript(writer, "BEGIN; INSERT INTO seat VALUES (30000, 0)");
        String read = """
                SELECT COUNT((SELECT buyer FROM seat WHERE id = 2 * (160 * high.id + low.id) + %d FOR UPDATE %s))
                FROM stock high, stock low""";

        cluster.executeScript(reader, BEGIN_READ_COMMITTED);
        assertThat(cluster.tryStatement(reader, read.formatted(0, waitPolicy))).isEqualTo(expectedError);
        assertThat(cluster.tryStatement(reader, read.formatted(1, waitPolicy))).isZero();
    }

    /** Each commit lets the join reach the next uncommitted row. */
    @Test
    void readCommittedWaitsForEveryInsertThatPrecededIt() {
        List<SimulatedConnection> inserters = IntStream.rangeClosed(1, 4)
                .mapToObj(id -> {
                    SimulatedConnection inserter = cluster.openConnection(0);
                    cluster.executeScript(
                            inserter, "BEGIN; INSERT INTO shop.seat VALUES (%d, %d)".formatted(id, id + 1));
                    return inserter;
                })
                .toList();
        cluster.executeScript(reader, BEGIN_READ_COMMITTED);
        CompletableFuture<Response> read = cluster.startStatement(reader, """
                SELECT STRAIGHT_JOIN d.id FROM seat a JOIN seat b FORCE INDEX (PRIMARY) ON b.id = a.buyer
                  JOIN seat c FORCE INDEX (PRIMARY) ON c.id = b.buyer JOIN seat d FORCE INDEX (PRIMARY) ON d.id = c.buyer
                WHERE a.id = 1 FOR UPDATE""");

        for (SimulatedConnection inserter : inserters) {
            assertThat(read).isNotDone();
            cluster.executeStatement(inserter, "COMMIT");
            cluster.runUntil(read::isDone, Duration.ofMillis(50));
        }

        assertThat(cluster.awaitResult(read).listKeys()).containsExactly("4");
    }
}
