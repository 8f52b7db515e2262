package io.blipdb.group.state;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.GroupConfig;
import io.blipdb.group.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProtocolClockTest {
    private static final Timeouts TIMEOUTS =
            Timeouts.deriveFrom(GroupConfig.createDefault(0, List.of(new Member(0, "node", "host", 1, "zone", 1))));

    @Test
    void pauseIsReportedButExpiresNoTimer() {
        ProtocolClock clock = new ProtocolClock(TIMEOUTS, 0);
        clock.advanceTo(0);
        assertThat(clock.advanceTo(SECONDS.toNanos(60))).isEqualTo(SECONDS.toNanos(60));
        assertThat(clock.hasElapsed(0, TIMEOUTS.handoverNanos())).isFalse();
        assertThat(clock.hasPausedSince(0)).isTrue();
    }

    @Test
    void timestampOfAnotherProcessProvesNoContact() {
        ProtocolClock earlier = new ProtocolClock(TIMEOUTS, 1L << 40);
        ProtocolClock current = new ProtocolClock(TIMEOUTS, 1L << 50);
        assertThat(current.resolveTimestamp(earlier.createTimestamp())).isEqualTo(ProtocolClock.NEVER);
        assertThat(current.resolveTimestamp(current.createTimestamp())).isEqualTo(current.getNowNanos());
    }
}
