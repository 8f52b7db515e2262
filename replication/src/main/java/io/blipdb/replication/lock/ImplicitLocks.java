package io.blipdb.replication.lock;

import io.blipdb.replication.RowKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys that this node's open transactions have written without a lock in the {@link LockTable}. Nobody waits here:
 * on a conflict the holder's lock is made explicit, so that all queues and all deadlocks are in that table. Thread-safe.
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
        void convertLock(LockOwner holder, Lock lock);
    }

    private final Map<RowKey, Entry> entries = new HashMap<>();

    /** Spares the monitor while all transactions lock explicitly. */
    private volatile boolean hasEntries;

    /** Returns false if another transaction has locked one of {@code keys}, and otherwise locks them with {@code locksKeys}. */
    boolean tryLockKeys(LockOwner owner, List<Lock> keys, boolean locksKeys) {
        List<RowKey> rowKeys = hashKeys(keys);
        synchronized (this) {
            for (int index = 0; index < keys.size(); index++) {
                Entry entry = entries.get(rowKeys.get(index));
                if (entry != null && entry.conflictsWith(owner, keys.get(index).mode())) {
                    return false;
                }
            }
            int lockCount = locksKeys ? Math.min(keys.size(), LockSets.MAX_LOCK_COUNT - owner.implicitLocks.size()) : 0;
            for (int index = 0; index < lockCount; index++) {
                addLock(owner, rowKeys.get(index), keys.get(index).mode());
            }
            if (lockCount > 0) {
                hasEntries = true;
                owner.hasLockedImplicitly = true;
            }
            return true;
        }
    }

    /** Passes the locks that conflict with {@code keys} to {@code converter}, unless they were passed before. */
    void convertConflicting(LockOwner owner, List<Lock> keys, Converter converter) {
        if (!keys.isEmpty() && hasEntries) {
            convertEntries(owner, keys, converter);
        }
    }

    private synchronized void convertEntries(LockOwner owner, List<Lock> keys, Converter converter) {
        for (int index = 0; index < keys.size(); index++) {
            Lock key = keys.get(index);
            Entry entry = entries.get(new RowKey(key.key()));
            if (entry != null && !entry.isExplicit && entry.conflictsWith(owner, key.mode())) {
                entry.isExplicit = true;
                Lock lock = Lock.ofKey(key.key(), entry.mode);
                entry.holders.forEach(holder -> converter.convertLock(holder, lock));
            }
        }
    }

    private static List<RowKey> hashKeys(List<Lock> keys) {
        List<RowKey> rowKeys = new ArrayList<>(keys.size());
        keys.forEach(key -> rowKeys.add(new RowKey(key.key())));
        return rowKeys;
    }

    /** The caller has ruled out a conflict. */
    private void addLock(LockOwner owner, RowKey key, RowLockMode mode) {
        Entry entry = entries.computeIfAbsent(key, _ -> new Entry(key, mode));
        entry.isExplicit = false;
        if (!entry.holders.contains(owner)) {
            entry.holders.add(owner);
            owner.implicitLocks.add(entry);
        } else if (!entry.mode.includes(mode)) {
            entry.mode = RowLockMode.EXCLUSIVE;
        }
    }

    synchronized List<Lock> listLocks(LockOwner owner) {
        return owner.implicitLocks.stream()
                .map(entry -> Lock.ofKey(entry.key.bytes(), entry.mode))
                .toList();
    }

    synchronized void releaseKeys(LockOwner owner, List<Lock> keys) {
        for (RowKey key : hashKeys(keys)) {
            Entry entry = entries.get(key);
            if (entry != null) {
                removeHolder(entry, owner);
            }
        }
        owner.implicitLocks.removeIf(entry -> !entry.holders.contains(owner));
    }

    private void removeHolder(Entry entry, LockOwner owner) {
        entry.holders.remove(owner);
        if (entry.holders.isEmpty()) {
            entries.remove(entry.key);
            if (entries.isEmpty()) {
                hasEntries = false;
            }
        }
    }

    void releaseAll(LockOwner owner) {
        if (owner.hasLockedImplicitly) {
            synchronized (this) {
                owner.implicitLocks.forEach(entry -> removeHolder(entry, owner));
                owner.implicitLocks.clear();
            }
        }
    }
}
