package io.blipdb.replication.transaction;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.RowReservation;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockManager.Availability;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.RowLockMode;
import io.blipdb.replication.lock.ScanQueues.Turn;
import io.blipdb.replication.lock.SharedScan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Locks the rows of a SKIP LOCKED read with one request. Every node sees the same free rows, so the request lists more
 * candidates than it needs: enough to get past those that the requests in flight will take.
 */
final class LockReservation implements RowReservation {
    private static final int MAX_REQUEST_BYTES = 256 << 10;

    private final StatementLocks statement;
    private final ImmediateLocks locks;
    private final ScanTurns turns;
    private final AccessKind kind;
    private final int rowCount;
    private final List<Lock> candidates = new ArrayList<>();
    private final List<Object> candidateRows = new ArrayList<>();
    private ScanTurns.@Nullable QueryKey query;
    private ScanTurns.@Nullable Grant grant;
    private @Nullable Turn turn;

    /** The seqno of the snapshot that is scanned for all reads of the turn, or null if the scan serves only this one. */
    private @Nullable Long sharedSeqno;

    private int spareCount;
    private int missingCount;
    private int skippedCount;
    private int requestBytes;
    private boolean hasBegunScan;
    private boolean needsMoreRows = true;

    LockReservation(StatementLocks statement, ScanTurns turns, long rowCount, AccessKind kind) {
        this.statement = statement;
        this.locks = statement.getImmediateLocks();
        this.turns = turns;
        this.kind = kind;
        this.rowCount = (int) Math.min(rowCount, Integer.MAX_VALUE / 2);
        spareCount = turns.getSpareCount();
        missingCount = this.rowCount;
    }

    @Override
    public @Nullable List<Object> shareScan(Object sharedQuery, int keyspaceId) {
        query = turns.createKey(sharedQuery, keyspaceId, kind);
        grant = turns.findGrant(query);
        return grant == null ? null : grant.rows();
    }

    @Override
    public void beginScan(byte[] startKey) {
        // The rows of an earlier scan or point read were chosen without a turn.
        if (hasBegunScan || missingCount == 0 || missingCount < rowCount || !candidates.isEmpty()) {
            return;
        }
        hasBegunScan = true;
        turn = turns.beginScan(startKey, query, rowCount);
        if (turn != null) {
            spareCount = Math.max(spareCount, turn.getSpareCount());
            if (turns.leadsSharedScan(query)) {
                sharedSeqno = locks.examineLatestSnapshot();
                missingCount = turn.getRowCount();
            }
        }
    }

    @Override
    public boolean isSkipped(byte[] key) {
        boolean isSkipped = getAvailability(Lock.ofKey(key, RowLockMode.of(kind))) == Availability.UNAVAILABLE;
        skippedCount += isSkipped ? 1 : 0;
        return isSkipped;
    }

    @Override
    public boolean skipsAllRows(int keyspaceId) {
        return turns.isMoveWithoutRows(keyspaceId);
    }

    @Override
    public boolean offerRow(byte[] key, Object row) {
        Lock lock = statement.chooseReadLock(Access.ofKey(kind, key, ColumnMask.ALL));
        Availability availability = getAvailability(lock);
        // If an earlier candidate is granted, a row that was kept meanwhile would be hidden from other readers.
        if (availability == Availability.HELD && !candidates.isEmpty() && locks.tryReleaseSkippingLock(lock)) {
            availability = Availability.UNKNOWN;
        }
        switch (availability) {
            case HELD -> missingCount--;
            case UNAVAILABLE -> {}
            case UNKNOWN -> {
                candidates.add(lock);
                candidateRows.add(row);
                requestBytes += key.length;
            }
        }
        needsMoreRows = missingCount > 0
                && candidates.size() < Math.min(missingCount + spareCount, LockSets.MAX_LOCK_COUNT)
                && requestBytes < MAX_REQUEST_BYTES;
        return needsMoreRows;
    }

    @Override
    public void stopSharing() {
        query = null;
        if (sharedSeqno != null) {
            sharedSeqno = null;
            missingCount = rowCount;
        }
    }

    @Override
    public void complete() {
        if (grant != null) {
            if (!grant.isExhaustive()) {
                throw turns.restartWithoutGrant();
            }
        } else if (turn != null && sharedSeqno != null) {
            var scan = new SharedScan(candidates, candidateRows, sharedSeqno, needsMoreRows);
            throw turns.shareScan(turn, scan, rowCount, skippedCount);
        } else if (missingCount > 0 && !candidates.isEmpty()) {
            throw turns.requestOwnRows(turn, candidates, missingCount, skippedCount);
        } else if (turn != null) {
            turn.abandonScan();
        }
    }

    @Override
    public void close() {
        turns.recordSkippedRows(skippedCount);
        if (turn != null) {
            turn.suspendScan();
        }
    }

    /** A shared scan must not skip what only its leader's statement has seen locked or changed. */
    private Availability getAvailability(Lock lock) {
        if (sharedSeqno == null) {
            return locks.getAvailability(lock);
        }
        return turns.isUnavailable(lock, sharedSeqno) ? Availability.UNAVAILABLE : Availability.UNKNOWN;
    }
}
