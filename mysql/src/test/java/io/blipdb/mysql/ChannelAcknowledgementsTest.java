package io.blipdb.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.router.protocol.Ping;
import io.netty.buffer.Unpooled;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ChannelAcknowledgementsTest {
    private final ChannelAcknowledgements acknowledgements = new ChannelAcknowledgements();
    private final AtomicInteger callCount = new AtomicInteger();

    ChannelAcknowledgementsTest() {
        acknowledgements.recordPing(new Ping(1));
        acknowledgements.addCallback(callCount::incrementAndGet);
    }

    @Test
    void pingAcknowledgesOnlyTheFramesBeforeAReceivedHeartbeat() {
        acknowledgements.recordPing(new Ping(1));
        acknowledgements.recordPing(new Ping(2));
        assertThat(callCount).hasValue(0);

        acknowledgements.recordPing(new Ping(2));
        assertThat(callCount).hasValue(1);
    }

    @Test
    void pingOfAnUnsupportedRouterIsRefusedWithTheRemedy() {
        assertThatThrownBy(() -> Ping.readFrom(Unpooled.EMPTY_BUFFER)).hasMessageContainingAll("0.2.0", "upgrade it");
    }
}
