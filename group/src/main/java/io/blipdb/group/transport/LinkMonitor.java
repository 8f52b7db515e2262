package io.blipdb.group.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Estimates the link from one neighbor by its silences. The longest recent one that ended by itself is the link's
 * <em>jitter</em>, which lengthens its timeout. One that exceeds the timeout adds to its <em>hold-down</em>, the time for
 * which it must work before routes prefer it again. See journal/failure-detection.md.
 */
final class LinkMonitor {
    /** Just under four ticks of the event loop. */
    private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(18);

    /** Early enough for a relay to carry heartbeats before the handover timeout. */
    private static final long MAX_TIMEOUT_NANOS = MILLISECONDS.toNanos(60);

    /** A longer silence is no jitter. Under overload, one connection can also wait this long behind the other. */
    private static final long OUTAGE_NANOS = MILLISECONDS.toNanos(150);

    /** The time constant with which jitter is forgotten, and the longest hold-down. */
    private static final long MEMORY_NANOS = SECONDS.toNanos(4);

    /** What one outage or packet loss adds to the hold-down. A shorter silence adds its share. */
    private static final long OUTAGE_HOLD_DOWN_NANOS = MILLISECONDS.toNanos(500);

    private final Silence controlSilence = new Silence();
    private final Silence bulkSilence = new Silence();

    private long jitterNanos;
    private long holdDownNanos;
    private long uptimeNanos;

    /** What the latest stall has added to the hold-down, and how much of that a pause notice would cancel. */
    private long stallPenaltyNanos = OUTAGE_HOLD_DOWN_NANOS;

    private long cancelablePenaltyNanos;

    long getJitterNanos() {
        return jitterNanos;
    }

    /** Returns the part of the jitter that the timeout allows for. */
    long getToleratedJitterNanos() {
        return Math.min(jitterNanos, MAX_TIMEOUT_NANOS - MIN_TIMEOUT_NANOS);
    }

    void recordReceipt(TrafficClass trafficClass) {
        if (getLinkSilenceNanos() < OUTAGE_NANOS) {
            jitterNanos = Math.max(jitterNanos, getLinkSilenceNanos());
        }
        getSilence(trafficClass).recordReceipt();
    }

    /** A repaired link is slower and costs more CPU than a relay, so it is the last resort. */
    void recordPacketLoss() {
        holdDownNanos = Math.max(holdDownNanos, OUTAGE_HOLD_DOWN_NANOS);
        cancelablePenaltyNanos = 0;
    }

    /** Records that the neighbor's thread did not run, so a stall that has just ended was not the link's. */
    void recordPauseNotice() {
        if (uptimeNanos < MAX_TIMEOUT_NANOS) {
            holdDownNanos = Math.max(0, holdDownNanos - cancelablePenaltyNanos);
        }
        cancelablePenaltyNanos = 0;
    }

    /** Trusts the link as soon as it is heard, because the stall was the whole member's and not this link's. */
    void clearHoldDown() {
        holdDownNanos = 0;
    }

    void advanceTime(long elapsedNanos) {
        controlSilence.advanceTime(elapsedNanos);
        bulkSilence.advanceTime(elapsedNanos);
        jitterNanos -= Math.ceilDiv(jitterNanos * elapsedNanos, MEMORY_NANOS);
        if (getState() == LinkState.SILENT) {
            penalizeStall();
        } else {
            uptimeNanos += elapsedNanos;
            holdDownNanos = Math.max(0, holdDownNanos - elapsedNanos);
        }
    }

    boolean isSilent(TrafficClass trafficClass) {
        return getSilence(trafficClass).nanos >= OUTAGE_NANOS
                || (trafficClass == TrafficClass.CONTROL && isLinkTimedOut());
    }

    LinkState getState() {
        if (isSilent(TrafficClass.CONTROL) || isSilent(TrafficClass.BULK)) {
            return LinkState.SILENT;
        }
        return holdDownNanos == 0 ? LinkState.UP : LinkState.UNSTABLE;
    }

    private void penalizeStall() {
        if (uptimeNanos > 0) {
            uptimeNanos = 0;
            stallPenaltyNanos = 0;
            cancelablePenaltyNanos = 0;
        }
        long silenceNanos = isLinkTimedOut() ? Math.min(getLinkSilenceNanos(), OUTAGE_NANOS) : OUTAGE_NANOS;
        long addedNanos = Math.max(0, OUTAGE_HOLD_DOWN_NANOS * silenceNanos / OUTAGE_NANOS - stallPenaltyNanos);
        stallPenaltyNanos += addedNanos;
        cancelablePenaltyNanos += addedNanos;
        holdDownNanos = Math.min(holdDownNanos + addedNanos, MEMORY_NANOS);
    }

    private boolean isLinkTimedOut() {
        return getLinkSilenceNanos() >= MIN_TIMEOUT_NANOS + getToleratedJitterNanos();
    }

    private long getLinkSilenceNanos() {
        return Math.min(controlSilence.nanos, bulkSilence.nanos);
    }

    private Silence getSilence(TrafficClass trafficClass) {
        return trafficClass == TrafficClass.CONTROL ? controlSilence : bulkSilence;
    }

    /** The whole ticks in which one connection has delivered nothing. */
    private static final class Silence {
        private long nanos = OUTAGE_NANOS;
        private boolean hasReceivedSinceTick;

        void recordReceipt() {
            nanos = 0;
            hasReceivedSinceTick = true;
        }

        void advanceTime(long elapsedNanos) {
            nanos += hasReceivedSinceTick ? 0 : elapsedNanos;
            hasReceivedSinceTick = false;
        }
    }
}
