package io.blipdb.replication.lock;

import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;

/** The mode of the lock that protects an access. */
enum RowLockMode {
    SHARED(AccessKind.SHARED),
    /** Held by guarded deltas, which commute with each other but would fail a concurrent SHARED or EXCLUSIVE holder. */
    INCREMENT(AccessKind.DELTA),
    EXCLUSIVE(AccessKind.EXCLUSIVE);

    private final AccessKind kind;

    RowLockMode(AccessKind kind) {
        this.kind = kind;
    }

    static RowLockMode of(Access access) {
        return switch (access.kind()) {
            case READ, SNAPSHOT_READ, REFERENCE, SHARED -> SHARED;
            case DELTA -> INCREMENT;
            case EXCLUSIVE, WRITE, UNCERTIFIED_WRITE -> EXCLUSIVE;
        };
    }

    AccessKind getKind() {
        return kind;
    }

    boolean isCompatibleWith(RowLockMode other) {
        return this == other && this != EXCLUSIVE;
    }

    boolean includes(RowLockMode other) {
        return this == other || this == EXCLUSIVE;
    }
}
