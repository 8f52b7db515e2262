package io.blipdb.replication.lock;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.lock.LockOwner.Wait;
import io.blipdb.replication.metrics.Counter;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.snapshot.Waiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The commands and waits of this node's transactions, from their sending to their answer or timeout. The monitor of the
 * {@link LockManager} guards it.
 */
final class LockRequests {
    /** A transaction that has only read a key, and may never write it, keeps it from the writers for this long. */
    private static final long MAX_UPDATE_LOCK_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final LockOutbox outbox;
    private final Counters counters;
    private final Ticker ticker;

    /** The node may have been evicted since it sent a request this old, and so have lost the grant. */
    private final long lateGrantAgeNanos;

    /** The transactions that have sent a command, by id, until they have ended and their commands are applied. */
    private final Map<Long, LockOwner> owners = new LinkedHashMap<>();

    /** Includes those that are in a queue or hold an update lock. */
    private final Set<LockOwner> timedOwners = new LinkedHashSet<>();

    private final List<LockOwner> answeredOwners = new ArrayList<>();
    private long lastRequestId;
    private long lastTickNanos;

    /** The commands in flight that belong to none of {@code owners}. */
    private int pendingMaintenanceCount;

    LockRequests(LockOutbox outbox, Counters counters, Duration evictionTimeout, Ticker ticker) {
        this.lateGrantAgeNanos = evictionTimeout.toNanos() / 2;
        this.outbox = outbox;
        this.counters = counters;
        this.ticker = ticker;
        this.lastTickNanos = ticker.read();
    }

    boolean hasOwner(long transactionId) {
        return owners.containsKey(transactionId);
    }

    boolean hasPendingMaintenance() {
        return pendingMaintenanceCount > 0;
    }

    void sendMaintenanceCommand(LockCommand command) {
        pendingMaintenanceCount++;
        outbox.addCommand(command);
    }

    CompletableFuture<@Nullable Void> sendRequest(
            LockOwner owner, LongFunction<LockCommand.Request> requestFactory, LockPurpose purpose, long timeoutNanos) {
        TransactionException lockLoss = owner.lockLoss;
        if (lockLoss != null) {
            return CompletableFuture.<@Nullable Void>failedFuture(lockLoss);
        }
        counters.increment(Counter.CLUSTER_LOCK_REQUESTS);
        var wait =
                new Wait(requestFactory, new Waiter(outbox.getRounds().observeRequest(owner)), purpose, timeoutNanos);
        owner.wait = wait;
        sendAwaitedRequest(owner, wait);

        return wait.waiter.future();
    }

    /** Makes locks explicit that the transaction already has on this node. It is not told whether that succeeds. */
    void publishLocks(LockOwner owner, List<Lock> locks) {
        if (!owner.isEnded) {
            owner.updateLockNanos = null;
            sendCommand(
                    owner,
                    new LockCommand.TryAcquire(owner.id, 0, owner.identity, locks.size(), Long.MAX_VALUE, locks));
        }
    }

    /** Requests the weak locks that have no request, or all of them with {@code repeatsRequests}. Nobody awaits the answer. */
    void requestWeakLocks(LockOwner owner, boolean repeatsRequests) {
        if (owner.weakLocks.isEmpty() || owner.isCopy || owner.isCommitting || owner.isEnded) {
            return;
        }
        LockOutbox.WeakRequest earlier = withdrawWeakRequest(owner);
        long requestId = ++lastRequestId;
        List<Lock> locks = owner.weakLocks.assignLocks(requestId, repeatsRequests);
        if (!locks.isEmpty()) {
            var request = new LockCommand.Acquire(owner.id, requestId, owner.identity, false, locks);
            owner.updateLockNanos = null;
            counters.increment(Counter.WEAK_LOCK_REQUESTS);
            recordCommandStart(owner, request);
            outbox.addWeakRequest(
                    new LockOutbox.WeakRequest(request, earlier == null ? ticker.read() : earlier.queuedNanos()));
        }
    }

    /** Takes the weak request of {@code owner} out of the outbox, and returns it, or null if there is none. */
    @CanIgnoreReturnValue
    LockOutbox.@Nullable WeakRequest withdrawWeakRequest(LockOwner owner) {
        LockOutbox.WeakRequest request = owner.pendingCommandCount == 0 ? null : outbox.removeWeakRequest(owner.id);
        if (request != null) {
            owner.pendingCommandCount--;
            owner.weakLocks.unassignLocks(request.command().requestId());
            counters.increment(Counter.WITHDRAWN_LOCK_REQUESTS);
        }
        return request;
    }

    /** Forgets the ungranted weak locks that match {@code isUnused}. A request in flight may still get them. */
    void removeWeakLocks(LockOwner owner, Predicate<Lock> isUnused) {
        if (owner.weakLocks.removeLocks(isUnused) && withdrawWeakRequest(owner) != null) {
            requestWeakLocks(owner, false);
        }
    }

    void recordGrant(LockOwner owner, LockPurpose purpose) {
        owner.updateLockNanos = null;
        if (purpose == LockPurpose.EXCLUSION) {
            owner.holdsAcknowledgedLocks = true;
        } else if (purpose == LockPurpose.UPDATE_LOCK) {
            owner.updateLockNanos = ticker.read();
            timedOwners.add(owner);
        }
    }

    void cancelWait(LockOwner owner, CompletionBatch completions) {
        failWait(owner, new TransactionException(Reason.LOCK_WAIT_TIMEOUT, "The lock wait was cancelled"), completions);
    }

    /** {@code isInTable} was determined after the commands that have ended. */
    void endTransaction(LockOwner owner, boolean isInTable, CompletionBatch completions) {
        if (!owner.weakLocks.isEmpty()) {
            withdrawWeakRequest(owner);
            owner.weakLocks.clear();
        }
        if (owner.wait != null) {
            cancelWait(owner, completions);
        }
        if (owner.pendingCommandCount > 0 || isInTable) {
            sendCommand(owner, new LockCommand.Release(owner.id, 0));
        } else {
            owners.remove(owner.id);
        }
        owner.isEnded = true;
        owner.updateLockNanos = null;
    }

    /** {@code command} of this node was applied, or its broadcast has failed. */
    void recordCommandEnd(LockCommand command) {
        LockOwner owner = owners.get(command.transactionId());
        if (owner == null) {
            pendingMaintenanceCount--;
            return;
        }

        if (command.releasesLocks()) {
            owner.pendingReleaseCount.decrementAndGet();
        }
        if (--owner.pendingCommandCount == 0 && owner.isEnded) {
            owners.remove(owner.id);
        }
    }

    /** {@code command} may or may not be in the log. */
    void failCommand(LockCommand command, CompletionBatch completions) {
        recordCommandEnd(command);
        LockOwner owner = owners.get(command.transactionId());
        if (owner != null && command instanceof LockCommand.Request) {
            owner.weakLocks.recordBlock();
            endWait(owner, AppliedState.createNotPrimaryException(), completions);
        }
    }

    void handleEvent(LockEvent event) {
        LockOwner owner = owners.get(event.transactionId());
        if (owner == null || owner.isEnded) {
            return;
        }
        handleWeakLockEvent(owner, event);
        switch (event) {
            case LockEvent.Queued _ -> {
                counters.increment(Counter.ROW_LOCK_WAITS);
                owner.hasQueued = true;
                timedOwners.add(owner);
            }
            case LockEvent.Answered answer ->
                answerRequest(owner, answer.requestId(), answer.isGranted() ? null : createLockLostException(null));
            case LockEvent.Deadlocked deadlock -> {
                counters.increment(Counter.DEADLOCKS);
                int keyspaceId = deadlock.lock().keyspaceId();
                // A retry in another order would make further statements yield, and so on for as long as the load
                // lasts.
                Reason reason =
                        owner.identity.isYielding() && deadlock.isAmongStatements() ? Reason.CONFLICT : Reason.DEADLOCK;
                answerRequest(
                        owner,
                        deadlock.requestId(),
                        new TransactionException(reason, "Waiting for the row lock would deadlock", keyspaceId));
            }
            case LockEvent.Fenced fenced -> {
                // The session's next node takes the earlier locks over, whatever this failure ends.
                if (owner.holdsAcknowledgedLocks && owner.identity.isMovable()) {
                    owner.prepareMove();
                }
                answerRequest(
                        owner,
                        fenced.requestId(),
                        new TransactionException(Reason.FENCED, "The session has left this node"));
            }
            case LockEvent.TableFull refusal ->
                answerRequest(
                        owner,
                        refusal.requestId(),
                        new TransactionException(Reason.LOCK_TABLE_FULL, "The lock table is full"));
            case LockEvent.TableLocked refusal -> {
                Wait wait = owner.wait;
                if (wait != null && wait.requestId == refusal.requestId()) {
                    owner.tableWait = refusal.tableWait();
                    answerRequest(owner, refusal.requestId(), null);
                }
            }

            case LockEvent.WaitRevoked _ -> repeatRequest(owner);
            case LockEvent.LocksLost loss -> handleLockLoss(owner, loss.awaitedLock());
        }
    }

    /** A request that has failed is repeated by the next one that can wait, or by the commit, which then report the error. */
    private void handleWeakLockEvent(LockOwner owner, LockEvent event) {
        WeakLocks weakLocks = owner.weakLocks;
        if (weakLocks.isEmpty()) {
            return;
        }
        if (event instanceof LockEvent.Answered answer) {
            owner.holdsAcknowledgedLocks |= weakLocks.recordGrant(answer.requestId());
            boolean awaitsOtherAnswer = owner.wait != null && owner.wait.requestId != answer.requestId();
            if (!awaitsOtherAnswer && weakLocks.hasLockBefore(answer.requestId())) {
                requestWeakLocks(owner, true);
            }
        } else if (event instanceof LockEvent.WaitRevoked && owner.wait == null) {
            requestWeakLocks(owner, true);
        } else {
            weakLocks.recordBlock();
        }
    }

    /** The table was replaced, so the transactions lose their locks, and every wait has to be queued again. */
    void handleNewTable() {
        for (long id : List.copyOf(owners.keySet())) {
            handleEvent(new LockEvent.LocksLost(id, null));
        }
    }

    void dispatchAnswers(CompletionBatch completions) {
        for (LockOwner owner : answeredOwners) {
            Wait wait = owner.wait;
            if (wait == null || !wait.isAnswered) {
                continue;
            }
            if (wait.failure == null && wait.isRepeatable && ticker.read() - wait.sentNanos >= lateGrantAgeNanos) {
                // A loss of the grant precedes the answer to the repeated request.
                sendAwaitedRequest(owner, wait);
                wait.isRepeatable = false;
                continue;
            }
            if (wait.failure == null) {
                recordGrant(owner, wait.purpose);
            }
            endWait(owner, wait.failure, completions);
        }
        answeredOwners.clear();
    }

    /** Applies the timeouts, and returns whether a transaction is in a queue. */
    boolean expireWaits(long nowNanos, CompletionBatch completions) {
        boolean hasQueuedOwner = false;
        timedOwners.removeIf(owner -> owner.wait == null && owner.updateLockNanos == null);
        for (LockOwner owner : timedOwners) {
            Wait wait = owner.wait;
            if (wait == null) {
                if (owner.updateLockNanos != null && nowNanos - owner.updateLockNanos > MAX_UPDATE_LOCK_HOLD_NANOS) {
                    owner.updateLockNanos = null;
                    sendCommand(owner, new LockCommand.Release(owner.id, 0));
                }
            } else if (!wait.isAnswered && owner.pendingCommandCount == 0) {
                // The time in transit does not count, since a blip must not cause an error.
                hasQueuedOwner = true;
                wait.remainingNanos -= nowNanos - lastTickNanos;
                if (wait.remainingNanos <= 0) {
                    failWait(owner, createTimeoutException(), completions);
                } else if (wait.restartCondition.getAsBoolean()) {
                    failWait(
                            owner, new RestartStatementException(CompletableFuture.completedFuture(null)), completions);
                }
            }
        }
        lastTickNanos = nowNanos;
        return hasQueuedOwner;
    }

    /** The node is outside the primary component. It may leave the view, and serve again before it has applied that. */
    void failAll(CompletionBatch completions) {
        for (LockOwner owner : owners.values()) {
            if (owner.holdsAcknowledgedLocks && owner.lockLoss == null) {
                owner.lockLoss = createLockLostException(null);
            }
            if (owner.wait != null) {
                failWait(owner, AppliedState.createNotPrimaryException(), completions);
            }
        }
    }

    /** A transaction whose client was promised nothing asks again. */
    private void handleLockLoss(LockOwner owner, @Nullable Lock awaitedLock) {
        counters.increment(Counter.REVOKED_LOCK_HOLDERS);
        if (!owner.holdsAcknowledgedLocks) {
            sendCommand(owner, new LockCommand.Release(owner.id, 0));
            repeatRequest(owner);
            return;
        }
        owner.lockLoss = createLockLostException(awaitedLock);
        Wait wait = owner.wait;
        if (wait != null) {
            wait.isAnswered = false;
            answerRequest(owner, wait.requestId, owner.lockLoss);
        }
    }

    private void answerRequest(LockOwner owner, long requestId, @Nullable TransactionException failure) {
        Wait wait = owner.wait;
        if (wait != null && wait.requestId == requestId && !wait.isAnswered) {
            wait.isAnswered = true;
            wait.failure = failure;
            answeredOwners.add(owner);
        }
    }

    private void repeatRequest(LockOwner owner) {
        Wait wait = owner.wait;
        if (wait != null) {
            sendAwaitedRequest(owner, wait);
        }
    }

    private void sendAwaitedRequest(LockOwner owner, Wait wait) {
        wait.requestId = ++lastRequestId;
        LockCommand.Request request = addWeakLocks(owner, wait.requestFactory.apply(wait.requestId));
        wait.sentNanos = ticker.read();
        wait.isRepeatable = !request.locks().isEmpty() && !owner.identity.isSingleStatement();
        wait.isAnswered = false;
        wait.failure = null;
        owner.tableWait = null;
        sendCommand(owner, request);
    }

    /** An acquisition replaces the wait of an earlier one, so it starts with the weak locks. A mere release must not wait. */
    private LockCommand.Request addWeakLocks(LockOwner owner, LockCommand.Request request) {
        if (owner.weakLocks.isEmpty()
                || !(request instanceof LockCommand.Acquire acquisition)
                || (request.locks().isEmpty() && request.releasesLocks())) {
            return request;
        }
        withdrawWeakRequest(owner);
        List<Lock> locks = owner.weakLocks.assignLocks(request.requestId(), true);
        locks.addAll(request.locks());
        return new LockCommand.Acquire(
                owner.id,
                request.requestId(),
                acquisition.identity(),
                acquisition.isInstant(),
                locks,
                request.releasedLocks());
    }

    private void sendCommand(LockOwner owner, LockCommand command) {
        recordCommandStart(owner, command);
        outbox.addCommand(command);
    }

    private void recordCommandStart(LockOwner owner, LockCommand command) {
        if (!owner.hasSentCommand) {
            owner.hasSentCommand = true;
            owners.put(owner.id, owner);
        }
        owner.pendingCommandCount++;
        if (command.releasesLocks()) {
            owner.pendingReleaseCount.incrementAndGet();
        }
    }

    private void failWait(LockOwner owner, RuntimeException failure, CompletionBatch completions) {
        Wait wait = owner.wait;
        if (wait != null) {
            endWait(owner, failure, completions);
            // An update lock that is granted meanwhile would never expire. Its transaction has no other lock.
            sendCommand(
                    owner,
                    wait.purpose == LockPurpose.UPDATE_LOCK
                            ? new LockCommand.Release(owner.id, 0)
                            : new LockCommand.CancelWait(owner.id));
            requestWeakLocks(owner, true);
        }
    }

    private static void endWait(LockOwner owner, @Nullable RuntimeException failure, CompletionBatch completions) {
        Wait wait = owner.wait;
        if (wait != null) {
            owner.wait = null;
            completions.addCompletion(wait.waiter, failure);
        }
    }

    private static TransactionException createTimeoutException() {
        return new TransactionException(Reason.LOCK_WAIT_TIMEOUT, "Lock wait timeout exceeded");
    }

    private static TransactionException createLockLostException(@Nullable Lock lock) {
        return new TransactionException(
                Reason.LOCK_LOST,
                "A row lock of the transaction was lost while its node or router was unreachable",
                lock == null ? TransactionException.UNKNOWN_KEYSPACE_ID : lock.keyspaceId());
    }
}
