package io.blipdb.replication.transaction;

import io.blipdb.replication.MemoryPool;
import io.blipdb.replication.TransactionException;

/** Bounds the heap that the transactions of one node hold together, so that they cannot exhaust it. */
public final class MemoryBudget {
    /** Reads are charged in steps of this size. */
    static final long UNIT_BYTES = 16 << 10;

    private final MemoryPool pool;

    public MemoryBudget(long limitBytes) {
        pool = new MemoryPool(limitBytes);
    }

    /** Plain reads can be held less precisely, so large ones leave half of the budget to writes, which cannot. */
    boolean hasCapacityForReads(long usedBytes) {
        return usedBytes <= MemoryPool.SMALL_HOLDER_BYTES || pool.getAvailableBytes() > pool.getLimitBytes() / 2;
    }

    /** Changes a reservation of {@code heldBytes} to {@code usedBytes}, and returns that. */
    long growReservation(long heldBytes, long usedBytes) {
        if (!pool.tryResize(heldBytes, usedBytes)) {
            throw new TransactionException(
                    TransactionException.Reason.TOO_LARGE,
                    "Open transactions need more than is free of this node's %d MiB of transaction memory"
                            .formatted(pool.getLimitBytes() >> 20));
        }
        return usedBytes;
    }

    void releaseReservation(long heldBytes) {
        pool.resize(heldBytes, 0);
    }
}
