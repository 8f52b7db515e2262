package io.blipdb.sql.executor.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Unlike a plain statement, one with stored programs can increment several counters, and undo an increment. */
@Timeout(120)
class ProgramDeltaTest {
    private static final int LOCK_WAIT_TIMEOUT = 1205;

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection buyer = database.connect();
    private final TestConnection other = database.connect();

    @BeforeEach
    void createCounters() {
        buyer.execute("""
                CREATE TABLE event (id INT PRIMARY KEY, remaining INT NOT NULL, version INT NOT NULL DEFAULT 0);
                CREATE TABLE parking LIKE event;
                CREATE TABLE sale (row_count INT);
                INSERT INTO event (id, remaining) VALUES (1, 1);
                INSERT INTO parking (id, remaining) VALUES (1, 1)""");
    }

    @Test
    void callHoldsTheLastUnitOfEachOfItsCounters() {
        buyer.execute("""
                CREATE PROCEDURE sell() BEGIN
                  UPDATE event SET remaining = remaining - 1 WHERE id = 1 AND remaining >= 1;
                  UPDATE parking SET remaining = remaining - 1 WHERE id = 1 AND remaining >= 1;
                END""");
        String change = "version = 1 - version";
        new HotCounter(database, "parking", change)
                .beginWithDeltas(Map.of(buyer, "BEGIN; UPDATE parking SET remaining = remaining + 1 WHERE id = 1"));
        new HotCounter(database, "event", change).beginWithDeltas(Map.of(buyer, "BEGIN; CALL sell()"));

        other.execute("SET innodb_lock_wait_timeout = 1; BEGIN");
        for (String table : new String[] {"event", "parking"}) {
            assertThat(other.getErrorNumber(
                            "UPDATE " + table + " SET remaining = remaining - 1 WHERE id = 1 AND remaining >= 1"))
                    .as(table)
                    .isEqualTo(LOCK_WAIT_TIMEOUT);
        }
        buyer.execute("COMMIT");
    }

    @Test
    void callReadsItsOwnIncrementAndRollsItBack() {
        buyer.execute("""
                CREATE PROCEDURE try_sale() BEGIN
                  DECLARE sold_count, units_left INT;
                  START TRANSACTION;
                  UPDATE event SET remaining = remaining - 1 WHERE id = 1 AND remaining >= 1;
                  SET sold_count = ROW_COUNT();
                  SELECT remaining INTO units_left FROM event;
                  ROLLBACK;
                  INSERT INTO sale VALUES (sold_count), (units_left);
                END;
                CALL try_sale()""");

        assertThat(buyer.query("SELECT row_count FROM sale")).containsExactlyInAnyOrder("1", "0");
        assertThat(buyer.queryRow("SELECT remaining FROM event")).isEqualTo("1");
    }
}
