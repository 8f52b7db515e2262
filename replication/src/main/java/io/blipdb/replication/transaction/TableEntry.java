package io.blipdb.replication.transaction;

import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import org.jspecify.annotations.Nullable;

/** The state of one key or range in a {@link TransactionTable}, which contains it while it has an access or a write. */
final class TableEntry {
    static final int NO_ACCESS = -1;

    final byte[] key;

    /** The exclusive end of a range, or null for a key. */
    final byte @Nullable [] end;

    final int hash;

    @Nullable
    TableEntry nextInBucket;

    /** The head of the chain of this entry's accesses in the table's sequence. */
    int lastAccessIndex = NO_ACCESS;

    /** The latest write of a key. */
    @Nullable
    Write write;

    /** The snapshot's value, if a recorded lock keeps the snapshot from moving past a change of it; otherwise null. */
    byte @Nullable [] row;

    /** The latest request that includes the lock of a read of this entry, and whether that lock is exclusive. */
    PendingLocks.@Nullable Request lockRequest;

    boolean isLockExclusive;

    /** The latest request that includes the lock of a foreign key check of this entry. */
    PendingLocks.@Nullable Request parentRequest;

    /** Whether the earliest write of the key that is not undone has inserted it. */
    boolean isInserted;

    TableEntry(byte[] key, byte @Nullable [] end, int hash) {
        this.key = key;
        this.end = end;
        this.hash = hash;
    }

    boolean isEmpty() {
        return lastAccessIndex == NO_ACCESS && write == null;
    }

    Access createAccess(AccessKind kind, long columnMask) {
        return new Access(kind, key, end, columnMask);
    }

    /** Returns the request whose lock on this entry is strong enough for an access of {@code kind}, or null. */
    PendingLocks.@Nullable Request findLockRequest(AccessKind kind) {
        return isLockExclusive || kind == AccessKind.SHARED ? lockRequest : null;
    }
}
