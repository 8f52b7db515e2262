package io.blipdb.replication.lock;

import com.google.common.collect.Iterables;
import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells the table locks of a {@link LockTable} from its row locks. A table lock locks no row, so NOWAIT and SKIP LOCKED wait
 * for its marker instead of taking the rows under it for locked.
 */
record TableLockWaits(LockQueues queues) {
    /** Returns whether {@code holder} waits during a request for table locks, which its statement can repeat. */
    static boolean isWaitingRequester(LockHolder holder) {
        return holder.awaitedLock != null
                && Iterables.any(holder.getLocks(), lock -> LockSets.isTableLock(lock.access));
    }

    /** Returns whether {@code lock} is a table lock, or is queued behind one and so has yet to reach its row. */
    boolean isTableLockOrItsWaiter(Lock lock) {
        return LockSets.isTableLock(lock.access)
                || (!lock.isGranted
                        && queues.hasLock(
                                lock.access, other -> LockSets.isTableLock(other.access) && lock.waitsFor(other)));
    }

    /**
     * Returns the wait-only lock that {@code holder} has to pass before it may try to lock {@code access}, or null. The first
     * lock of a transaction also waits for a deferred table lock; see {@link TableReadLocks}.
     */
    @Nullable
    Access findMarkerWait(LockHolder holder, Access access) {
        if (!queues.mayHaveLockInKeyspace(Keys.RESERVATION_KEYSPACE_ID)) {
            return null;
        }
        RowLockMode mode = RowLockMode.of(access);
        if (queues.mayHaveLock(access) && queues.hasLock(access, lock -> isBlockingTableLock(lock, holder, mode))) {
            return InsertLocks.createWaitOnlyLock(
                    TableReadLocks.createTableMarker(access).key());
        }
        return findDeferralWait(holder, List.of(access));
    }

    /** Returns what the first request of a transaction has to pass if a reader has deferred a table of {@code locks}. */
    @Nullable
    Access findDeferralWait(LockHolder holder, List<Access> locks) {
        if (!holder.grantedLocks.isEmpty() || !queues.mayHaveLockInKeyspace(Keys.RESERVATION_KEYSPACE_ID)) {
            return null;
        }
        return Iterables.find(
                TableReadLocks.listDeferralWaits(locks), wait -> queues.hasLock(wait, lock -> lock.isGranted), null);
    }

    /** A table lock that waits for {@code holder} anyway is not starved by its further locks. */
    private static boolean isBlockingTableLock(Lock lock, LockHolder holder, RowLockMode mode) {
        int keyspaceId = Keys.getKeyspaceId(lock.access.key());
        return LockSets.isTableLock(lock.access)
                && !lock.holder.equals(holder)
                && !lock.mode.isCompatibleWith(mode)
                && (lock.isGranted
                        || holder.grantedLocks.stream()
                                .noneMatch(held ->
                                        Keys.getKeyspaceId(held.access.key()) == keyspaceId && lock.waitsFor(held)));
    }
}
