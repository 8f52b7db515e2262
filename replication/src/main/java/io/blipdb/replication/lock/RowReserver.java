package io.blipdb.replication.lock;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Locks the rows of a SKIP LOCKED read with one request. Every node sees the same free rows, so the request lists more
 * candidates than it needs: enough to get past those that other nodes have recently been holding.
 */
public final class RowReserver {
    private static final int MIN_SPARE_COUNT = 8;
    private static final int MAX_REQUEST_BYTES = 64 << 10;

    private final LockManager locks;

    /** A decaying maximum of the keys denied per statement. Lost updates are harmless. */
    private final AtomicInteger expectedDeniedCount = new AtomicInteger();

    RowReserver(LockManager locks) {
        this.locks = locks;
    }

    /**
     * Returns when {@code rowCount} candidates are held or none is left to ask for, and otherwise throws {@link
     * RestartStatementException}. Rows that were locked by a commit after {@code sinceSeqno} are not granted.
     */
    public void reserveRows(
            LockOwner owner, Iterator<byte[]> candidates, long rowCount, RowLockMode mode, long sinceSeqno) {
        if (!locks.isServerAvailable()) {
            return;
        }
        int deniedCount = locks.getDeniedCount(owner);
        int expectedCount =
                expectedDeniedCount.updateAndGet(count -> Math.max(deniedCount, count - Math.ceilDiv(count, 64)));
        int spareCount = MIN_SPARE_COUNT + expectedCount + expectedCount / 4;
        int missingCount = (int) Math.min(rowCount, LockOwner.MAX_LOCK_COUNT);
        List<RowKey> keys = new ArrayList<>();
        int requestBytes = 0;
        while (missingCount > 0
                && keys.size() < missingCount + spareCount
                && requestBytes < MAX_REQUEST_BYTES
                && candidates.hasNext()) {
            var key = new RowKey(candidates.next());
            switch (locks.getAvailability(owner, key, mode)) {
                case HELD -> missingCount--;
                case UNAVAILABLE -> {}
                case UNKNOWN -> {
                    keys.add(key);
                    requestBytes += key.bytes().length;
                }
            }
        }
        if (missingCount > 0 && !keys.isEmpty()) {
            locks.requestAvailableKeys(owner, keys, missingCount, mode, sinceSeqno);
        }
    }
}
