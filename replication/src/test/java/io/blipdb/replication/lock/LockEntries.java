package io.blipdb.replication.lock;

import io.blipdb.replication.certification.Access;
import java.util.List;
import java.util.Map;

/** Encodes log entries with lock commands for tests of other packages. */
public final class LockEntries {
    private LockEntries() {}

    /** Returns an entry in which each routed transaction requests its locks. */
    public static byte[] encodeAcquisitions(Map<Long, List<Access>> locksByTransactionId, int requestId) {
        return LockEntryFormat.encodeEntry(locksByTransactionId.entrySet().stream()
                .<LockCommand>map(locks -> new LockCommand.Acquire(
                        locks.getKey(),
                        requestId,
                        new OwnerIdentity(locks.getKey(), 1),
                        false,
                        locks.getValue().stream().map(Lock::of).toList()))
                .toList());
    }
}
