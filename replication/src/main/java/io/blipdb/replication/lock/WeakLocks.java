package io.blipdb.replication.lock;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The weak locks of one transaction that the table has yet to grant. Their statements were answered without them, so every
 * request that can wait carries them too. The monitor of the {@link LockManager} guards it.
 */
final class WeakLocks {
    /** A larger write awaits its locks, which costs little beside its execution. */
    private static final long MAX_WEIGHT_BYTES = 256 << 10;

    private static final long NOT_REQUESTED = 0;

    /** In the order of their statements, each with the latest request for it. */
    private final Map<Lock, Long> requestIdsByLock = new LinkedHashMap<>(4);

    private long weightBytes;

    /** Whether a request for them has queued or failed, so that no grant is on its way. */
    private boolean isBlocked;

    /** Any thread may read it. */
    private volatile boolean isEmpty = true;

    boolean isEmpty() {
        return isEmpty;
    }

    boolean isBlocked() {
        return isBlocked;
    }

    boolean containsLock(Lock lock) {
        return requestIdsByLock.containsKey(lock);
    }

    List<Lock> listLocks() {
        return List.copyOf(requestIdsByLock.keySet());
    }

    boolean hasRoom(List<Lock> locks) {
        long totalBytes = weightBytes;
        for (Lock lock : locks) {
            totalBytes += lock.getWeightBytes();
        }
        return totalBytes <= MAX_WEIGHT_BYTES;
    }

    void addLocks(List<Lock> locks) {
        for (Lock lock : locks) {
            if (requestIdsByLock.putIfAbsent(lock, NOT_REQUESTED) == null) {
                weightBytes += lock.getWeightBytes();
                isEmpty = false;
            }
        }
    }

    /** Follows the removal of the request {@code requestId} from the outbox. */
    void unassignLocks(long requestId) {
        requestIdsByLock.replaceAll((_, id) -> id == requestId ? NOT_REQUESTED : id);
    }

    /** Assigns all locks to the request {@code requestId}, and returns them. */
    List<Lock> assignAllLocks(long requestId) {
        requestIdsByLock.replaceAll((_, _) -> NOT_REQUESTED);
        isBlocked = false;
        return assignNewLocks(requestId);
    }

    /** Assigns the locks without a request to {@code requestId}, and returns all locks of that request. */
    List<Lock> assignNewLocks(long requestId) {
        requestIdsByLock.replaceAll((_, id) -> id == NOT_REQUESTED ? requestId : id);
        return requestIdsByLock.entrySet().stream()
                .filter(entry -> entry.getValue() == requestId)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether the granted request {@code requestId} has carried any of the locks. */
    boolean recordGrant(long requestId) {
        return removeEntries(entry -> entry.getValue() == requestId);
    }

    /** Returns whether a lock has no request, or one before {@code requestId}, whose wait that may have replaced. */
    boolean hasLockBefore(long requestId) {
        return !isEmpty && requestIdsByLock.values().stream().anyMatch(id -> id < requestId);
    }

    void recordBlock() {
        isBlocked = !isEmpty;
    }

    /** Returns whether there was a lock that matches {@code predicate}. */
    @CanIgnoreReturnValue
    boolean removeLocks(Predicate<Lock> predicate) {
        return removeEntries(entry -> predicate.test(entry.getKey()));
    }

    private boolean removeEntries(Predicate<Map.Entry<Lock, Long>> predicate) {
        if (isEmpty || !requestIdsByLock.entrySet().removeIf(predicate)) {
            return false;
        }
        weightBytes = 0;
        requestIdsByLock.keySet().forEach(lock -> weightBytes += lock.getWeightBytes());
        isEmpty = requestIdsByLock.isEmpty();
        isBlocked &= !isEmpty;
        return true;
    }
}
