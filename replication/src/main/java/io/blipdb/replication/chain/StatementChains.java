package io.blipdb.replication.chain;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import io.blipdb.group.Channel;
import io.blipdb.group.Group;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.certification.ChainHeader.ExpectedValue;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.replication.lock.ContentionTracker;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.replication.lock.LockOwner;
import io.blipdb.replication.lock.LockPurpose;
import io.blipdb.replication.lock.LockTableReader;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.snapshot.Waiter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's {@link Chain}s. A chain queues in the lock table like one autocommit statement, so nodes take turns, and a silent
 * node loses it in the same way. Certification keeps the data right whatever happens here. Thread-safe.
 */
public final class StatementChains {
    /** With {@link #MAX_DURATION_NANOS}, it bounds the wait of other transactions, and the work that one failure wastes. */
    private static final int MAX_MEMBER_COUNT = 256;

    private static final long MAX_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The other members go on without one that is active for this many ticks: 100 ms, not counting the time in which the node gets no processor. */
    private static final int MEMBER_TIMEOUT_TICK_COUNT = 10;

    /** A failure spreads along early starts, so a node that has seen one awaits its grants for this long. */
    private static final long EARLY_START_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** What has to happen outside the monitor. */
    private final class Effects implements AutoCloseable {
        private final CompletionBatch completions = new CompletionBatch();
        private final List<Chain> startedChains = new ArrayList<>(0);
        private final List<Chain> endedChains = new ArrayList<>(0);

        @Override
        public void close() {
            endedChains.forEach(chain -> lockManager.endTransaction(chain.owner, completions));
            startedChains.forEach(StatementChains.this::requestLocks);
            completions.close();
        }
    }

    private final Group group;
    private final LockManager lockManager;
    private final ContentionTracker contention;
    private final LongSupplier transactionIds;
    private final Ticker ticker;

    /** The chains that accept members, by their locks. */
    private final Map<List<Lock>, Chain> openChains = new LinkedHashMap<>();

    private long lastFailureNanos;

    public StatementChains(
            Group group,
            LockManager lockManager,
            ContentionTracker contention,
            LongSupplier transactionIds,
            Ticker ticker) {
        this.lockManager = lockManager;
        this.contention = contention;
        this.transactionIds = transactionIds;
        this.ticker = ticker;
        this.group = group;
        lastFailureNanos = ticker.read() - EARLY_START_BACKOFF_NANOS;
    }

    /** Queues a statement that needs the keys {@code locks}, which are in key order. */
    public ChainMember joinChain(List<Lock> locks, Executor executor, long timeoutNanos) {
        var member = new ChainMember(this, new Waiter(executor), ticker.read(), timeoutNanos);
        boolean hasPredecessor;
        try (var effects = new Effects()) {
            synchronized (this) {
                Chain chain = openChains.get(locks);
                hasPredecessor = chain != null;
                (chain != null ? chain : openChain(locks, LockPolicy.Order.YIELDING_KEYS, effects)).addWaiter(member);
            }
        }
        if (hasPredecessor) {
            // The lock table does not see this wait.
            locks.forEach(lock -> contention.recordConflict(lock.key()));
        }
        return member;
    }

    /** Starts a chain on the results of the one before it, whose last writeset releases the locks ahead of this one's first. */
    public void handleHandoff(byte[] payload) {
        var reader = new BinaryReader(payload);
        int memberId = reader.readVarintAsInt();
        if (memberId != group.getLocalMemberId()) {
            group.send(memberId, Channel.CHAINS, payload);
            return;
        }
        long transactionId = reader.readLong();
        List<ExpectedValue> values = reader.readList(() -> ExpectedValue.readFrom(reader));
        try (var effects = new Effects()) {
            synchronized (this) {
                Chain chain = Iterables.find(openChains.values(), open -> open.owner.getId() == transactionId, null);
                if (chain != null
                        && chain.activationCount == 0
                        && ticker.read() - lastFailureNanos >= EARLY_START_BACKOFF_NANOS) {
                    chain.startsEarly = true;
                    chain.addValues(values);
                    activateNextMember(chain, effects);
                }
            }
        }
    }

    /** Follows the broadcast of the last writeset of {@code chain}, which has {@code results}. The message is only a hint. It takes the way of that writeset through the sequencer, or a busy one could order the successor's first. */
    void sendHandoff(Chain chain, List<ExpectedValue> results) {
        LockTableReader.Successor successor = lockManager
                .getTable()
                .findSuccessor(chain.owner, chain.locks.getFirst())
                .orElse(null);
        int sequencerId = group.getStatus().sequencerId();
        if (successor != null && sequencerId >= 0) {
            var writer = new BinaryWriter(0);
            writer.writeVarint(successor.memberId())
                    .writeLong(successor.transactionId())
                    .writeList(results, result -> result.writeTo(writer));
            group.send(sequencerId, Channel.CHAINS, writer.toByteArray());
        }
    }

    public void onTick() {
        long nowNanos = ticker.read();
        try (var effects = new Effects()) {
            synchronized (this) {
                for (Chain chain : List.copyOf(openChains.values())) {
                    for (ChainMember member : chain.removeWaiters(waiter -> waiter.hasTimedOut(nowNanos))) {
                        effects.completions.addCompletion(
                                member.waiter,
                                new TransactionException(
                                        Reason.LOCK_WAIT_TIMEOUT, "The wait for a row lock has timed out"));
                    }
                    if (chain.activeMember == null
                            ? !chain.hasWaiters()
                            : ++chain.activeTickCount > MEMBER_TIMEOUT_TICK_COUNT) {
                        endChain(chain, effects);
                    }
                }
            }
        }
    }

    /** Precedes the writeset of the active member of {@code chain}. Returns false if that is the last one, which releases the locks. */
    boolean tryKeepLocks(Chain chain) {
        try (var effects = new Effects()) {
            synchronized (this) {
                if (isOpen(chain) && chain.hasWaiters() && !isExhausted(chain)) {
                    return true;
                }
                closeChain(chain, effects);
                return false;
            }
        }
    }

    /** Removes a waiting {@code member}, or activates the successor of an active one. */
    void removeMember(ChainMember member) {
        try (var effects = new Effects()) {
            synchronized (this) {
                Chain chain = requireNonNull(member.chain);
                if (member.equals(chain.activeMember)) {
                    activateNextMember(chain, effects);
                } else if (!chain.removeWaiters(member::equals).isEmpty()
                        && chain.activeMember == null
                        && !chain.hasWaiters()) {
                    endChain(chain, effects);
                }
            }
        }
    }

    /** Follows the outcome of the last writeset, or the failure of any, which would fail those after it too. */
    void endChain(Chain chain, boolean isCommitted) {
        try (var effects = new Effects()) {
            synchronized (this) {
                if (!isCommitted && chain.startsEarly) {
                    lastFailureNanos = ticker.read();
                }
                endChain(chain, effects);
            }
        }
    }

    private Chain openChain(List<Lock> locks, LockPolicy.Order order, Effects effects) {
        var chain = new Chain(locks, new LockOwner(transactionIds.getAsLong(), Runnable::run));
        chain.owner.setSingleStatement(true, order);
        openChains.put(locks, chain);
        effects.startedChains.add(chain);
        return chain;
    }

    private void requestLocks(Chain chain) {
        // The members have timeouts of their own.
        requireNonNull(lockManager.acquireLocks(
                        chain.owner, chain.locks, chain.locks, LockPurpose.PROGRESS, Long.MAX_VALUE))
                .whenComplete((_, failure) -> handleAnswer(chain, failure));
    }

    /**
     * After a refusal, each statement requests its locks by itself, and so gets its own error. After a deadlock they start the next
     * chain, which waits for its locks together. Before version 6 it cannot, so the first statement leaves, which prevents its starvation.
     */
    private void handleAnswer(Chain chain, @Nullable Throwable failure) {
        try (var effects = new Effects()) {
            synchronized (this) {
                if (chain.startsEarly) {
                    return;
                }
                if (failure == null && isOpen(chain)) {
                    activateNextMember(chain, effects);
                } else if (failure instanceof TransactionException refusal
                        && (refusal.getReason() == Reason.DEADLOCK || refusal.getReason() == Reason.CONFLICT)) {
                    if (group.getStatus().clusterVersion() >= VersionRange.VERSION_6) {
                        chain.successorOrder = LockPolicy.Order.ACCESSES;
                    } else if (chain.hasWaiters()) {
                        effects.completions.addCompletion(requireNonNull(chain.pollWaiter()).waiter, null);
                    }
                    endChain(chain, effects);
                } else {
                    chain.removeWaiters(_ -> true)
                            .forEach(member -> effects.completions.addCompletion(member.waiter, null));
                    endChain(chain, effects);
                }
            }
        }
    }

    private void activateNextMember(Chain chain, Effects effects) {
        ChainMember next = chain.pollWaiter();
        chain.activeMember = next;
        if (next == null) {
            endChain(chain, effects);
            return;
        }
        chain.activeTickCount = 0;
        if (chain.activationCount++ == 0) {
            chain.startNanos = ticker.read();
        }
        next.isActivated = true;
        effects.completions.addCompletion(next.waiter, null);
    }

    /** A chain lasts for at least three commit rounds, so that it outweighs the two that a call which is left over needs for its request and commit. */
    private boolean isExhausted(Chain chain) {
        return chain.activationCount >= MAX_MEMBER_COUNT
                || (chain.roundCount >= 3 && ticker.read() - chain.startNanos > MAX_DURATION_NANOS);
    }

    private boolean isOpen(Chain chain) {
        return chain.equals(openChains.get(chain.locks));
    }

    /** The remaining waiters start the next chain. */
    private void closeChain(Chain chain, Effects effects) {
        if (openChains.remove(chain.locks, chain) && chain.hasWaiters()) {
            chain.moveWaitersTo(openChain(chain.locks, chain.successorOrder, effects));
        }
    }

    private void endChain(Chain chain, Effects effects) {
        closeChain(chain, effects);
        effects.endedChains.add(chain);
    }
}
