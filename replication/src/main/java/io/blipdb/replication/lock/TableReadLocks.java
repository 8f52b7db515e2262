package io.blipdb.replication.lock;

import com.google.common.primitives.Bytes;
import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import java.util.List;

/**
 * Classifies the locks of a statement that waits for {@code LOCK TABLES ... READ} or the global read lock.
 * {@link LockTable} defers its granted table locks to break a cycle, since no client has been told of them.
 */
final class TableReadLocks {
    private TableReadLocks() {}

    static boolean isTableReadLock(Lock lock) {
        return LockSets.isTableLock(lock.access) && lock.mode == RowLockMode.SHARED;
    }

    /** Returns whether {@code holder} awaits a table read lock, and has only such locks and their markers. */
    static boolean isWaitingReader(LockHolder holder) {
        return holder.awaitedLock != null
                && isTableReadLock(holder.awaitedLock)
                && holder.grantedLocks.stream()
                        .allMatch(lock -> isTableReadLock(lock)
                                || Keys.getKeyspaceId(lock.access.key()) == Keys.RESERVATION_KEYSPACE_ID);
    }

    static Access createTableMarker(Access access) {
        return ReservationLocks.createTableMarker(Keys.getKeyspaceId(access.key()));
    }

    /**
     * Returns the lock that replaces a deferred table lock on the keyspace of {@code access}. Only a transaction's first
     * request waits for it, so the transactions that hold locks can finish, and new ones cannot starve the reader.
     */
    static Access createDeferralMarker(Access access) {
        byte[] tableMarkerKey = createTableMarker(access).key();
        return RowLockMode.INCREMENT.createLock(Bytes.concat(tableMarkerKey, new byte[1]), null);
    }

    /** Returns the wait-only locks on the deferral markers that the first request of a transaction may conflict with. */
    static List<Access> listDeferralWaits(List<Access> locks) {
        return locks.stream()
                .filter(lock -> !LockSets.isTableLock(lock)
                        && !RowLockMode.of(lock).isCompatibleWith(RowLockMode.SHARED)
                        && Keys.getKeyspaceId(lock.key()) >= Keys.FIRST_USER_KEYSPACE_ID)
                .map(lock -> InsertLocks.createWaitOnlyLock(
                        createDeferralMarker(lock).key()))
                .toList();
    }
}
