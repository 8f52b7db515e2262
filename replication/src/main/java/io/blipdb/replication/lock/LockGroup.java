package io.blipdb.replication.lock;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The {@link OverflowLocks} of one mode and state, by holder. A search starts at a pseudorandom holder. Waiters watch the first
 * match, so with a fixed order, holders that leave in that order would each wake all of them.
 */
final class LockGroup {
    private static final class Entry {
        final LockHolder holder;
        final List<Lock> locks = new ArrayList<>(2);
        int index;

        Entry(LockHolder holder, int index) {
            this.holder = holder;
            this.index = index;
        }
    }

    private static final int HASH_MULTIPLIER = 0x9E3779B9;

    private final List<Entry> entries = new ArrayList<>(2);
    private final Map<LockHolder, Entry> entriesByHolder = new HashMap<>();
    private int removalCount;

    boolean isEmpty() {
        return entries.isEmpty();
    }

    List<Lock> getLocks(LockHolder holder) {
        Entry entry = entriesByHolder.get(holder);
        return entry == null ? List.of() : entry.locks;
    }

    boolean hasConflict(Lock probe, LockPredicate predicate) {
        int entryCount = entries.size();
        int startIndex = (int) ((Integer.toUnsignedLong(removalCount * HASH_MULTIPLIER) * entryCount) >>> Integer.SIZE);
        for (int offset = 0; offset < entryCount; offset++) {
            Entry entry = entries.get((startIndex + offset) % entryCount);
            for (Lock lock : entry.locks) {
                if (lock.conflictsWith(probe) && predicate.test(entry.holder, lock)) {
                    return true;
                }
            }
        }
        return false;
    }

    void addLock(LockHolder holder, Lock lock) {
        Entry entry = entriesByHolder.get(holder);
        if (entry == null) {
            entry = new Entry(holder, entries.size());
            entries.add(entry);
            entriesByHolder.put(holder, entry);
        }
        entry.locks.add(lock);
    }

    void removeLock(LockHolder holder, Lock lock) {
        Entry entry = entriesByHolder.get(holder);
        if (entry != null && entry.locks.remove(lock) && entry.locks.isEmpty()) {
            Entry last = entries.getLast();
            last.index = entry.index;
            entries.set(entry.index, last);
            entries.removeLast();
            entriesByHolder.remove(holder);
            removalCount++;
        }
    }
}
