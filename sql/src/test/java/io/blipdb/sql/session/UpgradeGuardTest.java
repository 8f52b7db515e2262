package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.VersionRange;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Statements that stop writes, while members of release 0.1.0 remain. */
class UpgradeGuardTest {
    private final TestDatabase database = new TestDatabase();
    private volatile int clusterVersion = VersionRange.VERSION_1;
    private SqlEngine engine;
    private TestConnection client;
    private TestConnection otherClient;

    @BeforeEach
    void startEngine(@TempDir Path directory) {
        // A second engine of the same member would release this one's locks as those of an earlier process.
        database.getEngine().close();
        engine = new SqlEngine(
                database.overrideManager(Map.of(
                        "getClusterVersion", () -> clusterVersion,
                        "hasReachedVersion3", () -> clusterVersion >= VersionRange.VERSION_3)),
                new SqlEngineOptions("upgraded", "", 2, Duration.ofMinutes(1), directory),
                Map::of);
        client = new TestConnection(engine);
        otherClient = new TestConnection(engine);
        client.logIn("root", "", "test");
        otherClient.logIn("root", "", "test");
    }

    @AfterEach
    void stopEngine() {
        client.close();
        otherClient.close();
        engine.close();
        database.close();
    }

    @Test
    void functionalIndexOfVersion3FindsTheRowsOfAScan() {
        clusterVersion = VersionRange.VERSION_3;
        client.execute("CREATE TABLE sale (sold_at VARCHAR(30), KEY by_day ((DATE(sold_at))))");
        client.execute("SET sql_mode = ''; INSERT INTO sale VALUES ('2026-01-02 03:04:05+01')");
        clusterVersion = VersionRange.VERSION_4;

        for (String hint : new String[] {"FORCE", "IGNORE"}) {
            assertThat(client.query("SELECT 1 FROM sale " + hint + " INDEX (by_day) WHERE DATE(sold_at) IS NULL"))
                    .as(hint)
                    .hasSize(1);
        }
    }

    @Test
    void failedCopyKeepsTheRowsThatAnotherSessionCommitted() {
        client.execute("CREATE TABLE seat SELECT 1 AS id");
        String connectionId = client.queryRow("SELECT CONNECTION_ID()");
        CompletableFuture<TestResult> copy =
                client.submit("CREATE TABLE copy AS SELECT id FROM seat WHERE SLEEP(60) = 0");
        while (otherClient.getErrorNumber("INSERT INTO copy VALUES (7)") != 0) {
            assertThat(copy).isNotDone();
        }
        otherClient.execute("KILL QUERY " + connectionId);
        assertThat(TestConnection.getErrorNumber(copy)).isEqualTo(1317);
        assertThat(otherClient.query("SELECT id FROM copy")).containsExactly("7");
    }

    @Test
    void readLockStopsWrites() {
        client.execute("CREATE TABLE t (id INT PRIMARY KEY)");
        client.execute("LOCK TABLES t READ");
        otherClient.execute("SET lock_wait_timeout = 1");

        assertThat(otherClient.getErrorNumber("INSERT INTO t VALUES (1)")).isEqualTo(1205);
    }

    @Test
    void holderOfAReadLockCannotWrite() {
        client.execute("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE u (id INT PRIMARY KEY)");
        client.execute("LOCK TABLES t READ, u WRITE; SELECT * FROM t; INSERT INTO u VALUES (1)");

        assertThat(client.getErrorNumber("INSERT INTO t VALUES (1)")).isEqualTo(1099);
        assertThat(client.getErrorNumber("TRUNCATE t")).isEqualTo(1099);
        client.execute("LOCK TABLES t WRITE; INSERT INTO t VALUES (1)");
    }

    @Test
    void readOnlyIsRefusedBecauseItWouldHoldOnOneNodeOnly() {
        assertThat(client.getErrorNumber("SET GLOBAL read_only = ON")).isEqualTo(1235);
        assertThat(client.getErrorNumber("SET GLOBAL super_read_only = ON")).isEqualTo(1235);
        client.execute("SET GLOBAL read_only = OFF");
    }

    @Test
    void valueThatWasSetOnOneNodeCanBeResetAfterTheUpgrade() {
        var expectedValue = client.query("SELECT @@global.wait_timeout");
        client.execute("SET GLOBAL wait_timeout = 1234");
        clusterVersion = VersionRange.VERSION_3;

        client.execute("SET GLOBAL wait_timeout = DEFAULT");

        assertThat(client.query("SELECT @@global.wait_timeout")).isEqualTo(expectedValue);
    }
}
