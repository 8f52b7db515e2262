package io.blipdb.router.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.router.core.RouterCounter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The times are virtual, so each run has the same figures. */
class PeakLoadModelTest {
    private static final Duration BLIP_DURATION = Duration.ofSeconds(3);
    private static final Duration BLIP_WINDOW = BLIP_DURATION.plusSeconds(10);
    private static final Duration HANDOVER_DURATION = Duration.ofMillis(70);

    @Test
    void lossOfATwoNodeZoneMovesItsSessionsAboutOnce() {
        var cluster = new ModelCluster(1, 27_000);
        cluster.runFor(Duration.ofSeconds(2));
        long moveCount = cluster.sumCounter(RouterCounter.FAILOVER_MOVES);
        int sessionCount = cluster.countSessions(0) + cluster.countSessions(1);

        List.of(0, 1).forEach(index -> cluster.getNode(index).member().isolateFor(BLIP_DURATION.toNanos()));
        cluster.getLog().stallFor(HANDOVER_DURATION.toNanos());

        assertThat(cluster.measureP99Millis(BLIP_WINDOW)).isLessThan(300);
        assertThat(cluster.sumCounter(RouterCounter.FAILOVER_MOVES) - moveCount).isLessThan(sessionCount * 3L / 2);
        assertThat(cluster.countSessions(0) + cluster.countSessions(1)).isGreaterThan(sessionCount / 2);
    }

    @Test
    void starvedHostsDoNotDoubleTheTail() {
        var cluster = new ModelCluster(1, 18_000);
        cluster.runFor(Duration.ofSeconds(1));
        double evenP99Millis = cluster.measureP99Millis(Duration.ofSeconds(3));

        cluster.getNode(2).host().setMeanStolenCoreCount(3);
        cluster.getNode(4).host().setMeanStolenCoreCount(2.6);
        cluster.runFor(Duration.ofSeconds(4));

        assertThat(cluster.measureP99Millis(Duration.ofSeconds(4))).isLessThan(2 * evenP99Millis);
    }
}
