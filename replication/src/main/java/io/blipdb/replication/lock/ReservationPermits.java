package io.blipdb.replication.lock;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A FIFO semaphore for the SKIP LOCKED reads of one node, held from the start of the scan to the server's reply. Each
 * read passes over all locked rows, so without a bound many readers delay the holders, which leaves more rows locked,
 * until the lock server is too busy to renew leases. The monitor of the {@link LockManager} guards it.
 */
final class ReservationPermits {
    /** A slow scan loses its permit, so that it cannot delay the others. */
    private static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Map<LockOwner, Long> grantNanosByHolder = new HashMap<>();
    private final SequencedSet<LockOwner> waiters = new LinkedHashSet<>();
    private int permitCount;

    /** Sets the number of permits, and returns true if {@code owner} holds one. Otherwise it is queued. */
    boolean acquirePermit(LockOwner owner, int newPermitCount, long nowNanos) {
        permitCount = newPermitCount;
        if (grantNanosByHolder.containsKey(owner) || (waiters.isEmpty() && grantNanosByHolder.size() < permitCount)) {
            grantNanosByHolder.put(owner, nowNanos);
            return true;
        }
        waiters.add(owner);
        return false;
    }

    /** Releases the permit of {@code owner}, or removes it from the queue. */
    void releasePermit(LockOwner owner, long nowNanos, Consumer<LockOwner> grantListener) {
        waiters.remove(owner);
        grantNanosByHolder.remove(owner);
        grantPermits(nowNanos, grantListener);
    }

    boolean isUnused() {
        return grantNanosByHolder.isEmpty();
    }

    void onTick(long nowNanos, Consumer<LockOwner> grantListener) {
        grantNanosByHolder.values().removeIf(grantNanos -> nowNanos - grantNanos > MAX_HOLD_NANOS);
        grantPermits(nowNanos, grantListener);
    }

    private void grantPermits(long nowNanos, Consumer<LockOwner> grantListener) {
        while (!waiters.isEmpty() && grantNanosByHolder.size() < permitCount) {
            LockOwner next = waiters.removeFirst();
            grantNanosByHolder.put(next, nowNanos);
            grantListener.accept(next);
        }
    }
}
