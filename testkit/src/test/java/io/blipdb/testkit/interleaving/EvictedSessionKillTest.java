package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** KILL of a direct session whose node is outside the view. */
@Timeout(300)
class EvictedSessionKillTest {
    private static final int UNKNOWN_THREAD = 1094;

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    /** Any error but 1094 is a correct answer, since it does not claim that the session has ended. */
    @Test
    @ExpectedFailure(issue = "kill_misses_evicted_session", message = "the sales after KILL.*Expecting empty but was")
    void sessionThatKillReportsAsEndedCommitsNothing() {
        SimulatedConnection administrator = cluster.openConnection(0);
        SimulatedConnection target = cluster.openConnection(2);
        cluster.executeScript(target, """
                CREATE DATABASE shop;
                CREATE TABLE shop.sale (id INT PRIMARY KEY);
                BEGIN;
                SELECT COUNT(*) FROM shop.sale""");
        long targetId = target.getSession().getId();
        Runnable rejoin = cluster.evictNode(2);
        // While the node is in the view, KILL sends it a request, which can arrive after the cut.
        assertThat(cluster.waitUntil(() -> !cluster.getTransactionManager(0).isMemberInView(2)))
                .isTrue();

        int killErrorNumber = cluster.awaitResult(administrator.submitStatement("KILL " + targetId))
                .errorNumber();
        rejoin.run();

        if (killErrorNumber == 0 || killErrorNumber == UNKNOWN_THREAD) {
            var _ = cluster.awaitResult(target.submitStatement("INSERT INTO shop.sale VALUES (1)"));
            var _ = cluster.awaitResult(target.submitStatement("COMMIT"));
        }
        assertThat(cluster.executeStatement(administrator, "SELECT id FROM shop.sale")
                        .listKeys())
                .as("the sales after KILL returned error %s", killErrorNumber)
                .isEmpty();
    }
}
