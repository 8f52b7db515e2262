package io.blipdb.sql.session.variable;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts heap that a session holds between statements, in user variables or temporary tables. All sessions share one
 * limit. It is separate from that of statements, so idle sessions cannot make queries fail.
 */
public final class SessionMemory {
    public static final long PROCESS_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 8;

    /** This much is always available, so that one session cannot take the small variables from the others. */
    private static final long UNSHARED_BYTES = 32 * 1024;

    private static final AtomicLong PROCESS_USED_BYTES = new AtomicLong();

    private long usedBytes;

    public long getUsedBytes() {
        return usedBytes;
    }

    /**
     * Returns whether {@code additionalBytes} fit in the limit. Concurrent sessions can exceed it by one value each.
     */
    public boolean canHold(long additionalBytes) {
        return additionalBytes <= 0
                || usedBytes + additionalBytes <= UNSHARED_BYTES
                || PROCESS_USED_BYTES.get() + additionalBytes <= PROCESS_LIMIT_BYTES;
    }

    /** Records an allocation, or a release if {@code differenceBytes} is negative. */
    public void addUsage(long differenceBytes) {
        long sharedDifference =
                Math.max(usedBytes + differenceBytes, UNSHARED_BYTES) - Math.max(usedBytes, UNSHARED_BYTES);
        usedBytes += differenceBytes;
        if (sharedDifference != 0) {
            PROCESS_USED_BYTES.addAndGet(sharedDifference);
        }
    }
}
