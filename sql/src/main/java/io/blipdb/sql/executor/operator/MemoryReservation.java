package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.type.Values;
import org.jspecify.annotations.Nullable;

/** The part of a statement's {@link MemoryAccount} that one execution of one operator holds. */
public final class MemoryReservation implements AutoCloseable {
    private static final long ROW_OVERHEAD_BYTES = 32;
    private static final long HASH_ENTRY_BYTES = 64;

    private final StatementContext context;
    private final MemoryAccount account;
    private long reservedBytes;

    public MemoryReservation(StatementContext context) {
        this.context = context;
        this.account = context.getMemoryAccount();
    }

    public void reserveRow(@Nullable Object[] row) {
        reserveBytes(estimateRowSize(row));
    }

    public void reserveHashEntry(Object key) {
        reserveBytes(estimateHashEntryBytes(key));
    }

    public static long estimateHashEntryBytes(Object key) {
        return HASH_ENTRY_BYTES
                + (key instanceof HashKey.CompositeKey composite
                        ? estimateRowSize(composite.parts())
                        : Values.estimateSizeBytes(key));
    }

    public void reserveBytes(long sizeBytes) {
        reservedBytes += sizeBytes;
        account.reserve(sizeBytes);
    }

    /** Returns whether the operator should move rows to disk, by {@code spill}, instead of reserving more. */
    public boolean shouldSpill(Fallback spill) {
        return account.shouldSpill(reservedBytes) || context.isForced(spill);
    }

    public void releaseAll() {
        account.release(reservedBytes);
        reservedBytes = 0;
    }

    @Override
    public void close() {
        releaseAll();
    }

    private static long estimateRowSize(@Nullable Object[] row) {
        long sizeBytes = ROW_OVERHEAD_BYTES;
        for (Object value : row) {
            sizeBytes += Values.estimateSizeBytes(value);
        }
        return sizeBytes;
    }
}
