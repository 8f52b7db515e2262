package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.blipdb.sql.executor.Fallback;
import io.blipdb.testkit.differential.FallbackSchedule.Interruption;
import io.blipdb.testkit.differential.Outcome.Detail;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares the locks and the verdicts of transactions on a server that abandons executions at seeded points with those on one that
 * does not. A second connection probes each row with NOWAIT, and deletes one that it could lock before the transaction commits.
 */
@Timeout(300)
class ForcedFallbackLockTest {
    private static final int ROW_COUNT = 4;

    /** The others select another access path or a delta, and so other locks. */
    private static final Set<Enum<?>> FORCED_FALLBACKS = Set.of(
            Interruption.CACHE_MISS,
            Interruption.LOCK_RESTART,
            Interruption.CONFIRMATION_RESTART,
            Interruption.READ_BARRIER,
            Fallback.WORKER_THREAD);

    private static final List<String> LEVELS = List.of("SERIALIZABLE", "REPEATABLE READ", "READ COMMITTED");

    /** Each question mark becomes a key, which is absent in one case of four. */
    private static final List<String> TEMPLATES = List.of(
            "INSERT INTO booking VALUES (? + 10, ?, ?)",
            "INSERT INTO booking VALUES (?, ?, ?), (? + 10, ?, ?)",
            "INSERT IGNORE INTO booking VALUES (? + 10, ?, ?), (?, ?, ?)",
            "INSERT INTO booking VALUES (?, ?, ?) ON DUPLICATE KEY UPDATE event_id = ?",
            "REPLACE INTO booking VALUES (?, ?, ?)",
            "UPDATE booking SET customer_id = ? WHERE id = ?",
            "UPDATE booking SET event_id = ? WHERE id >= ?",
            "UPDATE event SET note = 'changed' WHERE id = ?",
            "UPDATE customer SET note = 'changed' WHERE id = ?",
            "DELETE FROM event WHERE id = ?",
            "DELETE FROM booking WHERE id = ?",
            "SELECT id FROM event WHERE id >= ? FOR SHARE",
            "SELECT id FROM customer WHERE id = ? FOR UPDATE");

    private final FallbackSchedule schedule = new FallbackSchedule();
    private final Random random = new Random(1);

    @TempDir
    Path directory;

    @AutoClose
    private EmbeddedServer referenceServer;

    @AutoClose
    private EmbeddedServer testedServer;

    @BeforeEach
    void startServers() throws Exception {
        schedule.reset(1, Sets.difference(Set.copyOf(FallbackSchedule.ALL_FALLBACKS), FORCED_FALLBACKS));
        referenceServer = new EmbeddedServer(directory, null, false);
        testedServer = new EmbeddedServer(directory, schedule, false);
    }

    @Test
    void abandonedExecutionsChangeNoLockAndNoVerdict() throws Exception {
        try (ServerPair writers = ServerPair.ofBlipDbServers(referenceServer.getPort(), testedServer.getPort());
                ServerPair probes = ServerPair.ofBlipDbServers(referenceServer.getPort(), testedServer.getPort())) {
            createSchema(writers);
            compareScript(probes, "USE shop; SET transaction_isolation = 'READ-COMMITTED', foreign_key_checks = 0");
            for (int round = 0; round < 100; round++) {
                compareTransaction(writers, probes);
            }

            writers.assertNoDifference(directory.resolve("writers.sql"));
            probes.assertNoDifference(directory.resolve("probes.sql"));
            assertThat(probes.getErrorCount()).as("the locked rows").isGreaterThan(100);
            assertThat(schedule.getForcedCounts().elementSet()).containsAll(FORCED_FALLBACKS);
        }
    }

    @Test
    void childWaitsForTheInsertOfItsParent() throws Exception {
        String url = "jdbc:mysql://127.0.0.1:" + testedServer.getPort() + "/shop";
        try (ServerPair servers = ServerPair.ofBlipDbServers(referenceServer.getPort(), testedServer.getPort())) {
            createSchema(servers);
        }
        try (Connection parentConnection = DriverManager.getConnection(url, "root", "");
                Connection childConnection = DriverManager.getConnection(url, "root", "");
                Statement parent = parentConnection.createStatement();
                Statement child = childConnection.createStatement();
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            childConnection.setAutoCommit(false);
            for (int id = 0; id < 100; id++) {
                parent.execute("BEGIN");
                parent.execute("INSERT INTO event (id) VALUES (" + id + ")");
                String childSql = "INSERT INTO booking VALUES (%d, %d, NULL)".formatted(id, id);

                Future<Integer> insert = executor.submit(() -> child.executeUpdate(childSql));
                while (!insert.isDone() && !testedServer.hasLockWait()) {
                    Thread.sleep(1);
                }
                parent.execute("COMMIT");

                assertThat(insert.get()).isOne();
                childConnection.commit();
            }
        }
    }

    private static void createSchema(ServerPair writers) {
        compareScript(writers, """
                CREATE DATABASE shop; USE shop;
                CREATE TABLE event (id INT PRIMARY KEY, note VARCHAR(9));
                CREATE TABLE customer LIKE event;
                CREATE TABLE turn (id INT PRIMARY KEY);
                CREATE TABLE booking (id INT PRIMARY KEY, event_id INT, customer_id INT,
                    FOREIGN KEY (event_id) REFERENCES event (id) ON DELETE CASCADE,
                    FOREIGN KEY (customer_id) REFERENCES customer (id) ON DELETE CASCADE);
                CREATE TRIGGER customer_update AFTER UPDATE ON customer FOR EACH ROW
                    REPLACE INTO booking VALUES (20, NULL, NEW.id);
                INSERT INTO turn VALUES (1)""");
    }

    private void compareTransaction(ServerPair writers, ServerPair probes) {
        compareScript(writers, """
                DELETE FROM booking;
                REPLACE INTO event (id) VALUES (0), (1), (2); REPLACE INTO customer (id) VALUES (0), (1), (2);
                INSERT INTO booking VALUES (0, 0, 0), (1, 1, 0)""");
        compareScript(
                writers, "SET TRANSACTION ISOLATION LEVEL " + LEVELS.get(random.nextInt(LEVELS.size())) + "; BEGIN");
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            String sql = TEMPLATES.get(random.nextInt(TEMPLATES.size()));
            while (sql.contains("?")) {
                sql = sql.replaceFirst("\\?", Integer.toString(random.nextInt(ROW_COUNT)));
            }
            writers.compareStatement(sql, Detail.VALUES);
        }
        // This claim carries the weak locks that are not yet granted.
        compareScript(writers, "SELECT id FROM turn WHERE id = 1 FOR UPDATE");
        for (String table : List.of("event", "customer", "booking")) {
            for (int id = 0; id < ROW_COUNT; id++) {
                for (String mode : List.of("SHARE", "UPDATE")) {
                    compareScript(
                            probes,
                            "BEGIN; SELECT id FROM %s WHERE id = %d FOR %s NOWAIT; ROLLBACK"
                                    .formatted(table, id, mode));
                }
            }
        }
        int errorCount = probes.getErrorCount();
        compareScript(probes, "BEGIN; SELECT id FROM event WHERE id = 2 FOR UPDATE NOWAIT");
        if (probes.getErrorCount() == errorCount) {
            compareScript(probes, "DELETE FROM event WHERE id = 2");
        }
        compareScript(probes, "COMMIT");
        compareScript(writers, "COMMIT; SELECT * FROM booking ORDER BY id");
    }

    private static void compareScript(ServerPair servers, String script) {
        for (String sql : script.split(";\\s+", -1)) {
            servers.compareStatement(sql, Detail.VALUES);
        }
    }
}
