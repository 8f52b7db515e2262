package io.blipdb.router.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.router.core.RouterCounter;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Closed loops with replicas in the default pool. The times are virtual, so each run has the same figures. */
class ReplicaModelTest {
    private static final int MEMBER_COUNT = 5;
    private static final int REPLICA_COUNT = 20;
    private static final int CONNECTIONS_PER_NODE = 8000;
    private static final Duration SETTLING_DURATION = Duration.ofSeconds(8);
    private static final Duration MEASURED_DURATION = Duration.ofSeconds(5);

    @Test
    void eachReplicaAddsMostOfAMembersReadCapacity() {
        double memberRate = startReadLoad(0).measureRequestRate(MEASURED_DURATION) / MEMBER_COUNT;
        ModelCluster cluster = startReadLoad(REPLICA_COUNT);
        double addedRate = cluster.measureRequestRate(MEASURED_DURATION) - MEMBER_COUNT * memberRate;

        assertThat(addedRate / REPLICA_COUNT / memberRate).isGreaterThan(0.8);
        assertThat(IntStream.range(0, MEMBER_COUNT).map(cluster::countSessions).sum())
                .as("the members have fewer sessions than as many replicas")
                .isLessThan(IntStream.range(MEMBER_COUNT, 2 * MEMBER_COUNT)
                        .map(cluster::countSessions)
                        .sum());
    }

    @Test
    void saturatedMembersOnUnevenHostsHardlyFailOver() {
        var cluster = new ModelCluster(1, 0, ModelLoad.createClosedLoop(33, MEMBER_COUNT * CONNECTIONS_PER_NODE));
        cluster.getNode(2).host().setMeanStolenCoreCount(3);
        cluster.runFor(SETTLING_DURATION);
        long moveCount = cluster.sumCounter(RouterCounter.FAILOVER_MOVES);
        int sessionCount = cluster.countSessions(2);

        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.sumCounter(RouterCounter.FAILOVER_MOVES) - moveCount).isLessThan(sessionCount);
    }

    @Test
    @ExpectedFailure(issue = "uneven_hosts_cause_failover_moves", message = "failover moves a second")
    void saturatedReplicasOnUnevenHostsHardlyFailOver() {
        int durationSeconds = 10;
        ModelLoad load = ModelLoad.createClosedLoop(33, MEMBER_COUNT * CONNECTIONS_PER_NODE);
        var cluster = new ModelCluster(1, REPLICA_COUNT, load);
        IntStream.range(0, MEMBER_COUNT + REPLICA_COUNT)
                .filter(index -> index % 2 == 1)
                .forEach(index -> cluster.getNode(index).host().setMeanStolenCoreCount(3.2));
        cluster.runFor(SETTLING_DURATION);
        long moveCount = cluster.sumCounter(RouterCounter.FAILOVER_MOVES);

        cluster.runFor(Duration.ofSeconds(durationSeconds));

        assertThat((cluster.sumCounter(RouterCounter.FAILOVER_MOVES) - moveCount) * load.scale() / durationSeconds)
                .as("failover moves a second")
                .isLessThan(load.connectionCount() / 1000);
    }

    private static ModelCluster startReadLoad(int replicaCount) {
        int connectionCount = (MEMBER_COUNT + replicaCount) * CONNECTIONS_PER_NODE;
        var cluster = new ModelCluster(1, replicaCount, ModelLoad.createClosedLoop(1000, connectionCount));
        cluster.runFor(SETTLING_DURATION);
        return cluster;
    }
}
