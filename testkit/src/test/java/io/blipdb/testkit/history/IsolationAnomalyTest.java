package io.blipdb.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.client.ClientDatabase;
import io.blipdb.testkit.client.SharedCluster;
import io.blipdb.testkit.history.client.Isolation;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The anomalies that a weaker level permits must occur, which shows that their scripts can detect them. */
@ExtendWith(SharedCluster.class)
class IsolationAnomalyTest {
    @ParameterizedTest
    @EnumSource
    void anomalyOccursAcrossTwoNodesExactlyAtTheLevelsThatPermitIt(Anomaly anomaly, ClientDatabase database)
            throws Exception {
        SqlConnection.Factory factory = TestConnections.createFactory(database);
        for (Isolation isolation : Isolation.values()) {
            try (var first = new MonitoredConnection(factory, 0);
                    var second = new MonitoredConnection(factory, 1);
                    var observer = new MonitoredConnection(factory, 2)) {
                observer.executeSql("DROP TABLE IF EXISTS test");
                observer.executeSql("CREATE TABLE test (id INT PRIMARY KEY, value INT NOT NULL)");
                observer.executeSql("INSERT INTO test VALUES (1, 10), (2, 20)");
                new Session(1, first).beginTransaction(isolation);
                new Session(2, second).beginTransaction(isolation);

                assertThat(runSteps(anomaly, List.of(first, second, observer)))
                        .as("%s occurs at %s", anomaly, isolation)
                        .isEqualTo(anomaly.isPermitted(isolation));
            }
        }
    }

    private static boolean runSteps(Anomaly anomaly, List<MonitoredConnection> connections) throws SQLException {
        Interleaving interleaving = new Interleaving(connections);
        for (String step : anomaly.getSteps()) {
            if (getNodeIndex(step) == connections.size() - 1) {
                interleaving.waitForAnswers();
            }
            interleaving.runStatement(
                    getNodeIndex(step), step.substring(3).replaceAll(" => .*", ""), step.charAt(1) == '&');
        }
        List<List<String>> answers = interleaving.waitForAnswers();
        boolean occurred = true;
        for (String step : anomaly.getSteps()) {
            String answer = answers.get(getNodeIndex(step)).removeFirst();
            if (answer.startsWith("error")) {
                assertThat(answer).as("%s", step).isEqualTo(Interleaving.CONFLICT);
                occurred = false;
            } else if (step.contains(" => ")) {
                occurred &= answer.equals(step.replaceAll(".* => (.*)", "[[$1]]"));
            }
        }
        return occurred;
    }

    private static int getNodeIndex(String step) {
        return step.charAt(0) - '1';
    }
}
