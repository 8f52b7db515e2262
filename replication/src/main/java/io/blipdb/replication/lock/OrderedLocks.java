package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Finds the locks that overlap a key or range, through the {@link KeyspaceLocks} of each keyspace that has any. */
final class OrderedLocks {
    private final Map<Integer, KeyspaceLocks> locksByKeyspace = new HashMap<>();

    /** Returns the locks on single keys, of the keyspaces that match {@code keyspaceFilter}. */
    List<Lock> listKeyLocks(IntPredicate keyspaceFilter) {
        List<Lock> locks = new ArrayList<>();
        locksByKeyspace.forEach((keyspaceId, keyspace) -> {
            if (keyspaceFilter.test(keyspaceId)) {
                keyspace.collectKeyLocks(locks);
            }
        });
        return locks;
    }

    boolean hasLock(Access access, Predicate<Lock> predicate) {
        KeyspaceLocks keyspace = locksByKeyspace.get(Keys.getKeyspaceId(access.key()));
        return keyspace != null && keyspace.hasLock(access, predicate);
    }

    boolean hasWaiter(Access access, Predicate<Lock> predicate) {
        KeyspaceLocks keyspace = locksByKeyspace.get(Keys.getKeyspaceId(access.key()));
        return keyspace != null && keyspace.hasWaiter(access, predicate);
    }

    void addLock(Lock lock) {
        locksByKeyspace
                .computeIfAbsent(Keys.getKeyspaceId(lock.access.key()), KeyspaceLocks::new)
                .addLock(lock);
    }

    void removeWaiter(Lock lock) {
        getKeyspace(lock).removeWaiter(lock);
    }

    /** Removes {@code lock}, and adds the awaited locks that may now be granted to {@code waiters}. */
    void removeLock(Lock lock, Set<Lock> waiters) {
        KeyspaceLocks keyspace = getKeyspace(lock);
        keyspace.removeLock(lock, waiters);
        if (keyspace.isEmpty()) {
            locksByKeyspace.remove(Keys.getKeyspaceId(lock.access.key()));
        }
    }

    private KeyspaceLocks getKeyspace(Lock lock) {
        return requireNonNull(locksByKeyspace.get(Keys.getKeyspaceId(lock.access.key())));
    }
}
