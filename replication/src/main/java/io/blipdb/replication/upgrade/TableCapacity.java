package io.blipdb.replication.upgrade;

import com.google.common.primitives.Ints;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The size limits of the lock table. Version 3 counts the queued locks. Version 4 also counts bytes, and all requested locks. */
final class TableCapacity {
    private static final int MAX_LOCK_COUNT = 100_000;
    private static final long MAX_KEY_BYTES = 8 << 20;
    private static final int SMALL_HOLDER_LOCK_COUNT = 100;
    private static final long SMALL_HOLDER_KEY_BYTES = 64 << 10;
    private static final int GUARANTEED_INSERT_COUNT = 1000;

    private long queuedCount;
    private long lockCount;
    private long keyBytes;

    /** {@code delta} is 1 or -1. A lock is not queued while it is requested behind an awaited one. */
    void countLock(LockTarget target, int delta, boolean isQueued) {
        queuedCount += isQueued ? delta : 0;
        lockCount += delta;
        keyBytes += (long) delta * target.getKeyBytes();
    }

    /** Returns whether version 3 has admitted far more than version 4 would. */
    boolean isExceeded() {
        return keyBytes > 2 * MAX_KEY_BYTES;
    }

    boolean hasRoom(Holder holder, List<LockTarget> added, boolean isVersion4) {
        return isVersion4
                ? hasRoomWithin(holder, added, MAX_LOCK_COUNT, MAX_KEY_BYTES)
                : queuedCount + added.size() <= MAX_LOCK_COUNT
                        || holder.grantedLocks.size() + added.size() <= SMALL_HOLDER_LOCK_COUNT;
    }

    /** Returns the locks that a request gets in place of {@code requested}. */
    List<LockTarget> fitRequest(Holder holder, List<LockTarget> requested, boolean isVersion4) {
        boolean omitsInserts = !hasRoomWithin(holder, requested, MAX_LOCK_COUNT / 2, MAX_KEY_BYTES / 2)
                && requested.stream().filter(LockTarget::isInsertLock).count() > GUARANTEED_INSERT_COUNT;
        List<LockTarget> targets = omitsInserts
                ? requested.stream().filter(target -> !target.isInsertLock()).toList()
                : requested;
        return hasRoom(holder, targets, isVersion4) ? targets : coverKeyspaces(targets);
    }

    private boolean hasRoomWithin(Holder holder, List<LockTarget> added, int maxLockCount, long maxKeyBytes) {
        long addedBytes = added.stream().mapToLong(LockTarget::getKeyBytes).sum();
        long excessCount = lockCount + added.size() - maxLockCount;
        long excessBytes = keyBytes + addedBytes - maxKeyBytes;
        if (excessCount <= 0 && excessBytes <= 0) {
            return true;
        }
        return excessCount <= MAX_LOCK_COUNT / 2
                && excessBytes <= MAX_KEY_BYTES / 2
                && holder.grantedLocks.size() + added.size() <= SMALL_HOLDER_LOCK_COUNT
                && computeKeyBytes(holder.grantedLocks) + addedBytes <= SMALL_HOLDER_KEY_BYTES;
    }

    private static long computeKeyBytes(List<QueuedLock> locks) {
        return locks.stream().mapToLong(lock -> lock.target.getKeyBytes()).sum();
    }

    private static List<LockTarget> coverKeyspaces(List<LockTarget> targets) {
        Map<Integer, LockTarget> mergedByKeyspaceId = new LinkedHashMap<>();
        for (LockTarget target : targets) {
            if (!target.isWaitOnly() && target.getMode() != LockMode.REFERENCE) {
                mergedByKeyspaceId.merge(target.getKeyspaceId(), target, TableCapacity::mergeModes);
            }
        }
        return mergedByKeyspaceId.values().stream()
                .map(merged -> LockTarget.create(
                        merged.getMode(),
                        Ints.toByteArray(merged.getKeyspaceId()),
                        Ints.toByteArray(merged.getKeyspaceId() + 1)))
                .toList();
    }

    private static LockTarget mergeModes(LockTarget first, LockTarget second) {
        if (first.getMode() == LockMode.PARENT || second.getMode() == LockMode.PARENT) {
            return LockTarget.create(LockMode.PARENT, first.key(), null);
        }
        LockTarget merged =
                first.kind() == second.kind() ? first : LockTarget.create(LockMode.EXCLUSIVE, first.key(), null);
        return new LockTarget(merged.kind(), first.key(), null, first.mask() | second.mask());
    }
}
