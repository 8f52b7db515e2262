package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.waitUntil;
import static io.blipdb.testkit.operations.PrometheusServer.CONFIG_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.testkit.fault.LocalRouters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class AlertsAndDashboardTest {
    /** An identifier with an underscore that is neither a function nor a variable of Grafana. No label has one. */
    private static final Pattern METRIC_NAME = Pattern.compile("\\b[a-z]+_\\w+\\b(?!\\()(\\{variable=\"\\w+\"})?");

    @Test
    void promtoolAcceptsTheRulesAndEachAlertFiresInAUnitTest() throws Exception {
        Path testFile = CONFIG_DIRECTORY.resolve("alerts-test.yml");
        runPromtool("check", "config", CONFIG_DIRECTORY.resolve("prometheus.yml"));
        runPromtool("test", "rules", testFile);

        assertThat(Files.readString(testFile))
                .contains(Pattern.compile("- alert: (\\w+)")
                        .matcher(Files.readString(CONFIG_DIRECTORY.resolve("alerts.yml")))
                        .results()
                        .map(match -> "alertname=\"" + match.group(1) + "\"")
                        .toList());
    }

    @Test
    void everyMetricIsExportedAndAKilledNodeActivatesItsAlerts(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 3);
                LocalRouters routers = new LocalRouters(cluster, 1);
                PrometheusServer prometheus = new PrometheusServer(
                        directory, cluster.getNodes(), routers.getRouters().getFirst())) {
            cluster.start();
            routers.start();
            prometheus.waitUntilReady();
            try (BookingWriter writer = new BookingWriter(cluster.getNodes())) {
                List<String> panelQueries = readPanelQueries();
                for (String query : panelQueries) {
                    // NaN differs from itself, so the comparison drops the quantiles of empty histograms.
                    waitForSample(prometheus, "(%s) == (%s)".formatted(query, query));
                }
                List<String> ruleQueries = prometheus.fetchRules().findValuesAsString("query");
                assertThat(panelQueries).isNotEmpty();
                assertThat(ruleQueries).isNotEmpty();
                for (String query : Iterables.concat(panelQueries, ruleQueries)) {
                    assertMetricsExist(prometheus, query);
                }
                waitForSample(prometheus, "absent(ALERTS{alertname=~'BlipDB(NodeDown|MemberMissing|Router.*)'})");

                cluster.getNode("node3").kill();
                writer.waitForCommits();

                waitForSample(
                        prometheus,
                        "ALERTS{alertname='BlipDBNodeDown', instance='%s'}"
                                .formatted(cluster.getNode("node3").getMember().getAdminAddress()));
                waitForSample(prometheus, "ALERTS{alertname='BlipDBMemberMissing'}");
                waitForSample(prometheus, "absent(ALERTS{severity='critical'} or ALERTS{alertname='BlipDBLinkDown'})");

                cluster.kill();

                waitForSample(prometheus, "ALERTS{alertname='BlipDBRouterWithoutNode'}");
                waitForSample(prometheus, "ALERTS{alertname='BlipDBClusterUnavailable'}");
                assertThat(prometheus.fetchRules().findValuesAsString("health")).containsOnly("ok");
            }
        }
    }

    private static List<String> readPanelQueries() {
        JsonNode dashboard = JsonMapper.shared().readTree(Operator.HOME.resolve("deploy/grafana/dashboard.json"));
        return dashboard.findValuesAsString("expr").stream()
                .map(query -> query.replace("$cluster", "production").replace("$__rate_interval", "1m"))
                .toList();
    }

    private static void assertMetricsExist(PrometheusServer prometheus, String query) throws IOException {
        for (String name :
                METRIC_NAME.matcher(query).results().map(MatchResult::group).toList()) {
            assertThat(prometheus.runQuery(name)).as("%s in %s", name, query).isNotEmpty();
        }
    }

    private static void waitForSample(PrometheusServer prometheus, String query) throws Exception {
        waitUntil(query + " has a sample", () -> !prometheus.runQuery(query).isEmpty());
    }

    private static void runPromtool(String command, String subcommand, Path file) throws Exception {
        String program = PrometheusServer.PROGRAM_DIRECTORY.resolve("promtool").toString();
        Operator.runProcess(0, new ProcessBuilder(program, command, subcommand, file.toString()));
    }
}
