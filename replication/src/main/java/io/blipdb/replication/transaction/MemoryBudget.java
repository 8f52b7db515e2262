package io.blipdb.replication.transaction;

import io.blipdb.replication.TransactionException;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that the large transactions of one node hold together, so that they cannot exhaust it. */
public final class MemoryBudget {
    /** Each transaction may use one unit without a reservation, so small ones never touch the shared counter. */
    static final long UNIT_BYTES = 256 << 10;

    private final long limitBytes;

    private final AtomicLong reservedBytes = new AtomicLong();

    public MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Plain reads can be held less precisely, so they leave half of the budget to writes, which cannot. */
    boolean hasCapacityForReads() {
        return reservedBytes.get() < limitBytes / 2;
    }

    /** Grows a reservation of {@code heldBytes} to cover {@code usedBytes}, and returns its new size. */
    long growReservation(long heldBytes, long usedBytes) {
        long missingBytes = usedBytes - heldBytes;
        if (missingBytes <= UNIT_BYTES) {
            return heldBytes;
        }
        if (reservedBytes.addAndGet(missingBytes) > limitBytes) {
            releaseReservation(missingBytes);
            throw new TransactionException(
                    TransactionException.Reason.TOO_LARGE,
                    "Open transactions need more than this node's %d MiB of transaction memory"
                            .formatted(limitBytes >> 20));
        }
        return usedBytes;
    }

    void releaseReservation(long heldBytes) {
        if (heldBytes > 0) {
            reservedBytes.addAndGet(-heldBytes);
        }
    }
}
