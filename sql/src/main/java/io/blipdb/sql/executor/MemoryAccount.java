package io.blipdb.sql.executor;

import io.blipdb.replication.MemoryPool;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.ConversionContext;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts the heap that one session's statement holds in sorts, groups, joins and materialized results. All accounts of
 * a process draw on one limit, so that no combination of queries exhausts the heap.
 */
public final class MemoryAccount {
    /** The heap that the statements of a process may hold together. */
    public static final long PROCESS_LIMIT_BYTES = MemoryPool.TOTAL_LIMIT_BYTES / 3 * 2;

    public static final MemoryPool STATEMENT_POOL = new MemoryPool(PROCESS_LIMIT_BYTES);

    private static final MemoryPool REQUEST_POOL = new MemoryPool(MemoryPool.TOTAL_LIMIT_BYTES / 2);

    private static final long MIN_CHARGED_ROW_BYTES = 2048;
    private static final long MIN_SPILLED_BYTES = 2 << 20;

    /** Smaller values are of the order of the plan nodes that compute them, which are charged by their tokens. */
    private static final long MIN_CHARGED_VALUE_BYTES = 1024;

    private final MemoryPool pool;
    private long usedBytes;

    private @Nullable IdentityHashMap<Object, Long> largestValueBytes;
    private @Nullable Object firstDecodingScan;
    private long largestRowBytes = MIN_CHARGED_ROW_BYTES;

    /** Creates an account that draws on {@link #STATEMENT_POOL}, shared with every other such account. */
    public MemoryAccount() {
        this(STATEMENT_POOL);
    }

    public MemoryAccount(MemoryPool pool) {
        this.pool = pool;
    }

    /** Creates an account for the bytes that a connection has received. */
    public static MemoryAccount createForRequests() {
        return new MemoryAccount(REQUEST_POOL);
    }

    /** Reserves {@code sizeBytes}, or fails the statement. Either way they count until they are released. */
    public void reserve(long sizeBytes) {
        if (!tryReserve(sizeBytes)) {
            pool.resize(usedBytes, usedBytes + sizeBytes);
            usedBytes += sizeBytes;
            throw SqlException.withMessage(
                    ErrorCode.OUT_OF_SORTMEMORY,
                    "Out of query memory: this statement buffers " + (usedBytes >> 20)
                            + " MiB for sorts, groups, joins, computed values and large rows, and all statements together may use "
                            + (pool.getLimitBytes() >> 20) + " MiB."
                            + " Add an index or a LIMIT, or increase the heap size");
        }
    }

    /** Reserves {@code sizeBytes} and returns true, unless that would exceed the limit. */
    public boolean tryReserve(long sizeBytes) {
        boolean isReserved = pool.tryResize(usedBytes, usedBytes + sizeBytes);
        usedBytes += isReserved ? sizeBytes : 0;
        return isReserved;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    /** Reserves for the largest row read so far, which a client that stops reading keeps in the heap. */
    public void reserveForStoredRow(int sizeBytes) {
        if (sizeBytes > largestRowBytes) {
            reserve(ConversionContext.VALUE_COPY_COUNT * (sizeBytes - largestRowBytes));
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
            reserve(ConversionContext.VALUE_COPY_COUNT * growthBytes);
        }
    }

    /** Reserves for the largest row that {@code scan} has decoded. {@link #reserveForStoredRow} covers one copy for the first scan. */
    @SuppressWarnings("ReferenceEquality")
    public void reserveForDecodedRow(Object scan, long sizeBytes) {
        if (firstDecodingScan == null) {
            firstDecodingScan = scan;
        }
        long unchargedBytes = sizeBytes - (scan == firstDecodingScan ? largestRowBytes : 0);
        reserveForComputedValue(scan, unchargedBytes / ConversionContext.VALUE_COPY_COUNT);
    }

    public void release(long sizeBytes) {
        pool.resize(usedBytes, usedBytes - sizeBytes);
        usedBytes -= sizeBytes;
    }

    /** Returns whether memory is plentiful enough to be used for an optimization that the statement can do without. */
    public boolean hasSpareCapacity() {
        return pool.getAvailableBytes() > PROCESS_LIMIT_BYTES / 2;
    }

    /** Returns whether an operator that holds {@code heldBytes} should move rows to disk instead of reserving more. */
    public boolean shouldSpill(long heldBytes) {
        return heldBytes > MIN_SPILLED_BYTES && !hasSpareCapacity();
    }

    /** Releases everything. The session calls it after each execution, whether or not that succeeded. */
    public void reset() {
        release(usedBytes);
        largestValueBytes = null;
        firstDecodingScan = null;
        largestRowBytes = MIN_CHARGED_ROW_BYTES;
    }
}
