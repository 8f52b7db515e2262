package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.session.Session;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a routed session leaves behind on node 0 when it moves. */
@Timeout(300)
class MovedSessionTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection original = cluster.openConnection(0);
    private final Session session = original.getSession();

    MovedSessionTest() {
        session.getMigration().allowMoves();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 2", "1, 0", "1, 1", "1, 2"})
    void killedSessionResumesOnNoNode(int killerNodeId, int nextNodeId) {
        byte[] settings = session.getMigration().exportSettings();
        cluster.executeStatement(cluster.openConnection(killerNodeId), "KILL " + session.getId());

        assertThat(original.isKilled()).isTrue();
        assertThat(resumeSession(cluster.reopenConnection(nextNodeId, session.getId()), settings))
                .isEqualTo(1317);
    }

    @Test
    void sessionResumesAfterKillQueryOrADeniedKill() {
        byte[] settings = session.getMigration().exportSettings();
        SimulatedConnection administrator = cluster.openConnection(1);
        cluster.executeStatement(administrator, "CREATE USER clerk");
        cluster.executeStatement(administrator, "KILL QUERY " + session.getId());
        CompletableFuture<Response> kill =
                cluster.openConnection(1, "clerk").submitStatement("KILL " + session.getId());
        assertThat(cluster.awaitResult(kill).errorNumber()).isEqualTo(1095);

        assertThat(resumeSession(cluster.reopenConnection(2, session.getId()), settings))
                .isZero();
    }

    /** The periodic reconciliation hides the stale claim in some rounds. */
    @Test
    void lockThatAMovedSessionHasReleasedIsFreeOnItsFormerNode() {
        SimulatedConnection holder = original;
        for (int round = 0; round < 5; round++) {
            cluster.executeStatement(holder, "DO GET_LOCK('job', -1)");
            SimulatedConnection successor = cluster.openConnection(0);
            byte[] settings = holder.getSession().getMigration().exportSettings();
            holder.getSession().getMigration().closeForMove();
            SimulatedConnection moved =
                    cluster.reopenConnection(2, holder.getSession().getId());
            assertThat(resumeSession(moved, settings)).isZero();
            assertThat(queryValue(moved, "SELECT RELEASE_LOCK('job')")).isEqualTo("1");

            assertThat(queryValue(successor, "SELECT GET_LOCK('job', 0)")).isEqualTo("1");
            assertThat(queryValue(successor, "SELECT RELEASE_LOCK('job')")).isEqualTo("1");
            holder = successor;
        }
    }

    private String queryValue(SimulatedConnection connection, String sql) {
        return cluster.executeStatement(connection, sql).listKeys().getFirst();
    }

    /** Returns the error number, or 0. */
    private int resumeSession(SimulatedConnection connection, byte[] settings) {
        return cluster.awaitResult(connection.importSettings(settings, 1));
    }
}
