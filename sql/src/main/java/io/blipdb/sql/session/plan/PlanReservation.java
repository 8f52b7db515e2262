package io.blipdb.sql.session.plan;

import io.blipdb.replication.MemoryPool;
import io.blipdb.sql.expression.PlanningMemory;

/**
 * Charges a plan to a pool while any statement holds it, since the cache may drop it meanwhile. It is charged once,
 * however many statements share it. Thread-safe.
 */
public final class PlanReservation {
    /** Charging the many executions of such a plan would cost each a shared counter. */
    private static final long MAX_UNCHARGED_BYTES = 64 << 10;

    private final MemoryPool pool;
    private final long sizeBytes;
    private int holderCount;

    PlanReservation(MemoryPool pool, long sizeBytes) {
        this.pool = pool;
        this.sizeBytes = sizeBytes;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Throws error 1041, and adds no holder, if the first holder finds the pool exhausted. */
    public void addHolder() {
        if (sizeBytes > MAX_UNCHARGED_BYTES) {
            synchronized (this) {
                if (holderCount == 0 && !pool.tryResize(0, sizeBytes)) {
                    throw PlanningMemory.createExhaustedError();
                }
                holderCount++;
            }
        }
    }

    public void removeHolder() {
        if (sizeBytes > MAX_UNCHARGED_BYTES) {
            synchronized (this) {
                if (--holderCount == 0) {
                    pool.resize(sizeBytes, 0);
                }
            }
        }
    }
}
