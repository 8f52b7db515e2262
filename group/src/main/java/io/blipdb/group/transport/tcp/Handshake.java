package io.blipdb.group.transport.tcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.group.VersionRange;
import io.blipdb.group.transport.MalformedPacketException;
import io.blipdb.group.transport.TrafficClass;
import io.blipdb.group.transport.Transport;
import java.nio.ByteBuffer;

/**
 * The first packet in each direction of a connection. It starts with the cluster versions that the sender supports, and
 * has the same layout in all releases, so that different releases connect if they share a version.
 *
 * @param processId random for each start, which exposes two processes that claim one member
 * @param repairToken what the receiver puts into the datagrams that repair this connection
 * @param rejection why the sender refuses the connection; empty if it does not
 */
record Handshake(
        VersionRange versions,
        int senderId,
        int receiverId,
        TrafficClass trafficClass,
        long processId,
        long repairToken,
        String rejection) {
    static final int MAX_BYTES = 1024;

    private static final int FIXED_BYTES = VersionRange.SIZE_BYTES + 3 + 2 * Long.BYTES;

    byte[] encode() {
        byte[] text = rejection.getBytes(UTF_8);
        ByteBuffer output = ByteBuffer.allocate(FIXED_BYTES + text.length);
        versions.writeTo(output);
        return output.put((byte) senderId)
                .put((byte) receiverId)
                .put((byte) trafficClass.ordinal())
                .putLong(processId)
                .putLong(repairToken)
                .put(text)
                .array();
    }

    static Handshake decode(ByteBuffer input) {
        if (input.remaining() < FIXED_BYTES) {
            throw new MalformedPacketException("handshake is shorter than " + FIXED_BYTES + " bytes");
        }
        VersionRange versions = VersionRange.readFrom(input);
        int senderId = Byte.toUnsignedInt(input.get());
        int receiverId = Byte.toUnsignedInt(input.get());
        int classIndex = Byte.toUnsignedInt(input.get());
        if (senderId >= Transport.MAX_MEMBER_COUNT || classIndex >= TrafficClass.values().length) {
            throw new MalformedPacketException("invalid member id " + senderId + " or traffic class " + classIndex);
        }
        return new Handshake(
                versions,
                senderId,
                receiverId,
                TrafficClass.values()[classIndex],
                input.getLong(),
                input.getLong(),
                UTF_8.decode(input).toString());
    }

    /** Returns why the sender cannot be in one cluster with a node that runs {@code localVersions}, or an empty string. */
    String findVersionMismatch(VersionRange localVersions) {
        if (versions.overlapsRange(localVersions)) {
            return "";
        }
        return "member id %d supports cluster version %s, and member id %d needs %s; upgrade the earlier release%s"
                .formatted(
                        senderId,
                        versions,
                        receiverId,
                        localVersions,
                        versions.newest() < VersionRange.OLDEST_PEER_VERSION
                                ? " on all members at once, since a rolling upgrade needs release 0.4.0"
                                : "");
    }
}
