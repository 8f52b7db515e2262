package io.blipdb.group.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** Routing transports joined by links that the test can cut, in simulated time. */
final class FakeMesh {
    private static final int TICK_MILLIS = 5;

    final List<List<Integer>> pathChanges = new ArrayList<>();
    private final RoutingTransport[] transports;
    private final Queue<Runnable> packets = new ArrayDeque<>();
    private final List<List<Integer>> deliveries = new ArrayList<>();
    private BiPredicate<Integer, Integer> isCut = (_, _) -> false;
    private long nowNanos;

    FakeMesh(int memberCount) {
        transports = new RoutingTransport[memberCount];
        IntStream.range(0, memberCount).forEach(this::restartMember);
        advanceMillis(100);
    }

    RoutingTransport getTransport(int memberId) {
        return transports[memberId];
    }

    void cutLinks(BiPredicate<Integer, Integer> isCut) {
        this.isCut = isCut;
    }

    void restartMember(int memberId) {
        Endpoint endpoint = new Endpoint(memberId);
        transports[memberId] = new RoutingTransport(memberId, endpoint);
        transports[memberId].setListener(endpoint);
        transports[memberId].setPeers(IntStream.range(0, transports.length)
                .mapToObj(id -> new PeerAddress(id, "", "", 0))
                .toList());
    }

    void pauseAllMembers(int millis) {
        nowNanos += MILLISECONDS.toNanos(millis);
    }

    void advanceMillis(int millis) {
        for (int elapsed = 0; elapsed < millis; elapsed += TICK_MILLIS) {
            nowNanos += MILLISECONDS.toNanos(TICK_MILLIS);
            for (RoutingTransport transport : transports) {
                transport.onTick(nowNanos);
            }
            deliverPackets();
        }
    }

    /**
     * Sends a frame and returns how many links it crossed, or 0 unless just the receivers got it, once and in order.
     */
    int countHops(int senderId, int... receiverIds) {
        deliveries.clear();
        transports[senderId].multicast(
                IntStream.of(receiverIds).mapToLong(id -> 1L << id).sum(), TrafficClass.BULK, new byte[] {42});
        int hopCount = deliverPackets();
        return deliveries.equals(IntStream.of(receiverIds)
                        .mapToObj(id -> List.of(senderId, id, 42))
                        .toList())
                ? hopCount
                : 0;
    }

    private int deliverPackets() {
        int packetCount = 0;
        for (; !packets.isEmpty(); packetCount++) {
            packets.remove().run();
        }
        return packetCount;
    }

    private final class Endpoint implements Links, TransportListener {
        private final int localId;

        Endpoint(int localId) {
            this.localId = localId;
        }

        @Override
        public void requireClusterVersion(int clusterVersion) {}

        @Override
        public void setPeers(List<PeerAddress> peers) {}

        @Override
        public void send(int neighborId, TrafficClass trafficClass, byte[] header, byte[] body) {
            ByteBuffer packet = ByteBuffer.allocate(header.length + body.length)
                    .put(header)
                    .put(body)
                    .flip();
            if (neighborId < transports.length && !isCut.test(localId, neighborId)) {
                packets.add(() -> transports[neighborId].onPacket(localId, trafficClass, packet));
            }
        }

        @Override
        public boolean isWritable(int neighborId) {
            return true;
        }

        @Override
        public void onFrame(int senderId, ByteBuffer frame) {
            deliveries.add(List.of(senderId, localId, frame.remaining() == 1 ? frame.get() : -1 - frame.remaining()));
        }

        @Override
        public void onPathChanged(int memberId) {
            pathChanges.add(List.of(localId, memberId));
        }
    }
}
