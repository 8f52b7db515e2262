package io.blipdb.group;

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
            byte[] payload,
            @Nullable Object context) implements Delivery {}

    /** A new view, in which all later messages are delivered. */
    record ViewChange(long seqno, View view) implements Delivery {}
}
