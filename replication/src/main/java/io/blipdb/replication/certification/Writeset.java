package io.blipdb.replication.certification;

import io.blipdb.replication.CommitTag;
import io.blipdb.replication.channel.ChannelOperation;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.storage.Mutation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A decoded transaction; {@link WritesetEncoder} writes the format.
 *
 * @param lastSeenSeqno the origin has validated all accesses against every writeset up to this seqno
 * @param transactionId identifies the transaction to its origin and to the lock server
 * @param tag present if the session is routed
 */
public record Writeset(
        long lastSeenSeqno,
        long transactionId,
        @Nullable CommitTag tag,
        List<Access> accesses,
        List<Mutation> mutations,
        List<GuardedDelta> deltas) {

    /** Names the encoding and the certification rules. A release that changes either adds a version. */
    static final int FORMAT_VERSION = 1;

    /** Set in the version byte if a {@link CommitTag} follows the header. It needs cluster version 3. */
    static final int TAGGED_FLAG = 0x40;

    /** Returns a message that changes nothing, and marks a seqno at which all nodes compare their data. */
    public static byte[] createMarker() {
        return new byte[] {0};
    }

    public static boolean isMarker(byte[] payload) {
        return payload.length == 1 && payload[0] == 0;
    }

    /** Returns whether {@code payload}, a message of the total order, is neither a marker nor a channel operation. */
    public static boolean isWriteset(byte[] payload) {
        return !isMarker(payload) && !ChannelOperation.isOperation(payload);
    }

    public static Writeset decode(byte[] payload) {
        var reader = new BinaryReader(payload);
        int tagFlag = payload.length == 0 ? 0 : payload[0] & TAGGED_FLAG;
        reader.requireVersion("writeset", FORMAT_VERSION | tagFlag);
        var writeset = new Writeset(
                reader.readLong(),
                reader.readLong(),
                tagFlag == 0 ? null : CommitTag.readFrom(reader),
                new ArrayList<>(16),
                new ArrayList<>(),
                new ArrayList<>());
        while (reader.hasRemaining()) {
            Access access = Access.readFrom(reader);
            writeset.accesses.add(access);
            switch (access.kind()) {
                case WRITE, UNCERTIFIED_WRITE -> writeset.mutations.add(readMutation(access, reader, payload));
                case DELTA ->
                    writeset.deltas.add(new GuardedDelta(
                            access.key(), reader.readList(reader::readArray), reader.readVarint(), reader.readArray()));
                case READ, REFERENCE, SHARED, EXCLUSIVE -> {}
                case SNAPSHOT_READ -> throw new IllegalArgumentException("A writeset contains a SNAPSHOT_READ");
            }
        }
        return writeset;
    }

    private static Mutation readMutation(Access access, BinaryReader reader, byte[] payload) {
        byte[] end = access.end();
        if (reader.readByte() == 0) {
            return end == null ? new Mutation.Delete(access.key()) : new Mutation.DeleteRange(access.key(), end);
        }
        int length = reader.readLength();
        return new Mutation.Put(access.key(), payload, reader.skipBytes(length), length);
    }
}
