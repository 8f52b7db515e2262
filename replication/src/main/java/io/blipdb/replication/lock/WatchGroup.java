package io.blipdb.replication.lock;

import io.blipdb.replication.RowKey;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Requests whose awaited locks are of one kind and contain a common key, so that one granted lock can block all of them. Only the
 * first in queue order, the leader, watches a blocker. While its next blocker blocks the followers too, they are not checked.
 */
final class WatchGroup {
    record Id(RowKey commonKey, Lock.Resource resource, RowLockMode mode, LockFlag flag) {
        /** {@code granted} overlaps {@code awaited}. */
        static Id of(Lock awaited, Lock granted) {
            byte[] key = Arrays.compareUnsigned(awaited.key(), granted.key()) > 0 ? awaited.key() : granted.key();
            return new Id(new RowKey(key), awaited.resource(), awaited.mode(), awaited.flag());
        }
    }

    final Id id;
    final NavigableSet<QueuedRequest> followers = new TreeSet<>(QueuedRequest.QUEUE_ORDER);

    private final Lock sampleLock;

    /** {@code sampleLock} is the awaited lock of a member, and awaits no escrow. */
    WatchGroup(Id id, Lock sampleLock) {
        this.id = id;
        this.sampleLock = sampleLock;
    }

    boolean conflictsWith(Lock granted) {
        return granted.mayConflictWith(sampleLock)
                && granted.containsKey(id.commonKey().bytes());
    }
}
