package io.blipdb.group.transport.tcp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.group.transport.MalformedPacketException;
import io.blipdb.group.transport.TrafficClass;
import java.nio.ByteBuffer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class HandshakeTest {
    @Test
    void unknownProtocolVersionIsNamed() {
        ByteBuffer packet = ByteBuffer.wrap(new Handshake(1, 2, TrafficClass.BULK, 3, "").encode())
                .putInt(0, 9);

        assertThatThrownBy(() -> Handshake.decode(packet)).hasMessageContaining("version 9 is not supported");
    }

    @Property(seed = "1")
    void arbitraryHandshakeHasAValidSenderOrIsRejected(@ForAll byte[] body) {
        ByteBuffer packet = ByteBuffer.allocate(Integer.BYTES + body.length)
                .putInt(1)
                .put(body)
                .flip();
        try {
            assertThat(Handshake.decode(packet).senderId()).isBetween(0, 63);
        } catch (MalformedPacketException e) {
            assertThat(e.getMessage()).containsAnyOf("shorter", "invalid");
        }
    }
}
