package io.blipdb.storage.buffer;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Spreads one drain over time, so that it does not take a whole core from requests. The drain advances at a minimum
 * rate plus a multiple of the writes that follow it, and so ends long before the next buffer is full.
 */
final class DrainPacer {
    private static final long UNPACED_BYTES = 1 << 20;
    private static final long MIN_BYTES_PER_MILLISECOND = 12 << 10;
    private static final int DRAINED_BYTES_PER_WRITTEN_BYTE = 2;
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final long MAX_START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private final long startNanos = System.nanoTime();
    private volatile long nextBufferBytes;
    private volatile boolean disabled;
    private long drainedBytes;

    void setNextBufferBytes(long sizeBytes) {
        nextBufferBytes = sizeBytes;
    }

    void disablePacing() {
        disabled = true;
    }

    /** Records the progress of the drain, and pauses its thread while it is ahead. */
    void addDrainedBytes(long sizeBytes) {
        drainedBytes += sizeBytes;
        while (!disabled && drainedBytes > computeAllowedBytes()) {
            LockSupport.parkNanos(PAUSE_NANOS);
        }
    }

    /** Pauses until {@code condition} holds, but only at the start of the drain and only while it is paced. */
    void delayStartUntil(BooleanSupplier condition) {
        while (!disabled && System.nanoTime() - startNanos < MAX_START_DELAY_NANOS && !condition.getAsBoolean()) {
            LockSupport.parkNanos(PAUSE_NANOS);
        }
    }

    private long computeAllowedBytes() {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        return UNPACED_BYTES
                + MIN_BYTES_PER_MILLISECOND * elapsedMillis
                + DRAINED_BYTES_PER_WRITTEN_BYTE * nextBufferBytes;
    }
}
