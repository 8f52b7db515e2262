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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Broadcasts this node's lock commands in order. Under load, the commands of one interval share an entry. A node that
 * lags stops requesting locks, which it would hold against everyone until it has caught up.
 *
 * <p>Under load, a weak request also stays for a round, less the time that takes it to the sequencer, so it is still ordered
 * within one round. Meanwhile its transaction can merge or drop it. Thread-safe.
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

    /** When each entry in flight was sent. */
    private final Deque<Long> sendTimesNanos = new ArrayDeque<>();

    /** By transaction id. Each follows the {@link #queuedCommands} of its transaction. */
    private final Map<Long, WeakRequest> weakRequests = new LinkedHashMap<>();

    private List<LockCommand> queuedCommands = new ArrayList<>();
    private boolean isSending;

    LockOutbox(Group group, Ticker ticker) {
        this.group = group;
        this.ticker = ticker;
        this.rounds = new RoundSampler(ticker);
    }

    RoundSampler getRounds() {
        return rounds;
    }

    synchronized void addCommand(LockCommand command) {
        WeakRequest earlier = removeWeakRequest(command.transactionId());
        if (earlier != null) {
            queuedCommands.add(earlier.command());
        }
        queuedCommands.add(command);
    }

    /** The transaction has no other one in the outbox. */
    synchronized void addWeakRequest(WeakRequest request) {
        weakRequests.put(request.command().transactionId(), request);
    }

    /** Returns null if the transaction has no weak request that can still be withheld. */
    synchronized @Nullable WeakRequest removeWeakRequest(long transactionId) {
        return weakRequests.isEmpty() ? null : weakRequests.remove(transactionId);
    }

    synchronized void onEntryEnded() {
        sendTimesNanos.remove();
    }

    /** Keeps the commands of an entry that the group had no room for. */
    synchronized void onEntryDeferred(Entry entry) {
        onEntryEnded();
        queuedCommands.addAll(0, entry.commands);
    }

    /** Sends what is due. The caller holds no monitor, since waking the group's thread is a system call. */
    void flushCommands() {
        for (List<Entry> due = takeDueEntries(false); !due.isEmpty(); due = takeDueEntries(true)) {
            for (Entry entry : due) {
                group.broadcast(LockEntryFormat.encodeEntry(entry.commands), entry);
            }
        }
    }

    /** One thread sends at a time: from when this returns entries until it returns none to that {@code isSender}. */
    private synchronized List<Entry> takeDueEntries(boolean isSender) {
        if (isSending && !isSender) {
            return List.of();
        }
        isSending = false;
        if (!queuedCommands.isEmpty() || !weakRequests.isEmpty()) {
            long nowNanos = ticker.read();
            if (isDue(nowNanos)) {
                queueDueWeakRequests(nowNanos);
                isSending = !queuedCommands.isEmpty();
            }
        }
        if (!isSending) {
            return List.of();
        }
        List<Entry> due = partitionCommands(queuedCommands);
        queuedCommands = new ArrayList<>();
        for (Entry entry : due) {
            entry.broadcastNanos = ticker.read();
            sendTimesNanos.add(entry.broadcastNanos);
        }
        return due;
    }

    private void queueDueWeakRequests(long nowNanos) {
        long delayNanos = sendTimesNanos.size() < MIN_BATCHING_ENTRY_COUNT ? 0 : computeWeakDelayNanos(nowNanos);
        weakRequests
                .values()
                .removeIf(request ->
                        nowNanos - request.queuedNanos() >= delayNanos && queuedCommands.add(request.command()));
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
