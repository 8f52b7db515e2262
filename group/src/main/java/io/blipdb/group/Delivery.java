package io.blipdb.group;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An element of the total order. Seqnos increase but have gaps, since internal entries also consume them. */
public sealed interface Delivery {
    long seqno();

    /**
     * A broadcast message. The group has already removed duplicates.
     *
     * @param context the argument of {@link Group#broadcast} at the origin; null elsewhere and in a replay
     */
    record Message(
            long seqno,
            int originId,
            int sizeBytes,
            Supplier<byte[]> payloadSupplier,
            @Nullable Object context) implements Delivery {
        public Message(long seqno, int originId, byte[] payload, @Nullable Object context) {
            this(seqno, originId, payload.length, () -> payload, context);
        }

        /** The first call assembles a fragmented message, which can take too long for the group's thread. */
        public byte[] payload() {
            return payloadSupplier.get();
        }
    }

    /** A new view, in which all later messages are delivered. */
    record ViewChange(long seqno, View view) implements Delivery {}

    /**
     * The cluster version of all later messages; see {@link VersionRange}. An empty store has the newest supported
     * version, so the first entry of an older log lowers it. Afterwards it only increases.
     */
    record VersionChange(long seqno, int clusterVersion) implements Delivery {}
}
