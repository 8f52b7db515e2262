package io.blipdb.replication.lock;

import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;

/**
 * The update locks of plain reads that lock nothing in InnoDB. Such a lock is exclusive, but covers no other lock, and ends when
 * its holder waits or a request that cannot wait needs its key. Its empty column mask identifies it.
 */
public final class PreemptibleLocks {
    private PreemptibleLocks() {}

    public static Access createLock(byte[] key) {
        return Access.ofKey(AccessKind.EXCLUSIVE, key, 0);
    }

    public static boolean isPreemptible(Access lock) {
        return lock.kind() == AccessKind.EXCLUSIVE && lock.end() == null && lock.columnMask() == 0;
    }
}
