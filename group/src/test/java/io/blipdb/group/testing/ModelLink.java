package io.blipdb.group.testing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.blipdb.group.transport.TrafficClass;
import java.util.ArrayDeque;
import java.util.Deque;

/** One direction of the two TCP connections between two members, with the queue limits of the real ones. */
final class ModelLink {
    private static final long LATENCY_NANOS = 1_500_000;
    private static final int WRITABLE_LIMIT_BYTES = 1 << 20;
    private static final int QUEUE_LIMIT_BYTES = 16 << 20;

    /** What TCP sends without an acknowledgement, when only the reverse direction is cut. */
    private static final int CONGESTION_WINDOW_BYTES = 64 << 10;

    private static final int RECEIVE_BUFFER_BYTES = 2 << 20;

    /** A longer cut ends with a new connection, which loses the queue. */
    private static final long REDIAL_NANOS = MILLISECONDS.toNanos(150);

    private final EventQueue events;
    private final ModelMember sender;
    private final ModelMember receiver;
    private final Deque<byte[]> bulkQueue = new ArrayDeque<>();
    private final Deque<byte[]> controlQueue = new ArrayDeque<>();

    private long bytesPerSecond;
    private long queuedBytes;
    private long unacknowledgedBytes;
    private long unreadBytes;
    private long interruptionNanos;
    private boolean isCut;
    private boolean isInterrupted;
    private boolean isTransmitting;

    long maxQueuedBytes;

    ModelLink(EventQueue events, ModelMember sender, ModelMember receiver, long bytesPerSecond) {
        this.events = events;
        this.sender = sender;
        this.receiver = receiver;
        this.bytesPerSecond = bytesPerSecond;
    }

    void setBytesPerSecond(long newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond;
    }

    void setCut(boolean isForwardCut, boolean isReverseCut, long reconnectionNanos) {
        if (isForwardCut || isReverseCut) {
            interruptionNanos = isInterrupted ? interruptionNanos : events.getNowNanos();
            isInterrupted = true;
            isCut = isForwardCut;
        } else if (isInterrupted) {
            events.scheduleAt(reconnectionNanos, this::reconnect);
        }
    }

    boolean isWritable() {
        return queuedBytes < WRITABLE_LIMIT_BYTES;
    }

    void enqueuePacket(TrafficClass trafficClass, byte[] packet) {
        if (trafficClass == TrafficClass.CONTROL) {
            controlQueue.add(packet);
        } else if (queuedBytes < QUEUE_LIMIT_BYTES) {
            bulkQueue.add(packet);
            queuedBytes += packet.length;
            maxQueuedBytes = isInterrupted ? maxQueuedBytes : Math.max(maxQueuedBytes, queuedBytes);
        }
    }

    /** Control packets pass the bulk queue, and bulk packets leave one at a time. */
    void transmitPackets() {
        while (!controlQueue.isEmpty() && isWindowOpen()) {
            transmitPacket(TrafficClass.CONTROL, controlQueue.remove(), events.getNowNanos());
        }
        if (isTransmitting || bulkQueue.isEmpty() || !isWindowOpen() || unreadBytes >= RECEIVE_BUFFER_BYTES) {
            return;
        }
        byte[] packet = bulkQueue.remove();
        long endNanos = Math.max(
                events.getNowNanos() + SECONDS.toNanos(packet.length) / bytesPerSecond,
                sender.reserveInterface(packet.length));
        isTransmitting = true;
        queuedBytes -= packet.length;
        transmitPacket(TrafficClass.BULK, packet, endNanos);
        events.scheduleAt(endNanos, () -> {
            isTransmitting = false;
            transmitPackets();
        });
    }

    private boolean isWindowOpen() {
        return !isCut && unacknowledgedBytes < CONGESTION_WINDOW_BYTES;
    }

    private void transmitPacket(TrafficClass trafficClass, byte[] packet, long departureNanos) {
        unreadBytes += packet.length;
        // TCP counts its window in segments, however small they are.
        unacknowledgedBytes += isInterrupted ? Math.max(packet.length, 500) : 0;
        events.scheduleAt(
                departureNanos + LATENCY_NANOS,
                () -> receiver.receivePacket(sender.id, trafficClass, packet, () -> {
                    unreadBytes -= packet.length;
                    transmitPackets();
                }));
    }

    private void reconnect() {
        isCut = false;
        isInterrupted = false;
        unacknowledgedBytes = 0;
        if (events.getNowNanos() - interruptionNanos > REDIAL_NANOS) {
            bulkQueue.clear();
            controlQueue.clear();
            queuedBytes = 0;
            sender.execute(() -> sender.transport.onConnectionChanged(receiver.id));
        }
        transmitPackets();
    }
}
