package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.executor.StatementContext;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a statement's {@link MemoryAccount} that one execution of one operator holds. */
public final class MemoryReservation implements AutoCloseable {
    private static final long ROW_OVERHEAD_BYTES = 32;
    private static final long HASH_ENTRY_BYTES = 64;
    private static final long REFERENCE_BYTES = 8;
    private static final long BOXED_NUMBER_BYTES = 24;
    private static final long OBJECT_BYTES = 56;

    private final MemoryAccount account;
    private long reservedBytes;

    public MemoryReservation(StatementContext context) {
        this.account = context.getMemoryAccount();
    }

    public void reserveRow(@Nullable Object[] row) {
        reserveBytes(estimateSize(Arrays.asList(row)));
    }

    public void reserveHashEntry(Object key) {
        reserveBytes(HASH_ENTRY_BYTES + estimateSize(key));
    }

    public void reserveBytes(long sizeBytes) {
        reservedBytes += sizeBytes;
        account.reserve(sizeBytes);
    }

    public void releaseAll() {
        account.release(reservedBytes);
        reservedBytes = 0;
    }

    @Override
    public void close() {
        releaseAll();
    }

    private static long estimateSize(@Nullable Object value) {
        if (value == null) {
            return 0;
        }
        if (value instanceof Long) {
            return BOXED_NUMBER_BYTES;
        }
        return switch (value) {
            case String text -> OBJECT_BYTES + text.length();
            case byte[] bytes -> OBJECT_BYTES + bytes.length;
            case ByteBuffer bytes -> OBJECT_BYTES + bytes.capacity();
            case HashKey.CompositeKey key -> estimateSize(Arrays.asList(key.parts()));
            case List<?> values -> {
                long sizeBytes = ROW_OVERHEAD_BYTES;
                for (Object element : values) {
                    sizeBytes += REFERENCE_BYTES + estimateSize(element);
                }
                yield sizeBytes;
            }
            default -> OBJECT_BYTES;
        };
    }
}
