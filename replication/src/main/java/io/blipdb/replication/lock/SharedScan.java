package io.blipdb.replication.lock;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The candidates that one SKIP LOCKED scan has found for all reads of its turn; see {@link ScanQueues}. Immutable. */
public final class SharedScan {
    private final List<Lock> locks;
    private final List<Object> rows;
    private final Map<Lock, Integer> indexesByLock;
    private final long seqno;
    private final boolean isExhaustive;

    /**
     * @param rows what the leader has offered with each of {@code locks}
     * @param seqno that of the scanned snapshot
     * @param isExhaustive whether the scan has reached the end of its rows
     */
    public SharedScan(List<Lock> locks, List<Object> rows, long seqno, boolean isExhaustive) {
        this.locks = List.copyOf(locks);
        this.rows = List.copyOf(rows);
        this.seqno = seqno;
        this.isExhaustive = isExhaustive;
        indexesByLock = HashMap.newHashMap(locks.size());
        for (int index = 0; index < locks.size(); index++) {
            indexesByLock.put(locks.get(index), index);
        }
    }

    /** Returns the same instance to all reads, so that their requests share it in the log. */
    public List<Lock> getLocks() {
        return locks;
    }

    /** Returns -1 if {@code lock} is no candidate. */
    public int findIndex(Lock lock) {
        return indexesByLock.getOrDefault(lock, -1);
    }

    public Object getRow(int index) {
        return rows.get(index);
    }

    public long getSeqno() {
        return seqno;
    }

    public boolean isExhaustive() {
        return isExhaustive;
    }
}
