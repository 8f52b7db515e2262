package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Renames a table under LOCK TABLES. */
class LockedRenameTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection holder = database.connect();
    private final TestConnection other = database.connect();

    @BeforeEach
    void lockTable() {
        holder.execute(
                "CREATE TABLE draft (id INT); CREATE TABLE price (id INT); INSERT INTO draft VALUES (1); LOCK TABLES draft WRITE");
        other.execute("SET lock_wait_timeout = 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "RENAME TABLE draft TO seat",
                "RENAME TABLE draft TO staged, staged TO seat",
                "ALTER TABLE draft RENAME TO seat",
                "ALTER TABLE draft ADD INDEX (id), RENAME TO seat"
            })
    void renamedTableKeepsItsLock(String rename) {
        holder.execute(rename + "; INSERT INTO seat VALUES (2)");

        assertThat(other.getErrorNumber("INSERT INTO seat VALUES (3)")).isEqualTo(1205);

        holder.execute("UNLOCK TABLES");
        other.execute("SET lock_wait_timeout = 100; INSERT INTO seat VALUES (3)");
    }

    @Test
    void renameToAnExistingTableDoesNotLockIt() {
        assertThat(holder.getErrorNumber("RENAME TABLE draft TO price")).isEqualTo(1050);

        assertThat(other.getErrorNumber("INSERT INTO price VALUES (1)")).isZero();
    }

    @Test
    void renameToAnEmptyNameDoesNotLockAllTables() {
        int errorNumber = holder.getErrorNumber("RENAME TABLE draft TO ``.``");

        assertThat(other.getErrorNumber("SELECT * FROM price")).isZero();
        assertThat(errorNumber).isEqualTo(1103);
    }
}
