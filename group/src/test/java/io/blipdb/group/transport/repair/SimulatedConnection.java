package io.blipdb.group.transport.repair;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.random.RandomGenerator;

/**
 * Both ends of a repaired connection in virtual time. TCP delivers in order, after a retransmission timeout that
 * doubles with each loss. Datagrams are lost, duplicated and delayed. Every delivered byte is checked against its
 * offset.
 */
final class SimulatedConnection {
    private static final int TICK_MILLIS = 5;
    private static final int IDLE_TICK_COUNT = 2;
    private static final int TCP_SEGMENT_BYTES = 1448;
    private static final int MAX_DISORDER_MILLIS = 300;
    private static final int MAX_TIMEOUT_MILLIS = 400;

    /** {@code disorderProbability} is the chance, each, that a datagram is duplicated or is delayed past later ones. */
    record Network(int latencyMillis, double lossProbability, double disorderProbability, int timeoutMillis) {
        static final Network RELIABLE = new Network(1, 0, 0, 200);
    }

    private record Packet(long arrivalMillis, long number, ByteBuf bytes) {}

    final End first;
    final End second;
    Network network = Network.RELIABLE;

    /** A congestion window that has shrunk, or 0 for a stall without loss. */
    int tcpSegmentsPerMillisecond = Integer.MAX_VALUE;

    private final RandomGenerator random;
    private long nowMillis;
    private long packetCount;

    SimulatedConnection(RandomGenerator random) {
        this.random = random;
        long firstOffset = random.nextLong(1L << 40);
        long secondOffset = random.nextLong(1L << 40);
        first = new End(firstOffset, secondOffset);
        second = new End(secondOffset, firstOffset);
    }

    /** Lets each end write up to {@code maxWriteBytes} in each millisecond. */
    void runForMillis(int durationMillis, int maxWriteBytes) {
        for (int step = 0; step < durationMillis; step++) {
            nowMillis++;
            for (End end : List.of(first, second)) {
                end.receivePackets(end.equals(first) ? second : first);
                end.writeBytes(random.nextInt(maxWriteBytes + 1));
                if (nowMillis % TICK_MILLIS == 0) {
                    end.onTick();
                }
                end.repair.flushOutput(MILLISECONDS.toNanos(nowMillis));
            }
        }
    }

    private static byte computeStreamByte(long offset) {
        return (byte) ((offset * offset * 0x9E3779B97F4A7C15L) >>> 56);
    }

    private boolean drawChance(double probability) {
        return random.nextDouble() < probability;
    }

    /** One end, with the packets that it has sent and the other end has not yet received. */
    final class End {
        final ConnectionRepair repair;
        long writtenOffset;
        long deliveredOffset;
        long datagramBytes;
        private final Queue<Packet> tcpSegments = new ArrayDeque<>();
        private final Queue<Packet> datagrams = new PriorityQueue<>(
                Comparator.comparingLong(Packet::arrivalMillis).thenComparingLong(Packet::number));
        private boolean hasRetransmitted;

        End(long writtenOffset, long deliveredOffset) {
            this.writtenOffset = writtenOffset;
            this.deliveredOffset = deliveredOffset;
            repair = new ConnectionRepair(writtenOffset, deliveredOffset, this::checkBytes, this::sendDatagram);
        }

        private void onTick() {
            repair.onTick(IDLE_TICK_COUNT);
            if (hasRetransmitted) {
                repair.onRetransmissions();
            }
            hasRetransmitted = false;
        }

        private void writeBytes(int sizeBytes) {
            for (int remainingBytes = sizeBytes; remainingBytes > 0; remainingBytes -= TCP_SEGMENT_BYTES) {
                byte[] bytes = new byte[Math.min(remainingBytes, TCP_SEGMENT_BYTES)];
                for (int index = 0; index < bytes.length; index++) {
                    bytes[index] = computeStreamByte(writtenOffset++);
                }
                repair.recordWrite(Unpooled.wrappedBuffer(bytes));
                tcpSegments.add(
                        new Packet(nowMillis + drawTcpDelayMillis(), packetCount++, Unpooled.wrappedBuffer(bytes)));
            }
        }

        private int drawTcpDelayMillis() {
            int timeoutMillis = 0;
            while (drawChance(network.lossProbability()) && timeoutMillis < MAX_TIMEOUT_MILLIS) {
                hasRetransmitted = true;
                timeoutMillis = Math.min(MAX_TIMEOUT_MILLIS, 2 * timeoutMillis + network.timeoutMillis());
            }
            return network.latencyMillis() + timeoutMillis;
        }

        private void sendDatagram(Datagram datagram) {
            ByteBuf bytes = Unpooled.buffer();
            datagram.writeTo(bytes);
            datagramBytes += bytes.readableBytes();
            if (drawChance(network.lossProbability())) {
                return;
            }
            for (int copyCount = drawChance(network.disorderProbability()) ? 2 : 1; copyCount > 0; copyCount--) {
                int delayMillis = drawChance(network.disorderProbability()) ? random.nextInt(MAX_DISORDER_MILLIS) : 0;
                datagrams.add(new Packet(
                        nowMillis + network.latencyMillis() + delayMillis, packetCount++, bytes.duplicate()));
            }
        }

        private void receivePackets(End sender) {
            while (hasArrived(sender.datagrams)) {
                repair.onDatagram(Objects.requireNonNull(
                        Datagram.readFrom(sender.datagrams.remove().bytes())));
            }
            for (int count = 0; count < tcpSegmentsPerMillisecond && hasArrived(sender.tcpSegments); count++) {
                repair.onTcpBytes(sender.tcpSegments.remove().bytes());
            }
        }

        private boolean hasArrived(Queue<Packet> packets) {
            return !packets.isEmpty() && packets.element().arrivalMillis() <= nowMillis;
        }

        private void checkBytes(ByteBuf bytes) {
            for (; bytes.isReadable(); deliveredOffset++) {
                if (bytes.readByte() != computeStreamByte(deliveredOffset)) {
                    throw new AssertionError("wrong byte at offset " + deliveredOffset);
                }
            }
            bytes.release();
        }
    }
}
