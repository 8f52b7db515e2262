package io.blipdb.replication.lock;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.replication.RowKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * FIFO row-lock queues with deadlock detection. Not thread-safe.
 *
 * @param <O> the owners, each of which waits for at most one lock at a time
 */
final class LockTable<O extends LockTable.Owner<O>> {
    private static final int RECENT_LOCK_COUNT = 8;

    enum Result {
        GRANTED,
        QUEUED,
        /** Waiting would close a cycle. Nothing was changed. */
        DEADLOCK
    }

    /** The table's state for one owner. */
    static class Owner<O> {
        private final List<Lock<O>> heldLocks = new ArrayList<>();
        private @Nullable Lock<O> awaitedLock;
        private RowLockMode awaitedMode = RowLockMode.EXCLUSIVE;

        final int getHeldLockCount() {
            return heldLocks.size();
        }

        /** Searches only the latest locks. While the owner is not queued, no other thread changes what this reads. */
        final boolean hasRecentLock(byte[] key, RowLockMode mode) {
            for (int index = heldLocks.size() - 1;
                    index >= Math.max(0, heldLocks.size() - RECENT_LOCK_COUNT);
                    index--) {
                Lock<O> lock = heldLocks.get(index);
                if (Arrays.equals(lock.key.bytes(), key)) {
                    return lock.mode.includes(mode);
                }
            }
            return false;
        }

        final boolean isQueued() {
            return awaitedLock != null;
        }
    }

    private static final class Lock<O> {
        final RowKey key;
        final List<O> holders = new ArrayList<>(1);
        final Deque<O> waiters = new ArrayDeque<>(0);
        RowLockMode mode = RowLockMode.EXCLUSIVE;

        Lock(RowKey key) {
            this.key = key;
        }

        boolean isHeldBy(O owner, RowLockMode requestedMode) {
            return mode.includes(requestedMode) && holders.contains(owner);
        }

        boolean isCompatible(O owner, RowLockMode requestedMode) {
            return holders.isEmpty()
                    || mode.isCompatibleWith(requestedMode)
                    || (holders.size() == 1 && holders.contains(owner));
        }

        boolean isAvailable(O owner, RowLockMode requestedMode) {
            return isCompatible(owner, requestedMode) && (waiters.isEmpty() || holders.contains(owner));
        }
    }

    private final Map<RowKey, Lock<O>> locks = new HashMap<>();

    boolean isHeld(O owner, RowKey key, RowLockMode mode) {
        Lock<O> lock = locks.get(key);
        return lock != null && lock.isHeldBy(owner, mode);
    }

    /** Returns whether {@link #acquireLock} would return GRANTED. */
    boolean isAvailable(O owner, RowKey key, RowLockMode mode) {
        Lock<O> lock = locks.get(key);
        return lock == null || lock.isAvailable(owner, mode);
    }

    List<O> getHolders(RowKey key) {
        Lock<O> lock = locks.get(key);
        return lock == null ? List.of() : lock.holders;
    }

    /** Returns the owners that are queued for {@code key}, the next holder first. */
    SequencedCollection<O> getWaiters(RowKey key) {
        Lock<O> lock = locks.get(key);
        return lock == null ? List.of() : lock.waiters;
    }

    /** Moves the first waiter that matches {@code predicate} to the head of its queue. The key is held exclusively. */
    @Nullable
    O promoteWaiter(RowKey key, Predicate<O> predicate) {
        SequencedCollection<O> waiters = getWaiters(key);
        O waiter = waiters.stream().filter(predicate).findFirst().orElse(null);
        if (waiter != null) {
            waiters.remove(waiter);
            waiters.addFirst(waiter);
        }
        return waiter;
    }

    boolean tryAcquireLock(O owner, RowKey key, RowLockMode mode) {
        return isAvailable(owner, key, mode) && acquireLock(owner, key, mode) == Result.GRANTED;
    }

    Result acquireLock(O owner, RowKey key, RowLockMode mode) {
        checkState(!owner.isQueued(), "The owner already waits for a lock");
        Lock<O> lock = locks.computeIfAbsent(key, Lock::new);
        if (lock.isAvailable(owner, mode)) {
            grantLock(lock, owner, mode);
            return Result.GRANTED;
        }
        if (wouldDeadlock(owner, lock)) {
            return Result.DEADLOCK;
        }
        getState(owner).awaitedLock = lock;
        getState(owner).awaitedMode = mode;
        // An upgrade goes first, because every other waiter waits for its owner.
        if (lock.holders.contains(owner)) {
            lock.waiters.addFirst(owner);
        } else {
            lock.waiters.addLast(owner);
        }
        return Result.QUEUED;
    }

    /** Removes {@code owner} from its queue, and reports the waiters that this grants to {@code grantListener}. */
    void cancelWait(O owner, Consumer<O> grantListener) {
        Lock<O> lock = getState(owner).awaitedLock;
        if (lock != null) {
            getState(owner).awaitedLock = null;
            lock.waiters.remove(owner);
            grantWaiters(lock, grantListener);
        }
    }

    void releaseAll(O owner, Consumer<O> grantListener) {
        cancelWait(owner, grantListener);
        for (Lock<O> lock : getState(owner).heldLocks) {
            lock.holders.remove(owner);
            grantWaiters(lock, grantListener);
        }
        getState(owner).heldLocks.clear();
    }

    private void grantLock(Lock<O> lock, O owner, RowLockMode mode) {
        if (!lock.holders.contains(owner)) {
            lock.mode = mode;
            lock.holders.add(owner);
            getState(owner).heldLocks.add(lock);
        } else if (!lock.mode.includes(mode)) {
            lock.mode = RowLockMode.EXCLUSIVE;
        }
    }

    private void grantWaiters(Lock<O> lock, Consumer<O> grantListener) {
        O next;
        while ((next = lock.waiters.peek()) != null && lock.isCompatible(next, getState(next).awaitedMode)) {
            lock.waiters.remove();
            getState(next).awaitedLock = null;
            grantLock(lock, next, getState(next).awaitedMode);
            grantListener.accept(next);
        }
        if (lock.holders.isEmpty()) {
            locks.remove(lock.key);
        }
    }

    /** With FIFO queues a waiter depends on every holder, so the search follows locks, not individual waiters. */
    private boolean wouldDeadlock(O owner, Lock<O> requested) {
        Set<Lock<O>> visited = new HashSet<>();
        Deque<Lock<O>> pending = new ArrayDeque<>(List.of(requested));
        while (!pending.isEmpty()) {
            for (O holder : pending.remove().holders) {
                Lock<O> awaited = getState(holder).awaitedLock;
                if (awaited != null && visited.add(awaited)) {
                    if (awaited.holders.contains(owner)) {
                        return true;
                    }
                    pending.add(awaited);
                }
            }
        }
        return false;
    }

    /** Private fields are not accessible through a type variable. */
    private Owner<O> getState(O owner) {
        return owner;
    }
}
