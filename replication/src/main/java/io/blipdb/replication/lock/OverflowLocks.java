package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The locks that do not fit in a bucket of {@link KeyLocks}. Thousands of transactions can share a counter, so a search omits
 * whole groups by their mode and {@link GrantState}.
 */
final class OverflowLocks {
    private record Group(RowLockMode mode, GrantState state) {}

    /** No group is empty. */
    private final Map<Group, LockGroup> locksByGroup = new LinkedHashMap<>();

    boolean isEmpty() {
        return locksByGroup.isEmpty();
    }

    boolean hasState(GrantState state) {
        return locksByGroup.keySet().stream().anyMatch(group -> group.state == state);
    }

    /** Searches the locks that conflict with {@code probe}, except those that {@code stateFilter} rejects. */
    boolean hasConflict(Lock probe, @Nullable Predicate<GrantState> stateFilter, LockPredicate predicate) {
        for (var locksOfGroup : locksByGroup.entrySet()) {
            Group group = locksOfGroup.getKey();
            if ((stateFilter == null || stateFilter.test(group.state))
                    && !group.mode.isCompatibleWith(probe.mode())
                    && locksOfGroup.getValue().hasConflict(probe, predicate)) {
                return true;
            }
        }
        return false;
    }

    /** Searches the locks of {@code holder}. */
    boolean hasLock(LockHolder holder, LockPredicate predicate) {
        for (LockGroup locks : locksByGroup.values()) {
            for (Lock lock : locks.getLocks(holder)) {
                if (predicate.test(holder, lock)) {
                    return true;
                }
            }
        }
        return false;
    }

    void addLock(LockHolder holder, Lock lock) {
        locksByGroup
                .computeIfAbsent(
                        new Group(lock.mode(), GrantState.of(holder.waitingRequest, lock)), _ -> new LockGroup())
                .addLock(holder, lock);
    }

    void removeLock(LockHolder holder, Lock lock) {
        removeLock(holder, lock, GrantState.of(holder.waitingRequest, lock));
    }

    /** Moves {@code lock}, if it is here, after the request of its holder has changed from {@code oldRequest}. */
    void updateState(LockHolder holder, Lock lock, @Nullable QueuedRequest oldRequest) {
        GrantState oldState = GrantState.of(oldRequest, lock);
        LockGroup locks = locksByGroup.get(new Group(lock.mode(), oldState));
        if (locks != null && locks.getLocks(holder).contains(lock)) {
            addLock(holder, lock);
            removeLock(holder, lock, oldState);
        }
    }

    private void removeLock(LockHolder holder, Lock lock, GrantState state) {
        var group = new Group(lock.mode(), state);
        LockGroup locks = requireNonNull(locksByGroup.get(group));
        locks.removeLock(holder, lock);
        if (locks.isEmpty()) {
            locksByGroup.remove(group);
        }
    }
}
