package io.blipdb.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LockingReadTest extends SeatFixture {
    private static final int LOCK_NOWAIT = 3572;

    @ParameterizedTest
    @ValueSource(strings = {"id", "price DESC"})
    void skipLockedGivesConcurrentBuyersDifferentSeatsAndBothCommit(String order) {
        String select = "BEGIN; SELECT id, price FROM seats WHERE event_id = 1 AND status = 'free' ORDER BY " + order
                + " LIMIT 2 FOR UPDATE SKIP LOCKED";
        assertThat(first.query(select)).containsExactly("20|480", "21|479");
        assertThat(second.query(select)).containsExactly("22|478", "23|477");
        first.execute("UPDATE seats SET status = 'sold' WHERE id IN (20, 21); COMMIT");
        second.execute("UPDATE seats SET status = 'sold' WHERE id IN (22, 23); COMMIT");
        assertThat(first.queryRow("SELECT COUNT(*) FROM seats WHERE status = 'sold'"))
                .isEqualTo("4");
    }

    @Test
    void skipLockedReadsPastAnyNumberOfLockedRows() {
        first.execute("BEGIN; SELECT id FROM seats WHERE id < 198 FOR UPDATE");
        assertThat(second.query("SELECT id FROM seats ORDER BY price DESC LIMIT 1 FOR UPDATE SKIP LOCKED"))
                .containsExactly("198");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id FROM seats WHERE price = 475",
                "id FROM seats WHERE event_id = 1 AND price = 475",
                "COUNT(*) FROM seats WHERE price = 475",
                "id FROM seats WHERE id <= 25 ORDER BY price LIMIT 1",
                "s.id FROM seats s JOIN events e ON s.price = e.id * 475",
                "id FROM seat_view WHERE id = 25"
            })
    void onlyRowsOfTheResultAreLockedAtReadCommitted(String query) {
        first.execute("CREATE VIEW seat_view AS SELECT * FROM seats; SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
        first.execute("BEGIN; SELECT " + query + " FOR UPDATE");
        List<String> unlockedIds = second.query("SELECT id FROM seats FOR SHARE SKIP LOCKED");
        assertThat(unlockedIds).hasSize(199).doesNotContain("25");
    }

    @Test
    void scannedRangeIsLockedAboveReadCommitted() {
        first.execute("BEGIN; SELECT id FROM seats WHERE id <= 25 AND price = 475 FOR UPDATE");
        assertThat(second.queryRow("SELECT MIN(id) FROM (SELECT id FROM seats FOR SHARE SKIP LOCKED) free"))
                .isEqualTo("26");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n BETWEEN 254 AND 258",
                "n > 255 AND n < 259",
                "n > 253 AND n <= 255",
                "n BETWEEN -1 AND 1",
                "n BETWEEN 250 AND 258",
                "n >= 257 AND n <= 258 OR e = 1 AND n BETWEEN 254 AND 257",
                "n >= 9223372036854775806"
            })
    void shortRangeOfAUniqueKeyReturnsAndLocksTheSameRowsAsAScan(String condition) {
        first.execute("CREATE TABLE slot (e INT, n BIGINT, PRIMARY KEY (e, n))");
        first.execute(
                "INSERT INTO slot VALUES (1, -1), (1, 0), (1, 1), (1, 253), (1, 254), (1, 255), (1, 256), (1, 258),"
                        + " (1, 259), (1, 9223372036854775807), (2, 0)");
        String select = "SELECT n FROM slot WHERE e = 1 AND " + condition + " ORDER BY n DESC";
        List<String> expected = first.query(select);

        assertThat(first.query("BEGIN; " + select + " FOR UPDATE")).isNotEmpty().isEqualTo(expected);
        assertThat(second.query("SELECT n FROM slot WHERE e = 1 ORDER BY n FOR SHARE SKIP LOCKED"))
                .hasSize(10 - expected.size())
                .doesNotContainAnyElementsOf(expected);
    }

    @Test
    void absentKeyInAShortRangeIsLocked() {
        first.execute("BEGIN; SELECT id FROM seats WHERE id BETWEEN 900 AND 902 FOR UPDATE");
        assertThat(second.getErrorNumber("SELECT id FROM seats WHERE id = 901 FOR UPDATE NOWAIT"))
                .isEqualTo(LOCK_NOWAIT);
    }

    @Test
    void absentKeyIsNotLockedAtReadCommitted() {
        first.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN; UPDATE seats SET price = 1 WHERE id = 1");
        assertThat(first.query("SELECT id FROM seats WHERE id = 900 FOR UPDATE"))
                .isEmpty();
        assertThat(second.getErrorNumber("SET innodb_lock_wait_timeout = 1; UPDATE seats SET id = 900 WHERE id = 2"))
                .isZero();
    }

    @Test
    void sharedLockAdmitsReadersAndRefusesAWriterWithNowait() {
        first.execute("BEGIN; SELECT * FROM seats WHERE code = 1005 FOR SHARE");
        assertThat(second.query("SELECT id FROM seats WHERE id = 5 FOR SHARE NOWAIT"))
                .containsExactly("5");
        assertThat(second.getErrorNumber("SELECT id FROM seats WHERE event_id = 0 FOR UPDATE NOWAIT"))
                .isEqualTo(LOCK_NOWAIT);
    }

    @Test
    void lockingClauseAppliesOnlyToTheTablesThatItNames() {
        first.execute("BEGIN; SELECT * FROM seats s JOIN events e ON e.id = s.event_id WHERE s.id = 5 FOR UPDATE OF s");
        assertThat(second.getErrorNumber("SELECT * FROM events FOR UPDATE NOWAIT"))
                .isZero();
        assertThat(second.getErrorNumber("SELECT * FROM seats FOR UPDATE NOWAIT"))
                .isEqualTo(LOCK_NOWAIT);
    }
}
