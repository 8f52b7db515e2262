package io.blipdb.replication.lock;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import java.util.List;

/** The mode in which a row lock is held. The declaration order is part of the lock messages. */
public enum RowLockMode {
    SHARED,
    /** Held by guarded deltas, which commute with each other but would fail a concurrent SHARED or EXCLUSIVE holder. */
    INCREMENT,
    EXCLUSIVE;

    static final List<RowLockMode> CONSTANTS = List.of(values());

    /** Returns the access of a locking read of {@code key} in this mode. */
    Access createAccess(byte[] key) {
        return Access.ofKey(this == SHARED ? AccessKind.SHARED : AccessKind.EXCLUSIVE, key, ColumnMask.ALL);
    }

    boolean isCompatibleWith(RowLockMode other) {
        return this == other && this != EXCLUSIVE;
    }

    boolean includes(RowLockMode other) {
        return this == other || this == EXCLUSIVE;
    }
}
