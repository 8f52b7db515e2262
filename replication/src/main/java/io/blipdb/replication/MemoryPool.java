package io.blipdb.replication;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Accounts for one kind of heap that clients make a node hold. Each pool has a limit of its own, so that one kind cannot
 * starve the others, and all pools of the process share {@link #TOTAL_LIMIT_BYTES}. See {@code journal/query-memory.md}.
 * Thread-safe.
 */
public final class MemoryPool {
    public static final long TOTAL_LIMIT_BYTES = HeapBudget.PROCESS.getClientBytes();

    /** A holder of at most this much may use the reserve, so that large holders cannot make small requests fail. */
    public static final long SMALL_HOLDER_BYTES = 256 << 10;

    private static final long RESERVE_BYTES = TOTAL_LIMIT_BYTES / 8;
    private static final long SHARED_LIMIT_BYTES = TOTAL_LIMIT_BYTES - RESERVE_BYTES;

    /** Sizes are rounded down to this unit, so that most statements touch no shared counter. */
    private static final long UNIT_BYTES = 8 << 10;

    private static final AtomicLong TOTAL_USED_BYTES = new AtomicLong();

    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public MemoryPool(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Returns what all pools of the process hold. */
    public static long getTotalUsedBytes() {
        return TOTAL_USED_BYTES.get();
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    /** Returns how much more a large holder may take. */
    public long getAvailableBytes() {
        return Math.min(limitBytes - usedBytes.get(), SHARED_LIMIT_BYTES - TOTAL_USED_BYTES.get());
    }

    /** Changes one holder's size and returns true, unless that would exceed a limit. */
    public boolean tryResize(long oldBytes, long newBytes) {
        if (addDifference(oldBytes, newBytes) <= 0
                || getAvailableBytes() + (newBytes <= SMALL_HOLDER_BYTES ? RESERVE_BYTES : 0) >= 0) {
            return true;
        }
        resize(/* oldBytes= */ newBytes, /* newBytes= */ oldBytes);
        return false;
    }

    /** Changes one holder's size regardless of the limits. */
    public void resize(long oldBytes, long newBytes) {
        var _ = addDifference(oldBytes, newBytes);
    }

    private long addDifference(long oldBytes, long newBytes) {
        long differenceBytes = (newBytes & -UNIT_BYTES) - (oldBytes & -UNIT_BYTES);
        if (differenceBytes != 0) {
            usedBytes.addAndGet(differenceBytes);
            TOTAL_USED_BYTES.addAndGet(differenceBytes);
        }
        return differenceBytes;
    }
}
