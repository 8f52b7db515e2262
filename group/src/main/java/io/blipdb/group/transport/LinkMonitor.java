package io.blipdb.group.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Classifies the link from one neighbor by what its connections deliver. Packet loss needs no separate measurement: it
 * collapses TCP's window, and the retransmission timeout that follows is silence.
 */
final class LinkMonitor {
    /** Three missed probes, and early enough for a relay to carry heartbeats before the sequencer is suspected. */
    private static final long SILENCE_TIMEOUT_NANOS = MILLISECONDS.toNanos(45);

    private static final long MIN_HOLD_DOWN_NANOS = MILLISECONDS.toNanos(500);
    private static final long MAX_HOLD_DOWN_NANOS = MILLISECONDS.toNanos(4000);

    private final long[] silenceNanosByClass = {SILENCE_TIMEOUT_NANOS + 1, SILENCE_TIMEOUT_NANOS + 1};
    private long uptimeNanos;

    /** The uptime after which the link is stable again. It doubles while stalls repeat. */
    private long holdDownNanos;

    void recordReceipt(TrafficClass trafficClass) {
        silenceNanosByClass[trafficClass.ordinal()] = 0;
    }

    void advanceTime(long elapsedNanos) {
        silenceNanosByClass[0] += elapsedNanos;
        silenceNanosByClass[1] += elapsedNanos;
        if (getState() != LinkState.SILENT) {
            uptimeNanos += elapsedNanos;
        } else if (uptimeNanos > 0) {
            boolean isRepeatedStall = uptimeNanos < 2 * MAX_HOLD_DOWN_NANOS;
            holdDownNanos =
                    Math.clamp(isRepeatedStall ? 2 * holdDownNanos : 0, MIN_HOLD_DOWN_NANOS, MAX_HOLD_DOWN_NANOS);
            uptimeNanos = 0;
        }
    }

    /** Trusts the link as soon as it is heard, because the stall was the whole member's and not this link's. */
    void clearHoldDown() {
        holdDownNanos = 0;
    }

    boolean isSilent(TrafficClass trafficClass) {
        return silenceNanosByClass[trafficClass.ordinal()] > SILENCE_TIMEOUT_NANOS;
    }

    LinkState getState() {
        if (isSilent(TrafficClass.CONTROL) || isSilent(TrafficClass.BULK)) {
            return LinkState.SILENT;
        }
        return uptimeNanos >= holdDownNanos ? LinkState.UP : LinkState.UNSTABLE;
    }
}
