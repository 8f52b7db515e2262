package io.blipdb.replication.lock;

import io.blipdb.group.VersionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap of the {@link LockTable}. Its decisions are part of the table's rules, so the limits are the same on
 * every node, and fit the smallest supported heap.
 */
public final class LockCapacity {
    /** The insert locks of a statement with more are optional. Before cluster version 6, so are those of any request with more. */
    public static final int MAX_GUARANTEED_INSERT_COUNT = 1000;

    /** About 20 MiB on every node. */
    private static final int MAX_LOCK_COUNT = 100_000;

    public static final int MAX_OPTIONAL_LOCK_COUNT = MAX_LOCK_COUNT / 2;

    /** A flush copies the keys several times. */
    private static final long MAX_KEY_BYTES = 8 << 20;

    public static final long MAX_OPTIONAL_KEY_BYTES = MAX_KEY_BYTES / 2;

    // A transaction within these two limits may use a reserve beyond the table's.
    private static final int SMALL_HOLDER_LOCK_COUNT = 100;
    private static final long SMALL_HOLDER_KEY_BYTES = 64 << 10;

    private static final int RESERVED_LOCK_COUNT = MAX_LOCK_COUNT / 2;
    private static final long RESERVED_KEY_BYTES = MAX_KEY_BYTES / 2;

    // Of the locks that are granted, awaited, or requested behind an awaited one.
    private long lockCount;
    private long keyBytes;

    LockCapacity() {}

    boolean hasRoom(LockHolder holder, List<Lock> addedLocks) {
        return hasRoomWithin(holder, addedLocks, MAX_LOCK_COUNT, MAX_KEY_BYTES);
    }

    /** Like {@link #hasRoom}, for locks that a transaction can omit. They leave half of the table to the others. */
    boolean hasRoomForOptionalLocks(@Nullable LockHolder holder, List<Lock> addedLocks) {
        return hasRoomWithin(holder, addedLocks, MAX_OPTIONAL_LOCK_COUNT, MAX_OPTIONAL_KEY_BYTES);
    }

    /**
     * Returns true only if {@link #hasRoomForOptionalLocks} is true for any holder. It needs no synchronization, since the usage
     * may change anyway before a request is applied.
     */
    boolean hasRoomWithoutReserve(List<Lock> addedLocks) {
        return lockCount + addedLocks.size() <= MAX_OPTIONAL_LOCK_COUNT
                && keyBytes + computeKeyBytes(addedLocks) <= MAX_OPTIONAL_KEY_BYTES;
    }

    /** Like {@link #hasRoomWithoutReserve}, for inserted ranges. Each replaces many locks, so they may fill three quarters. */
    boolean hasRoomForInsertedRanges(List<Lock> ranges) {
        return lockCount + ranges.size() <= (MAX_OPTIONAL_LOCK_COUNT + MAX_LOCK_COUNT) / 2
                && keyBytes + computeKeyBytes(ranges) <= (MAX_OPTIONAL_KEY_BYTES + MAX_KEY_BYTES) / 2;
    }

    /** Returns what the table takes for {@code requestedLocks}. Without room, those are whole keyspaces instead of keys. */
    List<Lock> fitRequest(LockHolder holder, List<Lock> requestedLocks, RuleVersion version) {
        boolean hasRoomForAll = hasRoomForOptionalLocks(holder, requestedLocks);
        List<Lock> locks = version.isAtLeast(VersionRange.VERSION_6)
                ? selectOptionalLocks(requestedLocks, hasRoomForAll)
                : hasRoomForAll ? requestedLocks : omitLargeInsert(requestedLocks);
        return hasRoomForAll || hasRoom(holder, locks)
                ? locks
                : LockSets.coverKeyspaces(omitLocks(
                        locks,
                        lock -> lock.flag() == LockFlag.WAIT_ONLY
                                || lock.flag() == LockFlag.ABSENT
                                || lock.mode() == RowLockMode.REFERENCE));
    }

    void changeUsage(int countChange, long bytesChange) {
        lockCount += countChange;
        keyBytes += bytesChange;
    }

    /** {@code sign} is 1 for a new {@code request}, and -1 for one that has ended. */
    void changeUsage(QueuedRequest request, int sign) {
        changeUsage(
                sign * (request.awaitedLocks.size() + request.remainingLocks.size()),
                sign * (computeKeyBytes(request.awaitedLocks) + computeKeyBytes(request.remainingLocks)));
    }

    private boolean hasRoomWithin(
            @Nullable LockHolder holder, List<Lock> addedLocks, int maxLockCount, long maxKeyBytes) {
        long addedBytes = computeKeyBytes(addedLocks);
        long excessCount = lockCount + addedLocks.size() - maxLockCount;
        long excessBytes = keyBytes + addedBytes - maxKeyBytes;
        return (excessCount <= 0 && excessBytes <= 0)
                || (excessCount <= RESERVED_LOCK_COUNT
                        && excessBytes <= RESERVED_KEY_BYTES
                        && (holder == null ? 0 : holder.getLockCount()) + addedLocks.size() <= SMALL_HOLDER_LOCK_COUNT
                        && (holder == null ? 0 : holder.getKeyBytes()) + addedBytes <= SMALL_HOLDER_KEY_BYTES);
    }

    /** Returns the required {@code locks}, and the first optional ones for which half of the table has room beside them. */
    private List<Lock> selectOptionalLocks(List<Lock> locks, boolean hasRoomForAll) {
        if (!hasOptionalLock(locks)) {
            return locks;
        }
        List<Lock> requiredLocks = omitLocks(locks, lock -> lock.flag().isOptional());
        long freeCount = MAX_OPTIONAL_LOCK_COUNT - lockCount - requiredLocks.size();
        long freeBytes = MAX_OPTIONAL_KEY_BYTES - keyBytes - computeKeyBytes(requiredLocks);
        List<Lock> selectedLocks = new ArrayList<>(locks.size());
        for (Lock lock : locks) {
            if (!lock.flag().isOptional()) {
                selectedLocks.add(lock);
                continue;
            }
            freeCount--;
            freeBytes -= lock.getKeyBytes();
            if (hasRoomForAll || (freeCount >= 0 && freeBytes >= 0)) {
                selectedLocks.add(lock.withFlag(lock.flag().getGrantedFlag()));
            }
        }
        return selectedLocks;
    }

    private static boolean hasOptionalLock(List<Lock> locks) {
        for (int index = 0; index < locks.size(); index++) {
            if (locks.get(index).flag().isOptional()) {
                return true;
            }
        }
        return false;
    }

    private static List<Lock> omitLargeInsert(List<Lock> locks) {
        List<Lock> others = omitLocks(locks, lock -> lock.flag() == LockFlag.INSERTED);
        return locks.size() - others.size() > MAX_GUARANTEED_INSERT_COUNT ? others : locks;
    }

    private static List<Lock> omitLocks(List<Lock> locks, Predicate<Lock> isOmitted) {
        return locks.stream().filter(isOmitted.negate()).toList();
    }

    private static long computeKeyBytes(List<Lock> locks) {
        long totalBytes = 0;
        for (int index = 0; index < locks.size(); index++) {
            totalBytes += locks.get(index).getKeyBytes();
        }
        return totalBytes;
    }
}
