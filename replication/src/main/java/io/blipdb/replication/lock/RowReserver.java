package io.blipdb.replication.lock;

import io.blipdb.replication.RowKey;
import io.blipdb.replication.RowReservation;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.CompletionBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Locks the rows of a SKIP LOCKED read with one request. Every node sees the same free rows, so the request lists more
 * candidates than it needs: enough to get past those that other nodes have recently been holding.
 */
public final class RowReserver {
    private static final int MIN_SPARE_COUNT = 8;
    private static final int MAX_REQUEST_BYTES = 64 << 10;

    /** Bounds the locked rows that the concurrent reads of one node pass over. */
    private static final int MAX_SKIPPED_ROW_COUNT = 4096;

    private static final int MIN_PERMIT_COUNT = 4;

    /** Reads that pass over fewer rows need no permit. */
    private static final int MIN_LIMITED_DENIED_COUNT = 16;

    private final LockManager locks;
    private final AppliedState appliedState;

    /** A decaying maximum of the keys denied per statement. */
    private final AtomicInteger expectedDeniedCount = new AtomicInteger();

    RowReserver(LockManager locks, AppliedState appliedState) {
        this.locks = locks;
        this.appliedState = appliedState;
    }

    /** Precedes the first reservation of a statement, which it may restart. See {@link ReservationPermits}. */
    public void acquirePermit(LockOwner owner) {
        int deniedCount = expectedDeniedCount.get();
        if (deniedCount >= MIN_LIMITED_DENIED_COUNT) {
            locks.acquirePermit(owner, Math.max(MIN_PERMIT_COUNT, MAX_SKIPPED_ROW_COUNT / deniedCount));
        }
    }

    /** Starts to reserve {@code rowCount} rows that no commit after {@code sinceSeqno} has locked. */
    public RowReservation beginReservation(LockOwner owner, long rowCount, RowLockMode mode, long sinceSeqno) {
        int deniedCount = locks.getDeniedCount(owner);
        expectedDeniedCount.updateAndGet(count -> Math.max(deniedCount, count - Math.ceilDiv(count, 64)));
        int missingCount = locks.isServerAvailable() ? (int) Math.min(rowCount, LockOwner.MAX_LOCK_COUNT) : 0;
        return new Reservation(owner, missingCount, mode, sinceSeqno);
    }

    private final class Reservation implements RowReservation {
        private final LockOwner owner;
        private final RowLockMode mode;
        private final long sinceSeqno;
        private final int spareCount = MIN_SPARE_COUNT + expectedDeniedCount.get() * 5 / 4;
        private final List<RowKey> keys = new ArrayList<>();
        private int missingCount;
        private int requestBytes;

        Reservation(LockOwner owner, int missingCount, RowLockMode mode, long sinceSeqno) {
            this.owner = owner;
            this.missingCount = missingCount;
            this.mode = mode;
            this.sinceSeqno = sinceSeqno;
        }

        @Override
        public boolean offerKey(byte[] key) {
            if (!appliedState.getWindow().hasConflict(mode.createAccess(key), sinceSeqno)) {
                var rowKey = new RowKey(key);
                switch (locks.getAvailability(owner, rowKey, mode)) {
                    case HELD -> missingCount--;
                    case UNAVAILABLE -> {}
                    case UNKNOWN -> {
                        keys.add(rowKey);
                        requestBytes += key.length;
                    }
                }
            }
            return missingCount > 0 && keys.size() < missingCount + spareCount && requestBytes < MAX_REQUEST_BYTES;
        }

        @Override
        public void complete() {
            if (missingCount > 0 && !keys.isEmpty()) {
                locks.requestAvailableKeys(owner, keys, missingCount, mode, sinceSeqno);
            }
            try (var completions = new CompletionBatch()) {
                locks.releasePermit(owner, completions);
            }
        }
    }
}
