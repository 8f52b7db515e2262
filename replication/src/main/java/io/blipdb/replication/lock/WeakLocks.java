package io.blipdb.replication.lock;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The weak locks of one transaction. Their statements were answered without them, so every request that can wait carries those
 * that the table has yet to grant. The monitor of its {@link LockOwner} guards it, apart from the volatile fields.
 */
final class WeakLocks {
    /** A larger write awaits its locks, which costs little beside its execution. */
    private static final long MAX_WEIGHT_BYTES = 256 << 10;

    /** Not 0, the request id of the commands that nobody awaits, which are answered too. */
    private static final long NOT_REQUESTED = -1;

    /** The locks of one statement, and the latest request for them. */
    private static final class Batch {
        private List<Lock> locks;
        private final LockPurpose purpose;
        private long requestId = NOT_REQUESTED;

        Batch(List<Lock> locks, LockPurpose purpose) {
            this.locks = locks;
            this.purpose = purpose;
        }
    }

    /** The ungranted ones, in the order of their statements. */
    private final List<Batch> batches = new ArrayList<>();

    private final List<Batch> grantedBatches = new ArrayList<>();

    private volatile long weightBytes;

    /** Whether a request for them has queued or failed, so that no grant is on its way. */
    private volatile boolean isBlocked;

    boolean isEmpty() {
        return weightBytes == 0;
    }

    boolean isBlocked() {
        return isBlocked;
    }

    boolean hasRoom(List<Lock> locks) {
        return weightBytes + LockSets.computeWeightBytes(locks) <= MAX_WEIGHT_BYTES;
    }

    boolean hasLock(Predicate<Lock> predicate) {
        for (Batch batch : batches) {
            for (int index = 0; index < batch.locks.size(); index++) {
                if (predicate.test(batch.locks.get(index))) {
                    return true;
                }
            }
        }
        return false;
    }

    List<Lock> listLocks() {
        return batches.stream().flatMap(batch -> batch.locks.stream()).toList();
    }

    /** Like {@link #listLocks}, with those that were granted and may have been released since. */
    List<Lock> listAllLocks() {
        return Stream.concat(grantedBatches.stream(), batches.stream())
                .flatMap(batch -> batch.locks.stream())
                .toList();
    }

    /** Keeps {@code locks}, which must not change afterwards. */
    void addLocks(List<Lock> locks, LockPurpose purpose) {
        if (!locks.isEmpty()) {
            batches.add(new Batch(locks, purpose));
            updateWeight();
        }
    }

    /** Assigns the locks without a request, or all with {@code includesRequested}, to {@code requestId}, and returns them. */
    List<Lock> assignLocks(long requestId, boolean includesRequested) {
        isBlocked &= !includesRequested;
        List<Lock> locks = new ArrayList<>();
        for (Batch batch : batches) {
            if (includesRequested || batch.requestId == NOT_REQUESTED) {
                batch.requestId = requestId;
                locks.addAll(batch.locks);
            }
        }
        return locks;
    }

    /** Follows the removal of the request {@code requestId} from the outbox. */
    void unassignLocks(long requestId) {
        for (Batch batch : batches) {
            batch.requestId = batch.requestId == requestId ? NOT_REQUESTED : batch.requestId;
        }
    }

    /** Returns whether the granted request {@code requestId} has carried any locks for EXCLUSION. */
    boolean recordGrant(long requestId) {
        boolean excludes = false;
        for (int index = batches.size() - 1; index >= 0; index--) {
            if (batches.get(index).requestId == requestId) {
                grantedBatches.add(batches.remove(index));
                excludes |= grantedBatches.getLast().purpose == LockPurpose.EXCLUSION;
            }
        }
        updateWeight();
        return excludes;
    }

    /** Returns whether a lock has no request, or one before {@code requestId}, whose wait that may have replaced. */
    boolean hasLockBefore(long requestId) {
        return !isEmpty() && batches.stream().anyMatch(batch -> batch.requestId < requestId);
    }

    void recordBlock() {
        isBlocked = !isEmpty();
    }

    /** Returns whether there was an ungranted lock that matches {@code predicate}. */
    boolean removeLocks(Predicate<Lock> predicate) {
        if (!hasLock(predicate)) {
            return false;
        }
        batches.forEach(batch ->
                batch.locks = batch.locks.stream().filter(predicate.negate()).toList());
        batches.removeIf(batch -> batch.locks.isEmpty());
        updateWeight();
        return true;
    }

    void clear() {
        batches.clear();
        updateWeight();
    }

    private void updateWeight() {
        long totalBytes = 0;
        for (int index = 0; index < batches.size(); index++) {
            totalBytes += LockSets.computeWeightBytes(batches.get(index).locks);
        }
        weightBytes = totalBytes;
        isBlocked &= totalBytes > 0;
    }
}
