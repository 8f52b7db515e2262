package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.RowKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What one local transaction holds or has requested at the lock server. */
final class ClusterLease {
    /** A client that stalls inside its transaction keeps a contended key from the other nodes for this long. */
    private static final long MAX_CONTENDED_HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The same for a transaction that has only read the key, and may never write it. */
    private static final long MAX_UPDATE_LOCK_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final LockOwner owner;
    private final Map<RowKey, RowLockMode> heldLocks = new HashMap<>();
    private final Set<RowKey> deniedKeys = new HashSet<>();
    private LockMessage.@Nullable Request pendingRequest;
    private OptionalLong contendedGrantNanos = OptionalLong.empty();

    ClusterLease(LockOwner owner) {
        this.owner = owner;
    }

    LockOwner getOwner() {
        return owner;
    }

    LockMessage.@Nullable Request getPendingRequest() {
        return pendingRequest;
    }

    void setPendingRequest(LockMessage.Request request) {
        pendingRequest = request;
    }

    boolean isHeld(RowKey key, RowLockMode mode) {
        RowLockMode heldMode = heldLocks.get(key);
        return heldMode != null && heldMode.includes(mode);
    }

    /** Returns whether the server has refused {@code key} during the current statement. */
    boolean isDenied(RowKey key) {
        return deniedKeys.contains(key);
    }

    int getDeniedCount() {
        return deniedKeys.size();
    }

    void clearDeniedKeys() {
        deniedKeys.clear();
    }

    boolean isHeldTooLong(long nowNanos) {
        long maxHoldNanos = owner.hasRequestedUpdateLock() && !owner.holdsContendedLock()
                ? MAX_UPDATE_LOCK_HOLD_NANOS
                : MAX_CONTENDED_HOLD_NANOS;
        return pendingRequest == null && nowNanos - contendedGrantNanos.orElse(nowNanos) > maxHoldNanos;
    }

    void recordReply(LockMessage.Reply reply, long nowNanos) {
        LockMessage.Request request = requireNonNull(pendingRequest);
        pendingRequest = null;
        List<RowKey> keys = request.getKeys();
        List<Integer> grantedIndexes = reply.grantedIndexes();
        if (request instanceof LockMessage.TryAcquire attempt) {
            // The server stops at the last key that it grants, so later keys are unknown, not denied.
            int examinedCount = grantedIndexes.size() == attempt.rowCount() ? grantedIndexes.getLast() : keys.size();
            deniedKeys.addAll(keys.subList(0, examinedCount));
        } else {
            contendedGrantNanos = OptionalLong.of(nowNanos);
        }
        for (int index : grantedIndexes) {
            deniedKeys.remove(keys.get(index));
            heldLocks.merge(keys.get(index), request.mode(), (_, _) -> RowLockMode.EXCLUSIVE);
        }
    }
}
