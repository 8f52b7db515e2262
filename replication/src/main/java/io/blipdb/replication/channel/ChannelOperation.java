package io.blipdb.replication.channel;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSet;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import java.util.Set;

/** A message in the total order that changes the {@link ChannelRegistry}. */
public sealed interface ChannelOperation {
    /** The first byte of the message, which no writeset has. */
    int MESSAGE_TYPE = 0x20;

    /**
     * Opens a channel. The id is random and broadcast once, so a closed channel is never opened again.
     *
     * @param candidateKey becomes the cluster's key for signing session state, unless it has one
     */
    record Open(long channelId, byte[] candidateKey) implements ChannelOperation {}

    /**
     * States which streams of a channel may still commit. Each fence of a router includes its earlier ones, so the one
     * with the highest {@code number} counts, and a repeated or delayed one changes nothing.
     *
     * @param lastStreamId streams up to this id are fenced, except {@code openStreamIds}
     * @param awaitedStreamIds the fenced streams whose outcomes the router still needs. The others are discarded.
     */
    record Fence(
            long channelId, long number, int lastStreamId, Set<Integer> openStreamIds, Set<Integer> awaitedStreamIds)
            implements ChannelOperation {
        public boolean isFenced(int streamId) {
            return streamId <= lastStreamId && !openStreamIds.contains(streamId);
        }

        /** Returns whether no stream can commit and no outcome is needed, so that nothing remains to be stored. */
        boolean closesChannel() {
            return lastStreamId == Integer.MAX_VALUE && openStreamIds.isEmpty() && awaitedStreamIds.isEmpty();
        }

        static Fence readFrom(BinaryReader reader) {
            return new Fence(
                    reader.readLong(),
                    reader.readVarint(),
                    reader.readVarintAsInt(),
                    ImmutableSet.copyOf(reader.readList(reader::readVarintAsInt)),
                    ImmutableSet.copyOf(reader.readList(reader::readVarintAsInt)));
        }

        void writeTo(BinaryWriter writer) {
            writer.writeLong(channelId).writeVarint(number).writeVarint(lastStreamId);
            writer.writeList(openStreamIds, id -> writer.writeVarint(id));
            writer.writeList(awaitedStreamIds, id -> writer.writeVarint(id));
        }
    }

    /** Discards the channel of a router that seems dead, unless a fence after {@code fenceNumber} has renewed it. */
    record Expire(long channelId, long fenceNumber) implements ChannelOperation {}

    /** Publishes the port on which a member accepts clients, which the group's membership does not contain. */
    record Advertise(int memberId, String host, int port) implements ChannelOperation {
        static Advertise readFrom(BinaryReader reader) {
            return new Advertise(reader.readByte(), new String(reader.readArray(), UTF_8), reader.readVarintAsInt());
        }

        void writeTo(BinaryWriter writer) {
            writer.writeByte(memberId).writeArray(host.getBytes(UTF_8)).writeVarint(port);
        }
    }

    static boolean isOperation(byte[] payload) {
        return payload[0] == MESSAGE_TYPE;
    }

    static ChannelOperation decode(byte[] payload) {
        var reader = new BinaryReader(payload, 1);
        int kind = reader.readByte();
        return switch (kind) {
            case 0 -> new Open(reader.readLong(), reader.readArray());
            case 1 -> Fence.readFrom(reader);
            case 2 -> new Expire(reader.readLong(), reader.readVarint());
            case 3 -> Advertise.readFrom(reader);
            default -> throw new IllegalArgumentException("Unknown channel operation " + kind);
        };
    }

    default byte[] encode() {
        var writer = new BinaryWriter(64).writeByte(MESSAGE_TYPE);
        switch (this) {
            case Open open -> writer.writeByte(0).writeLong(open.channelId).writeArray(open.candidateKey);
            case Fence fence -> fence.writeTo(writer.writeByte(1));
            case Expire expire ->
                writer.writeByte(2).writeLong(expire.channelId).writeVarint(expire.fenceNumber);
            case Advertise advertise -> advertise.writeTo(writer.writeByte(3));
        }
        return writer.toByteArray();
    }
}
