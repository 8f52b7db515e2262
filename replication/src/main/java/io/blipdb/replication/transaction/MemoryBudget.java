package io.blipdb.replication.transaction;

import io.blipdb.replication.TransactionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/** Bounds the heap that the large transactions of one node hold together, so that they cannot exhaust it. */
public final class MemoryBudget {
    /** Each transaction may use one unit without a reservation, so small ones never touch the shared counter. */
    static final long UNIT_BYTES = 256 << 10;

    private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private final long limitBytes;
    private final IntSupplier memberCount;
    private final AtomicLong reservedBytes = new AtomicLong();

    public MemoryBudget(long limitBytes, IntSupplier memberCount) {
        this.limitBytes = limitBytes;
        this.memberCount = memberCount;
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

    /**
     * Fails a transaction that writes more than the members can be expected to apply. Each of them may hold a message
     * from every origin at once, and one of those twice. That must leave about half of the heap for everything else.
     */
    void checkWritesetSize(long encodedBytes) {
        if (encodedBytes <= UNIT_BYTES) {
            return;
        }
        long maxEncodedBytes = MAX_HEAP_BYTES / 3 * 2 / (memberCount.getAsInt() + 3);
        if (encodedBytes > maxEncodedBytes) {
            throw new TransactionException(
                    TransactionException.Reason.TOO_LARGE,
                    "The transaction writes more than %d MiB, the limit with a heap of %d MiB and a cluster size of %d"
                            .formatted(maxEncodedBytes >> 20, MAX_HEAP_BYTES >> 20, memberCount.getAsInt()));
        }
    }

    void releaseReservation(long heldBytes) {
        if (heldBytes > 0) {
            reservedBytes.addAndGet(-heldBytes);
        }
    }
}
