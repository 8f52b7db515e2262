package io.blipdb.sql.session.variable;

import io.blipdb.replication.MemoryPool;

/**
 * Counts heap that a session holds between statements, as in user variables, temporary tables or prepared statements.
 * All sessions share one limit. It is separate from that of statements, so idle sessions cannot make queries fail.
 */
public final class SessionMemory {
    public static final long PROCESS_LIMIT_BYTES = MemoryPool.TOTAL_LIMIT_BYTES / 4;

    private static final MemoryPool POOL = new MemoryPool(PROCESS_LIMIT_BYTES);

    private static final MemoryPool OVERFLOW_POOL = new MemoryPool(PROCESS_LIMIT_BYTES);

    private final MemoryPool pool;
    private long usedBytes;

    public SessionMemory() {
        this(POOL);
    }

    private SessionMemory(MemoryPool pool) {
        this.pool = pool;
    }

    /** Returns a counter for state that has moved here and exceeds the shared limit. It has a second limit of that size. */
    public static SessionMemory createOverflow() {
        return new SessionMemory(OVERFLOW_POOL);
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    /** Records an allocation, or a release if {@code differenceBytes} is negative, unless it exceeds the limit. */
    public boolean tryAddUsage(long differenceBytes) {
        boolean isAdded = pool.tryResize(usedBytes, usedBytes + differenceBytes);
        usedBytes += isAdded ? differenceBytes : 0;
        return isAdded;
    }

    /** Returns whether {@code additionalBytes} fit in the limit. Concurrent sessions can exceed it by one value each. */
    public boolean canHold(long additionalBytes) {
        if (additionalBytes <= 0) {
            return true;
        }
        boolean isAdded = tryAddUsage(additionalBytes);
        addUsage(isAdded ? -additionalBytes : 0);
        return isAdded;
    }

    /** Like {@link #tryAddUsage}, regardless of the limit. */
    public void addUsage(long differenceBytes) {
        pool.resize(usedBytes, usedBytes + differenceBytes);
        usedBytes += differenceBytes;
    }

    public void releaseAll() {
        addUsage(-usedBytes);
    }
}
