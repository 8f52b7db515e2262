package io.blipdb.group.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Detects that a member has rerouted its frames. Frames of the old route arrive among those of the new one for a while,
 * which is no further change.
 */
final class InboundRoute {
    private static final long OVERLAP_NANOS = MILLISECONDS.toNanos(100);

    private long currentRelayMask;
    private long previousRelayMask;
    private long switchNanos;

    /** Records a frame that came through the members in {@code relayMask}, and returns whether its route is new. */
    boolean recordFrame(long relayMask, long nowNanos) {
        if (relayMask == currentRelayMask) {
            return false;
        }
        boolean isOverlap = relayMask == previousRelayMask && nowNanos - switchNanos < OVERLAP_NANOS;
        previousRelayMask = currentRelayMask;
        currentRelayMask = relayMask;
        switchNanos = nowNanos;
        return !isOverlap;
    }
}
