package io.blipdb.replication.transaction;

import static io.blipdb.replication.transaction.SharedLists.concat;

import com.google.common.collect.Iterables;
import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockCapacity;
import io.blipdb.replication.lock.LockFlag;
import io.blipdb.replication.lock.LockPurpose;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.RowLockMode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which locks of a statement are explicit, and which of those it awaits. It changes nothing. See docs/locks.md. */
final class LockPlanner {
    /** A statement with more keys and index entries takes their locks only while the lock table has room. */
    private static final int MAX_REQUIRED_COUNT = LockCapacity.MAX_GUARANTEED_INSERT_COUNT;

    /** What the planner knows of the lock table and of the transaction's locks in it. */
    interface HeldLocks {
        boolean isHeld(Lock lock);

        boolean holdsLockInKeyspace(int keyspaceId);

        boolean holdsAcknowledgedLocks();

        /** Returns whether {@code locks} would leave half of the table to other transactions. */
        boolean hasRoom(List<Lock> locks);
    }

    private LockPlanner() {}

    /** {@code plainReads} is null unless the statement could starve, and so locks all that it has read. */
    static LockPlan planLocks(
            PendingLocks pending, LockPolicy policy, @Nullable List<Lock> plainReads, HeldLocks held) {
        StatementKind kind = policy.kind();
        List<Lock> reads = concat(pending.readKeys, pending.readRanges);
        List<Lock> singleKeys = omitUndoneInserts(pending.writtenKeys, policy, held);
        List<Lock> singleEntries = omitUndoneInserts(pending.writtenEntries, policy, held);
        List<Lock> ranges = omitUndoneInserts(pending.insertedRanges.locks(), policy, held);
        List<Lock> keys = concat(ranges, pending.insertedRanges.omitCoveredLocks(singleKeys));
        List<Lock> entries = pending.insertedRanges.omitCoveredLocks(singleEntries);

        // The required writes are the first of these that fit: all, the unique keys and ranges, or the ranges.
        boolean isLarge = !canRequireWrites(concat(keys, entries), pending, kind, held);
        boolean requiresKeys = !isLarge || canRequireWrites(keys, pending, kind, held);
        List<Lock> requiredKeys = requiresKeys ? keys : ranges.size() <= MAX_REQUIRED_COUNT ? ranges : List.of();
        List<Lock> excludingLocks = concat(reads, isLarge ? requiredKeys : concat(keys, entries));
        boolean excludes = needsExclusion(pending, kind) && hasRoom(pending, kind, excludingLocks, held);
        boolean locksReads = excludes || plainReads != null;
        boolean locksKeys = excludes && requiresKeys;
        // No other writer has these generated keys, so the loss of their locks need not fail the transaction.
        boolean onlyAppendsKeys = kind.isAppend() && !pending.hasReads() && pending.writtenEntries.isEmpty();

        List<Lock> needed = excludes ? excludingLocks : locksReads ? reads : List.of();
        needed = concat(needed, plainReads == null ? List.of() : plainReads);
        needed = concat(needed, locksKeys ? List.of() : listFirstInsert(singleKeys, kind, held));
        List<Lock> missing = LockSets.fitsRequest(needed) ? needed : omitHeldLocks(needed, held);
        List<Lock> requiredLocks = LockSets.coverLocks(missing);
        // The plain reads include the scanned rows.
        List<Lock> scanned = plainReads == null ? pending.listScannedRows(LockWaitPolicy.WAIT) : List.of();
        List<Lock> lockedScanned = excludes ? scanned : List.of();
        boolean omitsHeldLocks = missing.size() < needed.size()
                || (!lockedScanned.isEmpty() && !LockSets.fitsRequest(concat(requiredLocks, lockedScanned)));
        Set<Lock> scannedRows = selectScannedRows(lockedScanned, requiredLocks, omitsHeldLocks, held);
        List<Lock> request =
                ForeignKeyOrder.sortLocks(LockSets.mergeLocks(requiredLocks, scannedRows), policy.children());
        List<Lock> claimedReads = concat(reads, lockedScanned);
        boolean mayBeWeak = (kind.isAppend() || (excludes && kind == StatementKind.WRITE))
                && !isLarge
                && !pending.locksTables
                && !pending.dependsOnParentHolders()
                && plainReads == null;
        return new LockPlan(
                excludes || !request.isEmpty() || pending.dependsOnParentHolders()
                        ? addReferences(request, pending, held)
                        : request,
                scannedRows,
                excludes && !onlyAppendsKeys ? LockPurpose.EXCLUSION : LockPurpose.PROGRESS,
                concat(concat(needed, lockedScanned), excludes && !ranges.isEmpty() ? singleKeys : List.of()),
                omitsHeldLocks,
                !mayBeWeak ? null : kind.isAppend() ? claimedReads : concat(claimedReads, singleKeys),
                excludes && isLarge ? listInserts(locksKeys ? List.of() : keys, entries) : List.of(),
                concat(
                        locksReads ? List.of() : pending.readKeys,
                        locksKeys && !onlyAppendsKeys ? List.of() : toImplicitLocks(singleKeys)),
                locksReads ? List.of() : pending.readRanges,
                excludes ? (isLarge ? entries : List.of()) : concat(singleEntries, scanned));
    }

    /** Without inserted ranges, a lack of room makes all locks of the statement implicit instead. */
    private static boolean canRequireWrites(
            List<Lock> writes, PendingLocks pending, StatementKind kind, HeldLocks held) {
        return writes.size() <= MAX_REQUIRED_COUNT
                && (pending.insertedRanges.locks().isEmpty() || hasRoom(pending, kind, writes, held));
    }

    private static Set<Lock> selectScannedRows(
            List<Lock> scanned, List<Lock> requiredLocks, boolean omitsHeldLocks, HeldLocks held) {
        if (scanned.isEmpty()) {
            return Set.of();
        }
        Set<Lock> locks = new LinkedHashSet<>(scanned);
        requiredLocks.forEach(locks::remove);
        if (omitsHeldLocks) {
            locks.removeIf(held::isHeld);
        }
        return locks;
    }

    /**
     * Returns the locks that keep a retry from failing like its predecessor, which has had {@code accesses}. A reference stays
     * one if it fits in the request.
     */
    static List<Lock> planRetryLocks(List<Access> accesses) {
        List<Access> lockedAccesses = LockSets.omitCounterReads(accesses, accesses);
        List<Lock> references = new ArrayList<>();
        List<Access> otherAccesses = new ArrayList<>();
        for (Access access : lockedAccesses) {
            if (access.kind() == AccessKind.REFERENCE && access.end() == null) {
                references.add(Lock.ofKey(access.key(), RowLockMode.REFERENCE));
            } else {
                otherAccesses.add(access);
            }
        }
        List<Lock> otherLocks = LockSets.coverLocks(LockSets.toLocks(otherAccesses));
        List<Lock> locks = LockSets.addReferences(otherLocks, references);
        return locks.size() == otherLocks.size() + references.size()
                ? locks
                : LockSets.coverLocks(LockSets.toLocks(lockedAccesses));
    }

    /** Without room for the reference locks, the commit is rejected while another transaction has a parent lock. */
    static List<Lock> addReferences(List<Lock> locks, PendingLocks pending, HeldLocks held) {
        if (pending.references.isEmpty()) {
            return locks;
        }
        List<Lock> request = LockSets.addReferences(locks, pending.references);
        return held.hasRoom(request) ? request : locks;
    }

    /** Returns whether the client may rely on the statement's locks. A guarded delta never excludes. */
    private static boolean needsExclusion(PendingLocks pending, StatementKind kind) {
        if (pending.hasReads()) {
            return !kind.isSingleStatement() || pending.locksTables;
        }
        boolean isDelta =
                !pending.writtenKeys.isEmpty() && pending.writtenKeys.getFirst().mode() == RowLockMode.INCREMENT;
        return !isDelta
                && (kind == StatementKind.WRITE || kind == StatementKind.LOCKING_WRITE || kind.isAppend())
                && !(pending.writtenKeys.isEmpty() && pending.writtenEntries.isEmpty());
    }

    /**
     * An import in small statements would fill the table, and then lock whole indexes, so its writes lock implicitly instead.
     * A locking read never does, nor does a transaction's first claim.
     */
    private static boolean hasRoom(PendingLocks pending, StatementKind kind, List<Lock> locks, HeldLocks held) {
        boolean isOptional = (kind.isAppend() || kind == StatementKind.LOCKING_WRITE)
                ? !pending.hasReads()
                : kind == StatementKind.WRITE && held.holdsAcknowledgedLocks();
        return !isOptional || held.hasRoom(locks);
    }

    /** One explicit lock in the table makes a change of its keys, or of its AUTO_INCREMENT counter, wait for an inserter. */
    private static List<Lock> listFirstInsert(List<Lock> keys, StatementKind kind, HeldLocks held) {
        if (kind.isSingleStatement() || kind == StatementKind.APPEND) {
            return List.of();
        }
        Lock insert = Iterables.find(keys, LockPlanner::isInsert, null);
        return insert == null || held.holdsLockInKeyspace(insert.keyspaceId()) ? List.of() : List.of(insert);
    }

    /** The replay of an insert that a rollback has undone needs only the lock that has remained. */
    private static List<Lock> omitUndoneInserts(List<Lock> locks, LockPolicy policy, HeldLocks held) {
        return !policy.isReplay()
                ? locks
                : locks.stream()
                        .filter(lock -> !isInsert(lock) || !held.isHeld(Lock.ofAbsentKey(lock.key())))
                        .toList();
    }

    /**
     * A range in place of held keys would wait for the rows between them, which SKIP LOCKED has skipped. One lock remains in any
     * case, since only a request acknowledges the others.
     */
    private static List<Lock> omitHeldLocks(List<Lock> locks, HeldLocks held) {
        List<Lock> missing = locks.stream().filter(lock -> !held.isHeld(lock)).toList();
        return missing.isEmpty() ? locks.subList(0, 1) : missing;
    }

    /** All new unique keys, and as many new index entries as fit in one request beside them. */
    private static List<Lock> listInserts(List<Lock> keys, List<Lock> entries) {
        return Stream.concat(keys.stream(), entries.stream().limit(Math.max(0, LockSets.MAX_LOCK_COUNT - keys.size())))
                .filter(LockPlanner::isInsert)
                .toList();
    }

    /** A half full table omits many insert locks from a request, which then would not wait for their holders. */
    private static List<Lock> toImplicitLocks(List<Lock> keys) {
        return keys.size() <= MAX_REQUIRED_COUNT
                ? keys
                : keys.stream()
                        .limit(LockSets.MAX_LOCK_COUNT)
                        .map(lock -> lock.withFlag(LockFlag.NONE))
                        .toList();
    }

    private static boolean isInsert(Lock lock) {
        return lock.flag() == LockFlag.INSERTED;
    }
}
