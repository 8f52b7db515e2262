package io.blipdb.replication.chain;

import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.certification.ChainHeader.ExpectedValue;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockOwner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The statements of one node that use one grant of the same row locks. They execute one after another, each on the uncommitted
 * writes of those before it. The monitor of the {@link StatementChains} guards all but {@link #pendingValues} and
 * {@link #latestValues}, which only the active member uses.
 */
final class Chain {
    final List<Lock> locks;
    final LockOwner owner;

    /** What the writesets of earlier members leave in the keys that they have written or locked. */
    final NavigableMap<RowKey, ExpectedValue> pendingValues = new TreeMap<>();

    /** The results of the latest earlier member. */
    List<ExpectedValue> latestValues = List.of();

    /** Each change of the thread costs a wake-up, so the waiters of one executor follow each other. */
    private final SequencedMap<Executor, Deque<ChainMember>> waitersByExecutor = new LinkedHashMap<>();

    private Deque<ChainMember> currentGroup = new ArrayDeque<>();

    @Nullable
    ChainMember activeMember;

    /** Whether it has started on the values of the preceding chain, before its grant. */
    boolean startsEarly;

    LockPolicy.Order successorOrder = LockPolicy.Order.YIELDING_KEYS;

    /** The commit rounds that its writesets have completed one after another. */
    volatile int roundCount;

    long startNanos;
    int activationCount;

    /** Since the latest activation. */
    int activeTickCount;

    Chain(List<Lock> locks, LockOwner owner) {
        this.locks = locks;
        this.owner = owner;
    }

    void addValues(List<ExpectedValue> values) {
        values.forEach(value -> pendingValues.put(new RowKey(value.key()), value));
        latestValues = values;
    }

    void addWaiter(ChainMember member) {
        member.chain = this;
        waitersByExecutor
                .computeIfAbsent(member.waiter.executor(), _ -> new ArrayDeque<>())
                .add(member);
    }

    /** {@code successor} has no waiters. The current group stays closed, or its executor's later calls would pass the other groups. */
    void moveWaitersTo(Chain successor) {
        successor.currentGroup = currentGroup;
        successor.waitersByExecutor.putAll(waitersByExecutor);
        currentGroup.forEach(member -> member.chain = successor);
        waitersByExecutor.values().forEach(group -> group.forEach(member -> member.chain = successor));
        currentGroup = new ArrayDeque<>();
        waitersByExecutor.clear();
    }

    boolean hasWaiters() {
        return !currentGroup.isEmpty() || !waitersByExecutor.isEmpty();
    }

    @Nullable
    ChainMember pollWaiter() {
        if (currentGroup.isEmpty() && !waitersByExecutor.isEmpty()) {
            currentGroup = waitersByExecutor.pollFirstEntry().getValue();
        }
        return currentGroup.poll();
    }

    /** Removes and returns the waiters that match {@code filter}, in their order. */
    List<ChainMember> removeWaiters(Predicate<ChainMember> filter) {
        List<ChainMember> removed = new ArrayList<>(0);
        Predicate<ChainMember> collector = member -> filter.test(member) && removed.add(member);
        currentGroup.removeIf(collector);
        waitersByExecutor.values().forEach(group -> group.removeIf(collector));
        waitersByExecutor.values().removeIf(Deque::isEmpty);
        return removed;
    }
}
