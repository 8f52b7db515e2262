package io.blipdb.replication.certification;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Longs;
import io.blipdb.replication.CommitTag;
import io.blipdb.replication.Keys;
import io.blipdb.replication.channel.ChannelOperation;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.PreparedWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A decoded transaction; {@link WritesetEncoder} writes the format.
 *
 * @param lastSeenSeqno the origin has validated all accesses against every writeset up to this seqno
 * @param transactionId identifies the transaction to its origin and to the lock server
 * @param tag present if the session is routed
 * @param annotations the writes that encode an {@link io.blipdb.replication.Annotation}, which are not applied
 */
public record Writeset(
        long lastSeenSeqno,
        long transactionId,
        @Nullable CommitTag tag,
        ChainHeader chain,
        List<Access> accesses,
        List<Mutation> mutations,
        List<GuardedDelta> deltas,
        List<Mutation> annotations) {

    /** Names the encoding and the certification rules. A release that changes either adds a version. */
    static final int FORMAT_VERSION = 1;

    /** The first byte of a message that holds lock commands. */
    public static final int LOCK_ENTRY_TYPE = 0x30;

    /** The same under cluster versions 3 and 4. */
    public static final int RELEASED_LOCK_ENTRY_TYPE = 0x10;

    /** Set in the version byte if a {@link CommitTag} follows the header. It needs cluster version 3. */
    static final int TAGGED_FLAG = 0x40;

    /** Set in the version byte if a {@link ChainHeader} follows the header and any tag. */
    static final int CHAINED_FLAG = 0x08;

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
        return !isMarker(payload)
                && !ChannelOperation.isOperation(payload)
                && payload[0] != LOCK_ENTRY_TYPE
                && payload[0] != RELEASED_LOCK_ENTRY_TYPE;
    }

    /** A large payload stays encoded, because its objects would take several times its size on every member. */
    public static Writeset decode(byte[] payload) {
        return decode(payload, MAX_DECODED_PAYLOAD_BYTES);
    }

    /** A {@code payload} above {@code maxDecodedBytes} counts as large. */
    public static Writeset decode(byte[] payload, int maxDecodedBytes) {
        var reader = new BinaryReader(payload);
        int flags = payload.length == 0 ? 0 : payload[0] & (TAGGED_FLAG | CHAINED_FLAG);
        reader.requireVersion("writeset", FORMAT_VERSION | flags);
        var writeset = new Writeset(
                reader.readLong(),
                reader.readLong(),
                (flags & TAGGED_FLAG) == 0 ? null : CommitTag.readFrom(reader),
                (flags & CHAINED_FLAG) == 0 ? ChainHeader.NONE : ChainHeader.readFrom(reader),
                new ArrayList<>(16),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>());
        if (payload.length > maxDecodedBytes) {
            return writeset.indexEntries(payload, reader);
        }
        while (reader.hasRemaining()) {
            writeset.readEntry(reader, payload);
        }
        return writeset;
    }

    /** Returns a writeset with this header, whose lists decode their elements on each access. */
    private Writeset indexEntries(byte[] payload, BinaryReader reader) {
        var encodedAccesses = new EncodedAccesses.Builder();
        ImmutableIntArray.Builder mutationOffsets = ImmutableIntArray.builder();
        ImmutableIntArray.Builder deltaOffsets = ImmutableIntArray.builder();
        ImmutableIntArray.Builder annotationOffsets = ImmutableIntArray.builder();
        while (reader.hasRemaining()) {
            int offset = reader.skipBytes(0);
            readEntry(reader, payload);
            encodedAccesses.addAccess(accesses.removeLast(), offset);
            if (!mutations.isEmpty()) {
                mutationOffsets.add(offset);
                mutations.clear();
            } else if (!deltas.isEmpty()) {
                deltaOffsets.add(offset);
                deltas.clear();
            } else if (!annotations.isEmpty()) {
                annotationOffsets.add(offset);
                annotations.clear();
            }
        }
        return new Writeset(
                lastSeenSeqno,
                transactionId,
                tag,
                chain,
                encodedAccesses.build(payload),
                listMutations(payload, mutationOffsets.build()),
                Lists.transform(deltaOffsets.build().asList(), offset -> {
                    var entryReader = new BinaryReader(payload, offset);
                    return readDelta(Access.readFrom(entryReader), entryReader);
                }),
                listMutations(payload, annotationOffsets.build()));
    }

    private static List<Mutation> listMutations(byte[] payload, ImmutableIntArray offsets) {
        return Lists.transform(offsets.asList(), offset -> {
            var entryReader = new BinaryReader(payload, offset);
            return readMutation(Access.readFrom(entryReader), entryReader, payload);
        });
    }

    /**
     * Returns ranges that cover the accesses of a large writeset, each of the kind that it covers, or null for a small one. If
     * none of them conflicts, no access does.
     */
    public @Nullable List<Access> findSpans() {
        return accesses instanceof EncodedAccesses encoded ? encoded.getSpans() : null;
    }

    /**
     * Returns an access that matches {@code predicate}, or null. A large writeset tests ranges first, so the predicate must
     * match every range of the same kind that has the keys and columns of a matching access.
     */
    public @Nullable Access findAccess(Predicate<Access> predicate) {
        return findAccess(predicate, predicate);
    }

    /** Like {@link #findAccess(Predicate)}, but that requirement applies to {@code spanPredicate}, which tests those ranges. */
    public @Nullable Access findAccess(Predicate<Access> spanPredicate, Predicate<Access> predicate) {
        if (accesses instanceof EncodedAccesses encoded) {
            return encoded.findAccess(spanPredicate, predicate);
        }
        for (Access access : accesses) {
            if (predicate.test(access)) {
                return access;
            }
        }
        return null;
    }

    /** Adds the mutations to {@code write}, which takes long. Returns a writeset whose commit only applies {@code write}. */
    public Writeset prepareMutations(PreparedWrite write) {
        return new Writeset(
                lastSeenSeqno,
                transactionId,
                tag,
                chain,
                accesses,
                new PreparedMutations(mutations, write),
                deltas,
                annotations);
    }

    /** A {@code trailer} is empty, or holds a later {@link #lastSeenSeqno}. */
    public Writeset withTrailer(byte[] trailer) {
        return trailer.length == 0
                ? this
                : new Writeset(
                        Longs.fromByteArray(trailer),
                        transactionId,
                        tag,
                        chain,
                        accesses,
                        mutations,
                        deltas,
                        annotations);
    }

    private void readEntry(BinaryReader reader, byte[] payload) {
        Access access = Access.readFrom(reader);
        accesses.add(access);
        switch (access.kind()) {
            case WRITE, UNCERTIFIED_WRITE -> {
                boolean isAnnotation = access.kind() == AccessKind.UNCERTIFIED_WRITE
                        && Keys.getKeyspaceId(access.key()) == Keys.ANNOTATION_KEYSPACE_ID;
                (isAnnotation ? annotations : mutations).add(readMutation(access, reader, payload));
            }
            case DELTA -> deltas.add(readDelta(access, reader));
            case READ, REFERENCE, SHARED, EXCLUSIVE -> {}
            case SNAPSHOT_READ -> throw new IllegalArgumentException("A writeset contains a SNAPSHOT_READ");
        }
    }

    private static GuardedDelta readDelta(Access access, BinaryReader reader) {
        return new GuardedDelta(
                access.key(), reader.readList(reader::readArray), reader.readVarint(), reader.readArray());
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
