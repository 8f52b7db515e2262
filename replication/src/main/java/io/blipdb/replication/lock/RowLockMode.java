package io.blipdb.replication.lock;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import org.jspecify.annotations.Nullable;

/** The mode of the lock that protects an access, from the weakest to the strongest. */
enum RowLockMode {
    /** See {@link ReferenceLocks}. Like {@link #PARENT}, it is identified by a column mask without EXISTENCE. */
    REFERENCE(AccessKind.REFERENCE),
    SHARED(AccessKind.SHARED),
    /** Held by guarded deltas, which commute with each other but would fail a concurrent SHARED or EXCLUSIVE holder. */
    INCREMENT(AccessKind.DELTA),
    EXCLUSIVE(AccessKind.EXCLUSIVE),
    /** Like EXCLUSIVE, and it also excludes REFERENCE. An exclusive table lock has this mode too. */
    PARENT(AccessKind.EXCLUSIVE);

    private final AccessKind kind;

    RowLockMode(AccessKind kind) {
        this.kind = kind;
    }

    static RowLockMode of(Access access) {
        return switch (access.kind()) {
            case READ, SNAPSHOT_READ, SHARED -> SHARED;
            case REFERENCE -> access.columnMask() == ~ColumnMask.EXISTENCE ? REFERENCE : SHARED;
            case DELTA -> INCREMENT;
            case EXCLUSIVE ->
                access.columnMask() == ~ColumnMask.EXISTENCE || LockSets.isTableLock(access) ? PARENT : EXCLUSIVE;
            case WRITE, UNCERTIFIED_WRITE -> EXCLUSIVE;
        };
    }

    AccessKind getKind() {
        return kind;
    }

    Access createLock(byte[] key, byte @Nullable [] end) {
        return new Access(kind, key, end, this == REFERENCE || this == PARENT ? ~ColumnMask.EXISTENCE : ColumnMask.ALL);
    }

    boolean isCompatibleWith(RowLockMode other) {
        if (this == PARENT || other == PARENT) {
            return false;
        }
        return this == REFERENCE || other == REFERENCE || (this == other && this != EXCLUSIVE);
    }

    boolean includes(RowLockMode other) {
        return this == other || this == PARENT || other == REFERENCE || (this == EXCLUSIVE && other != PARENT);
    }
}
