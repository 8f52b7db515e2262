package io.blipdb.router.protocol;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * What a request has done to its session, as far as the router needs it to resume the session elsewhere.
 *
 * @param changes the parts of the state that differ from the previous response
 * @param status the part of the state that every request replaces
 * @param additions what a node needs, besides the request itself, to replay it
 */
public record Progress(int flags, List<StateEntry> changes, byte[] status, byte[] additions) {
    /** The session can be resumed from what the router holds after this progress. */
    public static final int MOVABLE = 1;

    /** The earlier requests need no replay, since their transaction has ended. */
    public static final int CLEARS_RECORD = 1 << 1;

    /** This request belongs to the open transaction, and has to be replayed. */
    public static final int RECORDS_REQUEST = 1 << 2;

    /** The open transaction has only plain reads, so a direct connection could not fail it with error 1213. */
    public static final int HAS_ONLY_READ = 1 << 3;

    /** The response is error 1047, which another node might not have answered. */
    public static final int REFUSED = 1 << 4;

    /** Only in a {@link CommitOutcome}: the request goes on after the commit, from where {@code status} says. */
    public static final int CONTINUES = 1 << 5;

    /**
     * Instead of {@link #MOVABLE}: the open transaction cannot be replayed, and {@code status} has it aborted. The session
     * is resumed only if its stream is lost.
     */
    public static final int RESUMABLE_AFTER_LOSS = 1 << 6;

    /** A probe leaves the locks of the open transaction alone, on every node. */
    public static final int CAN_PROBE_WRITES = 1 << 7;

    /** The meaning of that bit beside {@link #HAS_ONLY_READ}, which permits a probe anyway. */
    public static final int HOLDS_NAMED_LOCKS = CAN_PROBE_WRITES;

    /** The meaning of that bit without a record: a plain BEGIN would succeed, with the usual response. */
    public static final int ALLOWS_EARLY_BEGIN = CAN_PROBE_WRITES;

    public Progress withFlag(int flag) {
        return new Progress(flags | flag, changes, status, additions);
    }

    public boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }

    public int computeSizeBytes() {
        int sizeBytes = 1 + 3 * Integer.BYTES + status.length + additions.length;
        for (StateEntry change : changes) {
            sizeBytes += Long.BYTES + Integer.BYTES + change.value().length;
        }
        return sizeBytes;
    }

    public static Progress readFrom(ByteBuf source) {
        return new Progress(
                source.readUnsignedByte(),
                Fields.readList(source, StateEntry::readFrom),
                Fields.readArray(source),
                Fields.readArray(source));
    }

    public void writeTo(ByteBuf target) {
        Fields.writeList(target.writeByte(flags), changes, StateEntry::writeTo);
        Fields.writeArray(target, status);
        Fields.writeArray(target, additions);
    }
}
