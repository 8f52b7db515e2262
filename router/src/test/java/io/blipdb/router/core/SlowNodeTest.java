package io.blipdb.router.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 has a latency of about 85 ms, and the others of 7. The sessions are idle, so only a failover moves them. */
class SlowNodeTest extends FakeNodeFixture {
    SlowNodeTest() {
        super(Duration.ZERO);
    }

    @BeforeEach
    void slowOneNode() {
        activeCount = 0;
        nodes.get(1).barrierNanos = Duration.ofMillis(80).toNanos();
        runFor(Duration.ofSeconds(10));
    }

    @Test
    void barrierOrSilenceOfTwiceItsUsualLatencyMovesNothing() {
        nodes.get(1).pendingBarrierNanos = Duration.ofMillis(170).toNanos();
        runFor(Duration.ofMillis(200));
        nodes.get(1).pendingBarrierNanos = 0;
        runFor(Duration.ofMillis(200));
        pauseAndResume(nodes.subList(1, 2), Duration.ofMillis(170));

        assertThat(getCount(RouterCounter.FAILOVER_MOVES)).isZero();
        assertThat(countSessions(1)).isPositive();
    }

    @Test
    void slowNodeThatFallsSilentStillLosesItsSessions() {
        pauseAndResume(nodes.subList(1, 2), Duration.ofMillis(320));

        assertThat(countSessions(1)).isZero();
    }

    @Test
    void slowNodeDoesNotDelayTheFailoverOfAnother() {
        activeCount = 1;
        runFor(Duration.ofMillis(200));
        assertThat(countSessions(2)).isPositive();
        for (int waitMillis = 5; waitMillis <= 90; waitMillis += 5) {
            nodes.get(2).pendingBarrierNanos = Duration.ofMillis(waitMillis).toNanos();
            runFor(Duration.ofMillis(5));
        }

        assertThat(countSessions(2)).isZero();
    }
}
