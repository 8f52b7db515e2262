package io.blipdb.group.transport;

import static io.blipdb.group.transport.Transport.MAX_MEMBER_COUNT;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The route of a relayed frame to one or more members, which crosses each link once. The origin chooses all of it, so
 * members that disagree about the topology cannot form a loop.
 *
 * @param hops ordered so that each sender is the origin or the receiver of an earlier hop
 * @param destinationMask the members that deliver the frame, one bit per id; the others only forward it
 */
record RelayTree(TrafficClass trafficClass, List<Hop> hops, long destinationMask) {
    private static final TrafficClass[] TRAFFIC_CLASSES = TrafficClass.values();

    record Hop(int senderId, int receiverId) {}

    int getOriginId() {
        return hops.getFirst().senderId();
    }

    /** Returns the members that forward the frame to {@code memberId}, one bit per id. */
    long computeRelayMask(int memberId) {
        long pathMask = 1L << memberId;
        for (Hop hop : hops.reversed()) {
            pathMask |= (pathMask & (1L << hop.receiverId())) == 0 ? 0 : 1L << hop.senderId();
        }
        return pathMask & ~(1L << memberId) & ~(1L << getOriginId());
    }

    byte[] encodeHeader() {
        byte[] header = new byte[3 + Long.BYTES + 2 * hops.size()];
        ByteBuffer output = ByteBuffer.wrap(header).put(PacketType.RELAYED.createHeader());
        output.put((byte) trafficClass.ordinal()).put((byte) hops.size());
        hops.forEach(hop -> output.put((byte) hop.senderId()).put((byte) hop.receiverId()));
        output.putLong(destinationMask);
        return header;
    }

    /** Reads what follows the packet type. */
    static RelayTree readFrom(ByteBuffer input) {
        TrafficClass trafficClass = TRAFFIC_CLASSES[PacketType.readByteBelow(input, TRAFFIC_CLASSES.length)];
        int hopCount = PacketType.readByteBelow(input, MAX_MEMBER_COUNT);
        List<Hop> hops = new ArrayList<>(hopCount);
        long reachedMask = 0;
        while (hops.size() < hopCount) {
            Hop hop = new Hop(
                    PacketType.readByteBelow(input, MAX_MEMBER_COUNT),
                    PacketType.readByteBelow(input, MAX_MEMBER_COUNT));
            reachedMask |= hops.isEmpty() ? 1L << hop.senderId() : 0;
            if ((reachedMask & (1L << hop.senderId())) == 0 || (reachedMask & (1L << hop.receiverId())) != 0) {
                throw new MalformedPacketException("route is not a tree at " + hop);
            }
            reachedMask |= 1L << hop.receiverId();
            hops.add(hop);
        }
        if (hops.isEmpty() || input.remaining() < Long.BYTES) {
            throw new MalformedPacketException("route has no hops or no destinations");
        }
        return new RelayTree(trafficClass, hops, input.getLong());
    }
}
