package io.blipdb.replication.transaction;

import io.blipdb.replication.ChildKeyspaces;
import io.blipdb.replication.Keys;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.RowLockMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A transaction that writes the parent of its own child does not wait for the writers of other children, who would wait for
 * it in turn. It takes that parent lock once it reads a child table without certification, and could miss their rows.
 */
final class DeferredParentLocks {
    private record Parents(int keyspaceId, ChildKeyspaces children, List<Lock> exclusiveLocks) {}

    private final Map<Integer, Parents> parentsByKeyspace = new HashMap<>();

    /** The keyspaces of the current execution's uncertified reads. */
    private final Set<Integer> readKeyspaceIds = new HashSet<>();

    /** Records the exclusive {@code lock} of a possible parent, which claims no parent lock. */
    void addParent(Lock lock, ChildKeyspaces children) {
        parentsByKeyspace
                .computeIfAbsent(lock.keyspaceId(), id -> new Parents(id, children, new ArrayList<>()))
                .exclusiveLocks()
                .add(lock);
    }

    void recordRead(byte[] key) {
        if (Keys.getKeyspaceId(key) >= Keys.FIRST_USER_KEYSPACE_ID) {
            readKeyspaceIds.add(Keys.getKeyspaceId(key));
        }
    }

    /** Returns whether the current execution has to take some of the locks. */
    boolean areRequired() {
        return !readKeyspaceIds.isEmpty() && parentsByKeyspace.values().stream().anyMatch(this::hasChildRead);
    }

    /** Omits the parents that only a discarded execution has claimed, for which {@code isHeld} is false. */
    List<Lock> listRequiredLocks(Predicate<Lock> isHeld) {
        return !areRequired()
                ? List.of()
                : LockSets.coverLocks(parentsByKeyspace.values().stream()
                        .filter(this::hasChildRead)
                        .flatMap(parents -> parents.exclusiveLocks().stream())
                        .filter(isHeld)
                        .map(lock -> lock.withMode(RowLockMode.PARENT))
                        .toList());
    }

    void recordConfirmation() {
        parentsByKeyspace.values().removeIf(this::hasChildRead);
    }

    void endExecution() {
        readKeyspaceIds.clear();
    }

    private boolean hasChildRead(Parents parents) {
        return readKeyspaceIds.stream().anyMatch(id -> parents.children().isChild(parents.keyspaceId(), id));
    }
}
