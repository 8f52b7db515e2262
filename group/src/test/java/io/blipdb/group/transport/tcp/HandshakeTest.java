package io.blipdb.group.transport.tcp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.group.VersionRange;
import io.blipdb.group.transport.MalformedPacketException;
import io.blipdb.group.transport.TrafficClass;
import java.nio.ByteBuffer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class HandshakeTest {
    @Test
    void peerWithoutACommonClusterVersionIsRefusedWithBothRanges() {
        assertThatThrownBy(() -> Handshake.decode(encodeHandshake(new VersionRange(8, 9))))
                .hasMessageContaining(
                        "the peer supports cluster version 8 to 9, and this node " + VersionRange.SUPPORTED);
    }

    @Test
    void laterReleaseThatStillSupportsTheLocalVersionIsAccepted() {
        ByteBuffer packet = encodeHandshake(new VersionRange(VersionRange.SUPPORTED.newest(), 9));

        assertThat(Handshake.decode(packet).senderId()).isEqualTo(1);
    }

    @Property(seed = "1")
    void arbitraryHandshakeHasAValidSenderOrIsRejected(@ForAll byte[] body) {
        ByteBuffer packet = ByteBuffer.allocate(VersionRange.SIZE_BYTES + body.length);
        VersionRange.SUPPORTED.writeTo(packet);
        packet.put(body).flip();
        try {
            assertThat(Handshake.decode(packet).senderId()).isBetween(0, 63);
        } catch (MalformedPacketException e) {
            assertThat(e.getMessage()).containsAnyOf("shorter", "invalid");
        }
    }

    private static ByteBuffer encodeHandshake(VersionRange versions) {
        byte[] packet = new Handshake(1, 2, TrafficClass.BULK, 3, 4, "").encode();
        versions.writeTo(ByteBuffer.wrap(packet));
        return ByteBuffer.wrap(packet);
    }
}
