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
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The commands and waits of this node's transactions, from their sending to their answer or timeout. Thread-safe.
 * Each change of a {@link LockOwner} is atomic under its monitor, which the caller holds where a method says so.
 */
final class LockRequests {
    /** A transaction that has only read a key, and may never write it, keeps it from the writers for this long. */
    private static final long MAX_UPDATE_LOCK_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** What one batch of the log holds for one transaction. */
    private record Results(List<LockCommand> endedCommands, List<LockEvent> events) {
        Results() {
            this(new ArrayList<>(1), new ArrayList<>(1));
        }
    }

    private final LockOutbox outbox;
    private final Counters counters;
    private final Ticker ticker;

    /** The node may have been evicted since it sent a request this old, and so have lost the grant. */
    private final long lateGrantAgeNanos;

    /** The transactions that have sent a command, by id, until they have ended and their commands are applied. */
    private final Map<Long, LockOwner> owners = new ConcurrentHashMap<>();

    /** Includes those that are in a queue or hold an update lock. */
    private final Set<LockOwner> timedOwners = new ConcurrentSkipListSet<>(Comparator.comparingLong(LockOwner::getId));

    private final AtomicLong lastRequestId = new AtomicLong();

    /** Only the ticks use it, one at a time. */
    private long lastTickNanos;

    /** The commands in flight that belong to none of {@code owners}. */
    private final AtomicInteger pendingMaintenanceCount = new AtomicInteger();

    LockRequests(LockOutbox outbox, Counters counters, Duration evictionTimeout, Ticker ticker) {
        this.lateGrantAgeNanos = evictionTimeout.toNanos() / 2;
        this.outbox = outbox;
        this.counters = counters;
        this.ticker = ticker;
        this.lastTickNanos = ticker.read();
    }

    @Nullable
    LockOwner findOwner(long transactionId) {
        return owners.get(transactionId);
    }

    boolean hasPendingMaintenance() {
        return pendingMaintenanceCount.get() > 0;
    }

    void sendMaintenanceCommand(LockCommand command) {
        pendingMaintenanceCount.incrementAndGet();
        outbox.addCommand(command);
    }

    CompletableFuture<@Nullable Void> sendRequest(
            LockOwner owner, LongFunction<LockCommand.Request> requestFactory, LockPurpose purpose, long timeoutNanos) {
        synchronized (owner) {
            TransactionException lockLoss = owner.lockLoss;
            if (lockLoss != null) {
                return CompletableFuture.<@Nullable Void>failedFuture(lockLoss);
            }
            counters.increment(Counter.CLUSTER_LOCK_REQUESTS);
            var wait = new Wait(
                    requestFactory, new Waiter(outbox.getRounds().observeRequest(owner)), purpose, timeoutNanos);
            owner.wait = wait;
            sendAwaitedRequest(owner, wait);
            return wait.waiter.future();
        }
    }

    /** Makes a lock explicit that the transaction already has on this node. It is not told whether that succeeds. */
    void publishLock(LockOwner owner, Lock lock) {
        synchronized (owner) {
            // The writeset of a committing holder precedes the conflicting request in the log.
            if (!owner.isEnded && !owner.isCommitting) {
                owner.updateLockNanos = null;
                sendCommand(
                        owner,
                        new LockCommand.TryAcquire(owner.id, 0, owner.identity, 1, Long.MAX_VALUE, List.of(lock)));
            }
        }
    }

    /** Requests the weak locks that have no request, or all of them with {@code repeatsRequests}. Nobody awaits the answer. Needs the monitor. */
    void requestWeakLocks(LockOwner owner, boolean repeatsRequests) {
        if (owner.weakLocks.isEmpty() || owner.isCopy || owner.isCommitting || owner.isEnded) {
            return;
        }
        LockOutbox.WeakRequest earlier = withdrawWeakRequest(owner);
        long requestId = lastRequestId.incrementAndGet();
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

    /** Takes the weak request of {@code owner} out of the outbox, and returns it, or null if there is none. Needs the monitor. */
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

    /** Forgets the ungranted weak locks that match {@code isUnused}. A request in flight may still get them. Needs the monitor. */
    void removeWeakLocks(LockOwner owner, Predicate<Lock> isUnused) {
        if (owner.weakLocks.removeLocks(isUnused) && withdrawWeakRequest(owner) != null) {
            requestWeakLocks(owner, false);
        }
    }

    /** Needs the monitor. */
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
        synchronized (owner) {
            failWait(
                    owner,
                    new TransactionException(Reason.LOCK_WAIT_TIMEOUT, "The lock wait was cancelled"),
                    completions);
        }
    }

    /** Needs the monitor, under which {@code isInTable} was determined unless it is true. A second call has no effect. */
    void endTransaction(LockOwner owner, boolean isInTable, CompletionBatch completions) {
        if (owner.isEnded) {
            return;
        }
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

    /** Tells the transactions the {@code events} of a published batch, in which this node had {@code endedCommands}. */
    void dispatchResults(List<LockCommand> endedCommands, List<LockEvent> events, CompletionBatch completions) {
        Map<Long, Results> resultsByTransactionId = LinkedHashMap.newLinkedHashMap(events.size());
        for (LockEvent event : events) {
            resultsByTransactionId
                    .computeIfAbsent(event.transactionId(), _ -> new Results())
                    .events()
                    .add(event);
        }
        for (LockCommand command : endedCommands) {
            resultsByTransactionId
                    .computeIfAbsent(command.transactionId(), _ -> new Results())
                    .endedCommands()
                    .add(command);
        }
        resultsByTransactionId.forEach((transactionId, results) -> {
            LockOwner owner = owners.get(transactionId);
            if (owner == null) {
                pendingMaintenanceCount.addAndGet(-results.endedCommands().size());
                return;
            }
            synchronized (owner) {
                results.endedCommands().forEach(command -> recordCommandEnd(owner, command));
                results.events().forEach(event -> handleEvent(owner, event));
                dispatchAnswer(owner, completions);
            }
        });
    }

    /** {@code command} was applied, or its broadcast has failed. */
    private void recordCommandEnd(LockOwner owner, LockCommand command) {
        if (command.releasesLocks()) {
            owner.pendingReleaseCount.decrementAndGet();
        }
        if (--owner.pendingCommandCount == 0 && owner.isEnded) {
            owners.remove(owner.id);
        }
    }

    /** {@code command} may or may not be in the log. */
    void failCommand(LockCommand command, CompletionBatch completions) {
        LockOwner owner = owners.get(command.transactionId());
        if (owner == null) {
            pendingMaintenanceCount.decrementAndGet();
            return;
        }
        synchronized (owner) {
            recordCommandEnd(owner, command);
            if (command instanceof LockCommand.Request) {
                owner.weakLocks.recordBlock();
                endWait(owner, AppliedState.createNotPrimaryException(), completions);
            }
        }
    }

    private void handleEvent(LockOwner owner, LockEvent event) {
        if (owner.isEnded) {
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
    void handleNewTable(CompletionBatch completions) {
        for (LockOwner owner : listOwners()) {
            synchronized (owner) {
                owner.holderSnapshot = null;
                handleEvent(owner, new LockEvent.LocksLost(owner.id, null));
                dispatchAnswer(owner, completions);
            }
        }
    }

    /** In the order of their transactions' starts. */
    private List<LockOwner> listOwners() {
        return owners.values().stream()
                .sorted(Comparator.comparingLong(LockOwner::getId))
                .toList();
    }

    private void dispatchAnswer(LockOwner owner, CompletionBatch completions) {
        Wait wait = owner.wait;
        if (wait == null || !wait.isAnswered) {
            return;
        }
        if (wait.failure == null && wait.isRepeatable && ticker.read() - wait.sentNanos >= lateGrantAgeNanos) {
            // A loss of the grant precedes the answer to the repeated request.
            sendAwaitedRequest(owner, wait);
            wait.isRepeatable = false;
            return;
        }
        if (wait.failure == null) {
            recordGrant(owner, wait.purpose);
        }
        endWait(owner, wait.failure, completions);
    }

    /** Applies the timeouts, and returns whether a transaction is in a queue. */
    boolean expireWaits(long nowNanos, CompletionBatch completions) {
        boolean hasQueuedOwner = false;
        for (LockOwner owner : timedOwners) {
            synchronized (owner) {
                hasQueuedOwner |= expireWait(owner, nowNanos, completions);
            }
        }
        lastTickNanos = nowNanos;
        return hasQueuedOwner;
    }

    /** Returns whether {@code owner} was in a queue. */
    private boolean expireWait(LockOwner owner, long nowNanos, CompletionBatch completions) {
        Wait wait = owner.wait;
        if (wait == null) {
            if (owner.updateLockNanos == null) {
                timedOwners.remove(owner);
            } else if (nowNanos - owner.updateLockNanos > MAX_UPDATE_LOCK_HOLD_NANOS) {
                owner.updateLockNanos = null;
                sendCommand(owner, new LockCommand.Release(owner.id, 0));
            }
            return false;
        }
        // The time in transit does not count, since a blip must not cause an error.
        if (owner.pendingCommandCount > 0) {
            return false;
        }
        wait.remainingNanos -= nowNanos - lastTickNanos;
        if (wait.remainingNanos <= 0) {
            failWait(owner, createTimeoutException(), completions);
        } else if (wait.restartCondition.getAsBoolean()) {
            failWait(owner, new RestartStatementException(CompletableFuture.completedFuture(null)), completions);
        }
        return true;
    }

    /** The node is outside the primary component. It may leave the view, and serve again before it has applied that. */
    void failAll(CompletionBatch completions) {
        for (LockOwner owner : listOwners()) {
            synchronized (owner) {
                if (owner.holdsAcknowledgedLocks && owner.lockLoss == null) {
                    owner.lockLoss = createLockLostException(null);
                }
                if (owner.wait != null) {
                    failWait(owner, AppliedState.createNotPrimaryException(), completions);
                }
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
        }
    }

    private void repeatRequest(LockOwner owner) {
        Wait wait = owner.wait;
        if (wait != null) {
            sendAwaitedRequest(owner, wait);
        }
    }

    private void sendAwaitedRequest(LockOwner owner, Wait wait) {
        wait.requestId = lastRequestId.incrementAndGet();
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
