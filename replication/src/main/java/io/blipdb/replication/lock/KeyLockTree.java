package io.blipdb.replication.lock;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LockIndex} of all granted locks on single keys. A search for a range otherwise visits each locked key in it, also the
 * compatible ones and its own. The index slows every grant, so it is built only once such searches have cost more than that.
 */
final class KeyLockTree {
    /** A search that visits at most this many keys is no slower than one of the index. */
    static final int FREE_STEP_COUNT = 32;

    /** About what it costs to index one lock. */
    private static final int STEPS_PER_LOCK = 16;

    private static final int MIN_LOCK_COUNT = 64;

    private final HolderRegistry holders;
    private @Nullable LockIndex index;
    private int lockCount;
    private int remainingChangeCount;

    /** Readers update it without synchronization, which can only delay the index. */
    private int excessStepCount;

    KeyLockTree(HolderRegistry holders) {
        this.holders = holders;
    }

    @Nullable
    LockIndex getIndex() {
        return index;
    }

    /** Records a search that the index would have shortened. */
    void recordSearch(int stepCount) {
        if (stepCount > FREE_STEP_COUNT && index == null && !isDue()) {
            excessStepCount += stepCount - FREE_STEP_COUNT;
        }
    }

    boolean isDue() {
        return excessStepCount > STEPS_PER_LOCK * Math.max(lockCount, MIN_LOCK_COUNT);
    }

    void buildIfDue() {
        if (isDue()) {
            List<IndexedLock> entries = new ArrayList<>(lockCount);
            for (LockHolder holder : holders.getHolders()) {
                holder.getLocks().stream()
                        .filter(lock -> lock.end() == null)
                        .forEach(lock -> entries.add(new IndexedLock(holder, lock, null)));
            }
            index = LockIndex.of(entries);
            remainingChangeCount = Math.max(lockCount / 2, MIN_LOCK_COUNT);
            excessStepCount = 0;
        }
    }

    /** {@code change} is 1 if the lock at {@code lockIndex} was added, and -1 if it is being removed. */
    void applyChange(LockHolder holder, int lockIndex, int change) {
        lockCount += change;
        LockIndex current = index;
        if (current != null && --remainingChangeCount > 0) {
            var entry = new IndexedLock(holder, holder.getLock(lockIndex), null);
            index = change > 0 ? current.withEntry(entry) : current.withoutEntry(entry);
        } else if (current != null) {
            index = null;
        }
    }
}
