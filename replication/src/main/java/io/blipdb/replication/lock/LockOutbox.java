package io.blipdb.replication.lock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ticker;
import com.google.common.collect.Sets;
import io.blipdb.group.Group;
import io.blipdb.replication.metrics.Stage;
import io.blipdb.replication.metrics.TimedBroadcast;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Broadcasts this node's lock commands in order. Under load, the commands of one interval share an entry. A node that
 * lags stops requesting locks, which it would hold against everyone until it has caught up.
 *
 * <p>Under load, a weak request also stays for a round, less the time that takes it to the sequencer, so it is still ordered
 * within one round. Meanwhile its transaction can merge or drop it.
 *
 * <p>Thread-safe, and no caller waits for the thread that is sending. The calls for one transaction are not concurrent.
 */
public final class LockOutbox {
    /** With fewer entries in flight, a command is sent at once. */
    private static final int MIN_BATCHING_ENTRY_COUNT = 2;

    private static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
    private static final long MAX_FLIGHT_NANOS = MILLISECONDS.toNanos(100);
    private static final int MAX_COMMANDS_PER_ENTRY = 64;

    /** The context of a broadcast. */
    public static final class Entry implements TimedBroadcast {
        final List<LockCommand> commands;
        private long broadcastNanos;

        private Entry(List<LockCommand> commands) {
            this.commands = commands;
        }

        @Override
        public Stage getOrderStage() {
            return Stage.LOCK_ORDER;
        }

        @Override
        public long getBroadcastNanos() {
            return broadcastNanos;
        }
    }

    record WeakRequest(LockCommand.Request command, long queuedNanos) {}

    private final Group group;
    private final Ticker ticker;
    private final RoundSampler rounds;

    private final Queue<LockCommand> queuedCommands = new ConcurrentLinkedQueue<>();

    /** The entries that the group had no room for. They precede the {@link #queuedCommands}. */
    private final Queue<Entry> deferredEntries = new ConcurrentLinkedQueue<>();

    /** By transaction id. Each follows the {@link #queuedCommands} of its transaction, and moves there atomically. */
    private final ConcurrentMap<Long, WeakRequest> weakRequests = new ConcurrentHashMap<>();

    /** The calls of {@link #flushCommands} that are not yet served. The one that raises it from 0 is the sender until it is 0 again. */
    private final AtomicInteger flushRequestCount = new AtomicInteger();

    /** The entries that have ended, but are still in {@link #sendTimesNanos}. */
    private final AtomicInteger endedEntryCount = new AtomicInteger();

    /** When each entry in flight was sent. Only the sender uses it. */
    private final Deque<Long> sendTimesNanos = new ArrayDeque<>();

    LockOutbox(Group group, Ticker ticker) {
        this.group = group;
        this.ticker = ticker;
        this.rounds = new RoundSampler(ticker);
    }

    RoundSampler getRounds() {
        return rounds;
    }

    void addCommand(LockCommand command) {
        queueWeakRequest(command.transactionId(), _ -> true);
        queuedCommands.add(command);
    }

    /** The transaction has no other one in the outbox. */
    void addWeakRequest(WeakRequest request) {
        weakRequests.put(request.command().transactionId(), request);
    }

    /** Returns null if the transaction has no weak request that can still be withheld. */
    @Nullable
    WeakRequest removeWeakRequest(long transactionId) {
        return weakRequests.remove(transactionId);
    }

    void onEntryEnded() {
        endedEntryCount.incrementAndGet();
    }

    /** Keeps the commands of an entry that the group had no room for. */
    void onEntryDeferred(Entry entry) {
        deferredEntries.add(entry);
        onEntryEnded();
    }

    /** Sends what is due, or leaves that to the current sender. The caller holds no monitor, since waking the group's thread is a system call. */
    void flushCommands() {
        if (!hasCommands() || flushRequestCount.getAndIncrement() > 0) {
            return;
        }
        for (int requestCount = 1; requestCount > 0; requestCount = flushRequestCount.addAndGet(-requestCount)) {
            sendDueEntries();
        }
    }

    private boolean hasCommands() {
        return !queuedCommands.isEmpty() || !weakRequests.isEmpty() || !deferredEntries.isEmpty();
    }

    private void sendDueEntries() {
        for (int count = endedEntryCount.getAndSet(0); count > 0; count--) {
            sendTimesNanos.remove();
        }
        long nowNanos = ticker.read();
        if (!isDue(nowNanos)) {
            return;
        }
        queueDueWeakRequests(nowNanos);
        List<LockCommand> commands = takeCommands();
        if (commands.isEmpty()) {
            return;
        }
        for (Entry entry : partitionCommands(commands)) {
            entry.broadcastNanos = ticker.read();
            sendTimesNanos.add(entry.broadcastNanos);
            group.broadcast(LockEntryFormat.encodeEntry(entry.commands), entry);
        }
    }

    private List<LockCommand> takeCommands() {
        List<LockCommand> commands = new ArrayList<>();
        for (Entry entry; (entry = deferredEntries.poll()) != null; ) {
            commands.addAll(entry.commands);
        }
        for (LockCommand command; (command = queuedCommands.poll()) != null; ) {
            commands.add(command);
        }
        return commands;
    }

    private void queueDueWeakRequests(long nowNanos) {
        if (weakRequests.isEmpty()) {
            return;
        }
        long delayNanos = sendTimesNanos.size() < MIN_BATCHING_ENTRY_COUNT ? 0 : computeWeakDelayNanos(nowNanos);
        Predicate<WeakRequest> isDue = request -> nowNanos - request.queuedNanos() >= delayNanos;
        weakRequests.forEach((transactionId, request) -> {
            if (isDue.test(request)) {
                queueWeakRequest(transactionId, isDue);
            }
        });
    }

    private void queueWeakRequest(long transactionId, Predicate<WeakRequest> condition) {
        weakRequests.computeIfPresent(
                transactionId,
                (_, request) -> condition.test(request) && queuedCommands.add(request.command()) ? null : request);
    }

    /** A round takes at least as long as the oldest entry has been in flight, and half of that flight leads to the sequencer. */
    private long computeWeakDelayNanos(long nowNanos) {
        long flightNanos = nowNanos - sendTimesNanos.getFirst();
        return Math.max(flightNanos, rounds.getRoundNanos(nowNanos)) - flightNanos / 2;
    }

    /** An entry is no larger than the largest request, since every member holds it as a whole. */
    private static List<Entry> partitionCommands(List<LockCommand> commands) {
        List<Entry> entries = new ArrayList<>(1);
        Set<List<Lock>> candidateLists = Sets.newIdentityHashSet();
        int startIndex = 0;
        long weightBytes = 0;
        for (int index = 0; index < commands.size(); index++) {
            LockCommand command = commands.get(index);
            long commandBytes = computeAddedWeight(command, candidateLists);
            if (index - startIndex == MAX_COMMANDS_PER_ENTRY
                    || (index > startIndex && weightBytes + commandBytes > LockSets.MAX_WEIGHT_BYTES)) {
                entries.add(new Entry(commands.subList(startIndex, index)));
                startIndex = index;
                weightBytes = 0;
                candidateLists.clear();
                commandBytes = computeAddedWeight(command, candidateLists);
            }
            weightBytes += commandBytes;
        }
        entries.add(new Entry(commands.subList(startIndex, commands.size())));
        return entries;
    }

    /** An entry holds each of its {@code candidateLists} once. */
    private static long computeAddedWeight(LockCommand command, Set<List<Lock>> candidateLists) {
        return command instanceof LockCommand.TryAcquire && !candidateLists.add(command.locks())
                ? 0
                : LockSets.computeWeightBytes(command.locks()) + LockSets.computeWeightBytes(command.releasedLocks());
    }

    private boolean isDue(long nowNanos) {
        return sendTimesNanos.size() < MIN_BATCHING_ENTRY_COUNT
                || (nowNanos - sendTimesNanos.getLast() >= BATCH_INTERVAL_NANOS
                        && nowNanos - sendTimesNanos.getFirst() <= MAX_FLIGHT_NANOS);
    }
}
