package io.blipdb.sql.executor.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The row count of a guarded delta is a read, which a rollback to a savepoint does not undo. */
class RolledBackDeltaTest {
    private static final String SELL = "UPDATE event SET sold = sold + 1 WHERE id = 1 AND sold + 1 <= capacity";
    private static final String BEGIN_SALE = "BEGIN; SAVEPOINT s; " + SELL;

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection first = database.connect();
    private final TestConnection second = database.connect();
    private final HotCounter counter = new HotCounter(database, "event", "capacity = -capacity");

    @BeforeEach
    void createTables() {
        first.execute("""
                CREATE TABLE event (id INT PRIMARY KEY, sold INT, capacity INT);
                CREATE TABLE flag (id INT PRIMARY KEY, is_set INT);
                CREATE TABLE hold (id INT PRIMARY KEY);
                INSERT INTO event VALUES (1, 0, 1);
                INSERT INTO flag VALUES (1, 0)""");
        second.execute("SET innodb_lock_wait_timeout = 1");
    }

    @Test
    void guardColumnThatTheDeltaDoesNotChangeStaysReserved() {
        counter.beginWithDeltas(Map.of(first, BEGIN_SALE));
        first.execute("ROLLBACK TO s");

        assertThat(second.getErrorNumber("UPDATE event SET capacity = capacity - 1 WHERE id = 1"))
                .isEqualTo(1205);
        assertThat(first.getErrorNumber("INSERT INTO hold VALUES (1); COMMIT")).isZero();
    }

    @Test
    void incrementCannotFalsifyTheGuard() {
        counter.beginWithDeltas(Map.of(first, BEGIN_SALE));
        first.execute("ROLLBACK TO s");

        assertThat(second.getErrorNumber("UPDATE event SET sold = sold + 1 WHERE id = 1"))
                .isEqualTo(1205);
        second.execute("UPDATE flag SET is_set = 1");
        assertThat(first.queryRow("SELECT is_set FROM flag WHERE id = 1 FOR UPDATE"))
                .isEqualTo("1");
    }

    @Test
    void snapshotAdvancesToAStateInWhichTheGuardStillHolds() {
        first.execute("UPDATE event SET capacity = 2");
        counter.beginWithDeltas(Map.of(first, BEGIN_SALE, second, BEGIN_SALE));
        second.execute("UPDATE flag SET is_set = 1; COMMIT");

        assertThat(first.queryRow("SELECT is_set FROM flag WHERE id = 1 FOR UPDATE"))
                .isEqualTo("1");
        assertThat(first.getErrorNumber("ROLLBACK TO s; INSERT INTO hold VALUES (1); COMMIT"))
                .isZero();
    }
}
