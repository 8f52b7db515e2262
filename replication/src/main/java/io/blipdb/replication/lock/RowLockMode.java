package io.blipdb.replication.lock;

import io.blipdb.replication.certification.AccessKind;

/**
 * The mode of a {@link Lock}, from the weakest to the strongest. The declaration order is part of the log's format. Two
 * transactions can hold overlapping locks where the matrix has a 1.
 */
public enum RowLockMode {
    // The bits, from the left: REFERENCE, SHARED, INCREMENT, EXCLUSIVE, PARENT.

    /** Held on a foreign key parent by the writer of a child row. */
    REFERENCE(0b11110, AccessKind.REFERENCE),
    SHARED(0b11000, AccessKind.SHARED),
    /** Held by guarded deltas, which commute with each other. */
    INCREMENT(0b10100, AccessKind.DELTA),
    EXCLUSIVE(0b10000, AccessKind.EXCLUSIVE),
    /** Also excludes the writers of children. An exclusive table lock has this mode. */
    PARENT(0b00000, AccessKind.EXCLUSIVE);

    private static final int LEFTMOST_BIT = 0b10000;

    private final int compatibleModes;
    private final AccessKind kind;

    RowLockMode(int compatibleModes, AccessKind kind) {
        this.compatibleModes = compatibleModes;
        this.kind = kind;
    }

    /** Returns the mode that keeps an access of {@code kind} from failing certification. */
    public static RowLockMode of(AccessKind kind) {
        return switch (kind) {
            case READ, SNAPSHOT_READ, SHARED, REFERENCE -> SHARED;
            case DELTA -> INCREMENT;
            case EXCLUSIVE, WRITE, UNCERTIFIED_WRITE -> EXCLUSIVE;
        };
    }

    AccessKind getKind() {
        return kind;
    }

    boolean isCompatibleWith(RowLockMode other) {
        return (compatibleModes & (LEFTMOST_BIT >> other.ordinal())) != 0;
    }

    /** Returns whether this mode excludes all that {@code other} does. */
    boolean includes(RowLockMode other) {
        return (compatibleModes & ~other.compatibleModes) == 0;
    }
}
