package io.blipdb.router.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.buffer.ByteBuf;

/**
 * A router's request for a {@link Heartbeat}. Frames arrive in order, so it also acknowledges every frame that precedes
 * the latest heartbeat that the router has received.
 *
 * @param pendingCount the number of unanswered pings at the router, including this one
 */
public record Ping(int pendingCount) {
    /** Bounds what is queued for a silent node. */
    public static final int MAX_PENDING_COUNT = 8;

    /**
     * Returns how long either end of a silent channel preserves its transactions. If the router {@code hasReconnected}
     * to the node during the silence, a partition has ended, and TCP's exponential backoff can last as long again.
     */
    public static long computeSilenceTimeoutNanos(long evictionTimeoutNanos, boolean hasReconnected) {
        return hasReconnected ? 2 * evictionTimeoutNanos : evictionTimeoutNanos;
    }

    public static Ping readFrom(ByteBuf source) {
        checkArgument(source.isReadable(), "a router of release 0.2.0 has connected; upgrade it");
        return new Ping(source.readUnsignedByte());
    }

    public void writeTo(ByteBuf target) {
        target.writeByte(pendingCount);
    }
}
