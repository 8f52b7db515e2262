package io.blipdb.replication.transaction;

import static io.blipdb.replication.transaction.SharedLists.append;
import static io.blipdb.replication.transaction.SharedLists.concat;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.Prefetcher;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.replication.lock.LockOwner;
import io.blipdb.replication.lock.LockPurpose;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.RowLockMode;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes the locks of each execution of one statement by its {@link LockPlan}, and validates them. Usually at most one of the steps
 * waits: the request, or else the barrier.
 */
final class LockAcquisition {
    /** After this many waits a statement ignores the inserts of newer transactions, which would otherwise starve it. */
    private static final int MAX_INSERT_WAIT_COUNT = 2;

    /** A statement that has met this many changes of its definitions locks them. */
    private static final int MAX_OUTDATED_DEFINITION_COUNT = 2;

    /** In the usual order. A step may choose another successor, such as one of the restarts. */
    private enum Step {
        AWAIT_WRITERS,
        REQUEST_LOCKS,
        REQUEST_REMAINING_LOCKS,
        REQUEST_FREE_ROWS,
        REQUEST_OPTIONAL_LOCKS,
        RESERVE_DELTA,
        LOCK_IMPLICITLY,
        LOCK_DEFERRED_PARENTS,
        AWAIT_BARRIER,
        AWAIT_LATER_WRITERS,
        VALIDATE,
        COMPLETE,
        RESTART,
        RESTART_ON_LATEST_SNAPSHOT,
        RESTART_AS_STALE;

        private static final List<Step> CONSTANTS = List.of(values());
    }

    private final TransactionData data;
    private final StatementLocks statement;
    private final StatementRestarts restarts;
    private final TransactionSettings settings;
    private final LockManager manager;
    private final LockOwner owner;

    /**
     * The locks that discarded executions have requested and no earlier statement holds. The next request replaces them, since
     * the statement would otherwise lock out of key order.
     */
    private List<Lock> unconfirmedLocks = List.of();

    /** The shared locks that the statement has requested on its catalog records. */
    private List<Lock> definitionLocks = List.of();

    private int outdatedDefinitionCount;
    private int insertWaitCount;

    /** The statement waits for the inserts of the transactions that had locks at this seqno. */
    private long maxInserterSeqno = Long.MAX_VALUE;

    private boolean hasRepeatedGapSearch;
    private boolean hasAwaitedParents;
    private boolean hasAwaitedHolders;
    private boolean hasConfirmedLocks;
    private boolean followsLogRound;

    // Of the current execution.
    private PendingLocks pending;
    private Step step = Step.AWAIT_WRITERS;
    private @Nullable LockPlan plan;
    private List<Lock> remainingLocks = List.of();
    private List<Lock> unorderedRows = List.of();
    private List<Lock> optionalInserts = List.of();
    private List<Lock> weakLocks = List.of();
    private List<Lock> deferredParents = List.of();
    private boolean acknowledgesReads;
    private boolean isExecuting;

    LockAcquisition(TransactionData data, StatementLocks statement) {
        this.data = data;
        this.statement = statement;
        this.restarts = statement.getRestarts();
        this.settings = data.getSettings();
        this.manager = data.getServices().locks();
        this.owner = settings.getLockOwner();
        this.pending = statement.getPending();
    }

    /** With {@code executes}, the execution continues afterwards, so a wait restarts it or blocks the thread. */
    CompletableFuture<@Nullable Void> start(boolean executes) {
        pending = statement.getPending();
        step = Step.AWAIT_WRITERS;
        weakLocks = List.of();
        deferredParents = List.of();
        isExecuting = executes;
        if (isSingleStatement()) {
            ForeignKeyOrder.omitLockedParents(pending);
        }
        return continueAfter(statement.hasOutdatedDefinition() ? restartOnLatestDefinitions() : null);
    }

    boolean followsLogRound() {
        return followsLogRound;
    }

    void releaseDefinitionLocks() {
        if (!definitionLocks.isEmpty()) {
            var _ = manager.releaseLocks(owner, definitionLocks);
            definitionLocks = List.of();
        }
    }

    /** Runs the remaining steps after {@code firstWait}. Each step returns its own wait, or null. */
    private CompletableFuture<@Nullable Void> continueAfter(@Nullable CompletableFuture<@Nullable Void> firstWait) {
        CompletableFuture<@Nullable Void> wait = firstWait;
        while (wait == null || isExecuting) {
            if (wait != null) {
                restarts.awaitOrRestart(wait);
            }
            Step current = step;
            step = Step.CONSTANTS.get((current.ordinal() + 1) % Step.CONSTANTS.size());
            switch (current) {
                case AWAIT_WRITERS -> wait = awaitWriters(restarts.hasBarrier());
                case REQUEST_LOCKS -> wait = requestLocks();
                case REQUEST_REMAINING_LOCKS -> wait = requestRemainingLocks(requireNonNull(plan));
                case REQUEST_FREE_ROWS -> wait = requestFreeRows();
                case REQUEST_OPTIONAL_LOCKS -> wait = requestOptionalLocks();
                case RESERVE_DELTA -> {
                    if (pending.reservation != null) {
                        return data.getReservations()
                                .reserveDelta(
                                        pending.reservation,
                                        concat(
                                                listUnconfirmedReads(pending.reservation.lock()),
                                                releaseUnconfirmedImplicitLocks()),
                                        restarts::restartStaleStatement,
                                        this::resume);
                    }
                    wait = null;
                }
                case LOCK_IMPLICITLY -> wait = lockImplicitly(requireNonNull(plan));
                case LOCK_DEFERRED_PARENTS -> wait = lockDeferredParents();
                case AWAIT_BARRIER ->
                    wait = needsBarrier()
                            ? restarts.recordBarrier(data.getSnapshot().requestBarrier())
                            : null;
                case AWAIT_LATER_WRITERS -> wait = awaitWriters(true);
                case VALIDATE -> {
                    return validateLocks(requireNonNull(plan));
                }
                case COMPLETE -> {
                    return completeAcquisition();
                }
                case RESTART -> throw new RestartStatementException(ReplicatedTransaction.COMPLETED);
                case RESTART_ON_LATEST_SNAPSHOT -> throw data.restartOnLatestSnapshot();
                case RESTART_AS_STALE -> throw restarts.restartStaleStatement();
            }
        }
        @Nullable Object[] frequentObjects = data.listFrequentObjects(this, pending.readKeys);
        return data.getSnapshot().continueAfter(wait, () -> {
            Prefetcher.loadObjects(frequentObjects);
            return resume();
        });
    }

    /** Returns the locks with which discarded executions have read {@code counter}. Two of their holders could not both increment it. */
    private List<Lock> listUnconfirmedReads(Lock counter) {
        return unconfirmedLocks.isEmpty() || isExecuting
                ? List.of()
                : unconfirmedLocks.stream()
                        .filter(Lock.ofKey(counter.key(), RowLockMode.SHARED)::equals)
                        .toList();
    }

    /**
     * Releases the implicit locks of a single statement's discarded executions, and returns them for its next request to replace.
     * While that request waits for one key, a conflict would make the lock on a later key explicit, out of key order.
     */
    private List<Lock> releaseUnconfirmedImplicitLocks() {
        return isSingleStatement() && !isExecuting && !hasConfirmedLocks
                ? manager.releaseImplicitLocks(owner)
                : List.of();
    }

    private CompletableFuture<@Nullable Void> resume() {
        return continueAfter(null);
    }

    /**
     * Waits for the writers of what the statement has read without a lock, and then restarts it. Unless {@code isFinal}, this
     * node's lock table may be outdated, so the gaps stay pending.
     */
    private @Nullable CompletableFuture<@Nullable Void> awaitWriters(boolean isFinal) {
        List<Lock> parentWaits = hasAwaitedParents || !restarts.isAllowed() ? List.of() : listParentWaits();
        if (!parentWaits.isEmpty()) {
            // One wait covers all earlier locks, and further ones could starve the statement.
            hasAwaitedParents = true;
            step = Step.RESTART;
            // Without reference locks, later parent locks could reject each commit of a single statement.
            List<Lock> references =
                    isSingleStatement() ? LockPlanner.addReferences(List.of(), pending, settings) : List.of();
            return replaceLocks(LockSets.takeRequest(concat(parentWaits, references)), List.of(), LockPurpose.PROGRESS);
        }
        if (pending.gaps.isEmpty() && pending.immediateGaps.isEmpty()) {
            return null;
        }
        if (isFinal && pending.hasEarlyGapSearch && !hasRepeatedGapSearch && restarts.isAllowed()) {
            hasRepeatedGapSearch = true;
            step = Step.RESTART;
            return restarts.recordBarrier(data.getSnapshot().requestBarrier());
        }
        List<Lock> inserts = restarts.isAllowed()
                ? manager.getTable().listInsertLocks(owner, pending.gaps, maxInserterSeqno)
                : List.of();
        if (isFinal) {
            if (!manager.getTable()
                    .listInsertLocks(owner, pending.immediateGaps)
                    .isEmpty()) {
                throw statement.getImmediateLocks().refuseLockedRow();
            }
            pending.gaps = List.of();
            pending.immediateGaps = List.of();
        }
        if (inserts.isEmpty()) {
            return null;
        }
        if (++insertWaitCount == MAX_INSERT_WAIT_COUNT) {
            maxInserterSeqno = data.getServices().appliedState().getAppliedSeqno();
        }
        step = Step.RESTART_ON_LATEST_SNAPSHOT;
        return replaceLocks(
                LockSets.takeRequest(Lists.transform(inserts, Lock::toWaitOnly)), List.of(), LockPurpose.PROGRESS);
    }

    private List<Lock> listParentWaits() {
        List<Lock> waits = List.of();
        for (int index = 0; index < pending.references.size(); index++) {
            Lock parent = pending.references.get(index);
            // Only an exclusive lock conflicts with both a shared lock and an increment.
            if (manager.getTable().hasConflictingHolder(owner, parent.withMode(RowLockMode.SHARED))
                    && manager.getTable().hasConflictingHolder(owner, parent.withMode(RowLockMode.INCREMENT))) {
                waits = append(waits, parent.toWaitOnly());
            }
        }
        return pending.absentParents.isEmpty()
                ? waits
                : concat(
                        waits,
                        Lists.transform(
                                manager.getTable().listInsertLocks(owner, pending.absentParents), Lock::toWaitOnly));
    }

    private @Nullable CompletableFuture<@Nullable Void> requestLocks() {
        List<Lock> scannedRows = pending.listScannedRows(LockWaitPolicy.NOWAIT);
        if (!scannedRows.isEmpty()) {
            statement.getImmediateLocks().addScannedRows(scannedRows);
        }
        while (!pending.immediateLocks.isEmpty()) {
            statement.getImmediateLocks().acquireRequiredLocks();
        }
        LockPolicy policy = settings.getPolicy();
        List<Lock> plainReads = statement.locksPlainReads()
                ? LockSets.toLocks(LockSets.omitCounterReads(StatementValidation.listPlainReads(data), pending.writes))
                : null;
        unorderedRows =
                canAwaitScannedRows() ? List.of() : pending.getScannedRows().takeAwaitedLocks();
        pending.insertedRanges = statement.findInsertedRanges();
        LockPlan newPlan = LockPlanner.planLocks(pending, policy, plainReads, settings);
        plan = newPlan;
        if (!newPlan.scannedRows().isEmpty()) {
            // The table omits them from a request that has to wait for its range.
            unorderedRows = List.copyOf(newPlan.scannedRows());
        }
        PredictedLocks predictedLocks = data.findPredictedLocks();
        if (predictedLocks != null) {
            predictedLocks.recordUse(newPlan);
        }
        remainingLocks = List.of();
        optionalInserts = newPlan.optionalInserts();
        acknowledgesReads = newPlan.excludes() && pending.hasReads();
        if (!newPlan.excludes() && !isSingleStatement() && policy.children() != null) {
            data.getParentLocks().recordImplicitLocks(concat(pending.readKeys, pending.readRanges));
        }

        if (newPlan.request().isEmpty() || tryOmitWait(newPlan)) {
            return null;
        }
        if (!newPlan.excludes() || newPlan.omitsHeldLocks()) {
            if (plainReads != null && !newPlan.excludes() && data.findCounterQueue() != null) {
                // The next execution may write the counter that this one has found exhausted.
                unconfirmedLocks = concat(unconfirmedLocks, manager.getTable().listNewLocks(owner, plainReads));
            }
            remainingLocks = newPlan.request();
            return null;
        }
        return replaceLocks(newPlan.request(), newPlan.neededLocks(), LockPurpose.EXCLUSION);
    }

    /** The parts of a plan that exceeds one request are granted in turn, so its locks stay in key order. */
    private @Nullable CompletableFuture<@Nullable Void> requestRemainingLocks(LockPlan currentPlan) {
        if (remainingLocks.isEmpty()) {
            return null;
        }
        List<Lock> locks = currentPlan.scannedRows().isEmpty() ? remainingLocks : LockSets.takeRequest(remainingLocks);
        remainingLocks = remainingLocks.subList(locks.size(), remainingLocks.size());
        step = Step.REQUEST_REMAINING_LOCKS;
        return acquireLocks(flagScannedRows(locks), currentPlan.neededLocks(), List.of(), currentPlan.purpose());
    }

    /**
     * Rows precede the range of their index. A transaction that waited for one while it keeps that range would deadlock with the
     * next scan.
     */
    private boolean canAwaitScannedRows() {
        List<Lock> rows = pending.listScannedRows(LockWaitPolicy.WAIT);
        if (rows.isEmpty() || isSingleStatement()) {
            return true;
        }
        // A further execution could not replace the locks of several requests.
        return LockSets.fitsRequest(
                        concat(concat(unconfirmedLocks, rows), concat(pending.readKeys, pending.readRanges)))
                && (!pending.readRanges.stream().allMatch(settings::isHeld)
                        || (!isExecuting && !unconfirmedLocks.isEmpty()));
    }

    /** Takes the scanned rows for which the statement cannot wait, as far as they are free and the table has room. */
    private @Nullable CompletableFuture<@Nullable Void> requestFreeRows() {
        if (unorderedRows.isEmpty()) {
            return null;
        }
        List<Lock> chunk = LockSets.takeRequest(unorderedRows);
        unorderedRows = unorderedRows.subList(chunk.size(), unorderedRows.size());
        step = Step.REQUEST_FREE_ROWS;
        return statement.getImmediateLocks().requestFreeLocks(chunk);
    }

    /** Without room it omits them. Otherwise the table decides, since further requests may be in flight. */
    private List<Lock> flagScannedRows(List<Lock> locks) {
        Set<Lock> scannedRows = requireNonNull(plan).scannedRows();
        if (scannedRows.isEmpty()) {
            return locks;
        }
        boolean hasRoom = settings.hasRoom(locks);
        return locks.stream()
                .filter(lock -> hasRoom || !scannedRows.contains(lock))
                .map(lock -> scannedRows.contains(lock) ? lock.toOptional() : lock)
                .toList();
    }

    /** A statement that needs a round anyway awaits its weak locks. A replay leaves their holders to the commit. */
    private boolean tryOmitWait(LockPlan newPlan) {
        List<Lock> claims = newPlan.claims();
        boolean isReplay = settings.getPolicy().isReplay();
        List<Lock> locks = claims == null || isExecuting || !unconfirmedLocks.isEmpty() || (!isReplay && needsBarrier())
                ? null
                : manager.findWeakLocks(owner, claims, newPlan.request(), isReplay);
        if (locks == null) {
            return false;
        }
        weakLocks = locks;
        // A read of a row whose insert lock is still weak does not exclude yet.
        acknowledgesReads = acknowledgesReads
                && manager.getTable().listNewLocks(owner, pending.readKeys).isEmpty();
        return true;
    }

    private @Nullable CompletableFuture<@Nullable Void> requestOptionalLocks() {
        if (optionalInserts.isEmpty()) {
            return null;
        }
        List<Lock> chunk = optionalInserts.subList(0, LockSets.countFittingLocks(optionalInserts));
        List<Lock> locks = LockSets.coverLocks(manager.getTable().listNewLocks(owner, chunk));
        if (chunk.isEmpty() || (!locks.isEmpty() && !settings.hasRoom(locks) && !hasRoomForPrefix(locks))) {
            return null;
        }
        optionalInserts = optionalInserts.subList(chunk.size(), optionalInserts.size());
        step = Step.REQUEST_OPTIONAL_LOCKS;
        List<Lock> request =
                statement.hasVersion6() ? locks.stream().map(Lock::toOptional).toList() : locks;
        return acquireLocks(request, locks, List.of(), requireNonNull(plan).purpose());
    }

    private boolean hasRoomForPrefix(List<Lock> locks) {
        return statement.hasVersion6()
                && !settings.getPolicy().isReplay()
                && manager.getTable().hasRoomWithoutReserve(locks.subList(0, 1));
    }

    private @Nullable CompletableFuture<@Nullable Void> lockImplicitly(LockPlan currentPlan) {
        List<Lock> keys = currentPlan.implicitKeys();
        List<Lock> ranges = currentPlan.implicitRanges();
        List<Lock> entries = currentPlan.implicitEntries();
        if (keys.isEmpty() && ranges.isEmpty() && entries.isEmpty()) {
            return null;
        }
        // An autocommit query only waits for the holders. Its snapshot is current.
        boolean keepsLocks = !isSingleStatement() || isExecuting || data.getWriteCount() > 0;
        boolean isContended = keepsLocks && (isContended(keys) || isContended(ranges));
        boolean isFree = (!keepsLocks && hasAwaitedHolders)
                || manager.tryLockImplicitly(owner, keys, concat(ranges, entries), keepsLocks && !isContended);
        if (isFree && !isContended) {
            step = keepsLocks ? step : Step.COMPLETE;
            return null;
        }
        List<Lock> locks = ForeignKeyOrder.sortLocks(
                LockSets.coverLocks(
                        concat(concat(keys, ranges), manager.getTable().listBlocked(owner, entries))),
                settings.getPolicy().children());
        List<Lock> replacedLocks = releaseUnconfirmedImplicitLocks();
        boolean locksReads = currentPlan.excludes() || statement.locksPlainReads();
        if (isFree || !isSingleStatement() || hasAwaitedHolders || locksReads || isExecuting || !restarts.isAllowed()) {
            List<Lock> request = locks.isEmpty() ? locks : LockPlanner.addReferences(locks, pending, settings);
            return acquireLocks(request, keys, replacedLocks, LockPurpose.PROGRESS);
        }
        // Most such statements find nothing to do after the wait, as for a sold seat, and need not take turns.
        hasAwaitedHolders = true;
        followsLogRound = !locks.isEmpty() && !owner.hasSentCommand();
        step = Step.RESTART_ON_LATEST_SNAPSHOT;
        return acquireLocks(locks, keys, replacedLocks, LockPurpose.INSTANT);
    }

    /** They follow the exclusive locks, whose holder passes the writers of children that wait for it. */
    private @Nullable CompletableFuture<@Nullable Void> lockDeferredParents() {
        ParentLocks parents = data.findParentLocks();
        deferredParents = parents == null ? List.of() : parents.listRequiredLocks();
        return acquireLocks(deferredParents, List.of(), List.of(), LockPurpose.EXCLUSION);
    }

    /**
     * "No row" and "no parent" may end a transaction without a certification, and a write reads its sources at their latest
     * versions. A parent that exists is left to its weak lock.
     */
    private boolean needsBarrier() {
        if (restarts.hasBarrier()) {
            return false;
        }
        for (int index = 0; index < pending.currentReads.size(); index++) {
            if (pending.currentReads.get(index).kind() != AccessKind.REFERENCE) {
                return true;
            }
        }
        return data.getSnapshot().needsBarrier()
                || !data.getTable().hasStatementWrites()
                || !pending.absentParents.isEmpty()
                || (pending.hasCurrentPlainReads && hasUnlockedPlainRead());
    }

    /** This node has applied every change of a row that the transaction holds. */
    private boolean hasUnlockedPlainRead() {
        return StatementValidation.listPlainReads(data).stream().anyMatch(read -> !settings.isHeld(Lock.of(read)));
    }

    @SuppressWarnings("ReferenceEquality")
    private CompletableFuture<@Nullable Void> validateLocks(LockPlan currentPlan) {
        if (data.getSnapshot().isUnverified() && (pending.skipsLockedRows || isExecuting)) {
            throw data.restartOnLatestSnapshot();
        }
        CompletableFuture<Boolean> check =
                StatementValidation.checkCurrent(data, currentPlan, acknowledgesReads, deferredParents);
        return check == TransactionSnapshot.CURRENT
                ? completeAcquisition()
                : check.<@Nullable Void>thenCompose(isCurrent -> {
                    step = isCurrent ? Step.COMPLETE : Step.RESTART_AS_STALE;
                    return continueAfter(
                            !isCurrent && statement.hasOutdatedDefinition() ? restartOnLatestDefinitions() : null);
                });
    }

    /**
     * The restart may become a replay, which would keep the unconfirmed locks in the former keyspaces. A statement that further
     * changes could starve locks its definitions instead.
     */
    private @Nullable CompletableFuture<@Nullable Void> restartOnLatestDefinitions() {
        List<Lock> releasedLocks = unconfirmedLocks;
        unconfirmedLocks = List.of();
        outdatedDefinitionCount++;
        step = Step.RESTART_AS_STALE;
        if (restarts.isAllowed()
                && (pending.rowCount > StatementLocks.LARGE_ROW_COUNT
                        || outdatedDefinitionCount >= MAX_OUTDATED_DEFINITION_COUNT)) {
            definitionLocks = LockSets.coverLocks(LockSets.toLocks(pending.definitionReads));
            return acquireLocks(definitionLocks, List.of(), releasedLocks, LockPurpose.PROGRESS);
        }
        return releasedLocks.isEmpty() ? null : manager.releaseLocks(owner, releasedLocks);
    }

    private CompletableFuture<@Nullable Void> completeAcquisition() {
        data.checkReservations();
        if (!isExecuting) {
            statement.releaseSkippedRows();
        }
        unconfirmedLocks = List.of();
        hasConfirmedLocks = true;
        if (acknowledgesReads) {
            pending.acknowledgeReads();
        }
        if (!weakLocks.isEmpty()) {
            manager.requestWeakLocks(owner, weakLocks, requireNonNull(plan).purpose());
        }
        if (!isSingleStatement()) {
            requestOmittedReferences(requireNonNull(plan));
        }
        ParentLocks parents = data.findParentLocks();
        if (parents != null) {
            parents.removeRequiredLocks();
        }
        statement.endExecution();
        return ReplicatedTransaction.COMPLETED;
    }

    /** A statement without another explicit lock, such as a failed one, and a replay take their reference locks as weak ones. */
    private void requestOmittedReferences(LockPlan currentPlan) {
        List<Lock> references = concat(pending.references, pending.replayedReferences);
        if (references.isEmpty()) {
            return;
        }
        if (currentPlan.countReferences() < references.size()) {
            List<Lock> locks = manager.findWeakLocks(owner, List.of(), references, false);
            if (locks == null || !(locks.isEmpty() || settings.hasRoom(locks))) {
                return;
            }
            manager.requestWeakLocks(owner, locks, currentPlan.purpose());
        }
        pending.acknowledgeReferences();
    }

    /** Acquires {@code locks} instead of the unconfirmed ones, which an unfinished execution may yet need. */
    private @Nullable CompletableFuture<@Nullable Void> replaceLocks(
            List<Lock> locks, List<Lock> keys, LockPurpose purpose) {
        List<Lock> heldLocks = unconfirmedLocks.isEmpty()
                ? unconfirmedLocks
                : unconfirmedLocks.stream().filter(settings::isHeld).toList();
        unconfirmedLocks = purpose == LockPurpose.EXCLUSION
                ? concat(heldLocks, manager.getTable().listNewLocks(owner, locks))
                : heldLocks;
        List<Lock> request = purpose == LockPurpose.EXCLUSION ? flagScannedRows(locks) : locks;
        return acquireLocks(request, keys, isExecuting ? List.of() : heldLocks, purpose);
    }

    /** Returns null if the transaction holds {@code locks}. See {@link LockManager#acquireLocks} for the other lists. */
    private @Nullable CompletableFuture<@Nullable Void> acquireLocks(
            List<Lock> locks, List<Lock> keys, List<Lock> releasedLocks, LockPurpose purpose) {
        if (locks.isEmpty()) {
            return null;
        }
        PredictedLocks predictedLocks = data.findPredictedLocks();
        if (predictedLocks != null && !locks.stream().allMatch(settings::isHeld)) {
            // The request may queue, and the locks of later statements could then close a cycle.
            predictedLocks.releaseUnusedLocks();
        }
        long timeoutNanos = settings.getLockWaitTimeoutNanos();
        if (settings.getPolicy().kind() == StatementKind.BACKGROUND) {
            // A batch waits only while it holds nothing, so it is in no cycle that could fail a client.
            if (timeoutNanos == 0 || !manager.getTable().listHeldLocks(owner).isEmpty()) {
                return acquireWithoutQueueing(locks);
            }
            if (locks.size() > 1) {
                List<Lock> awaited = manager.getTable().listBlocked(owner, locks).stream()
                        .limit(1)
                        .toList();
                CompletableFuture<@Nullable Void> wait = acquireLocks(awaited, keys, List.of(), purpose);
                return wait == null
                        ? acquireWithoutQueueing(locks)
                        : data.getSnapshot().continueAfter(wait, () -> acquireWithoutQueueing(locks));
            }
        }
        List<Lock> request = settings.getPolicy().order() == LockPolicy.Order.ACCESSES
                ? LockSets.sortByAccesses(locks, data.getTable().getStatementAccesses())
                : locks;
        CompletableFuture<@Nullable Void> wait =
                manager.acquireLocks(owner, request, keys, releasedLocks, purpose, timeoutNanos);
        if (wait == null) {
            return null;
        }
        CounterQueue counterQueue = isExecuting ? null : data.findCounterQueue();
        return restarts.recordBarrier(counterQueue == null ? wait : counterQueue.watchRequest(wait));
    }

    /** A request that queues holds its earlier locks until its timeout is known, and a client could close a cycle. */
    private CompletableFuture<@Nullable Void> acquireWithoutQueueing(List<Lock> locks) {
        CompletableFuture<@Nullable Void> answer =
                manager.requestAvailableLocks(owner, locks, locks, locks.size(), Long.MAX_VALUE);
        return data.getSnapshot().continueAfter(restarts.recordBarrier(answer), () -> {
            if (!manager.getTable().listDenied(owner, locks, locks.size()).isEmpty()) {
                throw new TransactionException(Reason.LOCK_NOT_AVAILABLE, "A row of the batch is locked");
            }
            return ReplicatedTransaction.COMPLETED;
        });
    }

    private boolean isContended(List<Lock> locks) {
        for (int index = 0; index < locks.size(); index++) {
            Lock lock = locks.get(index);
            if (lock.mode() != RowLockMode.INCREMENT
                    && data.getServices()
                            .contention()
                            .isContended(lock.toAccess().getContentionKey())) {
                return true;
            }
        }
        return false;
    }

    private boolean isSingleStatement() {
        return settings.getPolicy().kind().isSingleStatement();
    }
}
