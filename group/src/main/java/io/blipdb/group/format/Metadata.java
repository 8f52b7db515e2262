package io.blipdb.group.format;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;

/**
 * What a member keeps on disk besides its entries.
 *
 * @param generation increases, within an incarnation, at each start that no witness confirms. A witness confirms only
 *     its own generation. Releases up to 0.2.0 ignore the field.
 * @param isRefilled whether the log was empty, damaged or rolled back after the last promotion or forced recovery of this
 *     disk. Releases up to 0.4.0 ignore the field.
 */
public record Metadata(
        long clusterId, int memberId, long incarnation, long promisedEpoch, long generation, boolean isRefilled) {
    public static final long FIRST_GENERATION = 1;

    private static final byte VERSION = 1;

    public byte[] encode() {
        ByteBuffer target = ByteBuffer.allocate(3 + 4 * Long.BYTES);
        target.put(VERSION)
                .putLong(clusterId)
                .put((byte) memberId)
                .putLong(incarnation)
                .putLong(promisedEpoch)
                .putLong(generation)
                .put((byte) (isRefilled ? 1 : 0));
        return target.array();
    }

    /**
     * Decodes {@code encoded}; if it is empty, returns the state of a member {@code localId} that has promised nothing.
     */
    public static Metadata decode(byte[] encoded, int localId) {
        if (encoded.length == 0) {
            return new Metadata(Membership.NO_CLUSTER, localId, 0, 0, FIRST_GENERATION, true);
        }
        ByteBuffer source = ByteBuffer.wrap(encoded);
        int version = source.get();
        checkArgument(version == VERSION, "log metadata has format version %s, expected %s", version, VERSION);
        return new Metadata(
                source.getLong(),
                source.get(),
                source.getLong(),
                source.getLong(),
                source.hasRemaining() ? source.getLong() : FIRST_GENERATION,
                source.hasRemaining() && source.get() != 0);
    }
}
