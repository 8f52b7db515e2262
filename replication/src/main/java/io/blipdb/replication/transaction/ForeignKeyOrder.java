package io.blipdb.replication.transaction;

import static io.blipdb.replication.transaction.SharedLists.concat;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.blipdb.replication.ChildKeyspaces;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockFlag;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Puts the locks of a request on a foreign key parent before those on its children, which is the order of the children's writers.
 * Key order differs from that if the parent's table was created or copied later.
 */
final class ForeignKeyOrder {
    private final ListMultimap<Integer, Lock> locksByKeyspace;
    private final ChildKeyspaces children;
    private final Set<Integer> visitedKeyspaceIds = new HashSet<>();
    private final List<Lock> sortedLocks = new ArrayList<>();

    private ForeignKeyOrder(List<Lock> locks, ChildKeyspaces children) {
        this.locksByKeyspace = Multimaps.index(locks, Lock::keyspaceId);
        this.children = children;
    }

    /** {@code locks} are in key order, which remains among unrelated keyspaces and those that may refer to each other. */
    static List<Lock> sortLocks(List<Lock> locks, @Nullable ChildKeyspaces children) {
        if (children == null
                || locks.isEmpty()
                || locks.getFirst().keyspaceId() == locks.getLast().keyspaceId()) {
            return locks;
        }
        var order = new ForeignKeyOrder(locks, children);
        order.locksByKeyspace.keySet().forEach(order::addAfterParents);
        return order.sortedLocks;
    }

    /**
     * Omits the references to parents that a single statement locks itself. Those would precede its locks on the parents, and two
     * statements that had referred to two parents would each wait for the other's reference.
     */
    static void omitLockedParents(PendingLocks pending) {
        if (pending.references.isEmpty()) {
            return;
        }
        Set<RowKey> lockedKeys = new HashSet<>();
        for (Lock lock : concat(pending.readKeys, pending.writtenKeys)) {
            if (lock.flag() == LockFlag.NONE) {
                lockedKeys.add(new RowKey(lock.key()));
            }
        }
        pending.references.removeIf(reference -> lockedKeys.contains(new RowKey(reference.key())));
    }

    private void addAfterParents(int keyspaceId) {
        if (visitedKeyspaceIds.add(keyspaceId)) {
            for (int otherId : locksByKeyspace.keySet()) {
                if (!visitedKeyspaceIds.contains(otherId)
                        && children.isChild(otherId, keyspaceId)
                        && !children.isChild(keyspaceId, otherId)) {
                    addAfterParents(otherId);
                }
            }
            sortedLocks.addAll(locksByKeyspace.get(keyspaceId));
        }
    }
}
