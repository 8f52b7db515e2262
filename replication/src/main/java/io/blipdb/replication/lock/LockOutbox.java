package io.blipdb.replication.lock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import io.blipdb.group.Group;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Broadcasts this node's lock commands in order. Under load, the commands of one interval share an entry. A node that
 * lags stops requesting locks, which it would hold against everyone until it has caught up. The monitor of the
 * {@link LockManager} guards it.
 */
public final class LockOutbox {
    /** With fewer entries in flight, a command is sent at once. */
    private static final int MIN_BATCHING_ENTRY_COUNT = 2;

    private static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
    private static final long MAX_FLIGHT_NANOS = MILLISECONDS.toNanos(100);
    private static final int MAX_COMMANDS_PER_ENTRY = 64;

    /** The context of a broadcast. */
    public static final class Entry {
        final List<LockCommand> commands;

        private Entry(List<LockCommand> commands) {
            this.commands = commands;
        }
    }

    private final Group group;
    private final List<LockCommand> queuedCommands = new ArrayList<>();
    private final Ticker ticker;

    /** When each entry in flight was sent. */
    private final Deque<Long> sendTimesNanos = new ArrayDeque<>();

    LockOutbox(Group group, Ticker ticker) {
        this.group = group;
        this.ticker = ticker;
    }

    void sendCommand(LockCommand command) {
        queuedCommands.add(command);
        flushCommands();
    }

    void onEntryEnded() {
        sendTimesNanos.remove();
    }

    /** Keeps the commands of an entry that the group had no room for. */
    void onEntryDeferred(Entry entry) {
        onEntryEnded();
        queuedCommands.addAll(0, entry.commands);
    }

    /** Sends what is due. It is also called after each applied batch, and at each tick. */
    void flushCommands() {
        if (queuedCommands.isEmpty()) {
            return;
        }
        long nowNanos = ticker.read();
        if (sendTimesNanos.size() >= MIN_BATCHING_ENTRY_COUNT
                && (nowNanos - sendTimesNanos.getLast() < BATCH_INTERVAL_NANOS
                        || nowNanos - sendTimesNanos.getFirst() > MAX_FLIGHT_NANOS)) {
            return;
        }
        for (List<LockCommand> commands : Lists.partition(queuedCommands, MAX_COMMANDS_PER_ENTRY)) {
            var entry = new Entry(List.copyOf(commands));
            sendTimesNanos.add(nowNanos);
            group.broadcast(LockEntryFormat.encodeEntry(entry.commands), entry);
        }
        queuedCommands.clear();
    }
}
