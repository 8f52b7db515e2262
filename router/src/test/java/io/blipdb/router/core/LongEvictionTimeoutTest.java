package io.blipdb.router.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LongEvictionTimeoutTest extends FakeNodeFixture {
    LongEvictionTimeoutTest() {
        super(Duration.ofSeconds(30));
    }

    @Test
    void sessionsOutlastAPauseOfAllNodesWithinTheTimeout() {
        pauseAndResume(nodes, Duration.ofSeconds(25));
        runFor(Duration.ofSeconds(2));

        assertThat(getCount(RouterCounter.LOST_SESSIONS)).isZero();
    }

    @Test
    void sessionsOutlastAPauseOfAllNodesDuringTheirMove() {
        nodes.get(0).isPaused = true;
        while (getCount(RouterCounter.FAILOVER_MOVES) == 0) {
            runFor(RouterCore.TICK_INTERVAL);
        }
        pauseAndResume(nodes, Duration.ofSeconds(25));
        runFor(Duration.ofSeconds(2));

        assertThat(getCount(RouterCounter.LOST_SESSIONS)).isZero();
    }
}
