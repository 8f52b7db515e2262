package io.blipdb.testkit.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.net.HostAndPort;
import io.blipdb.server.admin.AdminClient;
import io.blipdb.server.local.FreePorts;
import io.blipdb.server.local.LocalNode;
import io.blipdb.server.local.LocalRouter;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A Prometheus process with the example configuration, which scrapes and evaluates once a second. */
final class PrometheusServer implements AutoCloseable {
    static final Path PROGRAM_DIRECTORY = Operator.HOME.resolve("build/tools/prometheus/usr/bin");
    static final Path CONFIG_DIRECTORY = Operator.HOME.resolve("deploy/prometheus");

    private final AdminClient client;
    private final Process process;

    PrometheusServer(Path directory, List<LocalNode> nodes, LocalRouter router) throws IOException {
        String config = Files.readString(CONFIG_DIRECTORY.resolve("prometheus.yml"))
                .replace("15s", "1s")
                .replace("alerts.yml", CONFIG_DIRECTORY.resolve("alerts.yml").toString())
                .replace(
                        "app1.example.com:7446",
                        router.getConfig().adminAddress().toString());
        for (LocalNode node : nodes) {
            config = config.replace(
                    "db" + (node.getMember().id() + 1) + ".example.com:9200",
                    node.getMember().getAdminAddress().toString());
        }
        Path file =
                Files.writeString(directory.resolve("prometheus.yml"), config.replaceAll(".*example\\.com.*\n", ""));
        HostAndPort address = HostAndPort.fromParts("127.0.0.1", FreePorts.findPort());
        client = new AdminClient(address);
        process = new ProcessBuilder(
                        PROGRAM_DIRECTORY.resolve("prometheus").toString(),
                        "--config.file=" + file,
                        "--storage.tsdb.path=" + directory.resolve("prometheus"),
                        "--web.listen-address=" + address)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("prometheus.log").toFile())
                .start();
    }

    void waitUntilReady() throws Exception {
        Operator.waitUntil("Prometheus is ready", () -> catchThrowable(() -> client.fetchText("/-/ready")) == null);
    }

    JsonNode fetchRules() throws IOException {
        return fetchData("rules");
    }

    /** Returns the current samples of {@code expression}, each with its {@code metric} and {@code value}. */
    JsonNode runQuery(String expression) throws IOException {
        return fetchData("query?query=" + URLEncoder.encode(expression, UTF_8)).get("result");
    }

    private JsonNode fetchData(String request) throws IOException {
        return JsonMapper.shared()
                .readTree(client.fetchText("/api/v1/" + request))
                .get("data");
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
