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
 * lags stops requesting locks, which it would hold against everyone until it has caught up. Thread-safe.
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
    private final Ticker ticker;

    /** When each entry in flight was sent. */
    private final Deque<Long> sendTimesNanos = new ArrayDeque<>();

    private List<LockCommand> queuedCommands = new ArrayList<>();
    private boolean isSending;

    LockOutbox(Group group, Ticker ticker) {
        this.group = group;
        this.ticker = ticker;
    }

    synchronized void addCommand(LockCommand command) {
        queuedCommands.add(command);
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
        for (List<LockCommand> due = takeDueCommands(false); !due.isEmpty(); due = takeDueCommands(true)) {
            for (List<LockCommand> commands : Lists.partition(due, MAX_COMMANDS_PER_ENTRY)) {
                group.broadcast(LockEntryFormat.encodeEntry(commands), new Entry(commands));
            }
        }
    }

    /** One thread sends at a time: from when this returns commands until it returns none to that {@code isSender}. */
    private synchronized List<LockCommand> takeDueCommands(boolean isSender) {
        if (isSending && !isSender) {
            return List.of();
        }
        isSending = !queuedCommands.isEmpty() && isDue(ticker.read());
        if (!isSending) {
            return List.of();
        }
        List<LockCommand> due = queuedCommands;
        queuedCommands = new ArrayList<>();
        for (int index = 0; index < due.size(); index += MAX_COMMANDS_PER_ENTRY) {
            sendTimesNanos.add(ticker.read());
        }
        return due;
    }

    private boolean isDue(long nowNanos) {
        return sendTimesNanos.size() < MIN_BATCHING_ENTRY_COUNT
                || (nowNanos - sendTimesNanos.getLast() >= BATCH_INTERVAL_NANOS
                        && nowNanos - sendTimesNanos.getFirst() <= MAX_FLIGHT_NANOS);
    }
}
