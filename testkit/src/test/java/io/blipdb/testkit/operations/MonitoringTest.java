package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.sendSignal;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.net.HostAndPort;
import io.blipdb.server.admin.AdminClient;
import io.blipdb.server.local.FreePorts;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.server.monitor.Activity;
import io.blipdb.server.monitor.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

class MonitoringTest {
    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static LocalNode node;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = Operator.createCluster(directory, 3);
        cluster.start();
        node = cluster.getNode("node1");
        new BookingWriter(cluster.getNodes()).close();
    }

    @AfterAll
    static void killCluster() throws IOException {
        cluster.kill();
    }

    @Test
    void metricsCoverCommitsLinksAndLag() throws Exception {
        waitUntil(
                "commits are sampled",
                () -> !node.getAdminClient()
                        .fetchText("/metrics")
                        .contains("blipdb_commit_duration_seconds_count 0\n"));

        assertThat(node.getAdminClient().fetchText("/metrics"))
                .contains(
                        "blipdb_ready 1.0",
                        "blipdb_view_members 3.0",
                        "blipdb_link_up{",
                        "blipdb_member_lag_entries{member=\"node3\",zone=\"zone-c\"}")
                .containsPattern("\nblipdb_commits_total [1-9]")
                .containsPattern("\nblipdb_commit_duration_seconds_count [1-9]");
    }

    @Test
    void anyNodeReportsTheTrafficOfAnother() throws Exception {
        try (Connection connection = Operator.openConnection(cluster.getNode("node2"))) {
            waitUntil("node1 has the traffic of node2", () -> {
                executeSql(connection, "SELECT 1");
                Traffic traffic = JsonMapper.shared()
                        .readValue(node.getAdminClient().fetchText("/activity"), Activity.class)
                        .trafficByMember()
                        .get("node2");
                return traffic != null && traffic.requestsPerSecond() > 0 && traffic.connectionCount() > 0;
            });
        }
    }

    @Test
    void mysqldExporterScrapesDigestsWithoutAnError() throws Exception {
        executeSql(node, "CREATE USER exporter IDENTIFIED BY 'scrape'");
        executeSql(node, "GRANT PROCESS, SELECT ON *.* TO exporter");
        try (Connection connection = Operator.openConnection(node)) {
            executeSql(connection, "USE shop");
            executeSql(connection, "SELECT MAX(id) FROM bookings WHERE id < 7");
        }
        HostAndPort address = HostAndPort.fromParts("127.0.0.1", FreePorts.findPort());
        ProcessBuilder builder = new ProcessBuilder(
                        "prometheus-mysqld-exporter",
                        "--web.listen-address=" + address,
                        "--collect.perf_schema.eventsstatements")
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("exporter.log").toFile());
        builder.environment()
                .put(
                        "DATA_SOURCE_NAME",
                        "exporter:scrape@tcp(" + node.getMember().getSqlAddress() + ")/");
        Process exporter = builder.start();
        try {
            AdminClient client = new AdminClient(address);
            waitUntil("the exporter answers", () -> catchThrowable(() -> client.fetchText("/metrics")) == null);

            assertThat(client.fetchText("/metrics"))
                    .contains("\nmysql_up 1", "\nmysql_exporter_last_scrape_error 0")
                    .contains("digest_text=\"SELECT MAX(id) FROM bookings WHERE id < ?\"");
        } finally {
            exporter.destroyForcibly();
        }
    }

    @Test
    void controlRequestWithoutTheTokenIsRefused() {
        assertThatThrownBy(() -> node.getAdminClient().fetchText("/control/checksums"))
                .hasMessageContaining("control token");
    }

    @Test
    void slowStatementAppearsInTheProcessListAndThenInTheLog() throws Exception {
        String slowStatement = "DO GET_LOCK('slow', 60)";
        try (Connection holder = Operator.openConnection(node);
                Connection waiter = Operator.openConnection(node)) {
            executeSql(holder, slowStatement);
            var waiting = new FutureTask<>(() -> executeSql(waiter, slowStatement));
            Thread.startVirtualThread(waiting);
            waitUntil(
                    "the statement is listed",
                    () -> executeSql(holder, "SHOW PROCESSLIST").contains(slowStatement));
            executeSql(holder, "DO RELEASE_LOCK('slow')");
            waiting.get();
        }

        repeatUntilLoggedAsSlow(slowStatement, "DO GET_LOCK(?, ?)");
    }

    @Test
    void neitherTheLogNorTheAdminPortRevealsASecretOrARow() throws Exception {
        String secret = "confidential-value";

        executeSql(node, "CREATE TABLE shop.cards (number VARCHAR(20) PRIMARY KEY)");
        repeatUntilLoggedAsSlow(
                "REPLACE INTO shop.cards VALUES ('" + secret + "') -- " + secret, "shop.cards VALUES (?)");
        repeatUntilLoggedAsSlow("CREATE USER IF NOT EXISTS clerk IDENTIFIED BY '" + secret + "'", "IDENTIFIED BY ?");

        StringBuilder output = new StringBuilder(Files.readString(node.getLogFile()));
        for (String path : List.of("/", "/ready", "/metrics", "/status", "/activity", "/history")) {
            output.append(node.getAdminClient().fetchText(path));
        }

        String token = Files.readString(node.getConfig().dataDirectory().resolve("control-token"))
                .strip();
        assertThat(output).doesNotContain(secret, Operator.ROOT_PASSWORD, token, "PRIVATE KEY");
    }

    @Test
    void galeraMonitorQueryOfProxySqlSeesASyncedWriter() throws Exception {
        assertThat(executeSql(node, """
                SELECT (SELECT VARIABLE_VALUE FROM performance_schema.global_status
                        WHERE VARIABLE_NAME='WSREP_LOCAL_STATE') wsrep_local_state,
                  @@read_only read_only,
                  (SELECT VARIABLE_VALUE FROM performance_schema.global_status
                   WHERE VARIABLE_NAME='WSREP_LOCAL_RECV_QUEUE') >= 0 wsrep_local_recv_queue,
                  @@wsrep_desync wsrep_desync, @@wsrep_reject_queries wsrep_reject_queries,
                  @@wsrep_sst_donor_rejects_queries wsrep_sst_donor_rejects_queries,
                  (SELECT VARIABLE_VALUE FROM performance_schema.global_status
                   WHERE VARIABLE_NAME='WSREP_CLUSTER_STATUS') wsrep_cluster_status,
                  (SELECT COALESCE(MAX(VARIABLE_VALUE),'DISABLED') FROM performance_schema.global_variables
                   WHERE variable_name='pxc_maint_mode') pxc_maint_mode
                """)).containsExactly("4", "0", "1", "0", "NONE", "0", "Primary", "DISABLED");
    }

    @Test
    void pauseOfAMemberAppearsInTheLogAndOnTheStatusPageInABrowser() throws Exception {
        List<LocalNode> paused = List.of(cluster.getNode("node3"));
        sendSignal("STOP", paused);
        Thread.sleep(1500);
        sendSignal("CONT", paused);
        String report = "blip of [0-9.]+ s: [^;]*unreachable \\[[^]]*node3]";
        waitUntil(
                "the blip is logged", () -> Files.readString(node.getLogFile()).matches("(?s).*" + report + ".*"));

        String page = Operator.runProcess(
                0,
                new ProcessBuilder(
                        "chromium",
                        "--headless",
                        "--no-sandbox",
                        "--disable-gpu",
                        "--disable-background-networking",
                        "--no-proxy-server",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                        "--user-data-dir=" + directory.resolve("browser"),
                        "--virtual-time-budget=900",
                        "--dump-dom",
                        "http://" + node.getMember().getAdminAddress()));

        assertThat(page)
                .contains(">Ready<", "3 of 3", ">zone-c</td>", ">sequencer<", "<path", "The last second on")
                .containsPattern(report);
    }

    @Test
    void eightSecondsWithoutAQuorumDropNoConnectionThroughTheExampleHaproxy() throws Exception {
        HostAndPort address = HostAndPort.fromParts("127.0.0.1", FreePorts.findPort());
        Process haproxy = startHaproxy(address);
        try {
            waitUntil(
                    "HAProxy listens",
                    () -> catchThrowable(() -> Operator.openConnection(address).close()) == null);
            List<Connection> connections = new ArrayList<>();
            for (int index = 0; index < 6; index++) {
                connections.add(Operator.openConnection(address));
                connections.getLast().setAutoCommit(false);
                executeSql(connections.getLast(), "INSERT INTO shop.bookings VALUES (" + -index + ")");
            }

            Connection reader = Operator.openConnection(node);
            pauseQuorumForEightSeconds(reader);
            waitUntil(
                    "the blip's cost includes the wait of a read",
                    () -> Files.readAllLines(node.getLogFile()).stream()
                            .anyMatch(line -> line.matches(".*isolated \\[node1].*, slowest \\d{4,} ms.*")));
            reader.close();

            for (Connection connection : connections) {
                connection.commit();
                connection.close();
            }
            assertThat(executeSql(node, "SELECT id FROM shop.bookings WHERE id <= 0"))
                    .hasSize(6);
        } finally {
            haproxy.destroyForcibly();
        }
    }

    /**
     * Repeats {@code sql}, because the log takes one slow statement a second. Without {@code useLocalSessionState}, the
     * driver would send a query of its own before each write, and that query would nearly always be the one logged.
     */
    private static void repeatUntilLoggedAsSlow(String sql, String expectedText) throws Exception {
        String url = "jdbc:mysql://" + node.getMember().getSqlAddress() + "/?useLocalSessionState=true";
        try (Connection connection = DriverManager.getConnection(url, "root", Operator.ROOT_PASSWORD)) {
            executeSql(connection, "SET long_query_time = 0");
            waitUntil("the statement is logged", () -> {
                executeSql(connection, sql);
                return Files.readAllLines(node.getLogFile()).stream()
                        .anyMatch(line -> line.contains("Slow statement") && line.endsWith(expectedText));
            });
        }
    }

    private static void pauseQuorumForEightSeconds(Connection reader) throws Exception {
        List<LocalNode> paused = cluster.getNodes().subList(1, 3);
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(8);
        sendSignal("STOP", paused);
        try {
            waitUntil(
                    "the advisory check fails",
                    () -> catchThrowable(() -> node.getAdminClient().fetchText("/advisory")) != null);
            assertThat(node.getAdminClient().fetchText("/ready")).startsWith("ready");
            assertThat(node.getAdminClient().fetchStatus().sequencer()).isEmpty();
            Thread.startVirtualThread(new FutureTask<>(() -> executeSql(reader, "SELECT MAX(id) FROM shop.bookings")));
            TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
        } finally {
            sendSignal("CONT", paused);
        }
    }

    private static Process startHaproxy(HostAndPort address) throws IOException {
        String config =
                Files.readString(Operator.HOME.resolve("deploy/haproxy.cfg")).replace("bind :3306", "bind " + address);
        for (LocalNode backend : cluster.getNodes()) {
            config = config.replace(
                    "db" + (backend.getMember().id() + 1) + ".example.com:3306",
                    backend.getMember().getSqlAddress() + " port "
                            + backend.getMember().ports().admin());
        }
        Path file = Files.writeString(directory.resolve("haproxy.cfg"), config.replaceAll(".*example\\.com.*\n", ""));
        return new ProcessBuilder("/usr/sbin/haproxy", "-db", "-f", file.toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("haproxy.log").toFile())
                .start();
    }
}
