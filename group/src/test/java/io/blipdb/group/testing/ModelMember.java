package io.blipdb.group.testing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Bytes;
import io.blipdb.group.GroupConfig;
import io.blipdb.group.protocol.ProtocolGroup;
import io.blipdb.group.state.Witness;
import io.blipdb.group.transport.LearnerLinks;
import io.blipdb.group.transport.Links;
import io.blipdb.group.transport.PeerAddress;
import io.blipdb.group.transport.RoutingTransport;
import io.blipdb.group.transport.TrafficClass;
import io.blipdb.group.transport.TransferPath;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;

/** The production protocol and router on an event loop that takes time for each byte, and is sometimes descheduled. */
final class ModelMember implements Links, Executor {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(5);
    private static final long ITERATION_NANOS = 100_000;

    /** Sent or received. With the iterations, that is about 17 µs for a writeset of 1,250 bytes. */
    private static final long NANOS_PER_BYTE = 6;

    private static final double MEAN_STALL_INTERVAL_MILLIS = 250;

    final int id;
    final RoutingTransport transport;
    final ProtocolGroup group;
    final List<ModelLink> links = new ArrayList<>();

    private final EventQueue events;
    private final Hardware hardware;
    private final Deque<Runnable> tasks = new ArrayDeque<>();

    private long resumeNanos;
    private long nextTickNanos;
    private long interfaceIdleNanos;
    private long syncEndNanos;
    private long processedBytes;
    private boolean isScheduled;

    ModelMember(EventQueue events, Hardware hardware, GroupConfig config) {
        this.events = events;
        this.hardware = hardware;
        id = config.localId();
        transport = new RoutingTransport(id, this);
        group = new ProtocolGroup(
                config,
                new MemoryLog(this::startSync),
                Witness.NONE,
                transport,
                LearnerLinks.NONE,
                TransferPath.NONE,
                this,
                events.random.split(),
                event -> LoadedGroup.printEvent(events, id, event));
        transport.setListener(group);
        scheduleStall();
    }

    void pauseFor(long durationNanos) {
        resumeNanos = Math.max(resumeNanos, events.getNowNanos() + durationNanos);
    }

    /** Alternates exponential stalls and runs from now on, as a host does that withholds cores. */
    void startStealing(double meanStallMillis, double meanRunMillis) {
        long stallNanos = events.drawExponentialNanos(meanStallMillis);
        pauseFor(stallNanos);
        events.scheduleAt(
                events.getNowNanos() + stallNanos + events.drawExponentialNanos(meanRunMillis),
                () -> startStealing(meanStallMillis, meanRunMillis));
    }

    /** Returns when the machine's interface has sent {@code sizeBytes} more. */
    long reserveInterface(int sizeBytes) {
        interfaceIdleNanos = Math.max(interfaceIdleNanos, events.getNowNanos())
                + SECONDS.toNanos(sizeBytes) / hardware.machineBytesPerSecond();
        return interfaceIdleNanos;
    }

    void receivePacket(int senderId, TrafficClass trafficClass, byte[] packet, Runnable onRead) {
        execute(() -> {
            processedBytes += packet.length;
            transport.onPacket(senderId, trafficClass, ByteBuffer.wrap(packet));
            onRead.run();
        });
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (!isScheduled) {
            isScheduled = true;
            events.scheduleAt(events.getNowNanos() + events.drawExponentialNanos(0.2), this::runIteration);
        }
    }

    @Override
    public void send(int neighborId, TrafficClass trafficClass, byte[] header, byte[] body) {
        processedBytes += body.length;
        links.get(neighborId).enqueuePacket(trafficClass, Bytes.concat(header, body));
    }

    @Override
    public boolean isWritable(int neighborId) {
        return links.get(neighborId).isWritable();
    }

    @Override
    public void setPeers(List<PeerAddress> peers) {}

    @Override
    public void requireClusterVersion(int clusterVersion) {}

    private void runIteration() {
        long nowNanos = events.getNowNanos();
        if (nowNanos < resumeNanos) {
            events.scheduleAt(resumeNanos, this::runIteration);
            return;
        }
        processedBytes = 0;
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        isScheduled = false;
        if (nowNanos >= nextTickNanos) {
            nextTickNanos = nowNanos + TICK_NANOS;
            events.scheduleAt(nextTickNanos, () -> execute(() -> {}));
            transport.onTick(nowNanos);
            group.onTick(nowNanos);
        }
        transport.flushOutput();
        group.flushOutput();
        long busyNanos = ITERATION_NANOS + NANOS_PER_BYTE * processedBytes;
        events.scheduleAt(nowNanos + busyNanos, () -> links.forEach(ModelLink::transmitPackets));
        pauseFor(Math.max(busyNanos + 1, group.getBatchingIntervalNanos()));
    }

    private void startSync(Runnable onDurable) {
        syncEndNanos = Math.max(syncEndNanos, events.getNowNanos() + 500_000 + events.drawExponentialNanos(0.5));
        events.scheduleAt(syncEndNanos, () -> execute(onDurable));
    }

    private void scheduleStall() {
        events.scheduleAt(events.getNowNanos() + events.drawExponentialNanos(MEAN_STALL_INTERVAL_MILLIS), () -> {
            pauseFor(events.drawExponentialNanos(hardware.meanStallMillis()));
            scheduleStall();
        });
    }
}
