package io.blipdb.group.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;

/**
 * A relay tells its neighbors the members to which its own path is full, so that a sender sees a full link beyond its
 * first hop. Otherwise that link's queue would grow to its limit, and delay every retry by seconds.
 */
final class RelayBackPressure {
    private static final byte[] HEADER = PacketType.BLOCKED_PATHS.createHeader();

    /** A notice is repeated at this interval, and expires after a few, since the one that ends it may be lost. */
    private static final long REPEAT_NANOS = MILLISECONDS.toNanos(20);

    private static final long VALIDITY_NANOS = 4 * REPEAT_NANOS;

    private final Links links;
    private final long[] receivedMasks = new long[Transport.MAX_MEMBER_COUNT];
    private final long[] receivedNanos = new long[Transport.MAX_MEMBER_COUNT];

    /** The destinations of relayed bulk frames since the paths were last found to have room. */
    private long watchedMask;

    private long sentMask;
    private long sentNanos;

    RelayBackPressure(Links links) {
        this.links = links;
    }

    void recordRelayedFrame(long destinationMask) {
        watchedMask |= destinationMask;
    }

    void onNotice(int neighborId, ByteBuffer packet, long nowNanos) {
        if (packet.remaining() != Long.BYTES) {
            throw new MalformedPacketException("notice of blocked paths has " + packet.remaining() + " bytes");
        }
        receivedMasks[neighborId] = packet.getLong();
        receivedNanos[neighborId] = nowNanos;
    }

    /** Returns whether {@code neighborId} has recently reported that its path to {@code memberId} is full. */
    boolean isBlocked(int neighborId, int memberId, long nowNanos) {
        return (receivedMasks[neighborId] & (1L << memberId)) != 0
                && nowNanos - receivedNanos[neighborId] < VALIDITY_NANOS;
    }

    void sendDueNotices(long neighborMask, IntPredicate isBlockedLocally, long nowNanos) {
        long blockedMask = 0;
        for (long remaining = watchedMask; remaining != 0; remaining &= remaining - 1) {
            blockedMask |=
                    isBlockedLocally.test(Long.numberOfTrailingZeros(remaining)) ? Long.lowestOneBit(remaining) : 0;
        }
        watchedMask = blockedMask;
        if (blockedMask == sentMask && (blockedMask == 0 || nowNanos - sentNanos < REPEAT_NANOS)) {
            return;
        }
        sentMask = blockedMask;
        sentNanos = nowNanos;
        byte[] body = Longs.toByteArray(blockedMask);
        for (long remaining = neighborMask; remaining != 0; remaining &= remaining - 1) {
            links.send(Long.numberOfTrailingZeros(remaining), TrafficClass.CONTROL, HEADER, body);
        }
    }
}
