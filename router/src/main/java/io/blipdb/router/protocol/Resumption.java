package io.blipdb.router.protocol;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * Everything that a node needs to continue a session. It replays {@code record} and discards that output; if a response
 * differs, the session's next statement gets error 1213.
 *
 * @param isProbe whether the node reports if the replay is the same, and takes nothing over before {@link FrameType#PROMOTE}
 * @param moveCount increases with each resumption, so that the latest one owns the session's locks
 */
public record Resumption(
        boolean isProbe, int moveCount, List<StateEntry> state, byte[] status, List<RecordedRequest> record) {
    /** The packet of a request in the open transaction, and the {@link Progress#additions} of its response. */
    public record RecordedRequest(byte[] packet, byte[] additions) {
        static RecordedRequest readFrom(ByteBuf source) {
            return new RecordedRequest(Fields.readArray(source), Fields.readArray(source));
        }

        void writeTo(ByteBuf target) {
            Fields.writeArray(target, packet);
            Fields.writeArray(target, additions);
        }
    }

    public static Resumption readFrom(ByteBuf source) {
        return new Resumption(
                source.readBoolean(),
                source.readInt(),
                Fields.readList(source, StateEntry::readFrom),
                Fields.readArray(source),
                Fields.readList(source, RecordedRequest::readFrom));
    }

    public void writeTo(ByteBuf target) {
        Fields.writeList(target.writeBoolean(isProbe).writeInt(moveCount), state, StateEntry::writeTo);
        Fields.writeArray(target, status);
        Fields.writeList(target, record, RecordedRequest::writeTo);
    }
}
