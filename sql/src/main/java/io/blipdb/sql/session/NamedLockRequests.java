package io.blipdb.sql.session;

import io.blipdb.sql.session.lock.SessionLocks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The calls of GET_LOCK in one statement with a snapshot. What follows a grant has to see the commits of the lock's previous
 * holder, so the statement is executed again on a newer snapshot. That execution gets the earlier results, and does not wait again.
 */
final class NamedLockRequests {
    /** A statement that takes a lock for each of many rows would otherwise do quadratic work. */
    private static final int MAX_RESTART_COUNT = 64;

    private record LockRequest(String name, boolean isGranted) {}

    private final ExecutionContext root;
    private final SessionLocks locks;
    private final List<LockRequest> requests = new ArrayList<>(1);

    /** The number of {@link #requests} that the current execution has made. */
    private int usedCount;

    /** Only a grant restarts the statement. */
    private int grantCount;

    NamedLockRequests(ExecutionContext root, SessionLocks locks) {
        this.root = root;
        this.locks = locks;
    }

    void startExecution() {
        usedCount = 0;
    }

    /** Returns the result of {@code acquisition}, which waits for the lock {@code name}. It runs once for all executions. */
    boolean acquireLock(String name, BooleanSupplier acquisition) {
        if (usedCount < requests.size() && requests.get(usedCount).name().equals(name)) {
            return requests.get(usedCount++).isGranted();
        }
        // A name that differs between two executions is random, or derives from rows that were read before the wait.
        if (usedCount < requests.size() || grantCount == MAX_RESTART_COUNT || !root.isRepeatable()) {
            root.preventRepetition();
            return acquisition.getAsBoolean();
        }
        // As in InnoDB, the row locks of the statement so far precede the named lock.
        root.getTransaction().getStatementControl().confirmExecution();
        boolean isGranted = acquisition.getAsBoolean();
        requests.add(new LockRequest(name, isGranted));
        usedCount++;
        if (isGranted) {
            grantCount++;
            root.getTransaction().getStatementControl().preferLatestSnapshot();
        }
        return isGranted;
    }

    /** Returns whether the session holds the lock {@code name} only for a call that the current execution has yet to reach. */
    boolean isAcquiredLater(String name) {
        long laterCount = listUnusedRequests().stream()
                .filter(new LockRequest(name, true)::equals)
                .count();
        return laterCount > 0 && laterCount == locks.getAcquisitionCounts().getOrDefault(name, 0);
    }

    /** Releases the locks that only discarded executions have requested. */
    void releaseUnusedLocks() {
        while (usedCount < requests.size()) {
            LockRequest unused = requests.removeLast();
            if (unused.isGranted()) {
                var _ = locks.releaseLock(unused.name());
            }
        }
    }

    private List<LockRequest> listUnusedRequests() {
        return requests.subList(usedCount, requests.size());
    }
}
