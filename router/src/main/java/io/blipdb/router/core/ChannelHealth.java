package io.blipdb.router.core;

import io.blipdb.router.protocol.Heartbeat;
import io.blipdb.router.protocol.Ping;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** What pings have shown about one channel. They pass through the same queues as requests, and through a barrier. */
final class ChannelHealth {
    /** The weight of each new sample in the latency, which therefore follows the last half second or so. */
    private static final double SMOOTHING_FACTOR = 1.0 / 32;

    /** The balancer acts once a second, and would move sessions for the noise of a shorter mean. */
    private static final double BALANCING_SMOOTHING_FACTOR = 1.0 / 100;

    /** For each tick, so that mean follows the last 10 s, and the start of a fault hardly raises it. */
    private static final double LONG_TERM_SMOOTHING_FACTOR = 1.0 / 2000;

    /** A latency above this multiple of the long-term one is not usual, as on a node that has just been starved of CPU. */
    private static final int MAX_USUAL_MULTIPLE = 2;

    /** One long stall must not outweigh many good samples. */
    private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Saturated nodes approach {@link #MAX_SAMPLE_NANOS}, and a much slower one must still differ from them. */
    private static final long MAX_BALANCING_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** Bounds what an outage of all channels adds to the timeout of one that stays silent. */
    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /**
     * Half of a replica's barrier counts for balancing. The rest is the way to its upstream member and back. Less load on the replica would not
     * shorten that, and more load on the members lengthens it.
     */
    private static final int REPLICA_BARRIER_DIVISOR = 2;

    private final boolean isReplica;
    private final Queue<Long> pendingPingNanos = new ArrayDeque<>();
    private Heartbeat heartbeat = new Heartbeat(true, false, 0, 0, 0);
    private long heartbeatCount;
    private long barrierWaitNanos;
    private double latencyNanos;
    private double usualLatencyNanos;
    private double longTermLatencyNanos;
    private double balancingLatencyNanos;
    private double roundTripNanos;
    private long burstNanos;
    private long lastFrameNanos;
    private boolean isPrimary;
    private boolean hasCompletedBarrier;

    /** How many of the pending pings precede the node's latest accepted connection. */
    private int pingCountBeforeReconnection;

    ChannelHealth(boolean isReplica) {
        this.isReplica = isReplica;
    }

    boolean isReplica() {
        return isReplica;
    }

    /** Returns whether a ping should be sent, and records it if so. */
    boolean tryStartPing(long nowNanos) {
        return pendingPingNanos.size() < Ping.MAX_PENDING_COUNT && pendingPingNanos.add(nowNanos);
    }

    int getPendingPingCount() {
        return pendingPingNanos.size();
    }

    long getHeartbeatCount() {
        return heartbeatCount;
    }

    void recordFrame(long nowNanos) {
        lastFrameNanos = nowNanos;
    }

    /** With {@code isLagging}, the sample does not count for balancing: it says nothing about the node's speed after its fault. */
    void recordHeartbeat(Heartbeat newHeartbeat, boolean isLagging, long nowNanos) {
        recordFrame(nowNanos);
        Long pingNanos = pendingPingNanos.poll();
        if (pingNanos == null) {
            throw new IllegalArgumentException("a node sent a heartbeat without a ping");
        }
        // When a stall of the whole cluster ends, nodes may report that one heartbeat apart.
        barrierWaitNanos = Math.min(heartbeat.pendingBarrierNanos(), newHeartbeat.pendingBarrierNanos());
        heartbeat = newHeartbeat;
        heartbeatCount++;
        hasCompletedBarrier |= heartbeat.pendingBarrierNanos() == 0;
        pingCountBeforeReconnection = Math.max(0, pingCountBeforeReconnection - 1);
        isPrimary = heartbeat.isPrimary();
        long barrierNanos = Math.max(heartbeat.lastBarrierNanos(), heartbeat.pendingBarrierNanos());
        long pingWaitNanos = nowNanos - pingNanos;
        latencyNanos =
                addSample(latencyNanos, Math.min(pingWaitNanos + barrierNanos, MAX_SAMPLE_NANOS), SMOOTHING_FACTOR);
        roundTripNanos = addSample(roundTripNanos, Math.min(pingWaitNanos, MAX_SAMPLE_NANOS), SMOOTHING_FACTOR);
        if (!isLagging) {
            long ownBarrierNanos = isReplica ? barrierNanos / REPLICA_BARRIER_DIVISOR : barrierNanos;
            long sampleNanos = Math.min(pingWaitNanos + ownBarrierNanos, MAX_BALANCING_SAMPLE_NANOS);
            balancingLatencyNanos = addSample(balancingLatencyNanos, sampleNanos, BALANCING_SMOOTHING_FACTOR);
        }
        if (heartbeat.pendingBarrierNanos() == 0) {
            usualLatencyNanos = Math.min(latencyNanos, MAX_USUAL_MULTIPLE * longTermLatencyNanos);
        }
    }

    private static double addSample(double meanNanos, long sampleNanos, double smoothingFactor) {
        return meanNanos + (sampleNanos - meanNanos) * (meanNanos == 0 ? 1 : smoothingFactor);
    }

    /** A response has shown that the node is outside the primary component, before its next heartbeat does. */
    void recordRefusal() {
        isPrimary = false;
    }

    void recordReconnection() {
        pingCountBeforeReconnection = pendingPingNanos.size();
    }

    boolean isSilenceExpired(long evictionTimeoutNanos, long nowNanos) {
        return getPingWaitNanos(nowNanos)
                >= Ping.computeSilenceTimeoutNanos(evictionTimeoutNanos, pingCountBeforeReconnection > 0);
    }

    /** Returns the age of the oldest unanswered ping. */
    long getPingWaitNanos(long nowNanos) {
        Long oldestNanos = pendingPingNanos.peek();
        return oldestNanos == null ? 0 : nowNanos - oldestNanos;
    }

    /** Returns the part of the ping wait in which the node has sent no frame at all. */
    long getSilenceNanos(long nowNanos) {
        return Math.min(getPingWaitNanos(nowNanos), nowNanos - lastFrameNanos);
    }

    /** Returns whether the current silence or barrier had exceeded the usual latency at {@code pastNanos}. */
    boolean wasOverdueAt(long pastNanos, long nowNanos) {
        return Math.max(getSilenceNanos(nowNanos), barrierWaitNanos) - (nowNanos - pastNanos) > usualLatencyNanos;
    }

    /** Called at each tick with the ping wait of the best channel. */
    void recordCommonWait(long commonWaitNanos, long nowNanos) {
        burstNanos = Math.min(Math.clamp(commonWaitNanos, burstNanos, MAX_BURST_NANOS), getPingWaitNanos(nowNanos));
    }

    /**
     * Returns the part of the current ping wait for which all channels were waiting at once. Nodes finish such a burst at
     * different times, and moving sessions to the first would make that one lag in turn.
     */
    long getBurstNanos() {
        return burstNanos;
    }

    /** Returns whether the node has reported the end of a barrier since the previous call. */
    boolean pollBarrierCompletion() {
        boolean hasCompleted = hasCompletedBarrier;
        hasCompletedBarrier = false;
        return hasCompleted;
    }

    long getLastBarrierNanos() {
        return heartbeat.lastBarrierNanos();
    }

    long getBarrierWaitNanos() {
        return barrierWaitNanos;
    }

    /** Returns the recent mean time of a round trip and a barrier. */
    long getLatencyNanos() {
        return (long) latencyNanos;
    }

    /** Returns the part of the latency that the load of the node can change. */
    long getBalancingLatencyNanos() {
        return (long) balancingLatencyNanos;
    }

    /** Called at each tick at which the channel does not lag. */
    void updateLongTermLatency() {
        longTermLatencyNanos += (latencyNanos - longTermLatencyNanos) * LONG_TERM_SMOOTHING_FACTOR;
    }

    /** Returns the latency at the start of the pending barrier, which a fault since then has not raised. */
    long getUsualLatencyNanos() {
        return (long) usualLatencyNanos;
    }

    /** Returns the part of the latency that each statement pays: the network, and the wait for both event loops. */
    long getRoundTripNanos() {
        return (long) roundTripNanos;
    }

    /** Returns false until the first heartbeat. */
    boolean isPrimary() {
        return isPrimary;
    }

    boolean isDraining() {
        return heartbeat.isDraining();
    }

    long getUptimeNanos() {
        return heartbeat.uptimeNanos();
    }
}
