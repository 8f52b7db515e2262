package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A call beside a handler sends each result set once and in order, whether or not the replay after its conflict succeeds. */
@Timeout(120)
class HeldResultSetsTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection caller = database.connect();
    private final TestConnection other = database.connect();

    @BeforeEach
    void createSchema() {
        caller.execute("""
                CREATE TABLE seat (id INT PRIMARY KEY, buyer INT);
                CREATE TABLE wallet (id INT PRIMARY KEY, balance INT);
                INSERT INTO seat VALUES (1, 10);
                INSERT INTO wallet VALUES (1, 50);
                CREATE PROCEDURE report_step() SELECT 'nested';
                CREATE PROCEDURE book() BEGIN
                  DECLARE old_balance INT;
                  DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN SELECT 'failed'; ROLLBACK; SELECT 'undone'; END;
                  SELECT 'started';
                  SELECT balance INTO old_balance FROM wallet WHERE id = 1;
                  CALL report_step();
                  SELECT buyer FROM seat WHERE id = 1;
                  IF old_balance > 0 THEN UPDATE seat SET buyer = buyer * 2 WHERE id = 1; END IF;
                  SELECT 'booked';
                END""");
    }

    @Test
    void successfulReplayReplacesTheResultSets() {
        assertThat(callAfterConflict("SELECT COUNT(*) FROM seat WHERE buyer > 0"))
                .containsExactly("started", "nested", "20", "booked");

        other.execute("UPDATE wallet SET balance = 99");
        assertThat(caller.query("COMMIT; SELECT buyer FROM seat")).containsExactly("40");
    }

    @Test
    void failedReplaySendsTheResultSetsBeforeThoseOfTheHandler() {
        assertThat(callAfterConflict("SELECT buyer FROM seat"))
                .containsExactly("started", "nested", "10", "failed", "undone");
    }

    private List<String> callAfterConflict(String firstQuery) {
        caller.execute("BEGIN; " + firstQuery);
        other.execute("UPDATE seat SET buyer = 20");
        return caller.queryAllResultSets("CALL book()");
    }
}
