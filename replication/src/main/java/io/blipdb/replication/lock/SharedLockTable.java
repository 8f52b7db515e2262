package io.blipdb.replication.lock;

import io.blipdb.group.VersionRange;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.GuardedDelta;
import io.blipdb.replication.certification.Writeset;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Shares the {@link LockTable} between one writer at a time and the threads of transactions. Those read optimistically,
 * because the writer is the apply thread, for which every commit and read waits, and a reader can be preempted.
 */
final class SharedLockTable {
    private static final int MAX_OPTIMISTIC_READ_COUNT = 256;

    private final StampedLock guard = new StampedLock();
    private final LockPrefetcher prefetcher = new LockPrefetcher();
    private volatile LockTable table;

    SharedLockTable(LockTable table) {
        this.table = table;
    }

    /** Returns false only if no lock overlaps {@code lock}, apart from one that the writer is adding. It never waits. */
    boolean mayHaveLock(Lock lock) {
        return table.getRules().mayHaveLock(lock);
    }

    /** Like {@link #mayHaveLock}, for any escrow. */
    boolean mayHaveEscrow() {
        return !table.getRules().granted().getEscrows().isEmpty();
    }

    /** Returns true only if there is a holder, or one that the writer is removing. It never waits. */
    boolean appearsInUse() {
        return !table.isEmpty();
    }

    /** See {@link HolderRegistry#mayHaveHolder}. It neither waits nor blocks the writer. */
    boolean mayHaveHolder(Predicate<LockHolder> predicate) {
        return table.getRules().holders().mayHaveHolder(predicate);
    }

    /** See {@link LockCapacity#hasRoomWithoutReserve}. It never waits. */
    boolean hasRoomWithoutReserve(List<Lock> addedLocks) {
        return table.hasRoomWithoutReserve(addedLocks);
    }

    /** Returns null if the transaction is no holder. Only the writer may call it. */
    @Nullable
    HolderSnapshot createHolderSnapshot(long transactionId) {
        LockHolder holder = table.findHolder(transactionId);
        return holder == null ? null : holder.createSnapshot();
    }

    /** {@code query} changes nothing and terminates in any state of the table. */
    boolean readOptimistically(Predicate<LockTable> query) {
        for (int readCount = 0; readCount < MAX_OPTIMISTIC_READ_COUNT; readCount++) {
            long stamp = guard.tryOptimisticRead();
            try {
                boolean result = stamp != 0 && query.test(table);
                if (guard.validate(stamp)) {
                    return result;
                }
            } catch (RuntimeException failure) {
                if (guard.validate(stamp)) {
                    throw failure;
                }
            }
            Thread.onSpinWait();
        }
        return readTable(query::test);
    }

    /** Runs {@code query}, which may be long, and blocks the writer meanwhile. */
    <T> T readTable(Function<LockTable, T> query) {
        long stamp = guard.readLock();
        try {
            return query.apply(table);
        } finally {
            guard.unlockRead(stamp);
        }
    }

    /** Returns an access for which {@code writeset} must be rejected. Only the writer may call it. */
    @Nullable
    Access findLockedAccess(Writeset writeset) {
        if (table.isEmpty()) {
            return null;
        }
        LockRules rules = table.getRules();
        LockHolder committer = table.findHolder(writeset.transactionId());
        if (committer != null && committer.isRevoked) {
            return writeset.accesses().getFirst();
        }
        for (GuardedDelta delta : writeset.deltas()) {
            // A delta without a reservation has not been checked against those of others.
            if (rules.granted().getEscrows().hasReservations(delta.key())
                    && (committer == null
                            || !committer.hasKeyLock(
                                    Lock.ofKey(delta.key(), RowLockMode.INCREMENT), lock -> lock.escrow() != null))) {
                return Access.ofKey(AccessKind.DELTA, delta.key(), 0);
            }
        }
        int slot = committer == null ? 0 : committer.slot;
        Predicate<Access> isLocked =
                access -> mayBeLocked(rules, slot, access) && isLocked(writeset.transactionId(), access);
        return writeset.findAccess(
                rules.version().isAtLeast(VersionRange.VERSION_6)
                        ? span -> mayHaveLockedAccess(writeset.transactionId(), span)
                        : isLocked,
                isLocked);
    }

    /** Returns false only if {@link #isLocked} is false for every access of the kind of {@code span} within it. */
    private boolean mayHaveLockedAccess(long transactionId, Access span) {
        boolean isReference = span.kind() == AccessKind.REFERENCE;
        if (!isReference && !span.kind().needsLock()) {
            return false;
        }
        Lock lock = Lock.ofRange(
                        span.key(), span.end(), isReference ? RowLockMode.REFERENCE : RowLockMode.of(span.kind()))
                .withFlag(span.kind() == AccessKind.WRITE ? LockFlag.INSERTED : LockFlag.NONE);
        prepareSearch(lock);
        return table.getRules().hasConflictingHolder(transactionId, lock);
    }

    private void prepareSearch(Lock lock) {
        if (table.getRules().granted().needsPreparation(lock)) {
            changeTable(current -> current.getRules().granted().prepareSearch(lock));
        }
    }

    private static boolean mayBeLocked(LockRules rules, int committerSlot, Access access) {
        if (access.end() != null) {
            return access.kind().needsLock();
        }
        return (access.kind().needsLock() || access.kind() == AccessKind.REFERENCE)
                && rules.granted().mayHaveLock(access.key(), committerSlot);
    }

    /** Returns whether a commit of {@code access} would fail the holder of a lock. */
    private boolean isLocked(long transactionId, Access access) {
        LockRules rules = table.getRules();
        if (access.kind() == AccessKind.REFERENCE) {
            return rules.hasConflictingHolder(transactionId, Lock.ofKey(access.key(), RowLockMode.REFERENCE));
        }
        Lock lock = Lock.ofRange(access.key(), access.end(), RowLockMode.of(access.kind()));
        prepareSearch(lock);
        // A lock of the committer has passed the conflicting ones; see QueuedRequest.waitsForGrant.
        boolean mayInsert = access.kind() == AccessKind.WRITE && access.end() == null;
        return rules.hasConflictingHolder(transactionId, mayInsert ? Lock.ofInsert(access.key()) : lock)
                && !rules.isHeld(transactionId, lock);
    }

    /** Only the writer may call it. */
    void prefetchCommits(List<Writeset> writesets) {
        if (!table.isEmpty()) {
            prefetcher.prefetchCommits(table.getRules(), writesets);
        }
    }

    void applyCommands(List<LockCommand> commands, int memberId, long seqno, BiPredicate<Access, Long> changedSince) {
        prefetcher.prefetchRequests(table.getRules(), commands);
        changeTable(current -> {
            var cursors = new CandidateCursors(current.getRules(), changedSince);
            for (int index = 0; index < commands.size(); index++) {
                current.applyCommand(cursors.omitTakenRows(commands.get(index)), memberId, seqno, changedSince);
            }
        });
    }

    void releaseCommitted(long transactionId, long seqno) {
        LockHolder holder = table.findHolder(transactionId);
        if (holder != null) {
            changeTable(current -> current.releaseCommitted(holder, seqno));
        }
    }

    void retainMembers(List<Integer> memberIds, long seqno) {
        changeTable(current -> current.retainMembers(memberIds, seqno));
    }

    void setClusterVersion(int clusterVersion) {
        changeTable(current -> current.getRules().version().setClusterVersion(clusterVersion));
    }

    void replaceTable(LockTable replacement) {
        changeTable(_ -> table = replacement);
    }

    private void changeTable(Consumer<LockTable> change) {
        long stamp = guard.writeLock();
        try {
            change.accept(table);
        } finally {
            guard.unlockWrite(stamp);
        }
    }
}
