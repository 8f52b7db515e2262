package io.blipdb.replication.lock;

import io.blipdb.group.Group;
import java.util.ArrayList;
import java.util.List;

/**
 * Broadcasts this node's lock commands in order. Commands that arrive while enough entries are in flight share the next
 * one. A node that lags therefore also stops requesting locks, which it would hold against everyone until it has caught
 * up. The monitor of the {@link LockManager} guards it.
 */
public final class LockOutbox {
    private static final int MAX_ENTRIES_IN_FLIGHT = 4;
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
    private int entriesInFlight;

    LockOutbox(Group group) {
        this.group = group;
    }

    void sendCommand(LockCommand command) {
        queuedCommands.add(command);
        flushCommands();
    }

    void onEntryEnded() {
        entriesInFlight--;
        flushCommands();
    }

    /** Keeps the commands of an entry that the group had no room for, until the next {@link #flushCommands}. */
    void onEntryDeferred(Entry entry) {
        entriesInFlight--;
        queuedCommands.addAll(0, entry.commands);
    }

    void flushCommands() {
        // A long queue is sent whole, since the limit would otherwise bound the rate of commands.
        if (entriesInFlight < MAX_ENTRIES_IN_FLIGHT) {
            while (!queuedCommands.isEmpty()) {
                List<LockCommand> sent =
                        queuedCommands.subList(0, Math.min(queuedCommands.size(), MAX_COMMANDS_PER_ENTRY));
                var entry = new Entry(List.copyOf(sent));
                sent.clear();
                entriesInFlight++;
                group.broadcast(LockEntryFormat.encodeEntry(entry.commands), entry);
            }
        }
    }
}
