package io.blipdb.router.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChannelEvacuationTest extends FakeNodeFixture {
    ChannelEvacuationTest() {
        super(Duration.ofSeconds(10));
    }

    @Test
    void shortStallMovesFewDormantSessions() {
        activeCount = 0;
        int initialCount = countSessions(0);

        pauseAndResume(List.of(nodes.get(0)), Duration.ofMillis(100));
        runFor(Duration.ofMillis(100));

        assertThat(initialCount - countSessions(0)).isBetween(1, initialCount / 5);
    }

    @Test
    void dormantSessionsLeaveWellWithinTheEvictionTimeoutAndShareFences() {
        activeCount = 0;
        long fenceCount = getCount(RouterCounter.FENCES);

        nodes.get(0).isPaused = true;
        runFor(Duration.ofMillis(1500));

        assertThat(countSessions(0)).isZero();
        assertThat(getCount(RouterCounter.FENCES) - fenceCount).isLessThan(40);
    }

    @Test
    void sessionWithARequestDoesNotWaitForItsTurn() {
        nodes.get(0).isPaused = true;
        runFor(Duration.ofMillis(110));

        assertThat(countSessions(0)).isZero();
    }
}
