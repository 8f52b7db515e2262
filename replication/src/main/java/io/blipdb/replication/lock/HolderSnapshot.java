package io.blipdb.replication.lock;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The granted locks of one {@link LockHolder} after a log entry, until the table's writer changes that holder. Its transaction
 * reads them without waiting for the writer, which is mostly changing other holders. Thread-safe.
 */
final class HolderSnapshot {
    /** The table's indexes find one of more locks sooner than a linear search. */
    private static final int MAX_SEARCHED_LOCK_COUNT = 32;

    private enum State {
        CURRENT,
        OUTDATED,
        REMOVED
    }

    private final List<Lock> locks;
    private volatile State state = State.CURRENT;

    HolderSnapshot(List<Lock> locks) {
        this.locks = locks;
    }

    /** Returns the result of {@link LockRules#isHeld} for {@code lock}, or null if only the table has it. */
    @Nullable
    Boolean testLock(Lock lock) {
        if (state != State.CURRENT || locks.size() > MAX_SEARCHED_LOCK_COUNT) {
            return null;
        }
        for (int index = locks.size() - 1; index >= 0; index--) {
            Lock held = locks.get(index);
            if (held.covers(lock)) {
                return QueuedRequest.isPassable(held) ? null : Boolean.TRUE;
            }
        }
        return false;
    }

    /** Returns whether the holder has left the table. Only a further command of its transaction adds another. */
    boolean isRemoved() {
        return state == State.REMOVED;
    }

    void markOutdated() {
        if (state == State.CURRENT) {
            state = State.OUTDATED;
        }
    }

    void markRemoved() {
        state = State.REMOVED;
    }
}
