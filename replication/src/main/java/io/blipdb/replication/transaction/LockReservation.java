package io.blipdb.replication.transaction;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.RowReservation;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.ContentionTracker;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockManager.Availability;
import io.blipdb.replication.lock.LockSets;
import java.util.ArrayList;
import java.util.List;

/**
 * Locks the rows of a SKIP LOCKED read with one request. Every node sees the same free rows, so the request lists more
 * candidates than it needs: enough to get past those that the requests in flight will take.
 */
final class LockReservation implements RowReservation {
    private static final int MIN_SPARE_COUNT = 8;
    private static final int MAX_REQUEST_BYTES = 256 << 10;

    private final TransactionLocks locks;
    private final AccessKind kind;
    private final int spareCount;
    private final List<Lock> candidates = new ArrayList<>();
    private int missingCount;
    private int requestBytes;

    LockReservation(TransactionLocks locks, ContentionTracker contention, long rowCount, AccessKind kind) {
        this.locks = locks;
        this.kind = kind;
        this.spareCount = MIN_SPARE_COUNT + contention.getExpectedDeniedCount() * 2;
        this.missingCount = (int) Math.min(rowCount, Integer.MAX_VALUE / 2);
    }

    @Override
    public boolean offerKey(byte[] key) {
        Lock lock = locks.chooseReadLock(Access.ofKey(kind, key, ColumnMask.ALL));
        Availability availability = locks.getAvailability(lock);
        // If an earlier candidate is granted, a row that was kept meanwhile would be hidden from other readers.
        if (availability == Availability.HELD && !candidates.isEmpty() && locks.tryReleaseSkippingLock(lock)) {
            availability = Availability.UNKNOWN;
        }
        switch (availability) {
            case HELD -> missingCount--;
            case UNAVAILABLE -> {}
            case UNKNOWN -> {
                candidates.add(lock);
                requestBytes += key.length;
            }
        }
        return missingCount > 0
                && candidates.size() < Math.min(missingCount + spareCount, LockSets.MAX_LOCK_COUNT)
                && requestBytes < MAX_REQUEST_BYTES;
    }

    @Override
    public void complete() {
        if (missingCount > 0 && !candidates.isEmpty()) {
            throw locks.requestAvailableKeys(candidates, missingCount);
        }
    }
}
