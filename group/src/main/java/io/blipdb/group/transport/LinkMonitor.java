package io.blipdb.group.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Classifies the link from one neighbor by what its connections deliver. Packet loss shows as a repair or, where
 * datagrams are blocked, as the silence of a retransmission timeout.
 */
final class LinkMonitor {
    /** Just under four ticks of the event loop. See journal/failure-detection.md. */
    private static final long MIN_LINK_TIMEOUT_NANOS = MILLISECONDS.toNanos(18);

    /** Early enough for a relay to carry heartbeats before the handover timeout. */
    private static final long MAX_LINK_TIMEOUT_NANOS = MILLISECONDS.toNanos(60);

    /** For one connection while the other delivers. Under overload, either can wait this long behind the other. */
    private static final long CONNECTION_TIMEOUT_NANOS = MILLISECONDS.toNanos(150);

    /** How soon after the end of a stall a pause notice must arrive to account for it. */
    private static final long PAUSE_NOTICE_TIMEOUT_NANOS = MILLISECONDS.toNanos(50);

    /** A silence that ends this soon after its timeout is probably jitter of a host or of the network. */
    private static final long BRIEF_STALL_NANOS = MILLISECONDS.toNanos(50);

    /** After a brief stall. It ends before a sequencer with unstable links resigns. */
    private static final long BRIEF_HOLD_DOWN_NANOS = MILLISECONDS.toNanos(200);

    private static final long MIN_HOLD_DOWN_NANOS = MILLISECONDS.toNanos(500);
    private static final long MAX_HOLD_DOWN_NANOS = MILLISECONDS.toNanos(4000);

    private final SilenceTimer linkTimer = new SilenceTimer(MIN_LINK_TIMEOUT_NANOS, MAX_LINK_TIMEOUT_NANOS);
    private final SilenceTimer controlTimer = new SilenceTimer(CONNECTION_TIMEOUT_NANOS, CONNECTION_TIMEOUT_NANOS);
    private final SilenceTimer bulkTimer = new SilenceTimer(CONNECTION_TIMEOUT_NANOS, CONNECTION_TIMEOUT_NANOS);
    private long uptimeNanos;
    private long stallNanos;
    private long uptimeBeforeStallNanos;
    private long holdDownBeforeStallNanos;

    /** The uptime after which the link is stable again. It doubles while stalls repeat. */
    private long holdDownNanos;

    private boolean wasStableBeforeStall;

    void recordReceipt(TrafficClass trafficClass) {
        linkTimer.recordReceipt();
        getTimer(trafficClass).recordReceipt();
    }

    /** A repaired link is slower and costs more CPU than a relay, so it is the last resort. */
    void recordPacketLoss() {
        holdDownNanos = Math.max(holdDownNanos, MIN_HOLD_DOWN_NANOS);
        uptimeNanos = 0;
        wasStableBeforeStall = false;
    }

    /** Records that the neighbor's thread did not run, so the stall that has just ended was not the link's. */
    void recordPauseNotice() {
        if (wasStableBeforeStall && uptimeNanos < PAUSE_NOTICE_TIMEOUT_NANOS) {
            clearHoldDown();
        }
    }

    void advanceTime(long elapsedNanos) {
        linkTimer.advanceTime(elapsedNanos);
        controlTimer.advanceTime(elapsedNanos);
        bulkTimer.advanceTime(elapsedNanos);
        if (getState() != LinkState.SILENT) {
            uptimeNanos += elapsedNanos;
            return;
        }
        if (uptimeNanos > 0) {
            wasStableBeforeStall = uptimeNanos >= holdDownNanos;
            uptimeBeforeStallNanos = uptimeNanos;
            holdDownBeforeStallNanos = holdDownNanos;
            uptimeNanos = 0;
            stallNanos = 0;
            holdDownNanos = computeHoldDownNanos(BRIEF_HOLD_DOWN_NANOS, holdDownNanos + MIN_HOLD_DOWN_NANOS);
        }
        if (stallNanos < BRIEF_STALL_NANOS && stallNanos + elapsedNanos >= BRIEF_STALL_NANOS && holdDownNanos > 0) {
            holdDownNanos = computeHoldDownNanos(MIN_HOLD_DOWN_NANOS, 2 * MAX_HOLD_DOWN_NANOS);
        }
        stallNanos += elapsedNanos;
    }

    /** Trusts the link as soon as it is heard, because the stall was the whole member's and not this link's. */
    void clearHoldDown() {
        holdDownNanos = 0;
    }

    boolean isSilent(TrafficClass trafficClass) {
        return getTimer(trafficClass).isExpired() || (trafficClass == TrafficClass.CONTROL && linkTimer.isExpired());
    }

    LinkState getState() {
        if (isSilent(TrafficClass.CONTROL) || isSilent(TrafficClass.BULK)) {
            return LinkState.SILENT;
        }
        return uptimeNanos >= holdDownNanos ? LinkState.UP : LinkState.UNSTABLE;
    }

    private long computeHoldDownNanos(long minNanos, long repeatIntervalNanos) {
        boolean isRepeatedStall = uptimeBeforeStallNanos < repeatIntervalNanos;
        return Math.clamp(isRepeatedStall ? 2 * holdDownBeforeStallNanos : 0, minNanos, MAX_HOLD_DOWN_NANOS);
    }

    private SilenceTimer getTimer(TrafficClass trafficClass) {
        return trafficClass == TrafficClass.CONTROL ? controlTimer : bulkTimer;
    }
}
