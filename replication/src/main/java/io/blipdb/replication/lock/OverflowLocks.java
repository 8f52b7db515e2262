package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The locks that do not fit in a bucket of {@link KeyLocks}. Thousands of transactions can share a counter, so a search omits
 * whole groups by their mode and {@link GrantState}.
 */
final class OverflowLocks {
    private record Group(RowLockMode mode, GrantState state) {}

    /** No group is empty. */
    private final Map<Group, ListMultimap<LockHolder, Lock>> locksByGroup = new LinkedHashMap<>();

    boolean isEmpty() {
        return locksByGroup.isEmpty();
    }

    boolean hasState(GrantState state) {
        return locksByGroup.keySet().stream().anyMatch(group -> group.state == state);
    }

    /** Searches the locks that conflict with {@code probe}, except those from {@code omittedState} on. */
    boolean hasConflict(Lock probe, @Nullable GrantState omittedState, LockPredicate predicate) {
        for (var locksOfGroup : locksByGroup.entrySet()) {
            Group group = locksOfGroup.getKey();
            if ((omittedState == null || group.state.precedes(omittedState))
                    && !group.mode.isCompatibleWith(probe.mode())) {
                for (Map.Entry<LockHolder, Lock> entry : locksOfGroup.getValue().entries()) {
                    if (entry.getValue().conflictsWith(probe) && predicate.test(entry.getKey(), entry.getValue())) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Searches the locks of {@code holder}. */
    boolean hasLock(LockHolder holder, LockPredicate predicate) {
        for (ListMultimap<LockHolder, Lock> locks : locksByGroup.values()) {
            for (Lock lock : locks.get(holder)) {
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
                        new Group(lock.mode(), GrantState.of(holder, lock)),
                        _ -> MultimapBuilder.linkedHashKeys().arrayListValues(2).build())
                .put(holder, lock);
    }

    void removeLock(LockHolder holder, Lock lock) {
        removeLock(holder, lock, GrantState.of(holder, lock));
    }

    /** Moves {@code lock}, if it is here, after the request of its holder has changed from {@code oldRequest}. */
    void updateState(LockHolder holder, Lock lock, @Nullable QueuedRequest oldRequest) {
        GrantState oldState = GrantState.of(oldRequest, lock);
        ListMultimap<LockHolder, Lock> locks = locksByGroup.get(new Group(lock.mode(), oldState));
        if (locks != null && locks.containsEntry(holder, lock)) {
            addLock(holder, lock);
            removeLock(holder, lock, oldState);
        }
    }

    private void removeLock(LockHolder holder, Lock lock, GrantState state) {
        var group = new Group(lock.mode(), state);
        ListMultimap<LockHolder, Lock> locks = requireNonNull(locksByGroup.get(group));
        locks.remove(holder, lock);
        if (locks.isEmpty()) {
            locksByGroup.remove(group);
        }
    }
}
