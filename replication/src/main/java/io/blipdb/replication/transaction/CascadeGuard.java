package io.blipdb.replication.transaction;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Keys;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.ConflictWindow;
import java.util.ArrayList;
import java.util.List;

/**
 * The UPDATE of a parent does not exclude the writers of its children, so one can commit after the transaction has read them.
 * A later DELETE of that parent must not cascade to such a child. It reports a conflict, and the replay verifies the reads.
 */
final class CascadeGuard {
    /** The writes from {@code firstWriteIndex} on were made on the snapshot at {@code seqno}. */
    private record WriteSnapshot(int firstWriteIndex, long seqno) {}

    private static final long NO_PARENT = Long.MAX_VALUE;

    private final List<WriteSnapshot> snapshots = new ArrayList<>(0);

    /** The oldest snapshot on which an earlier statement wrote a row that the current one has deleted. */
    private long parentSeqno = NO_PARENT;

    /** Whether a written row had an uncommitted child. This decides for a write that is older than the window. */
    private boolean hadUncommittedChild;

    void recordUncommittedChild() {
        hadUncommittedChild = true;
    }

    void recordWrite(int writeIndex, long snapshotSeqno) {
        while (!snapshots.isEmpty() && snapshots.getLast().firstWriteIndex() >= writeIndex) {
            snapshots.removeLast();
        }
        if (snapshots.isEmpty() || snapshots.getLast().seqno() != snapshotSeqno) {
            snapshots.add(new WriteSnapshot(writeIndex, snapshotSeqno));
        }
    }

    /** Records the deletion of {@code key}, which an earlier statement has written to {@code table}. */
    void recordParentDeletion(byte[] key, TransactionTable table, long snapshotSeqno) {
        int low = 0;
        int high = snapshots.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (table.findWrite(key, snapshots.get(middle).firstWriteIndex()) == null) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        long writeSeqno = snapshots.get(low).seqno();
        if (writeSeqno < snapshotSeqno) {
            parentSeqno = Math.min(parentSeqno, writeSeqno);
        }
    }

    /** Throws CONFLICT if another transaction may have inserted {@code key} since the write of a deleted parent. */
    void checkDeletion(byte[] key, ConflictWindow window) {
        if (parentSeqno == NO_PARENT) {
            return;
        }
        Access read = Access.ofKey(AccessKind.READ, key, ColumnMask.EXISTENCE);
        if (window.hasConflict(read, parentSeqno) || (hadUncommittedChild && !window.coversAccess(read, parentSeqno))) {
            throw new TransactionException(
                    TransactionException.Reason.CONFLICT,
                    "A child row was committed between the update and the deletion of its parent",
                    Keys.getKeyspaceId(key));
        }
    }

    void endStatement() {
        parentSeqno = NO_PARENT;
    }
}
