package io.blipdb.sql.executor;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.IdentityHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Counts the heap that one session's statement holds in sorts, groups, joins and materialized results. All accounts of
 * a process draw on one limit, so that no combination of queries exhausts the heap.
 */
public final class MemoryAccount {
    /** The heap that the statements of a process may hold together. */
    public static final long PROCESS_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 3;

    private static final long CHUNK_BYTES = 256 * 1024;
    private static final long MIN_SPILLED_BYTES = 2 << 20;
    /** A row is held as stored, as decoded, and in an output buffer that grows by doubling. */
    private static final int ROW_COPY_COUNT = 4;

    /** Smaller values are of the order of the plan nodes that compute them, which are charged by their tokens. */
    private static final long MIN_CHARGED_VALUE_BYTES = 1024;

    private static final AtomicLong PROCESS_AVAILABLE_BYTES = new AtomicLong(PROCESS_LIMIT_BYTES);

    private final AtomicLong availableBytes;
    private long usedBytes;
    private long borrowedBytes;
    private @Nullable IdentityHashMap<Object, Long> largestValueBytes;
    private long largestRowBytes = CHUNK_BYTES / ROW_COPY_COUNT;

    /** Creates an account that draws on a third of the heap, shared with every other such account. */
    public MemoryAccount() {
        this(PROCESS_AVAILABLE_BYTES);
    }

    MemoryAccount(AtomicLong availableBytes) {
        this.availableBytes = availableBytes;
    }

    /**
     * Reserves {@code sizeBytes}, or fails the statement. The first chunk is free, so short statements share nothing.
     */
    public void reserve(long sizeBytes) {
        usedBytes += sizeBytes;
        if (usedBytes > borrowedBytes + CHUNK_BYTES) {
            borrow(usedBytes - borrowedBytes);
        }
    }

    /** Reserves for the largest row read so far, which a client that stops reading keeps in the heap. */
    public void reserveForStoredRow(int sizeBytes) {
        if (sizeBytes > largestRowBytes) {
            reserve(ROW_COPY_COUNT * (sizeBytes - largestRowBytes));
            largestRowBytes = sizeBytes;
        }
    }

    /** Reserves for the largest value that {@code producer} has computed so far, and for its transient copies. */
    public void reserveForComputedValue(Object producer, long sizeBytes) {
        if (sizeBytes < MIN_CHARGED_VALUE_BYTES) {
            return;
        }
        if (largestValueBytes == null) {
            largestValueBytes = new IdentityHashMap<>();
        }
        long growthBytes = sizeBytes - largestValueBytes.getOrDefault(producer, 0L);
        if (growthBytes > 0) {
            largestValueBytes.put(producer, sizeBytes);
            reserve(ROW_COPY_COUNT * growthBytes);
        }
    }

    public void release(long sizeBytes) {
        usedBytes -= sizeBytes;
        if (borrowedBytes > usedBytes) {
            availableBytes.addAndGet(borrowedBytes - usedBytes);
            borrowedBytes = usedBytes;
        }
    }

    /** Returns whether memory is plentiful enough to be used for an optimization that the statement can do without. */
    public boolean hasSpareCapacity() {
        return availableBytes.get() > PROCESS_LIMIT_BYTES / 2;
    }

    /** Returns whether an operator that holds {@code heldBytes} should move rows to disk instead of reserving more. */
    public boolean shouldSpill(long heldBytes) {
        return heldBytes > MIN_SPILLED_BYTES && !hasSpareCapacity();
    }

    /** Releases everything. The session calls it after each execution, whether or not that succeeded. */
    public void reset() {
        release(usedBytes);
        largestValueBytes = null;
        largestRowBytes = CHUNK_BYTES / ROW_COPY_COUNT;
    }

    private void borrow(long sizeBytes) {
        borrowedBytes += sizeBytes;
        if (availableBytes.addAndGet(-sizeBytes) < 0) {
            throw SqlException.withMessage(
                    ErrorCode.OUT_OF_SORTMEMORY,
                    "Out of query memory: this statement buffers " + (usedBytes >> 20)
                            + " MiB for sorts, groups, joins, computed values and large rows, and all statements together may use a third of the heap."
                            + " Add an index or a LIMIT, or increase the heap size");
        }
    }
}
