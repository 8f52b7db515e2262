package io.blipdb.replication.transaction;

import static io.blipdb.replication.transaction.SharedLists.append;
import static io.blipdb.replication.transaction.SharedLists.concat;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.blipdb.replication.Keys;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.ConflictWindow;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.RowLockMode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Checks, once a statement holds its locks, that no commit since its snapshot has changed what it relies on. */
final class StatementValidation {
    private StatementValidation() {}

    /**
     * Returns whether the current execution stands.
     *
     * @param excludesReferences whether its parent locks exclude the writers of children from now on
     * @param deferredParents the parent locks that it has taken for earlier statements
     */
    static CompletableFuture<Boolean> checkCurrent(
            TransactionData data, LockPlan plan, boolean excludesReferences, List<Lock> deferredParents) {
        StatementLocks statement = data.getStatementLocks();
        PendingLocks pending = statement.getPending();
        TransactionSnapshot snapshot = data.getSnapshot();
        List<Lock> reads = concat(pending.readKeys, pending.readRanges);
        if (reads.size() > LockSets.MAX_LOCK_COUNT
                && plan.neededLocks().size() >= reads.size()
                && !plan.omitsHeldLocks()) {
            // The request has locked these ranges.
            reads = LockSets.coverLocks(reads);
        }
        boolean hasParentLocks = excludesReferences && data.getPolicy().children() != null;
        if (!snapshot.isUnverified()
                && canAdvancePastChild(data, hasParentLocks ? reads : List.of(), deferredParents)) {
            return CompletableFuture.completedFuture(false);
        }
        certifyExaminedRows(data, pending.examinedReads);
        if (snapshot.isUnverified()) {
            return snapshot.checkCurrent(data.getTable().getStatementAccesses());
        }
        List<Access> accesses = new ArrayList<>(reads.size() + pending.writes.size() + pending.definitionReads.size());
        for (int index = 0; index < reads.size(); index++) {
            // The global lock reads nothing.
            if (reads.get(index).resource() != Lock.Resource.GLOBAL) {
                accesses.add(reads.get(index).toAccess());
            }
        }
        accesses.addAll(listLockedWrites(data, pending));
        accesses.addAll(pending.currentReads);
        accesses.addAll(pending.definitionReads);
        if (statement.getRestarts().validatesUnlockedReads()) {
            accesses.addAll(pending.programReads);
        }
        CounterReservations.Claim reservation = pending.reservation;
        if (reservation != null && reservation.readMask() != 0) {
            accesses.add(Access.ofKey(AccessKind.READ, reservation.delta().key(), reservation.readMask()));
        }
        if (pending.hasCurrentPlainReads && statement.getRestarts().isAllowed()) {
            accesses.addAll(listPlainReads(data));
        } else if (statement.locksPlainReads()) {
            accesses.addAll(LockSets.omitCounterReads(listPlainReads(data), pending.writes));
        }
        return snapshot.checkCurrent(accesses);
    }

    /** A transaction may have waited for a key beyond the limit of its pending writes. */
    private static List<Access> listLockedWrites(TransactionData data, PendingLocks pending) {
        if (pending.writes.size() < LockSets.MAX_LOCK_COUNT
                || data.getPolicy().kind().isSingleStatement()) {
            return pending.writes;
        }
        return concat(
                pending.writes,
                data.getTable().listWritesAfter(pending.firstInsertIndex).stream()
                        .filter(write -> write.entry().isInserted)
                        .map(Write::access)
                        .toList());
    }

    /** Catalog keys are left out, since a schema change then restarts the statement once. */
    static List<Access> listPlainReads(TransactionData data) {
        boolean includesSnapshotReads = data.getStatementLocks().getRestarts().isStarving()
                && !data.getPolicy().kind().isSingleStatement();
        List<Access> plainReads = List.of();
        for (Access access : data.getTable().getStatementAccesses()) {
            if ((access.kind() == AccessKind.READ
                            || (access.kind() == AccessKind.SNAPSHOT_READ && includesSnapshotReads))
                    && Keys.getKeyspaceId(access.key()) != Keys.CATALOG_KEYSPACE_ID) {
                plainReads = append(plainReads, access);
            }
        }
        return plainReads;
    }

    /**
     * InnoDB's locking read at READ COMMITTED waits for the writer of each row that it examines, and only then rejects the row.
     * Here it does not wait, so such a row stays certified. Otherwise two transactions could each miss the other's update. This
     * precedes the validation, which finds a writer that has committed meanwhile.
     */
    private static void certifyExaminedRows(TransactionData data, List<Access> examined) {
        if (examined.isEmpty()) {
            return;
        }
        List<Lock> writeLocks = data.getServices()
                .locks()
                .getTable()
                .listWriteLocks(data.getSettings().getLockOwner(), LockSets.toLocks(examined));
        listLockedReads(examined, writeLocks).forEach(data.getTable()::addAccess);
        if (data.getWriteCount() > 0) {
            // A writer that no validation finds may in turn have missed the writes of this transaction.
            examined.stream().filter(data.getSnapshot()::hasLaterConflict).forEach(data.getTable()::addAccess);
        }
    }

    /** Returns whether the snapshot lacks a child of a locked parent, and can move so that later reads include it. */
    private static boolean canAdvancePastChild(TransactionData data, List<Lock> reads, List<Lock> deferredParents) {
        StatementRestarts restarts = data.getStatementLocks().getRestarts();
        if ((reads.isEmpty() && deferredParents.isEmpty()) || !restarts.isAllowed() || restarts.isStarving()) {
            return false;
        }
        ConflictWindow window = data.getServices().appliedState().getWindow();
        long seqno = data.getSnapshot().getCurrent().getSeqno();
        for (Lock lock : concat(reads, deferredParents)) {
            if (lock.mode() == RowLockMode.PARENT
                    && CascadeGuard.mayHaveConflict(CascadeGuard.createParentDeletion(lock), window, seqno)) {
                return (!restarts.hasEarlierSnapshot() && !deferredParents.isEmpty())
                        || data.getSnapshot().canAdvance(data.getTable().getEarlierAccesses());
            }
        }
        return false;
    }

    /** Returns the parts of {@code reads} that overlap one of {@code writeLocks}. */
    private static List<Access> listLockedReads(List<Access> reads, List<Lock> writeLocks) {
        if (writeLocks.isEmpty()) {
            return List.of();
        }
        RangeSet<RowKey> lockedKeys = TreeRangeSet.create();
        writeLocks.forEach(lock -> lockedKeys.add(toRange(lock.toAccess())));
        List<Access> lockedReads = new ArrayList<>();
        for (Access read : reads) {
            for (Range<RowKey> overlap : lockedKeys.subRangeSet(toRange(read)).asRanges()) {
                byte[] start = overlap.lowerEndpoint().bytes();
                byte[] end = read.end() == null ? null : overlap.upperEndpoint().bytes();
                lockedReads.add(new Access(AccessKind.READ, start, end, read.columnMask()));
            }
        }
        return lockedReads;
    }

    private static Range<RowKey> toRange(Access access) {
        return Range.closedOpen(new RowKey(access.key()), new RowKey(access.getExclusiveEnd()));
    }
}
