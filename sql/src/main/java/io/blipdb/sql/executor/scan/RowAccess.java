package io.blipdb.sql.executor.scan;

import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;

/**
 * How the rows of one table are read.
 *
 * @param keySlot receives the row's primary key, unless it is {@link #NO_SLOT}
 * @param valueSlot receives the stored row, or null if only its start was read, unless it is {@link #NO_SLOT}
 * @param isSemiConsistent whether a scan of the primary key at READ COMMITTED ignores uncommitted inserts, as that of an
 *     UPDATE does in InnoDB
 */
public record RowAccess(
        LockMode lockMode, LockWaitPolicy waitPolicy, int keySlot, int valueSlot, boolean isSemiConsistent) {
    public static final int NO_SLOT = -1;
    public static final RowAccess PLAIN = new RowAccess(LockMode.PLAIN, LockWaitPolicy.WAIT, NO_SLOT, NO_SLOT, false);

    public boolean isLocking() {
        return lockMode == LockMode.SHARED || lockMode == LockMode.EXCLUSIVE;
    }
}
