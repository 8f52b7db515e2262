package io.blipdb.replication.transaction;

import io.blipdb.replication.ChildKeyspaces;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.ReferenceLocks;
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
    private record Parents(int keyspaceId, ChildKeyspaces children, List<Access> exclusiveLocks) {}

    private final Map<Integer, Parents> parentsByKeyspace = new HashMap<>();

    /** The keyspaces of the current execution's uncertified reads. */
    private final Set<Integer> readKeyspaceIds = new HashSet<>();

    /** Records the exclusive {@code read} of a possible parent, which claims no parent lock. */
    void addParent(Access read, ChildKeyspaces children) {
        parentsByKeyspace
                .computeIfAbsent(Keys.getKeyspaceId(read.key()), id -> new Parents(id, children, new ArrayList<>()))
                .exclusiveLocks()
                .add(new Access(AccessKind.EXCLUSIVE, read.key(), read.end(), ColumnMask.ALL));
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
    List<Access> listRequiredLocks(Predicate<Access> isHeld) {
        return !areRequired()
                ? List.of()
                : LockSets.coverAccesses(parentsByKeyspace.values().stream()
                        .filter(this::hasChildRead)
                        .flatMap(parents -> parents.exclusiveLocks().stream())
                        .filter(isHeld)
                        .map(ReferenceLocks::createParentLock)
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
