package io.blipdb.group;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An element of the total order. Seqnos increase but have gaps, since internal entries also consume them. */
public sealed interface Delivery {
    long seqno();

    /**
     * A broadcast message. The group has already removed duplicates.
     *
     * @param context the argument of {@link Group#broadcast} at the origin; null elsewhere and in a replay
     * @param trailer present only in the first delivery of a batch
     */
    record Message(
            long seqno,
            int originId,
            int sizeBytes,
            Supplier<byte[]> payloadSupplier,
            @Nullable Object context,
            @Nullable Trailer trailer)
            implements Delivery {
        public Message(long seqno, int originId, byte[] payload, @Nullable Object context) {
            this(seqno, originId, payload.length, () -> payload, context, null);
        }

        /** The first call assembles a fragmented message, which can take too long for the group's thread. */
        public byte[] payload() {
            return payloadSupplier.get();
        }
    }

    /** The end of a message of {@link Group#broadcastWithTrailer}. */
    record Trailer(long previewSeqno, byte[] data) {}

    /**
     * The payload of a message whose trailer is not ordered yet, so that the consumer can prepare for it. A consumer that
     * starts between the two receives only the message.
     *
     * @param message has the seqno of the preview. Its context may be null at the origin once the trailer is complete.
     * @param isAbandoned becomes true, for any thread, if the message will not follow this preview
     */
    record Preview(Message message, BooleanSupplier isAbandoned) implements Delivery {
        @Override
        public long seqno() {
            return message.seqno();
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
