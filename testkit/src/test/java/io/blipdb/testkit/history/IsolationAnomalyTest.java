package io.blipdb.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.blipdb.testkit.client.ClientDatabase;
import io.blipdb.testkit.client.SharedCluster;
import io.blipdb.testkit.history.client.Isolation;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import io.blipdb.testkit.history.client.SqlConnection.Reply;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The anomalies that a weaker level permits must occur, which shows that their scripts can detect them. */
@ExtendWith(SharedCluster.class)
class IsolationAnomalyTest {
    private static final long LOCK_WAIT_MILLIS = 50;

    @ParameterizedTest
    @EnumSource
    void anomalyOccursAcrossTwoNodesExactlyAtTheLevelsThatPermitIt(Anomaly anomaly, ClientDatabase database)
            throws Exception {
        SqlConnection.Factory factory = TestConnections.createFactory(database);
        for (Isolation isolation : Isolation.values()) {
            try (SqlConnection first = factory.openConnection(0);
                    SqlConnection second = factory.openConnection(1);
                    SqlConnection observer = factory.openConnection(2)) {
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

    private static boolean runSteps(Anomaly anomaly, List<SqlConnection> connections) {
        List<CompletableFuture<Boolean>> matches =
                new ArrayList<>(Collections.nCopies(connections.size(), CompletableFuture.completedFuture(true)));
        for (String step : anomaly.getSteps()) {
            int nodeIndex = step.charAt(0) - '1';
            if (nodeIndex == connections.size() - 1) {
                matches.forEach(CompletableFuture::join);
            }
            CompletableFuture<Boolean> match = matches.get(nodeIndex)
                    .thenApplyAsync(
                            previous -> runStep(connections.get(nodeIndex), step.substring(3)) && previous,
                            Thread::startVirtualThread);
            matches.set(nodeIndex, match);
            if (step.charAt(1) == '&') {
                match.copy()
                        .completeOnTimeout(false, LOCK_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                        .join();
            } else {
                match.join();
            }
        }
        matches.forEach(CompletableFuture::join);
        return matches.stream().allMatch(CompletableFuture::join);
    }

    private static boolean runStep(SqlConnection connection, String step) {
        List<String> parts = Splitter.on(" => ").splitToList(step);
        try {
            Reply reply = connection.executeSql(parts.getFirst());
            return parts.size() == 1 || reply.getNumber() == Long.parseLong(parts.getLast());
        } catch (SQLException failure) {
            assertThat(failure.getErrorCode()).as("%s: %s", step, failure).isEqualTo(Operation.CONFLICT);
            return false;
        }
    }
}
