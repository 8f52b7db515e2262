package io.blipdb.replication.upgrade;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a lock is on: a key, or the range from {@code key} to the exclusive {@code end}. The combination of {@code kind} and
 * {@code mask} gives its mode and marks the special locks.
 */
record LockTarget(AccessKind kind, byte[] key, byte @Nullable [] end, long mask) {
    static final int RESERVATION_KEYSPACE_ID = 12;
    static final int FIRST_USER_KEYSPACE_ID = 64;

    private static final long EXISTENCE_MASK = 1;
    private static final long FOREIGN_KEY_MASK = ~EXISTENCE_MASK;
    private static final long FULL_MASK = -1;

    /** By their codes in the log. */
    private static final List<AccessKind> KINDS = List.of(
            AccessKind.READ,
            AccessKind.REFERENCE,
            AccessKind.SHARED,
            AccessKind.EXCLUSIVE,
            AccessKind.WRITE,
            AccessKind.DELTA,
            AccessKind.UNCERTIFIED_WRITE,
            AccessKind.SNAPSHOT_READ);

    static LockTarget of(Access access) {
        return new LockTarget(access.kind(), access.key(), access.end(), access.columnMask());
    }

    static LockTarget create(LockMode mode, byte[] key, byte @Nullable [] end) {
        return switch (mode) {
            case REFERENCE -> new LockTarget(AccessKind.REFERENCE, key, end, FOREIGN_KEY_MASK);
            case SHARED -> new LockTarget(AccessKind.SHARED, key, end, FULL_MASK);
            case INCREMENT -> new LockTarget(AccessKind.DELTA, key, end, FULL_MASK);
            case EXCLUSIVE -> new LockTarget(AccessKind.EXCLUSIVE, key, end, FULL_MASK);
            case PARENT -> new LockTarget(AccessKind.EXCLUSIVE, key, end, FOREIGN_KEY_MASK);
        };
    }

    Access toAccess() {
        return new Access(kind, key, end, mask);
    }

    LockMode getMode() {
        return switch (kind) {
            case REFERENCE -> mask == FOREIGN_KEY_MASK ? LockMode.REFERENCE : LockMode.SHARED;
            case DELTA -> LockMode.INCREMENT;
            case EXCLUSIVE -> mask == FOREIGN_KEY_MASK ? LockMode.PARENT : LockMode.EXCLUSIVE;
            case WRITE, UNCERTIFIED_WRITE -> LockMode.EXCLUSIVE;
            default -> LockMode.SHARED;
        };
    }

    int getKeyspaceId() {
        return Ints.fromByteArray(key);
    }

    int getKeyBytes() {
        return key.length + (end == null ? 0 : end.length);
    }

    LockTarget getFirstKey() {
        return new LockTarget(kind, key, null, mask);
    }

    boolean isTableLock() {
        return end != null && mask == 0;
    }

    boolean isPreemptible() {
        return kind == AccessKind.EXCLUSIVE && end == null && mask == 0;
    }

    boolean isInsertLock() {
        return kind == AccessKind.EXCLUSIVE && end == null && mask == EXISTENCE_MASK;
    }

    /** Returns whether the lock is released when it is granted. */
    boolean isWaitOnly() {
        return kind == AccessKind.SHARED && end == null && mask == EXISTENCE_MASK;
    }

    /** This lock contains the first key of {@code other}. */
    boolean covers(LockTarget other) {
        return (other.end == null || (end != null && Arrays.compareUnsigned(other.end, end) <= 0))
                && getMode().includes(other.getMode())
                && (!isPreemptible() || other.isPreemptible())
                && (isInsertLock() || !other.isInsertLock());
    }

    /** Returns the lock that precedes a table lock on this keyspace. */
    LockTarget createTableMarker() {
        byte[] markerKey = Bytes.concat(
                Ints.toByteArray(RESERVATION_KEYSPACE_ID),
                Ints.toByteArray(Integer.BYTES),
                Ints.toByteArray(getKeyspaceId()));
        return create(LockMode.INCREMENT, markerKey, null);
    }

    /** Returns the lock that replaces a deferred table lock on this keyspace. */
    LockTarget createDeferralMarker() {
        return create(LockMode.INCREMENT, Bytes.concat(createTableMarker().key, new byte[1]), null);
    }

    LockTarget createDeferralWait() {
        return new LockTarget(AccessKind.SHARED, createDeferralMarker().key, null, EXISTENCE_MASK);
    }

    void writeTo(BinaryWriter writer) {
        writer.writeByte(KINDS.indexOf(kind)).writeArray(key).writeVarint(mask + 1);
        writer.writeBoolean(end != null);
        if (end != null) {
            writer.writeArray(end);
        }
    }

    static LockTarget readFrom(BinaryReader reader) {
        AccessKind kind = reader.readConstant(KINDS);
        byte[] key = reader.readArray();
        long mask = reader.readVarint() - 1;
        return new LockTarget(kind, key, reader.readBoolean() ? reader.readArray() : null, mask);
    }

    static List<LockTarget> readList(BinaryReader reader) {
        return reader.readList(() -> readFrom(reader));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LockTarget target
                && kind == target.kind
                && mask == target.mask
                && Arrays.equals(key, target.key)
                && Arrays.equals(end, target.end);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(key) + 31 * Arrays.hashCode(end);
    }
}
