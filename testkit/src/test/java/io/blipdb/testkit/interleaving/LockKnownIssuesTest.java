package io.blipdb.testkit.interleaving;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs in which the statements of an open transaction lock too few or too many keys. */
@Timeout(300)
class LockKnownIssuesTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection writer = cluster.openConnection(0);

    @BeforeEach
    void beginTransaction() {
        for (String sql : new String[] {
            "CREATE DATABASE d",
            "CREATE TABLE d.stock (id INT PRIMARY KEY, remaining INT NOT NULL)",
            "INSERT INTO d.stock VALUES (1, 1), (2, 1)",
            "BEGIN",
            "SELECT id FROM d.stock WHERE id = 1 FOR UPDATE"
        }) {
            cluster.executeStatement(writer, sql);
        }
    }

    @Test
    void largeInsertExcludesOnAnotherNode() {
        assertLastInsertIsLocked(1);
    }

    @Test
    @ExpectedFailure(issue = "large_insert_does_not_exclude", message = "the error of NOWAIT")
    void largeInsertOfScatteredKeysExcludesOnAnotherNode() {
        assertLastInsertIsLocked(2);
    }

    private void assertLastInsertIsLocked(int idStep) {
        String rows = IntStream.range(10, 50_011)
                .mapToObj(id -> "(" + id * idStep + ", 0)")
                .collect(joining(","));
        cluster.executeStatement(writer, "INSERT INTO d.stock VALUES " + rows);

        assertIsLocked(50_010 * idStep);
    }

    /** The keys of 2,760 rows are just below the 8 MiB of the lock table. */
    @Test
    @ExpectedFailure(issue = "full_lock_table_blocks_unrelated_insert", message = "the last insert.*but was: 1205")
    void insertDoesNotWaitForOtherKeysThatFillTheLockTable() {
        cluster.executeStatement(writer, "CREATE TABLE d.item (name VARBINARY(3000) PRIMARY KEY)");
        for (int firstId = 0; firstId < 2760; firstId += 920) {
            cluster.executeScript(cluster.openConnection(0), "BEGIN; " + formatInsert(firstId, 920));
        }
        SimulatedConnection importer = cluster.openConnection(1);
        cluster.executeScript(importer, "SET innodb_lock_wait_timeout = 1; BEGIN");

        assertThat(cluster.awaitResult(importer.submitStatement(formatInsert(3000, 200)))
                        .errorNumber())
                .as("the last insert")
                .isZero();
    }

    /** Each queued update requests a lock for each of the 4,000 seats, so 30 of them exceed the table's 100,000 locks. */
    @Test
    @ExpectedFailure(issue = "queued_updates_fill_lock_table", message = "the free seats.*but was: 0")
    void skipLockedFindsASeatBesideTheQueuedUpdatesOfAnotherEvent() {
        createSeats(4100, 4000);
        String sale =
                "UPDATE d.seat FORCE INDEX (event_id) SET state = 1 WHERE event_id = 1 AND state = 0 ORDER BY -code LIMIT 1";
        String otherSeat = "event_id = 2 ORDER BY id DESC LIMIT 1";
        cluster.executeStatement(writer, sale);
        assertThat(countFreeSeats(otherSeat)).as("the seats without a queue").isEqualTo(1);
        Map<SimulatedConnection, CompletableFuture<Response>> sales = new LinkedHashMap<>();
        for (int index = 0; index < 30; index++) {
            SimulatedConnection buyer = cluster.openConnection(0);
            cluster.executeStatement(buyer, "BEGIN");
            sales.put(buyer, cluster.startStatement(buyer, sale));
        }

        cluster.executeStatement(writer, "ROLLBACK");

        sales.forEach((buyer, response) -> {
            assertThat(cluster.awaitResult(response).errorNumber())
                    .as("the sale")
                    .isZero();
            assertThat(countFreeSeats(otherSeat)).as("the free seats").isEqualTo(1);
            cluster.executeStatement(buyer, "ROLLBACK");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"event_id = 2 AND code BETWEEN 22 AND 24", "event_id IN (2, 3) ORDER BY id LIMIT 1"})
    @ExpectedFailure(issue = "index_choice_locks_unrelated_rows", message = "the free seats.*but was: 0")
    void lockingReadOfAFewSeatsLeavesTheOthersFree(String condition) {
        createSeats(600, 20);
        cluster.executeStatement(writer, "SELECT id, state FROM d.seat WHERE " + condition + " FOR UPDATE");

        assertThat(countFreeSeats("event_id = 2 LIMIT 10")).as("the free seats").isEqualTo(10);
    }

    /** Creates the table {@code seat}, and begins a new transaction of {@code writer}. */
    private void createSeats(int seatCount, int seatsPerEvent) {
        String rows = IntStream.range(0, seatCount)
                .mapToObj(id -> "(%d, %d, %d, 0)".formatted(id, id / seatsPerEvent + 1, id))
                .collect(joining(","));
        cluster.executeScript(writer, """
                CREATE TABLE d.seat (id INT PRIMARY KEY, event_id INT, code INT UNIQUE, state INT, KEY (event_id));
                INSERT INTO d.seat VALUES %s;
                ANALYZE TABLE d.seat;
                BEGIN""".formatted(rows));
    }

    private int countFreeSeats(String condition) {
        SimulatedConnection reader = cluster.openConnection(1);
        Response seats = cluster.executeScript(
                reader, "BEGIN; SELECT id FROM d.seat WHERE " + condition + " FOR UPDATE SKIP LOCKED");
        cluster.executeStatement(reader, "ROLLBACK");
        cluster.runLogRound();
        return seats.listKeys().size();
    }

    private static String formatInsert(int firstId, int rowCount) {
        return IntStream.range(firstId, firstId + rowCount)
                .mapToObj(id -> "('" + Strings.padEnd(String.valueOf(id), 3000, 'x') + "')")
                .collect(joining(",", "INSERT INTO d.item VALUES ", ""));
    }

    private void assertIsLocked(int id) {
        SimulatedConnection reader = cluster.openConnection(1);
        cluster.executeStatement(reader, "BEGIN");
        Response response = cluster.awaitResult(
                reader.submitStatement("SELECT id FROM d.stock WHERE id = " + id + " FOR UPDATE NOWAIT"));

        assertThat(response.errorNumber()).as("the error of NOWAIT").isEqualTo(3572);
    }
}
