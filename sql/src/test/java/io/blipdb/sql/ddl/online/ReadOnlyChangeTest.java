package io.blipdb.sql.ddl.online;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadOnlyChangeTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection client = database.connect();

    @ParameterizedTest
    @ValueSource(strings = {"read_only", "super_read_only"})
    void readOnlyWaitsForARunningChange(String variable) {
        // Otherwise the node would finish the paused change by itself on a slow machine.
        database.getEngine().getCatalogService().close();
        client.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 1)");
        PausedChange change = new PausedChange(database, "ALTER TABLE t MODIFY a CHAR(3)");
        client.execute("SET lock_wait_timeout = 1; SET GLOBAL " + variable + " = OFF");

        assertThat(client.getErrorNumber("SET GLOBAL " + variable + " = ON")).isEqualTo(1205);
        assertThat(client.queryRow("SELECT @@read_only")).isEqualTo("0");

        assertThat(change.finishChange()).isZero();
        client.execute("SET GLOBAL " + variable + " = ON");
    }
}
