package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** KILL of a direct session whose node is outside the view. */
@Timeout(300)
class EvictedSessionKillTest {
    private static final int UNKNOWN_THREAD = 1094;

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    @Test
    void killFailsUntilTheNodeOfItsSessionHasRejoined() {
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

        assertThat(killErrorNumber)
                .as("the error, which must not claim that the session has ended")
                .isEqualTo(1047);
        cluster.executeStatement(administrator, "KILL " + targetId);
        assertThat(cluster.waitUntil(() -> cluster.awaitResult(administrator.submitStatement("KILL " + targetId))
                                .errorNumber()
                        == UNKNOWN_THREAD))
                .as("the session has ended")
                .isTrue();
    }
}
