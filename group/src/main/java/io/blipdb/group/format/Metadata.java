package io.blipdb.group.format;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;

/**
 * What a member keeps on disk besides its entries.
 *
 * @param generation increases, within an incarnation, at each start that no witness confirms. A witness confirms only
 *     its own generation. Releases up to 0.2.0 ignore the field.
 */
public record Metadata(long clusterId, int memberId, long incarnation, long promisedEpoch, long generation) {
    public static final long FIRST_GENERATION = 1;

    private static final byte VERSION = 1;

    public byte[] encode() {
        ByteBuffer target = ByteBuffer.allocate(2 + 4 * Long.BYTES);
        target.put(VERSION)
                .putLong(clusterId)
                .put((byte) memberId)
                .putLong(incarnation)
                .putLong(promisedEpoch)
                .putLong(generation);
        return target.array();
    }

    /**
     * Decodes {@code encoded}; if it is empty, returns the state of a member {@code localId} that has promised nothing.
     */
    public static Metadata decode(byte[] encoded, int localId) {
        if (encoded.length == 0) {
            return new Metadata(Membership.NO_CLUSTER, localId, 0, 0, FIRST_GENERATION);
        }
        ByteBuffer source = ByteBuffer.wrap(encoded);
        int version = source.get();
        checkArgument(version == VERSION, "log metadata has format version %s, expected %s", version, VERSION);
        return new Metadata(
                source.getLong(),
                source.get(),
                source.getLong(),
                source.getLong(),
                source.hasRemaining() ? source.getLong() : FIRST_GENERATION);
    }
}
