package io.blipdb.router.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.router.protocol.Heartbeat;
import org.junit.jupiter.api.Test;

class ChannelHealthTest {
    private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);
    private static final Heartbeat HEARTBEAT = new Heartbeat(true, false, 0, 0, 0);

    @Test
    void reconnectionExtendsTheTimeoutOfEveryEarlierPingAndOfNoLaterOne() {
        var health = new ChannelHealth(false);
        assertThat(health.tryStartPing(0)).isTrue();
        assertThat(health.tryStartPing(1)).isTrue();
        health.recordReconnection();

        long nowNanos = SECONDS.toNanos(13);
        health.recordHeartbeat(HEARTBEAT, false, nowNanos);
        assertThat(health.isSilenceExpired(TIMEOUT_NANOS, nowNanos)).isFalse();

        assertThat(health.tryStartPing(nowNanos)).isTrue();
        health.recordHeartbeat(HEARTBEAT, false, nowNanos);
        assertThat(health.isSilenceExpired(TIMEOUT_NANOS, nowNanos + TIMEOUT_NANOS))
                .isTrue();
    }
}
