package io.blipdb.replication.transaction;

import static io.blipdb.replication.transaction.SharedLists.append;
import static io.blipdb.replication.transaction.SharedLists.concat;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.GuardedDelta;
import io.blipdb.replication.lock.Escrow;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockFlag;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.replication.lock.LockOwner;
import io.blipdb.replication.lock.LockPurpose;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.RowLockMode;
import io.blipdb.replication.transaction.TransactionSnapshot.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Escrow} locks of one transaction. A delta is answered only if it and the earlier reservations of its counter
 * can commit in any order. The increment lock that it takes with its reservation keeps all other writes from the row.
 */
final class CounterReservations {
    /**
     * The reservation {@code lock} for the last step of {@code delta}, which is the write at {@code writeIndex}.
     *
     * @param readMask the other columns of the row that the transaction has read, and that no delta may therefore change
     */
    record Claim(GuardedDelta delta, int writeIndex, Lock lock, long readMask) {}

    private final TransactionData data;
    private final TransactionServices services;
    private final LockManager manager;
    private final DeltaEvaluator evaluator;
    private final TransactionSettings settings;
    private final TransactionSnapshot snapshot;
    private final CounterQueue queue;

    private final Map<Lock, Integer> writeIndexesByLock = new LinkedHashMap<>();

    /** The reservations whose deltas were rolled back. The next execution of their statement may use them again. */
    private final Set<Lock> unusedLocks = new LinkedHashSet<>();

    /** The increment locks that executions of the current statement have requested. */
    private List<Lock> statementIncrements = List.of();

    /** The counter that the current statement locks, since its delta has met a column read of another transaction. */
    private byte @Nullable [] lockedCounterKey;

    CounterReservations(TransactionData data) {
        this.data = data;
        this.services = data.getServices();
        this.queue = new CounterQueue(data);

        this.manager = services.locks();
        this.evaluator = services.deltaEvaluator();
        this.settings = data.getSettings();
        this.snapshot = data.getSnapshot();
    }

    /** Returns whether the current statement locks the row {@code key} as MySQL does, instead of adding a delta. */
    boolean locksCounter(byte[] key) {
        LockPolicy policy = settings.getPolicy();
        return policy.order() == LockPolicy.Order.ACCESSES
                || Arrays.equals(key, lockedCounterKey)
                || (policy.kind() == StatementKind.WRITE
                        && (!isHotCounter(key) || holdsLock(key, RowLockMode.EXCLUSIVE)));
    }

    /** A reservation shows that the counter is hot on another node. The holders of increment locks would wait for each other. */
    boolean isHotCounter(byte[] key) {
        boolean isHot = (services.contention().isHotCounter(key) && !awaitsFirstUse(key))
                || manager.getTable().hasReservations(key)
                || sharesCounter(key);
        queue.recordIncrement(key, isHot);
        return isHot;
    }

    /**
     * While the row is locked, a delta would queue anyway. Until a transaction has shown whether they read the counter
     * afterwards, the others therefore queue for the row. Thousands of deltas that were granted together could only upgrade in turn.
     */
    private boolean awaitsFirstUse(byte[] key) {
        return settings.getPolicy().kind() == StatementKind.WRITE
                && !services.contention().hasCounterUse(key)
                && manager.getTable()
                        .hasConflictingHolder(settings.getLockOwner(), Lock.ofKey(key, RowLockMode.INCREMENT));
    }

    CounterQueue getQueue() {
        return queue;
    }

    /** Returns whether the transaction holds only the increment lock of {@code key}. An upgrade would pass other holders. */
    boolean sharesCounter(byte[] key) {
        return holdsLock(key, RowLockMode.INCREMENT) && !holdsLock(key, RowLockMode.EXCLUSIVE);
    }

    private boolean holdsLock(byte[] key, RowLockMode mode) {
        return settings.getLockOwner().hasSentCommand() && settings.isHeld(Lock.ofKey(key, mode));
    }

    /**
     * Returns null if {@code delta} needs no reservation. A single statement needs one only beside others. If it misses
     * those, its commit is rejected, and its retry sees them or sends a lock command first.
     */
    @Nullable
    Claim createClaim(GuardedDelta delta, long columnMask, int writeIndex) {
        LockOwner owner = settings.getLockOwner();
        if (settings.getPolicy().kind().isSingleStatement()
                && !owner.hasSentCommand()
                && !manager.getTable().hasReservations(delta.key())) {
            return null;
        }
        long readMask = data.getTable().computeReadMask(delta.key()) & ~columnMask & ~ColumnMask.EXISTENCE;
        byte[] reservation = evaluator.createReservation(delta.steps().getLast(), readMask);
        return reservation == null
                ? null
                : new Claim(
                        delta,
                        writeIndex,
                        Lock.ofKey(delta.key(), RowLockMode.INCREMENT)
                                .withEscrow(new Escrow(owner.getId(), writeIndex, new RowKey(reservation))),
                        readMask);
    }

    /**
     * Returns false if the statement has to lock the row of {@code claim}. Only stored programs add several deltas. Each reservation
     * takes a round, so a further one is only for another hot counter of a single statement.
     */
    boolean admitsClaim(Claim claim) {
        byte[] key = claim.delta().key();
        PendingLocks pending = data.getStatementLocks().getPending();
        return (pending.reservation == null
                        || (settings.getPolicy().kind().isSingleStatement()
                                && isHotCounter(key)
                                && concat(List.of(pending.reservation), pending.furtherReservations).stream()
                                        .noneMatch(other -> other.lock().containsKey(key))))
                && manager.getTable().hasRoomForOptionalLocks(settings.getLockOwner(), listLocks(claim));
    }

    void addClaim(Claim claim) {
        PendingLocks pending = data.getStatementLocks().getPending();
        if (pending.reservation == null) {
            pending.reservation = claim;
        } else {
            pending.furtherReservations = append(pending.furtherReservations, claim);
        }
    }

    /**
     * Runs {@code nextStep} once {@code claim} and the further ones are reserved, in key order, or throws {@code restart} if a guard
     * has become false. The first request releases {@code replacedLocks}.
     */
    CompletableFuture<@Nullable Void> reserveDelta(
            Claim claim, List<Lock> replacedLocks, Supplier<RestartStatementException> restart, Step nextStep) {
        List<Claim> further = data.getStatementLocks().getPending().furtherReservations;
        if (further.isEmpty()) {
            return reserveClaim(claim, replacedLocks, restart, nextStep);
        }
        List<Claim> claims = concat(List.of(claim), further).stream()
                .sorted(Comparator.comparing(Claim::lock, Lock.KEY_ORDER))
                .toList();
        return reserveClaims(claims, replacedLocks, restart, nextStep);
    }

    private CompletableFuture<@Nullable Void> reserveClaims(
            List<Claim> claims, List<Lock> replacedLocks, Supplier<RestartStatementException> restart, Step nextStep) {
        return claims.isEmpty()
                ? nextStep.runStep()
                : reserveClaim(
                        claims.getFirst(),
                        replacedLocks,
                        restart,
                        () -> reserveClaims(claims.subList(1, claims.size()), List.of(), restart, nextStep));
    }

    private CompletableFuture<@Nullable Void> reserveClaim(
            Claim claim, List<Lock> replacedLocks, Supplier<RestartStatementException> restart, Step nextStep) {
        Lock heldLock = manager.getTable().findHeldReservation(settings.getLockOwner(), claim.lock());
        var attempt = new Attempt(
                heldLock == null ? claim : new Claim(claim.delta(), claim.writeIndex(), heldLock, claim.readMask()),
                restart,
                nextStep);
        if ((heldLock != null || settings.getLockOwner().isCopy())
                && settings.getPolicy().isReplay()) {
            // The client has the answer already, and the later reservations have respected it. A copy relies on its
            // original.
            attempt.recordUse();
            return nextStep.runStep();
        }
        statementIncrements = append(statementIncrements, claim.lock().withEscrow(null));
        return attempt.publishReservation(replacedLocks);
    }

    void endStatement() {
        lockedCounterKey = null;
        statementIncrements = List.of();
    }

    /** Follows the rollback of all writes but the first {@code writeCount}. */
    void rollbackTo(int writeCount) {
        if (!writeIndexesByLock.isEmpty()) {
            writeIndexesByLock
                    .entrySet()
                    .removeIf(entry -> entry.getValue() >= writeCount && unusedLocks.add(entry.getKey()));
        }
    }

    /**
     * Follows ROLLBACK TO SAVEPOINT. The row count of an undone delta is certified, so its units stay reserved, as its row
     * stays locked in InnoDB.
     */
    void keepUnusedLocks() {
        unusedLocks.clear();
    }

    /**
     * It does not wait, since the release precedes later requests in the log. A replay may yet need those reservations. An increment
     * lock that only a discarded execution has needed would make the next request for its row an upgrade, which passes other buyers.
     */
    void releaseUnusedLocks() {
        if ((unusedLocks.isEmpty() && statementIncrements.isEmpty())
                || settings.getPolicy().isReplay()) {
            return;
        }
        LockOwner owner = settings.getLockOwner();
        TransactionTable table = data.getTable();
        List<Lock> increments = List.of();
        for (Lock lock : statementIncrements) {
            if (table.findAccessIndex(table.getEntry(lock.key()), AccessKind.DELTA) == TableEntry.NO_ACCESS) {
                increments = append(increments, lock);
            }
        }
        if (unusedLocks.isEmpty() && increments.isEmpty()) {
            return;
        }
        List<Lock> reservations = unusedLocks.stream()
                .map(lock -> requireNonNullElse(manager.getTable().findHeldReservation(owner, lock), lock))
                .toList();
        manager.releaseUnconfirmedLocks(owner, concat(reservations, increments));
        unusedLocks.clear();
        if (!increments.isEmpty()) {
            statementIncrements.removeAll(Set.copyOf(increments));
        }
    }

    /**
     * Fails the transaction if one of {@code writes} takes what another has reserved. That takes a lock which has passed the
     * other's increment lock, so each of the two would wait for the other.
     */
    void checkWrites(List<Write> writes) {
        LockOwner owner = settings.getLockOwner();
        for (Write write : writes) {
            if (write.access().kind() != AccessKind.WRITE
                    || !manager.getTable().hasReservations(write.entry().key)
                    || !manager.getTable().holdsLock(owner, Lock.of(write.access()))) {
                continue;
            }
            Multiset<RowKey> others = manager.getTable().copyOtherReservations(owner, write.entry().key);
            byte[] value = write.value();
            if (!others.isEmpty() && (value == null || !evaluator.areGuardsSatisfiedInAnyOrder(value, others))) {
                throw new TransactionException(
                        TransactionException.Reason.DEADLOCK,
                        "The write would falsify the guard of a delta whose transaction waits for this one",
                        Keys.getKeyspaceId(write.entry().key));
            }
        }
    }

    /**
     * Returns the rows that precede the counter of {@code claim} in the order of a request, and are contended or in its table. A single
     * statement requests its other locks after its reservation, and would deadlock with one that reserves those rows and locks this
     * counter. The same procedure with other arguments can do so before this node finds those rows contended.
     */
    private List<Lock> listPrecedingLocks(Claim claim) {
        PendingLocks pending = data.getStatementLocks().getPending();
        Lock increment = claim.lock().withEscrow(null);
        List<Lock> locks = List.of();
        List<Lock> keyLocks = concat(pending.readKeys, pending.writtenKeys);
        boolean hasRoom = settings.hasRoom(keyLocks);
        for (Lock lock : keyLocks) {
            if (!increment.containsKey(lock.key())
                    && (services.contention().isContended(lock.key())
                            || (lock.keyspaceId() == increment.keyspaceId()
                                    && lock.flag() != LockFlag.INSERTED
                                    && hasRoom))) {
                locks = append(locks, lock);
            }
        }
        if (locks.isEmpty()) {
            return locks;
        }
        return ForeignKeyOrder.sortLocks(
                        LockSets.coverLocks(append(locks, increment)),
                        settings.getPolicy().children())
                .stream()
                .takeWhile(lock -> !lock.containsKey(increment.key()))
                .toList();
    }

    private static List<Lock> listLocks(Claim claim) {
        return List.of(claim.lock().withEscrow(null), claim.lock());
    }

    private static RowKey getAmount(Lock lock) {
        return requireNonNull(lock.escrow()).amount();
    }

    private static Multiset<RowKey> countReservations(List<Lock> locks) {
        Multiset<RowKey> reservations = HashMultiset.create();
        locks.forEach(lock -> reservations.add(getAmount(lock)));
        return reservations;
    }

    /** The steps that reserve one delta. While it waits it has no reservation, so that it holds up no other delta. */
    private final class Attempt {
        private final LockOwner owner = settings.getLockOwner();
        private final Claim claim;
        private final byte[] key;
        private final Supplier<RestartStatementException> restart;
        private final Step nextStep;

        Attempt(Claim claim, Supplier<RestartStatementException> restart, Step nextStep) {
            this.claim = claim;
            this.key = claim.delta().key();
            this.restart = restart;
            this.nextStep = nextStep;
        }

        void recordUse() {
            unusedLocks.remove(claim.lock());
            writeIndexesByLock.put(claim.lock(), claim.writeIndex());
        }

        CompletableFuture<@Nullable Void> publishReservation(List<Lock> replacedLocks) {
            recordUse();
            boolean isSingleStatement = settings.getPolicy().kind().isSingleStatement();
            List<Lock> locks = concat(isSingleStatement ? listPrecedingLocks(claim) : List.of(), listLocks(claim));
            CompletableFuture<@Nullable Void> grant = manager.acquireLocks(
                    owner,
                    locks,
                    locks.subList(0, locks.size() - 1),
                    replacedLocks,
                    isSingleStatement ? LockPurpose.PROGRESS : LockPurpose.EXCLUSION,
                    settings.getLockWaitTimeoutNanos());
            return continueAfter(
                    grant == null ? null : snapshot.recordBarrier(queue.watchRequest(grant)),
                    this::checkAllReservations);
        }

        /** Far from the guard, the order of the reservations does not matter. */
        private CompletableFuture<@Nullable Void> checkAllReservations() {
            Multiset<RowKey> reservations = manager.getTable().copyReservations(key);
            reservations.setCount(getAmount(claim.lock()), 0, 1);
            return continueAfter(awaitCertifiedCommits(), () -> {
                byte[] value = snapshot.readLatestValue(key);
                return value != null && evaluator.areApplicableInAnyOrder(value, reservations)
                        ? nextStep.runStep()
                        : checkEarlierReservations();
            });
        }

        private CompletableFuture<@Nullable Void> checkEarlierReservations() {
            List<Lock> earlier = manager.getTable().listOtherReservations(owner, key, claim.lock());
            return continueAfter(awaitCertifiedCommits(), () -> {
                List<byte[]> steps = claim.delta().steps();
                byte[] value = GuardedDelta.applySteps(
                        evaluator, snapshot.readLatestValue(key), steps.subList(0, steps.size() - 1));
                if (value == null || evaluator.applyDelta(value, steps.getLast()) == null) {
                    throw restart.get();
                }
                List<Lock> locks = new ArrayList<>(earlier);
                locks.add(claim.lock());
                if (!earlier.isEmpty() && !evaluator.areApplicableInAnyOrder(value, countReservations(locks))) {
                    if (data.getStatementLocks().getRestarts().isAllowed()
                            && evaluator.areGuardsSatisfiedInAnyOrder(value, countReservations(locks))) {
                        // Later sales would pass a wait for an escrow without end, and two holders would deadlock.
                        lockedCounterKey = key;
                        throw restart.get();
                    }
                    // The latest is the most likely to be withdrawn, and InnoDB would wait for all of them.
                    return awaitReservation(earlier.getLast());
                }
                return writeIndexesByLock.containsKey(claim.lock())
                        ? nextStep.runStep()
                        : publishReservation(List.of());
            });
        }

        private CompletableFuture<@Nullable Void> awaitReservation(Lock other) {
            CompletableFuture<@Nullable Void> wait = manager.acquireLocks(
                    owner,
                    List.of(other.toWaitOnly()),
                    List.of(),
                    writeIndexesByLock.remove(claim.lock()) == null ? List.of() : List.of(claim.lock()),
                    LockPurpose.PROGRESS,
                    settings.getLockWaitTimeoutNanos());
            return continueAfter(wait, this::checkEarlierReservations);
        }

        /** The row has to include each commit that has released a reservation. */
        private @Nullable CompletableFuture<@Nullable Void> awaitCertifiedCommits() {
            long seqno = services.appliedState().getWindow().getCertifiedSeqno();
            return seqno <= services.appliedState().getAppliedSeqno() ? null : snapshot.awaitSeqno(seqno);
        }

        private CompletableFuture<@Nullable Void> continueAfter(
                @Nullable CompletableFuture<@Nullable Void> wait, Step step) {
            return wait == null ? step.runStep() : snapshot.continueAfter(wait, step);
        }
    }
}
