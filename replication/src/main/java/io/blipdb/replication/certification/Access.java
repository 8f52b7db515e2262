package io.blipdb.replication.certification;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.replication.Keys;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.storage.Varints;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One use of a key, or of the non-empty range from {@code key} (inclusive) to {@code end} (exclusive) in one keyspace.
 *
 * @param columnMask the columns that were read or changed
 */
public record Access(AccessKind kind, byte[] key, byte @Nullable [] end, long columnMask) {
    private static final int OBJECT_OVERHEAD_BYTES = 128;

    public static Access ofKey(AccessKind kind, byte[] key, long columnMask) {
        return new Access(kind, key, null, columnMask);
    }

    /** Returns the nominal heap cost. It sets the window's horizon, so it is part of the certification rules. */
    public int getWeightBytes() {
        return OBJECT_OVERHEAD_BYTES + getKeyBytes();
    }

    public int getKeyBytes() {
        return key.length + (end == null ? 0 : end.length);
    }

    /** Returns a certified plain read of the same keys and columns. */
    public Access toRead() {
        return new Access(AccessKind.READ, key, end, columnMask);
    }

    /** Returns the same access to another keyspace. */
    public Access withKeyspaceId(int keyspaceId) {
        // The end of a range can be the start of the next keyspace.
        int offset = keyspaceId - Keys.getKeyspaceId(key);
        return new Access(
                kind, addToKeyspaceId(key, offset), end == null ? null : addToKeyspaceId(end, offset), columnMask);
    }

    private static byte[] addToKeyspaceId(byte[] key, int offset) {
        byte[] result = key.clone();
        System.arraycopy(Keys.getKeyspaceStart(Keys.getKeyspaceId(key) + offset), 0, result, 0, Keys.KEYSPACE_ID_BYTES);
        return result;
    }

    public byte[] getExclusiveEnd() {
        return end == null ? Keys.getSuccessor(key) : end;
    }

    /**
     * Returns the key under which conflicts are counted. For a range that is the shorter bound, because a scan that
     * stops early has a constant prefix as one bound, and the complete key of a varying row as the other.
     */
    public byte[] getContentionKey() {
        return end != null && end.length < key.length ? end : key;
    }

    /** Returns the smallest range that covers this access and {@code other}, of the same keyspace. */
    public Access extendTo(Access other, AccessKind rangeKind) {
        byte[] start = Arrays.compareUnsigned(key, other.key) <= 0 ? key : other.key;
        byte[] firstEnd = getExclusiveEnd();
        byte[] secondEnd = other.getExclusiveEnd();
        byte[] rangeEnd = Arrays.compareUnsigned(firstEnd, secondEnd) >= 0 ? firstEnd : secondEnd;
        return new Access(rangeKind, start, rangeEnd, columnMask | other.columnMask);
    }

    public boolean conflictsAfter(Access committed) {
        return kind.conflictsAfter(columnMask, committed.kind, committed.columnMask)
                && (containsKey(committed.key) || (committed.end != null && committed.containsKey(key)));
    }

    private boolean containsKey(byte[] other) {
        return end == null ? Arrays.equals(key, other) : Keys.isInRange(other, key, end);
    }

    int computeEncodedBytes() {
        return 2
                + BinaryWriter.computeArrayBytes(key)
                + Varints.computeVarintBytes(columnMask + 1)
                + (end == null ? 0 : BinaryWriter.computeArrayBytes(end));
    }

    public void writeTo(BinaryWriter writer) {
        // Adding 1 makes the most frequent mask, ALL, a single byte.
        writer.writeByte(kind.ordinal()).writeArray(key).writeVarint(columnMask + 1);
        writer.writeByte(end == null ? 0 : 1);
        if (end != null) {
            writer.writeArray(end);
        }
    }

    public static Access readFrom(BinaryReader reader) {
        AccessKind kind = reader.readConstant(AccessKind.CONSTANTS);
        byte[] key = reader.readArray();
        long columnMask = reader.readVarint() - 1;
        byte[] end = reader.readByte() == 0 ? null : reader.readArray();
        checkArgument(key.length >= Keys.KEYSPACE_ID_BYTES, "A key of %s bytes has no keyspace id", key.length);
        checkArgument(end == null || Arrays.compareUnsigned(key, end) < 0, "A range is empty");
        return new Access(kind, key, end, columnMask);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Access access
                && kind == access.kind
                && columnMask == access.columnMask
                && Arrays.equals(key, access.key)
                && Arrays.equals(end, access.end);
    }

    @Override
    public int hashCode() {
        return Keys.hashKey(key) + 31 * Arrays.hashCode(end) + kind.ordinal();
    }
}
