package io.blipdb.replication.lock;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.certification.Access;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys that this node's open transactions have written without a lock in the {@link LockTable}. Nobody waits here:
 * on a conflict the holder's lock is made explicit, so that all queues and all deadlocks are in that table.
 */
final class ImplicitLocks {
    static final class Entry {
        private final RowKey key;
        private final List<LockOwner> holders = new ArrayList<>(1);
        private RowLockMode mode;
        private boolean isExplicit;

        private Entry(RowKey key, RowLockMode mode) {
            this.key = key;
            this.mode = mode;
        }

        private boolean conflictsWith(LockOwner owner, RowLockMode requestedMode) {
            return !mode.isCompatibleWith(requestedMode) && (holders.size() > 1 || !holders.contains(owner));
        }
    }

    /** Receives an implicit lock that has to become explicit. */
    interface Converter {
        void convertLock(LockOwner holder, Access lock);
    }

    private final Map<RowKey, Entry> entries = new HashMap<>();

    boolean hasConflict(LockOwner owner, RowKey key, RowLockMode mode) {
        Entry entry = entries.get(key);
        return entry != null && entry.conflictsWith(owner, mode);
    }

    /** Passes the locks that conflict with {@code access} to {@code converter}, unless they were passed before. */
    void convertConflicting(LockOwner owner, Access access, Converter converter) {
        Entry entry = entries.isEmpty() ? null : entries.get(new RowKey(access.key()));
        if (entry != null && !entry.isExplicit && entry.conflictsWith(owner, RowLockMode.of(access))) {
            entry.isExplicit = true;
            Access lock = Access.ofKey(entry.mode.getKind(), access.key(), ColumnMask.ALL);
            entry.holders.forEach(holder -> converter.convertLock(holder, lock));
        }
    }

    /** The caller has ruled out a conflict. */
    void addLock(LockOwner owner, RowKey key, RowLockMode mode) {
        Entry entry = entries.computeIfAbsent(key, _ -> new Entry(key, mode));
        entry.isExplicit = false;
        if (!entry.holders.contains(owner)) {
            entry.holders.add(owner);
            owner.implicitLocks.add(entry);
        } else if (!entry.mode.includes(mode)) {
            entry.mode = RowLockMode.EXCLUSIVE;
        }
    }

    void releaseAll(LockOwner owner) {
        for (Entry entry : owner.implicitLocks) {
            entry.holders.remove(owner);
            if (entry.holders.isEmpty()) {
                entries.remove(entry.key);
            }
        }
        owner.implicitLocks.clear();
    }
}
