package io.blipdb.replication.transaction;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.ChildKeyspaces;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.RowLockMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Chooses the locks of one transaction on foreign key parents. An exclusive read takes a parent lock, which waits for the writers
 * of children. A transaction that writes the parent of its own child defers it, since those writers would wait for it in turn.
 * It takes that lock once it reads a child table without certification, and could miss their rows.
 */
final class ParentLocks {
    private record DeferredParents(int keyspaceId, ChildKeyspaces children, List<Lock> exclusiveLocks) {}

    private final TransactionData data;
    private final CascadeGuard cascadeGuard = new CascadeGuard();

    /** The parents of the child rows that the transaction has written. */
    private final NavigableSet<byte[]> referencedKeys = new TreeSet<>(Arrays::compareUnsigned);

    /** Those that the current statement has added. */
    private final List<byte[]> statementReferences = new ArrayList<>();

    private final Map<Integer, DeferredParents> deferredByKeyspace = new HashMap<>();

    /** The keyspaces of the current execution's uncertified reads. */
    private final Set<Integer> readKeyspaceIds = new HashSet<>();

    ParentLocks(TransactionData data) {
        this.data = data;
    }

    CascadeGuard getCascadeGuard() {
        return cascadeGuard;
    }

    void recordReference(byte[] key) {
        if (referencedKeys.add(key)) {
            statementReferences.add(key);
        }
    }

    void endStatement() {
        cascadeGuard.endStatement(data.getSnapshot());
        statementReferences.clear();
        endExecution();
    }

    /** The next execution must not defer a parent lock for a child that it has yet to write. */
    void discardStatement() {
        statementReferences.forEach(referencedKeys::remove);
        statementReferences.clear();
    }

    /**
     * Returns the lock of the exclusive {@code read} of a possible parent. The lock of a written row was chosen by its write. A
     * replay holds its parent locks already.
     */
    Lock chooseLock(Access read) {
        Lock lock = Lock.of(read);
        if (read.end() == null && data.getTable().hasEarlierWrite(read)) {
            return lock;
        }
        LockPolicy policy = data.getPolicy();
        Lock parentLock = lock.withMode(RowLockMode.PARENT);
        if (!policy.isReplay() && !isDeferred(read, policy.kind())) {
            return parentLock;
        }
        if (!policy.kind().isSingleStatement() && !holdsLock(parentLock)) {
            cascadeGuard.recordParent(lock);
            ChildKeyspaces children = requireNonNull(policy.children());
            deferredByKeyspace
                    .computeIfAbsent(lock.keyspaceId(), id -> new DeferredParents(id, children, new ArrayList<>()))
                    .exclusiveLocks()
                    .add(lock);
        }
        return lock;
    }

    /** Records the {@code locks} of reads that the lock table has no room for, and that therefore exclude no child. */
    void recordImplicitLocks(List<Lock> locks) {
        locks.stream().filter(lock -> lock.mode() == RowLockMode.PARENT).forEach(cascadeGuard::recordParent);
    }

    /** Records a read of {@code key}, or from it on, that no commit is certified against. */
    void recordUncertifiedRead(byte[] key, LockWaitPolicy waitPolicy, IsolationLevel level) {
        if (level == IsolationLevel.READ_COMMITTED) {
            // At REPEATABLE READ the snapshot cannot move past a child that the read has missed.
            cascadeGuard.recordUncertifiedRead();
        }
        if (waitPolicy == LockWaitPolicy.WAIT
                && !referencedKeys.isEmpty()
                && !data.getPolicy().isReplay()
                && Keys.getKeyspaceId(key) >= Keys.FIRST_USER_KEYSPACE_ID) {
            readKeyspaceIds.add(Keys.getKeyspaceId(key));
        }
    }

    /** Returns whether the current execution has to take some of the deferred locks. */
    boolean areRequired() {
        return !readKeyspaceIds.isEmpty()
                && deferredByKeyspace.values().stream().anyMatch(this::hasChildRead);
    }

    /** Omits the parents that only a discarded execution has needed, and which the transaction does not hold. */
    List<Lock> listRequiredLocks() {
        return !areRequired()
                ? List.of()
                : LockSets.coverLocks(deferredByKeyspace.values().stream()
                        .filter(this::hasChildRead)
                        .flatMap(parents -> parents.exclusiveLocks().stream())
                        .filter(this::holdsLock)
                        .map(lock -> lock.withMode(RowLockMode.PARENT))
                        .toList());
    }

    /** Follows the grant of {@link #listRequiredLocks}. */
    void removeRequiredLocks() {
        if (!readKeyspaceIds.isEmpty()) {
            deferredByKeyspace.values().removeIf(this::hasChildRead);
        }
    }

    void endExecution() {
        readKeyspaceIds.clear();
    }

    private boolean isDeferred(Access read, StatementKind kind) {
        byte[] key = referencedKeys.ceiling(read.key());
        boolean isLockingRead = kind == StatementKind.QUERY || kind == StatementKind.LOCKING_WRITE;
        return key != null
                && Arrays.compareUnsigned(key, read.getExclusiveEnd()) < 0
                && (!isLockingRead || data.getTable().hasEarlierWrite(read));
    }

    private boolean holdsLock(Lock lock) {
        return data.getServices()
                .locks()
                .getTable()
                .holdsLock(data.getSettings().getLockOwner(), lock);
    }

    private boolean hasChildRead(DeferredParents parents) {
        return readKeyspaceIds.stream().anyMatch(id -> parents.children().isChild(parents.keyspaceId(), id));
    }
}
