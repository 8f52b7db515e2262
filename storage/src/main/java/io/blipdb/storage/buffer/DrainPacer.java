package io.blipdb.storage.buffer;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Spreads one drain evenly over the time in which the next buffer fills. A drain that takes a whole core for 100 ms
 * halves the speed of an event loop (journal/tail-latency.md). The writes that follow the drain earn it working time,
 * at the cost per byte of the previous drain; bytes would be no measure, since its phases differ tenfold in that cost.
 */
final class DrainPacer {
    private static final double INITIAL_NANOS_PER_BYTE = 8;

    /** The drain ends before the next buffer is as large, even if it costs this much more than the previous one. */
    private static final double COST_MARGIN = 1.2;

    /** The share of a core that a drain gets in addition, and so without any writes. */
    private static final double MIN_CORE_SHARE = 0.08;

    /** A smaller drain has mostly fixed costs. */
    private static final long MIN_MEASURED_BYTES = 4 << 20;

    /** Bounds the length of a burst, and the charge for a step that waited for the disk or for a core. */
    private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final long MIN_START_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long MAX_START_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A drain that starts when the next buffer has reached this share of its size still ends in time. */
    private static final double MAX_START_FILL_RATIO = 0.25;

    private final Ticker ticker;
    private final Runnable pause;
    private final long bufferBytes;
    private final long startNanos;
    private volatile long nextBufferBytes;
    private volatile boolean disabled;

    private double nanosPerByte = INITIAL_NANOS_PER_BYTE;
    private long creditNanos = MAX_STEP_NANOS;
    private long creditedBytes;
    private long lastUpdateNanos;
    private long workNanos;

    DrainPacer(long bufferBytes) {
        this(bufferBytes, Ticker.systemTicker(), () -> LockSupport.parkNanos(PAUSE_NANOS));
    }

    DrainPacer(long bufferBytes, Ticker ticker, Runnable pause) {
        this.bufferBytes = bufferBytes;
        this.ticker = ticker;
        this.pause = pause;
        this.startNanos = ticker.read();
        this.lastUpdateNanos = startNanos;
    }

    /** Thread-safe. */
    void setNextBufferBytes(long sizeBytes) {
        nextBufferBytes = sizeBytes;
    }

    /** Thread-safe. */
    void disablePacing() {
        disabled = true;
    }

    /** The drain of {@code previous} must have ended. */
    void inheritCost(DrainPacer previous) {
        nanosPerByte = previous.bufferBytes < MIN_MEASURED_BYTES
                ? previous.nanosPerByte
                : (double) previous.workNanos / previous.bufferBytes;
    }

    /**
     * Charges the time since the last step, and pauses the drain's thread while it has no credit. Returns whether the
     * drain is still paced.
     */
    @CanIgnoreReturnValue
    boolean finishStep() {
        long stepNanos = Math.min(ticker.read() - lastUpdateNanos, MAX_STEP_NANOS);
        workNanos += stepNanos;
        creditNanos -= stepNanos;
        addCredit();
        while (!disabled && creditNanos < 0) {
            pause.run();
            addCredit();
        }
        return !disabled;
    }

    /** Pauses until {@code condition} holds, but only at the start of the drain and only while it is paced. */
    void delayStartUntil(BooleanSupplier condition) {
        while (!disabled && ticker.read() - startNanos < getStartTimeoutNanos() && !condition.getAsBoolean()) {
            pause.run();
        }
        addCredit();
    }

    private long getStartTimeoutNanos() {
        return bufferBytes >= MIN_MEASURED_BYTES && nextBufferBytes < MAX_START_FILL_RATIO * bufferBytes
                ? MAX_START_TIMEOUT_NANOS
                : MIN_START_TIMEOUT_NANOS;
    }

    private void addCredit() {
        long elapsedNanos = ticker.read() - lastUpdateNanos;
        long writtenBytes = nextBufferBytes - creditedBytes;
        lastUpdateNanos += elapsedNanos;
        creditedBytes += writtenBytes;
        long earnedNanos = (long) (MIN_CORE_SHARE * elapsedNanos + COST_MARGIN * nanosPerByte * writtenBytes);
        creditNanos = Math.min(creditNanos + earnedNanos, MAX_STEP_NANOS);
    }
}
