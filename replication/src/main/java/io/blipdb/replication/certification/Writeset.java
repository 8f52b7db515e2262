package io.blipdb.replication.certification;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import io.blipdb.replication.CommitTag;
import io.blipdb.replication.channel.ChannelOperation;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.storage.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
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

    /** The first byte of a message that holds lock commands. It needs cluster version 3. */
    public static final int LOCK_ENTRY_TYPE = 0x10;

    /** Set in the version byte if a {@link CommitTag} follows the header. It needs cluster version 3. */
    static final int TAGGED_FLAG = 0x40;

    private static final int MAX_DECODED_PAYLOAD_BYTES = 2 << 20;

    /** Returns a message that changes nothing, and marks a seqno at which all nodes compare their data. */
    public static byte[] createMarker() {
        return new byte[] {0};
    }

    public static boolean isMarker(byte[] payload) {
        return payload.length == 1 && payload[0] == 0;
    }

    /** Returns whether {@code payload}, a message of the total order, is no marker, channel operation or lock entry. */
    public static boolean isWriteset(byte[] payload) {
        return !isMarker(payload) && !ChannelOperation.isOperation(payload) && payload[0] != LOCK_ENTRY_TYPE;
    }

    /** A large payload stays encoded, because its objects would take several times its size on every member. */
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
        if (payload.length > MAX_DECODED_PAYLOAD_BYTES) {
            return writeset.indexEntries(payload, reader);
        }
        while (reader.hasRemaining()) {
            writeset.readEntry(reader, payload);
        }
        return writeset;
    }

    /** Returns a writeset with this header, whose lists decode their elements on each access. */
    private Writeset indexEntries(byte[] payload, BinaryReader reader) {
        ImmutableIntArray.Builder accessOffsets = ImmutableIntArray.builder();
        ImmutableIntArray.Builder mutationOffsets = ImmutableIntArray.builder();
        ImmutableIntArray.Builder deltaOffsets = ImmutableIntArray.builder();
        while (reader.hasRemaining()) {
            int offset = reader.skipBytes(0);
            Writeset entry = decodeEntry(reader, payload);
            accessOffsets.add(offset);
            entry.mutations.forEach(_ -> mutationOffsets.add(offset));
            entry.deltas.forEach(_ -> deltaOffsets.add(offset));
        }
        Function<Integer, Writeset> decoder = offset -> decodeEntry(new BinaryReader(payload, offset), payload);
        return new Writeset(
                lastSeenSeqno,
                transactionId,
                tag,
                Lists.transform(
                        accessOffsets.build().asList(), offset -> Access.readFrom(new BinaryReader(payload, offset))),
                Lists.transform(
                        mutationOffsets.build().asList(),
                        offset -> decoder.apply(offset).mutations.getFirst()),
                Lists.transform(
                        deltaOffsets.build().asList(),
                        offset -> decoder.apply(offset).deltas.getFirst()));
    }

    /** Returns a writeset of the next access alone. */
    private static Writeset decodeEntry(BinaryReader reader, byte[] payload) {
        var entry = new Writeset(0, 0, null, new ArrayList<>(1), new ArrayList<>(1), new ArrayList<>(0));
        entry.readEntry(reader, payload);
        return entry;
    }

    private void readEntry(BinaryReader reader, byte[] payload) {
        Access access = Access.readFrom(reader);
        accesses.add(access);
        switch (access.kind()) {
            case WRITE, UNCERTIFIED_WRITE -> mutations.add(readMutation(access, reader, payload));
            case DELTA ->
                deltas.add(new GuardedDelta(
                        access.key(), reader.readList(reader::readArray), reader.readVarint(), reader.readArray()));
            case READ, REFERENCE, SHARED, EXCLUSIVE -> {}
            case SNAPSHOT_READ -> throw new IllegalArgumentException("A writeset contains a SNAPSHOT_READ");
        }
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
