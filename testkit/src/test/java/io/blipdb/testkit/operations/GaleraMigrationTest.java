package io.blipdb.testkit.operations;

import static io.blipdb.testkit.onsale.NodeCrashTest.waitForCommits;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.blipdb.bench.client.Target;
import io.blipdb.bench.load.LoadGenerator;
import io.blipdb.bench.load.LoadOptions;
import io.blipdb.bench.load.LoadResult;
import io.blipdb.bench.onsale.OnSale;
import io.blipdb.bench.onsale.OnSaleResult;
import io.blipdb.server.local.FreePorts;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the numbered steps of docs/migrating-from-galera.md under the on-sale. */
class GaleraMigrationTest {
    private static final String ACCOUNT_SCRIPT =
            "CREATE USER seller IDENTIFIED BY 'seller-secret'; GRANT ALL ON onsale.* TO seller";
    private static final Duration MAX_WRITE_STOP = Duration.ofSeconds(10);

    private final Closer closer = Closer.create();
    private final List<SourceServer> galeraNodes = new ArrayList<>();
    private final Map<OnSale, LoadResult> finishedSales = new LinkedHashMap<>();
    private OnSale onSale;
    private LoadGenerator generator;

    @AfterEach
    void stopServers() throws Exception {
        closer.close();
    }

    @Test
    void anOnSaleMovesToBlipDbAndBackWithEqualChecksums(@TempDir Path directory) throws Exception {
        LocalCluster cluster = closer.register(Operator.createCluster(directory.resolve("cluster"), 3));
        cluster.start();
        startGalera(directory);
        SourceServer galera1 = galeraNodes.getFirst();
        LocalNode node = cluster.getNode("node1");
        Target galera = createTarget(galeraNodes.stream()
                .map(server -> HostAndPort.fromParts("127.0.0.1", server.getPort()))
                .toList());
        Target blipDb = createTarget(cluster.getNodes().stream()
                .map(member -> member.getMember().getSqlAddress())
                .toList());
        galera1.executeSql(ACCOUNT_SCRIPT);
        startOnSale(galera);

        try (Connection admin = Operator.openConnection(node)) {
            // Steps 2 to 4.
            Operator.executeScript(admin, "SET GLOBAL read_only = ON; " + ACCOUNT_SCRIPT);
            executeSql(
                    admin,
                    "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d, SOURCE_SSL = 0, SOURCE_USER = 'follower', SOURCE_PASSWORD = '%s'"
                            .formatted(galera1.getPort(), SourceServer.PASSWORD));
            Path dump = directory.resolve("onsale.sql");
            Operator.runProcess(
                    0,
                    Operator.createClientCommand(
                            "mariadb-dump",
                            galera1.getPort(),
                            "",
                            "--single-transaction",
                            "--master-data",
                            "--routines",
                            "--events",
                            "--result-file=" + dump,
                            "--databases",
                            "onsale"));
            Operator.runProcess(0, Operator.createClientCommand("mariadb", node).redirectInput(dump.toFile()));
            executeSql(admin, "START REPLICA");
            waitForCommits(generator);
            waitForBlipDb(admin, galera1.readLogEnd());

            // Steps 5 to 8.
            Stopwatch writeStop = stopOnSale();
            setGaleraReadOnly("ON");
            galera1.executeSql("SET wsrep_sync_wait = 1; SELECT 1 FROM mysql.db LIMIT 1");
            waitForBlipDb(admin, galera1.readLogEnd());
            Operator.executeScript(
                    admin, "STOP REPLICA; RESET REPLICA ALL; SET GLOBAL binlog_dialect = 'MARIADB', log_bin = ON");
            List<String> start = executeSql(admin, "SHOW BINARY LOG STATUS");
            List<Connection> snapshots = openSnapshots(blipDb, galera);
            executeSql(admin, "SET GLOBAL read_only = OFF");
            checkWriteStop(writeStop, blipDb);
            assertEqualChecksums(snapshots);
            startOnSale(blipDb);

            // The way back.
            Operator.executeScript(
                    admin,
                    "CREATE USER follower IDENTIFIED WITH mysql_native_password BY '%s'; GRANT REPLICATION SLAVE ON *.* TO follower"
                            .formatted(SourceServer.PASSWORD));
            galera1.changeSource(
                    node, "SOURCE_LOG_FILE = '%s', SOURCE_LOG_POS = %s".formatted(start.get(0), start.get(1)));
            galera1.executeSql("START REPLICA");
            executeSql(admin, "CREATE INDEX events_by_venue ON onsale.events (venue)");
            waitForCommits(generator);
            galera1.waitForPosition(executeSql(admin, "SHOW BINARY LOG STATUS"));

            writeStop = stopOnSale();
            executeSql(admin, "SET GLOBAL read_only = ON");
            galera1.waitForPosition(executeSql(admin, "SHOW BINARY LOG STATUS"));
            galera1.executeSql("STOP REPLICA; RESET REPLICA ALL");
            snapshots = openSnapshots(blipDb, galera);
            setGaleraReadOnly("OFF");
            checkWriteStop(writeStop, galera);
            assertEqualChecksums(snapshots);
        }

        startOnSale(galera);
        stopOnSale();
        for (Map.Entry<OnSale, LoadResult> sale : finishedSales.entrySet()) {
            OnSaleResult result = sale.getKey().verifyNodes(sale.getValue(), galera);
            assertThat(result.getViolationCount())
                    .as("%s", result.findingExamples())
                    .isZero();
        }
    }

    /** The copy's read lock pauses the appliers of its node, for which a session with wsrep_sync_wait would wait. */
    @Test
    void copySucceedsWhileAnotherGaleraNodeWrites(@TempDir Path directory) throws Exception {
        LocalCluster cluster = closer.register(Operator.createCluster(directory.resolve("cluster"), 1));
        cluster.start();
        startGalera(directory);
        SourceServer galera1 = galeraNodes.getFirst();
        galera1.executeSql(
                ACCOUNT_SCRIPT
                        + "; CREATE DATABASE shop; CREATE TABLE shop.venue (id INT PRIMARY KEY); INSERT INTO shop.venue VALUES (7)");
        startOnSale(createTarget(galeraNodes.stream()
                .map(server -> HostAndPort.fromParts("127.0.0.1", server.getPort()))
                .toList()));
        LocalNode node = cluster.getNode("node1");
        try {
            Operator.runBlipDb(
                    0,
                    "migrate",
                    "copy",
                    "--source=127.0.0.1:" + galera1.getPort(),
                    "--target=" + node.getMember().getSqlAddress(),
                    "--threads=16",
                    "shop");
        } finally {
            var _ = stopOnSale();
        }

        assertThat(executeSql(node, "SELECT id FROM shop.venue")).containsExactly("7");
    }

    @Test
    void sequencesContinueAfterTheValuesOfEveryGaleraNode(@TempDir Path directory) throws Exception {
        LocalCluster cluster = closer.register(Operator.createCluster(directory.resolve("cluster"), 1));
        cluster.start();
        startGalera(directory);
        SourceServer galera1 = galeraNodes.getFirst();
        LocalNode node = cluster.getNode("node1");
        List<String> start = galera1.readLogEnd();
        try (Connection admin = Operator.openConnection(node);
                Connection first = galera1.openConnection();
                Connection second = galeraNodes.get(1).openConnection()) {
            Operator.executeScript(
                    admin, """
                    SET GLOBAL read_only = ON;
                    CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d, SOURCE_SSL = 0,
                        SOURCE_USER = 'follower', SOURCE_PASSWORD = '%s', SOURCE_LOG_FILE = '%s', SOURCE_LOG_POS = %s;
                    START REPLICA""".formatted(galera1.getPort(), SourceServer.PASSWORD, start.get(0), start.get(1)));
            Operator.executeScript(first, """
                    CREATE DATABASE shop; USE shop; CREATE TABLE ticket (id SERIAL, number BIGINT UNIQUE);
                    CREATE SEQUENCE number INCREMENT BY 0 CACHE 10; CREATE SEQUENCE restarted NOCACHE;
                    DO SETVAL(restarted, 500); INSERT INTO restarted VALUES (7, 1, 9223372036854775806, 1, 1, 0, 0, 0)""");
            String insert = "INSERT INTO shop.ticket (number) VALUES (NEXTVAL(shop.number)); ";

            // The first refill is logged last.
            Operator.executeScript(first, "BEGIN; " + insert + "DO 0");
            Operator.executeScript(second, insert.repeat(25) + "DO 0");
            Operator.executeScript(first, "COMMIT; SELECT 1 FROM mysql.db LIMIT 1");
            waitForBlipDb(admin, galera1.readLogEnd());
            assertThat(executeSql(admin, "SELECT NEXTVAL(shop.restarted)")).containsExactly("7");
            executeSql(admin, "BEGIN");
            Operator.executeScript(admin, insert.repeat(50) + "ROLLBACK");

            // This refill is never logged.
            Operator.executeScript(second, "BEGIN; " + insert.repeat(50) + "ROLLBACK; " + insert + "DO 0");
            executeSql(first, "SELECT 1 FROM mysql.db LIMIT 1");
            waitForBlipDb(admin, galera1.readLogEnd());
            Operator.executeScript(admin, "STOP REPLICA; RESET REPLICA ALL");
            for (SourceServer server : galeraNodes) {
                Operator.runBlipDb(
                        0,
                        "migrate",
                        "sequences",
                        "--source=127.0.0.1:" + server.getPort(),
                        "--target=" + node.getMember().getSqlAddress(),
                        "shop");
            }
            assertThat(executeSql(admin, "SELECT NEXTVAL(shop.number) > MAX(number) FROM shop.ticket"))
                    .containsExactly("1");
        }
    }

    private void startGalera(Path directory) throws Exception {
        int firstPort = FreePorts.findPort();
        for (int index = 0; index < 3; index++) {
            var server = new SourceServer(
                    SourceServer.Product.MARIADB,
                    directory.resolve("galera" + index),
                    "--log-slave-updates",
                    "--skip-name-resolve",
                    "--max-connections=1000",
                    "--innodb-autoinc-lock-mode=2",
                    "--wsrep-on",
                    "--wsrep-provider=/usr/lib/galera/libgalera_smm.so",
                    "--wsrep-cluster-name=migration-" + firstPort,
                    "--wsrep-cluster-address=gcomm://" + (index == 0 ? "" : "127.0.0.1:" + firstPort),
                    "--wsrep-node-address=127.0.0.1",
                    "--wsrep-sst-method=rsync",
                    "--wsrep-sst-receive-address=127.0.0.1:" + FreePorts.findPort(),
                    "--wsrep-sync-wait=1",
                    "--wsrep-provider-options=gcache.size=16M;gmcast.listen_addr=tcp://127.0.0.1:%d;ist.recv_addr=127.0.0.1:%d"
                            .formatted(index == 0 ? firstPort : FreePorts.findPort(), FreePorts.findPort()));
            closer.register(server::close);
            galeraNodes.add(server);
        }
        try (Connection connection = galeraNodes.getFirst().openConnection()) {
            assertThat(executeSql(connection, "SHOW STATUS LIKE 'wsrep_cluster_size'"))
                    .contains("3");
        }
    }

    private void startOnSale(Target target) throws Exception {
        onSale = OnSale.loadData(
                target,
                new LoadOptions(300, 1, false, 8, 1, finishedSales.size() + 1),
                Duration.ofMinutes(2),
                0,
                System.out);
        closer.register(onSale::close);
        generator = onSale.startLoad(Duration.ZERO);
        waitForCommits(generator);
    }

    private Stopwatch stopOnSale() throws Exception {
        Stopwatch stopwatch = Stopwatch.createStarted();
        finishedSales.put(onSale, generator.stop());
        return stopwatch;
    }

    private void setGaleraReadOnly(String value) throws SQLException {
        for (SourceServer server : galeraNodes) {
            server.executeSql("SET GLOBAL read_only = " + value);
        }
    }

    private static void checkWriteStop(Stopwatch writeStop, Target target) throws SQLException {
        try (Connection connection = target.openConnection(1)) {
            executeSql(connection, "UPDATE events SET venue = CONCAT(venue, '!') ORDER BY id LIMIT 1");
        }
        System.out.println("Writes stopped for " + writeStop.stop());
        assertThat(writeStop.elapsed()).isLessThan(MAX_WRITE_STOP);
    }

    private static void waitForBlipDb(Connection admin, List<String> position) throws Exception {
        Operator.waitUntil(
                "BlipDB reaches " + position,
                () -> SourceServer.hasReached(SourceServer.readReplicaStatus(admin), position));
    }

    /** Snapshots let the checksums be computed after the writes have resumed. */
    private static List<Connection> openSnapshots(Target blipDb, Target galera) throws SQLException {
        List<Connection> snapshots = List.of(
                blipDb.openConnection(0), galera.openConnection(0), galera.openConnection(1), galera.openConnection(2));
        for (Connection connection : snapshots) {
            executeSql(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
        }
        return snapshots;
    }

    private static void assertEqualChecksums(List<Connection> snapshots) throws SQLException {
        List<String> expected = computeChecksums(snapshots.getFirst());
        assertThat(expected).hasSize(10).doesNotContain("0");
        for (Connection connection : snapshots.subList(1, snapshots.size())) {
            assertThat(computeChecksums(connection)).isEqualTo(expected);
        }
    }

    /** Closes {@code connection}. */
    private static List<String> computeChecksums(Connection connection) throws SQLException {
        List<String> checksums = new ArrayList<>();
        try (connection) {
            for (String table : List.of("events", "seats", "bookings", "tickets", "ledger")) {
                List<String> columns = executeSql(
                        connection,
                        "SELECT column_name FROM information_schema.columns WHERE table_schema = 'onsale' AND table_name = '%s' ORDER BY ordinal_position"
                                .formatted(table));
                checksums.addAll(executeSql(
                        connection,
                        "SELECT COUNT(*), SUM(CRC32(CONCAT_WS('|', %s))) FROM %s"
                                .formatted(String.join(", ", columns), table)));
            }
        }
        return checksums;
    }

    private static Target createTarget(List<HostAndPort> endpoints) {
        return new Target(endpoints, "seller", "seller-secret", "onsale", null);
    }
}
