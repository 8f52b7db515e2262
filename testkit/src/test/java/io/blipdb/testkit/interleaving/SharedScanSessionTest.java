package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Concurrent SKIP LOCKED reads of one shape, from sessions that differ. A buyer's section is the parity of its index. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SharedScanSessionTest {
    private static final int BUYER_COUNT = 200;
    private static final int SEAT_COUNT = 600;
    private static final String LOCK_CLAUSE = " ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    private static final String FIND_SEAT = "SELECT id FROM d.seats WHERE status = 'free'" + LOCK_CLAUSE;

    private SqlCluster cluster;
    private SimulatedConnection administrator;
    private List<SimulatedConnection> buyers;

    @BeforeAll
    void createSeats() {
        cluster = new SqlCluster(1);
        administrator = cluster.openConnection(0);
        cluster.executeScript(
                administrator,
                """
                CREATE DATABASE d; CREATE TABLE d.notes (id INT PRIMARY KEY, amount INT); INSERT INTO d.notes VALUES (1, 0);
                CREATE TABLE d.seats (id INT PRIMARY KEY, status CHAR(4) NOT NULL DEFAULT 'free', section INT NOT NULL,
                  opening TIMESTAMP NOT NULL DEFAULT '2020-01-01 00:00:00', KEY (status));
                CREATE VIEW d.own_seats AS SELECT * FROM d.seats WHERE section = LAST_INSERT_ID();
                INSERT INTO d.seats (id, section) VALUES\s"""
                        + IntStream.rangeClosed(1, SEAT_COUNT)
                                .mapToObj(id -> "(%d, %d)".formatted(id, id % 2))
                                .collect(Collectors.joining(",")));
        buyers = IntStream.range(0, BUYER_COUNT)
                .mapToObj(_ -> cluster.openConnection(1))
                .toList();
    }

    @AfterEach
    void releaseSeats() {
        executeAll(_ -> "ROLLBACK");
        executeAll(_ -> "SET NAMES utf8mb4, time_zone = DEFAULT, timestamp = DEFAULT, transaction_isolation = DEFAULT");
        cluster.executeScript(administrator, "ROLLBACK; UPDATE d.seats SET status = 'free' WHERE status <> 'free'");
    }

    @AfterAll
    void closeCluster() {
        cluster.close();
    }

    /** {@code source} selects the seats of section 0 after {@code evenSetting}, and those of section 1 after {@code oddSetting}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            time_zone = '+00:00' | time_zone = '+01:00' | d.seats WHERE section = (opening > '2020-01-01 00:30:00')
            timestamp = 1000 | timestamp = 1001 | d.seats WHERE section + 0 = UNIX_TIMESTAMP() - 1000
            NAMES utf8mb4 COLLATE utf8mb4_bin | NAMES utf8mb4 | d.seats WHERE section = ('a' = 'A')
            @v = LAST_INSERT_ID(0) | @v = LAST_INSERT_ID(1) | d.own_seats WHERE TRUE
            @v = 0 | @v = 1 | d.seats WHERE section = CASE section WHEN @v THEN section END
            @v = 0 | @v = 1 | d.seats WHERE opening + INTERVAL @v DAY = opening + INTERVAL section DAY
            @v = 0 | @v = 1 | d.seats WHERE (section, 1) IN ((@v, 1), (5, 5))
            @v = 0 | @v = 1 | d.seats WHERE section LIKE @v
            @v = 0 | @v = 1 | d.seats WHERE section BETWEEN @v AND @v
            """)
    void buyersWithDifferentSettingsGetTheirOwnSections(String evenSetting, String oddSetting, String source) {
        executeAll(index -> "SET " + (index % 2 == 0 ? evenSetting : oddSetting));
        String query = "SELECT id FROM " + source + " AND status = 'free' ORDER BY id";
        List<List<String>> seatsByParity = IntStream.range(0, 2)
                .mapToObj(index ->
                        cluster.executeStatement(buyers.get(index), query).listKeys())
                .toList();
        assertThat(seatsByParity.getFirst()).isNotEqualTo(seatsByParity.getLast());
        executeAll(_ -> "BEGIN");

        List<Response> seats = executeAll(_ -> query + " LIMIT 1 FOR UPDATE SKIP LOCKED");

        for (int index = 0; index < BUYER_COUNT; index++) {
            assertThat(seats.get(index).listKeys()).hasSize(1).isSubsetOf(seatsByParity.get(index % 2));
        }
        assertOnlyReturnedSeatsAreLocked(seats);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "section = CASE section WHEN %d THEN section END",
                "opening + INTERVAL %d DAY = opening + INTERVAL section DAY",
                "section LIKE '%d'",
                "section IN (%d, 5, 6, 7)",
                "section = _utf8mb4'%d'",
                "section = %d.0",
                "section = 0x0%d"
            })
    void buyersWithDifferentLiteralsGetTheirOwnSections(String conditionFormat) {
        executeAll(_ -> "BEGIN");

        assertOwnSections(executeAll(index -> "SELECT id FROM d.seats WHERE status = 'free' AND "
                + conditionFormat.formatted(index % 2) + LOCK_CLAUSE));
    }

    @Test
    void buyersWithDifferentParametersGetTheirOwnSections() {
        executeAll(_ -> "PREPARE s FROM 'SELECT id FROM d.seats WHERE status = ? AND section = ?" + LOCK_CLAUSE + "'");
        executeAll(index -> "SET @status = 'free', @section = " + index % 2);
        executeAll(_ -> "BEGIN");

        assertOwnSections(executeAll(_ -> "EXECUTE s USING @status, @section"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"LIMIT 1 OFFSET 1", "LIMIT 2"})
    void buyersLockTheRowsThatTheirLimitReads(String limit) {
        executeAll(_ -> "BEGIN");

        List<Response> seats = executeAll(_ -> FIND_SEAT.replace("LIMIT 1", limit));

        assertThat(listIds(seats)).doesNotHaveDuplicates().hasSize(BUYER_COUNT * (limit.endsWith("2") ? 2 : 1));
        assertThat(listUnlockedIds()).hasSize(SEAT_COUNT - 2 * BUYER_COUNT);
    }

    @Test
    void temporaryTableHidesTheSharedOne() {
        executeAll(index -> index % 2 == 0
                ? "DO 1"
                : "CREATE TEMPORARY TABLE d.seats (id INT PRIMARY KEY, status CHAR(4), KEY (status))");
        executeAll(index -> index % 2 == 0 ? "DO 1" : "INSERT INTO d.seats VALUES (%d, 'free')".formatted(-index));
        executeAll(_ -> "BEGIN");

        List<Response> seats = executeAll(_ -> FIND_SEAT);

        executeAll(_ -> "DROP TEMPORARY TABLE IF EXISTS d.seats");
        assertThat(listIds(seats))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, BUYER_COUNT)
                        .mapToObj(index -> index % 2 == 0 ? index / 2 + 1 : -index)
                        .toList());
    }

    @Test
    void uncommittedSeatGoesOnlyToItsWriter() {
        executeAll(_ -> "BEGIN");
        executeAll(index ->
                index % 2 == 0 ? "DO 1" : "INSERT INTO d.seats (id, section) VALUES (%d, 0)".formatted(-index));

        List<Response> seats = executeAll(_ -> FIND_SEAT);

        for (int index = 0; index < BUYER_COUNT; index++) {
            assertThat(listIds(List.of(seats.get(index))).getFirst())
                    .isBetween(index % 2 == 0 ? 1 : -index, index % 2 == 0 ? BUYER_COUNT / 2 : -index);
        }
    }

    /** The even buyers run {@code begin}, and have snapshots in which other seats are free. */
    @ParameterizedTest
    @ValueSource(strings = {"BEGIN", "START TRANSACTION WITH CONSISTENT SNAPSHOT"})
    void earlierSnapshotOfOneBuyerHidesNoSeatFromAnother(String begin) {
        List<String> levels = List.of("SERIALIZABLE", "REPEATABLE-READ", "READ-COMMITTED");
        cluster.executeStatement(administrator, "UPDATE d.seats SET status = 'sold' WHERE id <= 300");
        executeAll(index -> "SET transaction_isolation = '" + levels.get(index % 3) + "'");
        executeAll(index -> index % 2 == 0 ? begin : "BEGIN");
        executeAll(index -> index % 2 == 0 ? "SELECT amount FROM d.notes" : "DO 1");
        cluster.executeScript(administrator, """
                UPDATE d.seats SET status = IF(id <= 300, 'free', 'sold'); UPDATE d.notes SET amount = amount + 1""");

        List<Response> seats = awaitAll(submitAll(_ -> FIND_SEAT));

        for (int index = 0; index < BUYER_COUNT; index++) {
            Response seat = seats.get(index);
            if (index % 2 == 1 || !seat.endsTransaction()) {
                assertThat(listIds(List.of(seat)))
                        .as("buyer %d: %s", index, seat)
                        .hasSize(1)
                        .allMatch(id -> id <= 300);
            }
        }
        assertOnlyReturnedSeatsAreLocked(seats);
    }

    /** Each buyer has counted no free seat, so a seat would contradict that count. */
    @Test
    void serializableBuyerGetsNoSeatThatItHasReadAsSold() {
        cluster.executeStatement(administrator, "UPDATE d.seats SET status = 'sold'");
        executeAll(_ -> "SET transaction_isolation = 'SERIALIZABLE'");
        executeAll(_ -> "BEGIN");
        executeAll(_ -> "SELECT COUNT(*) FROM d.seats WHERE status = 'free'");
        cluster.executeStatement(administrator, "UPDATE d.seats SET status = 'free'");

        assertThat(awaitAll(submitAll(_ -> FIND_SEAT))).allMatch(Response::endsTransaction);
    }

    @ParameterizedTest
    @CsvSource({"0", "300", "900", "2000"})
    void concurrentSaleAndSchemaChangeLeaveOnlyFreeSeats(int delayMicros) {
        executeAll(_ -> "BEGIN");
        List<CompletableFuture<Response>> responses = submitAll(_ -> FIND_SEAT.replace("id FROM", "id, section FROM"));
        cluster.runUntil(() -> false, Duration.ofNanos(delayMicros * 1000L));

        cluster.executeStatement(
                administrator, "ALTER TABLE d.seats ADD COLUMN extra" + delayMicros + " INT DEFAULT 7 AFTER id");

        List<Response> seats = awaitAll(responses);
        assertThat(seats)
                .allMatch(seat -> seat.errorNumber() == 0 && seat.rows().size() == 1);
        assertOnlyReturnedSeatsAreLocked(seats);
    }

    private void assertOwnSections(List<Response> seats) {
        for (int index = 0; index < BUYER_COUNT; index++) {
            assertThat(listIds(List.of(seats.get(index))).getFirst() % 2).isEqualTo(index % 2);
        }
        assertOnlyReturnedSeatsAreLocked(seats);
    }

    private void assertOnlyReturnedSeatsAreLocked(List<Response> seats) {
        List<Integer> unlockedIds = listUnlockedIds();
        assertThat(listIds(seats))
                .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(1, SEAT_COUNT)
                        .boxed()
                        .filter(id -> !unlockedIds.contains(id))
                        .toList());
    }

    private List<Integer> listUnlockedIds() {
        cluster.runUntil(() -> false, Duration.ofMillis(20));
        return listIds(
                List.of(cluster.executeStatement(administrator, "SELECT id FROM d.seats FOR UPDATE SKIP LOCKED")));
    }

    private List<Response> executeAll(IntFunction<String> sqlByIndex) {
        List<Response> responses = awaitAll(submitAll(sqlByIndex));
        assertThat(responses.stream()
                        .filter(response -> response.errorNumber() != 0)
                        .limit(1))
                .isEmpty();
        return responses;
    }

    private List<CompletableFuture<Response>> submitAll(IntFunction<String> sqlByIndex) {
        return IntStream.range(0, BUYER_COUNT)
                .mapToObj(index -> buyers.get(index).submitStatement(sqlByIndex.apply(index)))
                .toList();
    }

    private List<Response> awaitAll(List<CompletableFuture<Response>> futures) {
        return futures.stream().map(cluster::awaitResult).toList();
    }

    private static List<Integer> listIds(List<Response> responses) {
        return responses.stream()
                .flatMap(response -> response.listKeys().stream())
                .map(Integer::valueOf)
                .toList();
    }
}
