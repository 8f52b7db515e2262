package io.blipdb.replication.certification;

import io.blipdb.replication.ColumnMask;
import java.util.List;

/** How a transaction used a key or range. The declaration order is part of the writeset format. */
public enum AccessKind {
    /** A certified plain read. It fails only its own transaction, so it does not enter the window. */
    READ,
    REFERENCE,
    SHARED,
    EXCLUSIVE,
    WRITE,
    DELTA,
    /** A write that conflicts with nothing. */
    UNCERTIFIED_WRITE,
    /**
     * A plain read at REPEATABLE READ, or a read that lasts for its statement at READ COMMITTED. It only restricts moving
     * the snapshot, and is never broadcast.
     */
    SNAPSHOT_READ;

    static final List<AccessKind> CONSTANTS = List.of(values());

    /** Returns whether the access depends only on the columns of its mask. */
    public boolean isColumnRead() {
        return this == READ || this == REFERENCE || this == SNAPSHOT_READ;
    }

    public boolean isCertifiedWrite() {
        return this == WRITE || this == DELTA;
    }

    /** Returns whether the access must wait for the holder of a conflicting lock, whom its commit would fail. */
    public boolean needsLock() {
        return this == SHARED || this == EXCLUSIVE || isCertifiedWrite();
    }

    boolean entersWindow() {
        return this != READ && this != UNCERTIFIED_WRITE;
    }

    /** The conflict rule: whether this access fails after a concurrent access to the same key has committed. */
    public boolean conflictsAfter(long columnMask, AccessKind committedKind, long committedMask) {
        boolean columnsOverlap = (columnMask & committedMask) != 0;
        if (committedKind == REFERENCE) {
            return isCertifiedWrite() && columnsOverlap;
        }
        return switch (this) {
            case READ, REFERENCE, SNAPSHOT_READ -> committedKind.isCertifiedWrite() && columnsOverlap;
            case SHARED -> committedKind != SHARED;
            // A write carries the whole row, so it would undo a concurrent change of any column.
            case EXCLUSIVE, WRITE -> true;
            case DELTA -> committedKind == WRITE ? (committedMask & ColumnMask.EXISTENCE) != 0 : committedKind != DELTA;
            case UNCERTIFIED_WRITE -> false;
        };
    }
}
