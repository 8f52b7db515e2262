package io.blipdb.replication.transaction;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.blipdb.replication.ChildKeyspaces;
import io.blipdb.replication.lock.Lock;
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
