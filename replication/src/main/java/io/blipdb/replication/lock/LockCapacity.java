package io.blipdb.replication.lock;

import io.blipdb.replication.certification.Access;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap of the {@link LockTable}. Its decisions are part of the table's rules, so the limits are the same on
 * every node, and fit the smallest supported heap.
 */
final class LockCapacity {
    /** About 40 MiB on every node. */
    private static final int MAX_LOCK_COUNT = 100_000;

    static final int MAX_OPTIONAL_LOCK_COUNT = MAX_LOCK_COUNT / 2;

    /** A flush copies the keys several times. */
    private static final long MAX_KEY_BYTES = 8 << 20;

    // A transaction within these two limits may use a reserve beyond the table's.
    private static final int SMALL_HOLDER_LOCK_COUNT = 100;
    private static final long SMALL_HOLDER_KEY_BYTES = 64 << 10;

    private static final int RESERVED_LOCK_COUNT = MAX_LOCK_COUNT / 2;
    private static final long RESERVED_KEY_BYTES = MAX_KEY_BYTES / 2;

    // Of the locks that are granted, awaited, or requested behind an awaited one.
    private long lockCount;
    private long keyBytes;

    boolean hasRoom(LockHolder holder, List<Access> addedLocks) {
        return hasRoomWithin(holder, addedLocks, MAX_LOCK_COUNT, MAX_KEY_BYTES);
    }

    /** Like {@link #hasRoom}, for locks that a transaction can omit. They leave half of the table to the others. */
    boolean hasRoomForOptionalLocks(@Nullable LockHolder holder, List<Access> addedLocks) {
        return hasRoomWithin(holder, addedLocks, MAX_OPTIONAL_LOCK_COUNT, MAX_KEY_BYTES / 2);
    }

    private boolean hasRoomWithin(
            @Nullable LockHolder holder, List<Access> addedLocks, int maxLockCount, long maxKeyBytes) {
        long addedBytes = 0;
        for (Access lock : addedLocks) {
            addedBytes += lock.getKeyBytes();
        }
        List<Lock> grantedLocks = holder == null ? List.of() : holder.grantedLocks;
        long excessCount = lockCount + addedLocks.size() - maxLockCount;
        long excessBytes = keyBytes + addedBytes - maxKeyBytes;
        return (excessCount <= 0 && excessBytes <= 0)
                || (excessCount <= RESERVED_LOCK_COUNT
                        && excessBytes <= RESERVED_KEY_BYTES
                        && grantedLocks.size() + addedLocks.size() <= SMALL_HOLDER_LOCK_COUNT
                        && computeKeyBytes(grantedLocks) + addedBytes <= SMALL_HOLDER_KEY_BYTES);
    }

    void addLock(Access lock) {
        lockCount++;
        keyBytes += lock.getKeyBytes();
    }

    void removeLock(Access lock) {
        lockCount--;
        keyBytes -= lock.getKeyBytes();
    }

    private static long computeKeyBytes(List<Lock> locks) {
        return locks.stream().mapToLong(lock -> lock.access.getKeyBytes()).sum();
    }
}
