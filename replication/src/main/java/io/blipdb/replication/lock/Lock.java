package io.blipdb.replication.lock;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A lock that a transaction requests or holds: a resource, a mode, a flag and an optional escrow. Immutable. */
public final class Lock {
    /** What is locked. Each spans the keys from {@link #key} to {@link #end}, so two overlap if their keys do. */
    public enum Resource {
        KEY,
        /** A range within one keyspace, with its gaps. */
        RANGE,
        /** One index of a table. It locks no row, so NOWAIT and SKIP LOCKED wait for it. */
        TABLE,
        /** Like TABLE, for all user keyspaces, including future ones. */
        GLOBAL
    }

    private static final Comparator<Lock> ORDER_OF_EQUAL_KEYS = Comparator.comparing(
                    Lock::end,
                    Comparator.<byte[]>nullsFirst(Arrays::compareUnsigned).reversed())
            .thenComparing(Lock::mode, Comparator.reverseOrder())
            .thenComparing(Lock::resource, Comparator.reverseOrder())
            .thenComparing(Lock::flag);

    /** By their first keys. A lock precedes those with the same first key that it covers. */
    public static final Comparator<Lock> KEY_ORDER = (first, second) -> {
        int order = Arrays.compareUnsigned(first.key(), second.key());
        return order != 0 ? order : ORDER_OF_EQUAL_KEYS.compare(first, second);
    };

    /** Spreads a CRC, which is linear, over the high bits. */
    private static final int HASH_MULTIPLIER = 0x9E3779B9;

    private static final int OBJECT_OVERHEAD_BYTES = 128;

    private final Resource resource;
    private final byte[] key;
    private final byte @Nullable [] end;
    private final RowLockMode mode;
    private final LockFlag flag;
    private final @Nullable Escrow escrow;

    // The thread that creates the lock derives these, so that the apply thread need not.
    private final int keyspaceId;
    private final int keyHash;

    Lock(
            Resource resource,
            byte[] key,
            byte @Nullable [] end,
            RowLockMode mode,
            LockFlag flag,
            @Nullable Escrow escrow) {
        checkArgument(
                end == null
                        ? resource == Resource.KEY
                        : resource != Resource.KEY && Arrays.compareUnsigned(key, end) < 0,
                "The end of the lock does not fit the resource %s",
                resource);
        this.resource = resource;
        this.key = key;
        this.end = end;
        this.mode = mode;
        this.flag = flag;
        this.escrow = escrow;
        this.keyspaceId = Keys.getKeyspaceId(key);
        this.keyHash = hashKey(key);
    }

    public static Lock ofKey(byte[] key, RowLockMode mode) {
        return ofRange(key, null, mode);
    }

    /** Without {@code end} it is the lock on the key {@code start}. */
    public static Lock ofRange(byte[] start, byte @Nullable [] end, RowLockMode mode) {
        return new Lock(end == null ? Resource.KEY : Resource.RANGE, start, end, mode, LockFlag.NONE, null);
    }

    public static Lock ofTable(int keyspaceId, RowLockMode mode) {
        byte[] start = Keys.getKeyspaceStart(keyspaceId);
        return new Lock(Resource.TABLE, start, Keys.getKeyspaceEnd(keyspaceId), mode, LockFlag.NONE, null);
    }

    public static Lock ofGlobal(RowLockMode mode) {
        byte[] start = Keys.getKeyspaceStart(Keys.FIRST_USER_KEYSPACE_ID);
        return new Lock(Resource.GLOBAL, start, Keys.getKeyspaceEnd(Integer.MAX_VALUE), mode, LockFlag.NONE, null);
    }

    /** Returns the lock that protects {@code access}. Only DDL deletes a range, and locks its table for that. */
    public static Lock of(Access access) {
        return access.kind() == AccessKind.WRITE && access.end() != null
                ? ofTable(Keys.getKeyspaceId(access.key()), RowLockMode.PARENT)
                : ofRange(access.key(), access.end(), RowLockMode.of(access.kind()));
    }

    public static Lock ofInsert(byte[] key) {
        return new Lock(Resource.KEY, key, null, RowLockMode.EXCLUSIVE, LockFlag.INSERTED, null);
    }

    public static Lock ofAbsentKey(byte[] key) {
        return new Lock(Resource.KEY, key, null, RowLockMode.SHARED, LockFlag.ABSENT, null);
    }

    static int hashKey(byte[] key) {
        return Keys.hashKey(key) * HASH_MULTIPLIER;
    }

    public Resource resource() {
        return resource;
    }

    public byte[] key() {
        return key;
    }

    /** Returns the exclusive end, or null for {@link Resource#KEY}. */
    public byte @Nullable [] end() {
        return end;
    }

    public RowLockMode mode() {
        return mode;
    }

    public LockFlag flag() {
        return flag;
    }

    public @Nullable Escrow escrow() {
        return escrow;
    }

    public int keyspaceId() {
        return keyspaceId;
    }

    int keyHash() {
        return keyHash;
    }

    public Lock withMode(RowLockMode newMode) {
        return new Lock(resource, key, end, newMode, flag, escrow);
    }

    public Lock withFlag(LockFlag newFlag) {
        return new Lock(resource, key, end, mode, newFlag, escrow);
    }

    public Lock withEscrow(@Nullable Escrow newEscrow) {
        return new Lock(resource, key, end, mode, flag, newEscrow);
    }

    Lock withKeyspaceId(int newId) {
        Access moved = toAccess().withKeyspaceId(newId);
        return new Lock(resource, moved.key(), moved.end(), mode, flag, escrow);
    }

    /** Returns the lock that waits until the writers of this key have ended, or with an escrow until that is released. */
    public Lock toWaitOnly() {
        return new Lock(resource, key, end, RowLockMode.SHARED, LockFlag.WAIT_ONLY, escrow);
    }

    /** Returns the lock that the table omits from a request if it has no room. Its flag must be NONE or INSERTED. */
    public Lock toOptional() {
        return withFlag(flag == LockFlag.INSERTED ? LockFlag.OPTIONAL_INSERTED : LockFlag.OPTIONAL);
    }

    /** Returns the lock that waits for the table locks that conflict with this row lock. */
    Lock toIntention() {
        return ofTable(keyspaceId, mode).withFlag(LockFlag.INTENTION);
    }

    /** Returns the access whose conflict with a commit shows that the locked keys have changed. */
    public Access toAccess() {
        return new Access(mode.getKind(), key, end, ColumnMask.ALL);
    }

    public byte[] getExclusiveEnd() {
        return end == null ? Keys.getSuccessor(key) : end;
    }

    public boolean isTableLock() {
        return (resource == Resource.TABLE || resource == Resource.GLOBAL) && flag != LockFlag.INTENTION;
    }

    /** Returns whether this is one lock on consecutive inserted keys. */
    public boolean isInsertedRange() {
        return flag == LockFlag.INSERTED && end != null;
    }

    boolean awaitsEscrow() {
        return flag == LockFlag.WAIT_ONLY && escrow != null;
    }

    /** Returns the nominal heap cost. */
    public int getWeightBytes() {
        return OBJECT_OVERHEAD_BYTES + getKeyBytes();
    }

    public int getKeyBytes() {
        return key.length
                + (end == null ? 0 : end.length)
                + (escrow == null ? 0 : escrow.amount().bytes().length);
    }

    /** Returns whether two transactions cannot have this lock and {@code other} at the same time. */
    public boolean conflictsWith(Lock other) {
        return mayConflictWithoutEscrows(other)
                && (!(awaitsEscrow() || other.awaitsEscrow()) || Objects.equals(escrow, other.escrow))
                && (containsKey(other.key) || (other.end != null && other.containsKey(key)));
    }

    /** Like {@link #conflictsWith}, if the keys overlap and any two escrows are equal. */
    boolean mayConflictWith(Lock other) {
        return mayConflictWithoutEscrows(other)
                && (!(awaitsEscrow() || other.awaitsEscrow()) || (escrow != null && other.escrow != null));
    }

    boolean mayConflictWithoutEscrows(Lock other) {
        return !mode.isCompatibleWith(other.mode) && canWaitFor(other) && other.canWaitFor(this);
    }

    private boolean canWaitFor(Lock other) {
        return switch (flag) {
            case INTENTION -> other.isTableLock();
            case ABSENT -> other.flag == LockFlag.INSERTED || other.isTableLock();
            case NONE, INSERTED, PREEMPTIBLE, WAIT_ONLY, OPTIONAL, OPTIONAL_INSERTED -> true;
        };
    }

    /** Returns whether the holder of this lock has no need for {@code other}. */
    public boolean covers(Lock other) {
        return mayCover(other)
                && containsKey(other.key)
                && (other.end == null || Arrays.compareUnsigned(other.end, end) <= 0)
                && (other.escrow == null || other.escrow.equals(escrow));
    }

    /** Like {@link #covers}, if the keys fit and any two escrows are equal. */
    boolean mayCover(Lock other) {
        return mode.includes(other.mode)
                && (other.end == null || end != null)
                && (isTableLock() || !other.isTableLock())
                && flag.covers(other.flag)
                && (other.escrow == null || escrow != null);
    }

    public boolean containsKey(byte[] other) {
        return end == null ? Arrays.equals(key, other) : Keys.isInRange(other, key, end);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Lock lock
                && resource == lock.resource
                && mode == lock.mode
                && flag == lock.flag
                && Arrays.equals(key, lock.key)
                && Arrays.equals(end, lock.end)
                && Objects.equals(escrow, lock.escrow);
    }

    @Override
    public int hashCode() {
        return keyHash + 31 * Arrays.hashCode(end) + Objects.hashCode(escrow) + mode.ordinal();
    }
}
