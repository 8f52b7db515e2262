package io.blipdb.router.protocol;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * States which streams of a channel may still commit. Each includes the earlier ones, so it may be sent through several
 * nodes, in any order.
 *
 * @param number increases with each fence of the channel
 * @param lastStreamId streams up to this id are fenced, except {@code openStreamIds}
 * @param awaitedStreamIds the fenced streams whose outcomes the router needs. The cluster discards the others.
 */
public record FenceRequest(
        long channelId, long number, int lastStreamId, List<Integer> openStreamIds, List<Integer> awaitedStreamIds) {
    public static FenceRequest readFrom(ByteBuf source) {
        return new FenceRequest(
                source.readLong(),
                source.readLong(),
                source.readInt(),
                Fields.readList(source, ByteBuf::readInt),
                Fields.readList(source, ByteBuf::readInt));
    }

    public void writeTo(ByteBuf target) {
        target.writeLong(channelId).writeLong(number).writeInt(lastStreamId);
        Fields.writeList(target, openStreamIds, (id, buffer) -> buffer.writeInt(id));
        Fields.writeList(target, awaitedStreamIds, (id, buffer) -> buffer.writeInt(id));
    }
}
