package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.metrics.Counter;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.CompletionBatch;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The row locks of this node's transactions. Every lock is taken in the local table. A contended key, and any key of a
 * NOWAIT or SKIP LOCKED read, is first locked at the lock server. Thread-safe.
 */
public final class LockManager {

    /**
     * Neither table sees a cycle that has both a local and a cluster-wide wait. Such a cycle contains a local waiter
     * with a cluster-wide lock, so releasing that lock after this long breaks it.
     */
    private static final long MIXED_CYCLE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Longer than a round trip to the lock server. */
    private static final long LONG_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A queue of this length shows that its key is hot, even if all waiters are on one node. */
    private static final int HOT_QUEUE_LENGTH = 4;

    /** What a transaction knows about a row without asking the lock server. */
    enum Availability {
        HELD,
        UNAVAILABLE,
        UNKNOWN
    }

    private final LockTable<LockOwner> table = new LockTable<>();
    private final ReservationPermits permits = new ReservationPermits();
    private final Set<LockOwner> waitingOwners = new LinkedHashSet<>();

    /** By predecessor id. The apply thread looks up every writeset, without the monitor. */
    private final Map<Long, LockMessage.Reply> conditionalGrants = new ConcurrentHashMap<>();

    private final LockClient client;
    private final ContentionTracker contention;
    private final HandoffPolling polling;
    private final AppliedState appliedState;
    private final Counters counters;
    private final Ticker ticker;

    LockManager(
            LockClient client,
            ContentionTracker contention,
            HandoffPolling polling,
            AppliedState appliedState,
            Counters counters,
            Ticker ticker) {
        this.client = client;
        this.contention = contention;
        this.polling = polling;
        this.appliedState = appliedState;
        this.counters = counters;
        this.ticker = ticker;
    }

    /** Returns once the lock is held; otherwise throws {@link RestartStatementException} or reports a deadlock. */
    public void acquireLock(LockOwner owner, byte[] key, RowLockMode mode) {
        if (owner.hasRecentLock(key, mode)) {
            return;
        }
        var rowKey = new RowKey(key);
        boolean contended = contention.isContended(rowKey);
        synchronized (this) {
            if (contended && client.isAvailable() && getAvailability(owner, rowKey, mode) != Availability.HELD) {
                throw sendRequest(owner, requestId -> new LockMessage.Acquire(owner.getId(), requestId, mode, rowKey));
            }
            switch (table.acquireLock(owner, rowKey, mode)) {
                case GRANTED -> {
                    if (contended && mode == RowLockMode.EXCLUSIVE) {
                        owner.recordContendedLock();
                    }
                }
                case QUEUED -> {
                    if (table.getWaiters(rowKey).size() >= HOT_QUEUE_LENGTH) {
                        contention.recordLocalQueue(rowKey);
                    }
                    throw startWait(owner, Counter.ROW_LOCK_WAITS);
                }
                case DEADLOCK -> throw recordDeadlock();
            }
        }
    }

    /**
     * Requests {@code key} for a read, and restarts the statement, unless {@code owner} has already passed a queue. The
     * lock exists only at the server, where it expires, so a reader that stays idle cannot block the writers.
     */
    public synchronized void requestUpdateLock(LockOwner owner, byte[] key) {
        if (client.isAvailable() && !owner.holdsContendedLock() && !owner.hasRequestedUpdateLock()) {
            owner.recordUpdateLockRequest();
            throw sendRequest(
                    owner,
                    requestId ->
                            new LockMessage.Acquire(owner.getId(), requestId, RowLockMode.EXCLUSIVE, new RowKey(key)));
        }
    }

    /** Takes the lock if no transaction of any node holds it. Asking the server restarts the statement. */
    public synchronized boolean tryAcquireLock(LockOwner owner, byte[] key, RowLockMode mode) {
        var rowKey = new RowKey(key);
        Availability availability = getAvailability(owner, rowKey, mode);
        if (availability == Availability.UNKNOWN) {
            requestAvailableKeys(owner, List.of(rowKey), 1, mode, Long.MAX_VALUE);
        }
        return availability != Availability.UNAVAILABLE && table.tryAcquireLock(owner, rowKey, mode);
    }

    /** Cancels a wait that the previous statement has abandoned, and forgets which keys were denied to it. */
    public synchronized void resetStatement(LockOwner owner, CompletionBatch completions) {
        cancelWait(owner, "The lock wait was cancelled", completions);
        releasePermit(owner, completions);
        ClusterLease lease = client.findLease(owner.getId());
        if (lease != null) {
            lease.clearDeniedKeys();
        }
    }

    /** Ends the transaction of {@code owner}. {@code commitSeqno} is 0 unless it has committed and is applied. */
    public synchronized void releaseAll(LockOwner owner, long commitSeqno, CompletionBatch completions) {
        cancelWait(owner, "The transaction was closed during a lock wait", completions);
        releasePermit(owner, completions);
        client.releaseLease(owner, commitSeqno);
        table.releaseAll(owner, granted -> endWait(granted, null, completions));
    }

    synchronized boolean isServerAvailable() {
        return client.isAvailable();
    }

    /** Returns once {@code owner} holds one of {@code permitCount} {@link ReservationPermits}, or else restarts. */
    synchronized void acquirePermit(LockOwner owner, int permitCount) {
        if (!permits.acquirePermit(owner, permitCount, ticker.read())) {
            throw startWait(owner, Counter.ROW_LOCK_WAITS);
        }
    }

    synchronized void releasePermit(LockOwner owner, CompletionBatch completions) {
        if (!permits.isUnused()) {
            permits.releasePermit(owner, ticker.read(), granted -> endWait(granted, null, completions));
        }
    }

    synchronized int getDeniedCount(LockOwner owner) {
        ClusterLease lease = client.findLease(owner.getId());
        return lease == null ? 0 : lease.getDeniedCount();
    }

    synchronized Availability getAvailability(LockOwner owner, RowKey key, RowLockMode mode) {
        ClusterLease lease = client.findLease(owner.getId());
        if (table.isHeld(owner, key, mode) || (lease != null && lease.isHeld(key, mode))) {
            return Availability.HELD;
        }
        boolean unavailable = !table.isAvailable(owner, key, mode) || (lease != null && lease.isDenied(key));
        return unavailable ? Availability.UNAVAILABLE : Availability.UNKNOWN;
    }

    /** Asks for the first {@code rowCount} available keys and restarts the statement, unless there is no server. */
    synchronized void requestAvailableKeys(
            LockOwner owner, List<RowKey> keys, int rowCount, RowLockMode mode, long sinceSeqno) {
        if (client.isAvailable()) {
            throw sendRequest(
                    owner,
                    requestId ->
                            new LockMessage.TryAcquire(owner.getId(), requestId, mode, rowCount, sinceSeqno, keys));
        }
    }

    synchronized void handleReply(int senderId, LockMessage.Reply reply, CompletionBatch completions) {
        ClusterLease lease = client.recordContact(senderId, ticker.read()) ? client.findAwaitingLease(reply) : null;
        if (lease != null) {
            applyReply(lease, reply, completions);
        }
    }

    synchronized void handleConditionalGrant(int senderId, LockMessage.ConditionalGrant message) {
        if (client.recordContact(senderId, ticker.read())) {
            conditionalGrants.put(message.predecessorId(), message.grant());
            ClusterLease lease = client.findAwaitingLease(message.grant());
            if (lease != null) {
                polling.prepareHandoff(lease.getOwner().getWaiter().executor());
            }
        }
    }

    /**
     * Passes a lock of {@code transactionId}, whose final verdict is at {@code seqno}, to its successor on this node.
     */
    public void onTransactionDecided(long transactionId, long seqno) {
        LockMessage.Reply grant = conditionalGrants.isEmpty() ? null : conditionalGrants.remove(transactionId);
        if (grant == null) {
            return;
        }
        try (var completions = new CompletionBatch()) {
            synchronized (this) {
                ClusterLease lease = client.findAwaitingLease(grant);
                if (lease != null) {
                    counters.increment(Counter.CONDITIONAL_GRANTS);
                    client.releasePredecessor(transactionId, seqno);
                    applyReply(lease, grant.withMinSeqno(seqno), completions);
                }
            }
        }
    }

    /**
     * Restarts the statements in the local queue of {@code key}, which has become contended, so that they ask the
     * server.
     */
    synchronized void requeueAtServer(RowKey key, CompletionBatch completions) {
        for (LockOwner waiter : List.copyOf(table.getWaiters(key))) {
            if (client.isAvailable() && getAvailability(waiter, key, RowLockMode.EXCLUSIVE) != Availability.HELD) {
                table.cancelWait(waiter, granted -> endWait(granted, null, completions));
                endWait(waiter, null, completions);
            }
        }
    }

    private void applyReply(ClusterLease lease, LockMessage.Reply reply, CompletionBatch completions) {
        LockMessage.Request request = requireNonNull(lease.getPendingRequest());
        lease.recordReply(reply, ticker.read());
        releasePermit(lease.getOwner(), completions);
        if (reply.outcome() == LockMessage.Outcome.DEADLOCK) {
            endWait(lease.getOwner(), recordDeadlock(), completions);
            return;
        }
        if (reply.outcome() == LockMessage.Outcome.GRANTED_AFTER_REMOTE_WAIT) {
            contention.recordConflict(request.getKeys().getFirst().bytes());
        }
        waitingOwners.remove(lease.getOwner());
        // The new holder of a queued lock must see the commit of the previous one.
        long requiredSeqno = request.getKeys().size() == 1 ? reply.seqno() : 0;
        appliedState.awaitSeqno(requiredSeqno, List.of(lease.getOwner().getWaiter()), completions);
    }

    synchronized void recordServerContact(int senderId) {
        client.recordContact(senderId, ticker.read());
    }

    synchronized void changeServer(int serverId) {
        conditionalGrants.clear();
        client.changeServer(serverId, ticker.read());
    }

    synchronized void onTick(long nowNanos, CompletionBatch completions) {
        client.onTick(nowNanos).forEach(owner -> endWait(owner, null, completions));
        permits.onTick(nowNanos, granted -> endWait(granted, null, completions));
        conditionalGrants.values().removeIf(grant -> client.findAwaitingLease(grant) == null);
        polling.onTick(countLongClusterWaits(nowNanos), appliedState.getAppliedSeqno());
        for (LockOwner owner : List.copyOf(waitingOwners)) {
            if (!appliedState.isPrimary()) {
                failWait(owner, AppliedState.createNotPrimaryException(), completions);
            } else if (owner.hasTimedOut(nowNanos)) {
                cancelWait(owner, "Lock wait timeout exceeded", completions);
            } else if (owner.isQueued() && owner.getWaitNanos(nowNanos) > MIXED_CYCLE_TIMEOUT_NANOS) {
                client.releaseLease(owner, 0);
            }
        }
    }

    private int countLongClusterWaits(long nowNanos) {
        return (int) waitingOwners.stream()
                .filter(owner -> !owner.isQueued() && owner.getWaitNanos(nowNanos) > LONG_WAIT_NANOS)
                .count();
    }

    private RestartStatementException sendRequest(LockOwner owner, LongFunction<LockMessage.Request> requestFactory) {
        client.sendRequest(owner, requestFactory, ticker.read());
        return startWait(owner, Counter.CLUSTER_LOCK_REQUESTS);
    }

    private RestartStatementException startWait(LockOwner owner, Counter counter) {
        counters.increment(counter);
        waitingOwners.add(owner);
        return new RestartStatementException(owner.startWait(ticker.read()));
    }

    private void endWait(LockOwner owner, @Nullable TransactionException failure, CompletionBatch completions) {
        if (waitingOwners.remove(owner)) {
            completions.addCompletion(owner.getWaiter(), failure);
        }
    }

    private void cancelWait(LockOwner owner, String message, CompletionBatch completions) {
        if (!waitingOwners.isEmpty() && waitingOwners.contains(owner)) {
            failWait(owner, new TransactionException(Reason.LOCK_WAIT_TIMEOUT, message), completions);
        }
    }

    private void failWait(LockOwner owner, TransactionException failure, CompletionBatch completions) {
        releasePermit(owner, completions);
        if (owner.isQueued()) {
            table.cancelWait(owner, granted -> endWait(granted, null, completions));
        } else {
            client.releaseLease(owner, 0);
        }
        endWait(owner, failure, completions);
    }

    private TransactionException recordDeadlock() {
        counters.increment(Counter.DEADLOCKS);
        return new TransactionException(Reason.DEADLOCK, "Waiting for the row lock would deadlock");
    }
}
