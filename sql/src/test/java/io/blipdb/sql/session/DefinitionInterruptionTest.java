package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Kills or disconnects a session during its schema statement. */
@Timeout(120)
class DefinitionInterruptionTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection client = database.connect();
    private final TestConnection observer = database.connect();

    @BeforeEach
    void createTable() {
        client.execute("CREATE TABLE seat (id INT PRIMARY KEY, buyer INT); INSERT INTO seat VALUES (1, 0)");
    }

    @Test
    void killEndsADropThatWaitsForATransaction() {
        TestConnection holder = database.connect();
        holder.execute("BEGIN; UPDATE seat SET buyer = 7 WHERE id = 1");
        String connectionId = client.queryRow("SELECT CONNECTION_ID()");
        var drop = client.submit("DROP TABLE seat");
        waitForRow("SELECT 1 FROM performance_schema.data_lock_waits");

        observer.execute("KILL QUERY " + connectionId);

        assertThat(TestConnection.getErrorNumber(drop)).isEqualTo(1317);
        observer.execute("CREATE TABLE unrelated (id INT)");
        holder.execute("COMMIT");
        assertThat(client.queryRow("SELECT buyer FROM seat FOR UPDATE")).isEqualTo("7");
    }

    @Test
    void namedLockOfAClosedConnectionLastsUntilItsChangeEnds() {
        for (int bit = 0; bit < 16; bit++) {
            client.execute("INSERT INTO seat SELECT id + " + (1 << bit) + ", buyer FROM seat");
        }
        String convertedColumns =
                "SELECT 1 FROM information_schema.columns WHERE table_name = 'seat' AND data_type = 'decimal'";
        client.execute("DO GET_LOCK('migration', 0)");
        var _ = client.submit("ALTER TABLE seat MODIFY buyer DECIMAL(9)");
        waitForRow("SELECT 1 FROM performance_schema.blipdb_schema_changes UNION " + convertedColumns);

        client.close();

        waitForRow("SELECT 1 FROM DUAL WHERE IS_FREE_LOCK('migration')");
        assertThat(observer.query(convertedColumns)).hasSize(1);
    }

    private void waitForRow(String query) {
        for (int attempt = 0; observer.query(query).isEmpty(); attempt++) {
            assertThat(attempt).as("attempts of %s", query).isLessThan(6000);
            observer.execute("DO SLEEP(0.01)");
        }
    }
}
