package io.blipdb.mysql.packet;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One connection's share of the memory that all connections may hold in large requests and uploaded files. Without a
 * common limit, a few dozen clients that each send a packet of the maximum size would exhaust the heap.
 */
public final class InputBudget {
    /** Requests up to this size touch no shared state and are never refused. */
    private static final int UNMETERED_BYTES = 64 * 1024;

    private final AtomicLong sharedAvailableBytes;
    private long usedBytes;

    public InputBudget(AtomicLong sharedAvailableBytes) {
        this.sharedAvailableBytes = sharedAvailableBytes;
    }

    /** Accounts for {@code sizeBytes} more, or throws error 1041. */
    public void reserveBytes(int sizeBytes) {
        long previousMeteredBytes = getMeteredBytes();
        usedBytes += sizeBytes;
        long additionalBytes = getMeteredBytes() - previousMeteredBytes;
        if (additionalBytes > 0 && sharedAvailableBytes.addAndGet(-additionalBytes) < 0) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES, "concurrent large requests exceed the node's input buffer limit");
        }
    }

    public void releaseAll() {
        if (getMeteredBytes() > 0) {
            sharedAvailableBytes.addAndGet(getMeteredBytes());
        }
        usedBytes = 0;
    }

    private long getMeteredBytes() {
        return Math.max(0, usedBytes - UNMETERED_BYTES);
    }
}
