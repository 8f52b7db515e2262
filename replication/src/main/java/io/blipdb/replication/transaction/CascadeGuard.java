package io.blipdb.replication.transaction;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Keys;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.ConflictWindow;
import io.blipdb.replication.lock.Lock;
import java.util.HashSet;
import java.util.Set;

/**
 * A transaction that holds a parent without its parent lock does not exclude the writers of its children, so one can commit
 * after an uncertified read of them. The deletion of such a child reports a conflict, and the replay verifies the reads.
 */
final class CascadeGuard {
    private static final long NO_READ = Long.MAX_VALUE;

    /** The {@link #createParentDeletion} of each such parent. */
    private final Set<Access> parentDeletions = new HashSet<>();

    /** The snapshot of the first statement with an uncertified read after the lock of such a parent. */
    private long readSeqno = NO_READ;

    private boolean hasUncertifiedRead;

    /** Records the exclusive {@code lock} of a possible parent, which does not exclude reference locks. */
    void recordParent(Lock lock) {
        parentDeletions.add(createParentDeletion(lock));
    }

    /** Returns an access that conflicts with the committed reference of each child of the rows of {@code lock}. */
    static Access createParentDeletion(Lock lock) {
        return new Access(AccessKind.WRITE, lock.key(), lock.end(), ColumnMask.EXISTENCE);
    }

    void recordUncertifiedRead() {
        hasUncertifiedRead |= !parentDeletions.isEmpty();
    }

    void endStatement(TransactionSnapshot snapshot) {
        if (hasUncertifiedRead && readSeqno == NO_READ) {
            readSeqno = snapshot.getCurrent().getSeqno();
        }
    }

    /** Throws CONFLICT if both {@code key} and a child of a recorded parent may have been committed since the read. */
    void checkDeletion(byte[] key, ConflictWindow window) {
        if (readSeqno != NO_READ
                && mayHaveConflict(Access.ofKey(AccessKind.READ, key, ColumnMask.EXISTENCE), window, readSeqno)
                && parentDeletions.stream().anyMatch(deletion -> mayHaveConflict(deletion, window, readSeqno))) {
            throw new TransactionException(
                    TransactionException.Reason.CONFLICT,
                    "A child row was committed after a read that followed the update of its parent",
                    Keys.getKeyspaceId(key));
        }
    }

    static boolean mayHaveConflict(Access access, ConflictWindow window, long sinceSeqno) {
        return window.hasConflict(access, sinceSeqno) || !window.coversAccess(access, sinceSeqno);
    }
}
