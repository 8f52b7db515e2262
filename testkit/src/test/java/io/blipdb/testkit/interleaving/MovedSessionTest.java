package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.session.Session;
import io.blipdb.sql.type.codec.ByteWriter;
import java.util.List;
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

    /** The router has two channels to a node, so a later probe can reach the node before the session does. */
    @Test
    void laterProbeOnTheSameNodeRefusesNoSession() {
        byte[] settings = session.getMigration().exportSettings();
        SimulatedConnection probe = reopenRoutedConnection(1);
        assertThat(cluster.awaitResult(probe.importCopy(settings, 2))).isZero();

        SimulatedConnection moved = reopenRoutedConnection(1);
        assertThat(resumeSession(moved, settings)).isZero();
        assertThat(queryValue(moved, "SELECT 1")).isEqualTo("1");
        assertThat(probe.isDisconnected()).isFalse();

        assertThat(cluster.awaitResult(probe.promoteCopy(settings))).isZero();
        assertThat(resumeSession(reopenRoutedConnection(1), settings)).isEqualTo(1317);
        assertThat(moved.isDisconnected()).isTrue();
    }

    @Test
    void probeTakesNoRowLockFromItsSession() {
        cluster.executeScript(original, """
                CREATE DATABASE test; USE test;
                CREATE TABLE stock (id INT PRIMARY KEY, amount INT); INSERT INTO stock VALUES (1, 0), (2, 0)""");
        String read = "SELECT amount FROM test.stock WHERE id = 1";
        provokeUpdateLocks(read, "UPDATE test.stock SET amount = amount + 1 WHERE id = 1");
        byte[] settings = session.getMigration().exportSettings();
        SimulatedConnection moved = reopenRoutedConnection(0);
        assertThat(resumeSession(moved, settings)).isZero();
        cluster.executeStatement(moved, "BEGIN");
        var status = new ByteWriter(0);
        moved.getSession().getMigration().exportStatus(status);
        cluster.executeStatement(moved, "SELECT amount FROM stock WHERE id = 2 FOR UPDATE");

        SimulatedConnection probe = reopenRoutedConnection(1);
        assertThat(cluster.awaitResult(probe.importCopy(settings, 2))).isZero();
        probe.getSession().getMigration().importStatus(status.toByteArray());
        cluster.executeStatement(probe, read);

        assertThat(cluster.awaitResult(moved.submitStatement("COMMIT")).errorNumber())
                .isZero();
    }

    /** Lets transactions on node 1 conflict until that node takes an update lock for {@code read}. */
    private void provokeUpdateLocks(String read, String write) {
        List<SimulatedConnection> writers = List.of(cluster.openConnection(1), cluster.openConnection(1));
        for (int round = 0; round < 10; round++) {
            writers.forEach(writer -> cluster.executeScript(writer, "BEGIN; " + read));
            for (SimulatedConnection writer : writers) {
                cluster.awaitResult(writer.submitStatement(write));
                cluster.awaitResult(writer.submitStatement("COMMIT"));
            }
        }
    }

    private SimulatedConnection reopenRoutedConnection(int nodeId) {
        SimulatedConnection connection = cluster.reopenConnection(nodeId, session.getId());
        connection.getSession().getMigration().allowMoves();
        return connection;
    }

    private String queryValue(SimulatedConnection connection, String sql) {
        return cluster.executeStatement(connection, sql).listKeys().getFirst();
    }

    /** Returns the error number, or 0. */
    private int resumeSession(SimulatedConnection connection, byte[] settings) {
        return cluster.awaitResult(connection.importSettings(settings, 1));
    }
}
