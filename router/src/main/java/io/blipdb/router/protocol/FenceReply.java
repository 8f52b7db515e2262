package io.blipdb.router.protocol;

import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;

/**
 * Reports that a {@link FenceRequest} is in force on every node.
 *
 * @param isKnown false if the cluster no longer has the channel, so that the outcomes of its streams are unknown
 * @param outcomeByStreamId the latest encoded {@link CommitOutcome} of each awaited stream that has committed anything
 */
public record FenceReply(long channelId, long number, boolean isKnown, Map<Integer, byte[]> outcomeByStreamId) {
    public static FenceReply readFrom(ByteBuf source) {
        var reply = new FenceReply(source.readLong(), source.readLong(), source.readBoolean(), new HashMap<>());
        while (source.isReadable()) {
            reply.outcomeByStreamId.put(source.readInt(), Fields.readArray(source));
        }
        return reply;
    }

    public void writeTo(ByteBuf target) {
        target.writeLong(channelId).writeLong(number).writeBoolean(isKnown);
        outcomeByStreamId.forEach((streamId, outcome) -> Fields.writeArray(target.writeInt(streamId), outcome));
    }
}
