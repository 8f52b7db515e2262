package io.blipdb.replication.lock;

import io.blipdb.replication.certification.Access;
import java.util.List;
import java.util.Map;

/** Encodes log entries with lock commands for tests of other packages. */
public final class LockEntries {
    private LockEntries() {}

    /** Returns an entry in which each routed transaction requests one lock. */
    public static byte[] encodeAcquisitions(Map<Long, Access> lockByTransactionId) {
        return LockEntryFormat.encodeEntry(lockByTransactionId.entrySet().stream()
                .<LockCommand>map(lock -> new LockCommand.Acquire(
                        lock.getKey(),
                        1,
                        new OwnerIdentity(lock.getKey(), 1),
                        false,
                        List.of(Lock.of(lock.getValue()))))
                .toList());
    }
}
