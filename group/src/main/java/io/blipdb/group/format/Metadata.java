package io.blipdb.group.format;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;

/** What a member keeps on disk besides its entries. */
public record Metadata(long clusterId, int memberId, long incarnation, long promisedEpoch) {
    private static final byte VERSION = 1;

    public byte[] encode() {
        ByteBuffer target = ByteBuffer.allocate(2 + 3 * Long.BYTES);
        target.put(VERSION)
                .putLong(clusterId)
                .put((byte) memberId)
                .putLong(incarnation)
                .putLong(promisedEpoch);
        return target.array();
    }

    /**
     * Decodes {@code encoded}; if it is empty, returns the state of a member {@code localId} that has promised nothing.
     */
    public static Metadata decode(byte[] encoded, int localId) {
        if (encoded.length == 0) {
            return new Metadata(Membership.NO_CLUSTER, localId, 0, 0);
        }
        ByteBuffer source = ByteBuffer.wrap(encoded);
        int version = source.get();
        checkArgument(version == VERSION, "log metadata has format version %s, expected %s", version, VERSION);
        return new Metadata(source.getLong(), source.get(), source.getLong(), source.getLong());
    }
}
