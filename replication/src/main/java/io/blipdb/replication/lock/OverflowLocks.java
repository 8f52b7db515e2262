package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The locks that do not fit in a bucket of {@link KeyLocks}. Thousands of transactions can share a counter, so a search omits
 * whole groups by their mode and {@link GrantState}.
 */
final class OverflowLocks {
    private record Group(RowLockMode mode, GrantState state) {}

    /** No group is empty. */
    private final Map<Group, SequencedMap<LockHolder, List<Lock>>> locksByGroup = new LinkedHashMap<>();

    boolean isEmpty() {
        return locksByGroup.isEmpty();
    }

    boolean hasState(GrantState state) {
        return locksByGroup.keySet().stream().anyMatch(group -> group.state == state);
    }

    /** Searches the locks that conflict with {@code probe}, except those from {@code omittedState} on. It starts with the latest holders, which tend to end last. */
    boolean hasConflict(Lock probe, @Nullable GrantState omittedState, LockPredicate predicate) {
        for (var locksOfGroup : locksByGroup.entrySet()) {
            Group group = locksOfGroup.getKey();
            if ((omittedState == null || group.state.precedes(omittedState))
                    && !group.mode.isCompatibleWith(probe.mode())) {
                for (var locksOfHolder : locksOfGroup.getValue().reversed().entrySet()) {
                    for (Lock lock : locksOfHolder.getValue()) {
                        if (lock.conflictsWith(probe) && predicate.test(locksOfHolder.getKey(), lock)) {
                            return true;
                        }
                    }
                }
            }
        }
        return false;
    }

    /** Searches the locks of {@code holder}. */
    boolean hasLock(LockHolder holder, LockPredicate predicate) {
        for (Map<LockHolder, List<Lock>> locks : locksByGroup.values()) {
            for (Lock lock : locks.getOrDefault(holder, List.of())) {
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
                        new Group(lock.mode(), GrantState.of(holder.waitingRequest, lock)), _ -> new LinkedHashMap<>())
                .computeIfAbsent(holder, _ -> new ArrayList<>(2))
                .add(lock);
    }

    void removeLock(LockHolder holder, Lock lock) {
        removeLock(holder, lock, GrantState.of(holder.waitingRequest, lock));
    }

    /** Moves {@code lock}, if it is here, after the request of its holder has changed from {@code oldRequest}. */
    void updateState(LockHolder holder, Lock lock, @Nullable QueuedRequest oldRequest) {
        GrantState oldState = GrantState.of(oldRequest, lock);
        Map<LockHolder, List<Lock>> locks = locksByGroup.get(new Group(lock.mode(), oldState));
        if (locks != null && locks.getOrDefault(holder, List.of()).contains(lock)) {
            addLock(holder, lock);
            removeLock(holder, lock, oldState);
        }
    }

    private void removeLock(LockHolder holder, Lock lock, GrantState state) {
        var group = new Group(lock.mode(), state);
        Map<LockHolder, List<Lock>> locks = requireNonNull(locksByGroup.get(group));
        locks.computeIfPresent(holder, (_, held) -> held.remove(lock) && held.isEmpty() ? null : held);
        if (locks.isEmpty()) {
            locksByGroup.remove(group);
        }
    }
}
