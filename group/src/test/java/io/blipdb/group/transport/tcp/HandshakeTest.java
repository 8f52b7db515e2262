package io.blipdb.group.transport.tcp;

import static org.assertj.core.api.Assertions.assertThat;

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
        Handshake handshake = Handshake.decode(encodeHandshake(new VersionRange(1, 2)));

        assertThat(handshake.findVersionMismatch(new VersionRange(3, 3)))
                .contains("supports cluster version 1 to 2", "needs 3", "upgrade the earlier release");
    }

    @Test
    void peerOfRelease020IsToldThatAllMembersMustStop() {
        var localVersions = new VersionRange(VersionRange.OLDEST_PEER_VERSION, VersionRange.CURRENT_VERSION);

        assertThat(Handshake.decode(encodeHandshake(new VersionRange(3, 3))).findVersionMismatch(localVersions))
                .contains("on all members at once", "needs release 0.4.0");
    }

    @Test
    void laterReleaseThatStillSupportsTheLocalVersionIsAccepted() {
        ByteBuffer packet = encodeHandshake(new VersionRange(VersionRange.SUPPORTED.newest(), 9));

        assertThat(Handshake.decode(packet).findVersionMismatch(VersionRange.SUPPORTED))
                .isEmpty();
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
        return ByteBuffer.wrap(new Handshake(versions, 1, 2, TrafficClass.BULK, 3, 4, "").encode());
    }
}
