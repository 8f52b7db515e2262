package io.blipdb.replication;

import io.blipdb.group.BufferLimits;

/**
 * Divides a node's maximum heap among everything that can grow, so that all uses fit when each is at its limit. The
 * division depends only on {@code heapBytes}, so a member also knows that of its peers. See {@code
 * journal/heap-budget.md}.
 */
public record HeapBudget(long heapBytes) {
    public static final HeapBudget PROCESS = new HeapBudget(Runtime.getRuntime().maxMemory());

    /**
     * The certification window (32 MiB) and the lock table (40 MiB), which must be equal on all members, and static
     * data such as collation tables.
     */
    public static final long FIXED_BYTES = 136L << 20;

    /** Holds the largest writeset that the format allows. */
    private static final long MAX_WRITESET_SHARE_BYTES = 1280L << 20;

    private static final int UNIT_COUNT = 32;

    /** The rest of the heap is for garbage that the concurrent collector has not freed yet. */
    public long getMaxLiveBytes() {
        return heapBytes / 5 * 4;
    }

    /** The writesets that the node is receiving and applying, or the chunks of a full copy. */
    public long getWritesetBytes() {
        return Math.min(getShareBytes(7), MAX_WRITESET_SHARE_BYTES);
    }

    public BufferLimits getGroupBufferLimits() {
        return new BufferLimits(Math.min(getShareBytes(3), BufferLimits.MAX.totalBytes()));
    }

    /** The objects of each connection, and what it holds below the unit of a {@link MemoryPool}. */
    public long getConnectionBytes() {
        return getShareBytes(3);
    }

    public long getPlanCacheBytes() {
        return getShareBytes(1);
    }

    /** The encoded and decoded definitions of tables, views and accounts. */
    public long getCatalogBytes() {
        return getShareBytes(2);
    }

    /** The store's range cache. */
    public long getStoreBytes() {
        return getRemainingBytes() / 5 * 2;
    }

    /** All {@link MemoryPool}s together. */
    public long getClientBytes() {
        return getRemainingBytes() - getStoreBytes();
    }

    private long getRemainingBytes() {
        return getShareBytes(UNIT_COUNT)
                - getWritesetBytes()
                - getGroupBufferLimits().totalBytes()
                - getConnectionBytes()
                - getPlanCacheBytes()
                - getCatalogBytes();
    }

    /** In a heap below 256 MiB, the shares can exceed what the fixed uses leave. */
    private long getShareBytes(int unitCount) {
        return Math.max(getMaxLiveBytes() - FIXED_BYTES, heapBytes / 4) / UNIT_COUNT * unitCount;
    }
}
