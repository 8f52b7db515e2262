package io.blipdb.testkit.simulation.environment;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.blipdb.group.transport.TrafficClass;
import java.time.Duration;

/** One direction of the connection between two nodes. */
public final class SimulatedLink {
    private static final long SEND_BUFFER_BYTES = 1 << 20;
    private static final double MAX_REORDERING_MILLIS = 1500;

    private final Scheduler scheduler;
    private final NetworkProfile profile;
    private final Gate gate = new Gate();
    private final Gate bulkGate = new Gate();
    private final long[] lastArrivalNanos = new long[TrafficClass.values().length];
    private long bulkIdleNanos;
    private int lossPercent;
    private long extraLatencyNanos;

    SimulatedLink(Scheduler scheduler, NetworkProfile profile) {
        this.scheduler = scheduler;
        this.profile = profile;
    }

    /** Drops a further {@code percent} of the packets, and returns the action that ends this. */
    public Runnable dropPackets(int percent) {
        lossPercent += percent;
        return () -> lossPercent -= percent;
    }

    /** Makes the link a long one, such as that to another region. */
    public void addLatency(Duration latency) {
        extraLatencyNanos += latency.toNanos();
    }

    /** Delays all packets, as TCP does across a cut, until the returned action runs. */
    public Runnable holdPackets() {
        gate.suspend();
        return gate::resume;
    }

    /** Delays only the bulk packets, so that votes and acknowledgements overtake entries. */
    public Runnable holdBulkPackets() {
        bulkGate.suspend();
        return bulkGate::resume;
    }

    public boolean isWritable() {
        return gate.isOpen() && bulkIdleNanos - scheduler.getNowNanos() < getTransmissionNanos(SEND_BUFFER_BYTES);
    }

    public void sendPacket(TrafficClass trafficClass, int sizeBytes, Runnable onArrival) {
        if (scheduler.drawChance(lossPercent / 100.0 + profile.disorderProbability())) {
            return;
        }
        Runnable arrival = () ->
                gate.runWhenOpen(trafficClass == TrafficClass.BULK ? () -> bulkGate.runWhenOpen(onArrival) : onArrival);
        boolean reordered = scheduler.drawChance(profile.disorderProbability());
        if (reordered || scheduler.drawChance(profile.disorderProbability())) {
            scheduler.scheduleAfter(profile.latencyNanos() + scheduler.drawNanos(1, MAX_REORDERING_MILLIS), arrival);
        }
        if (!reordered) {
            scheduler.scheduleAfter(computeArrivalNanos(trafficClass, sizeBytes) - scheduler.getNowNanos(), arrival);
        }
    }

    private long computeArrivalNanos(TrafficClass trafficClass, int sizeBytes) {
        long departureNanos = scheduler.getNowNanos();
        if (trafficClass == TrafficClass.BULK) {
            bulkIdleNanos = Math.max(bulkIdleNanos, departureNanos) + getTransmissionNanos(sizeBytes);
            departureNanos = bulkIdleNanos;
        }
        long latencyNanos =
                profile.latencyNanos() * 3 / 4 + scheduler.getRandom().nextLong(profile.latencyNanos() / 2);
        int index = trafficClass.ordinal();
        lastArrivalNanos[index] = Math.max(lastArrivalNanos[index], departureNanos + latencyNanos + extraLatencyNanos);
        return lastArrivalNanos[index];
    }

    private long getTransmissionNanos(long sizeBytes) {
        return SECONDS.toNanos(sizeBytes) / profile.bytesPerSecond();
    }
}
