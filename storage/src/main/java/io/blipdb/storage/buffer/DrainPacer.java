package io.blipdb.storage.buffer;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Spreads one drain evenly over the time in which the next buffer fills. A drain that takes a whole core for 100 ms
 * halves the speed of an event loop (journal/tail-latency.md). The writes that follow the drain earn it working time,
 * at the cost per byte of the previous drain; bytes would be no measure, since its phases differ tenfold in that cost.
 *
 * <p>While background work is deferred, the earned time becomes a debt, which is repaid afterwards. A drain that still has
 * a debt at the next flush is <em>overdue</em>, and no longer deferred. See journal/background-work-during-blips.md.
 */
final class DrainPacer {
    private static final double INITIAL_NANOS_PER_BYTE = 8;

    /** The drain ends before the next buffer is as large, even if it costs this much more than the previous one. */
    private static final double COST_MARGIN = 1.2;

    /** The share of a core that a drain gets in addition, and so without any writes. */
    private static final double MIN_CORE_SHARE = 0.08;

    /** The further share of a drain with a debt. An overdue one then ends in about 5 s. */
    private static final double REPAYMENT_CORE_SHARE = 0.4;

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
    private final BooleanSupplier deferralRequest;
    private final long bufferBytes;
    private final long startNanos;
    private final AtomicLong debtNanos = new AtomicLong();
    private volatile long nextBufferBytes;
    private volatile boolean disabled;
    private volatile boolean isOverdue;

    private double nanosPerByte = INITIAL_NANOS_PER_BYTE;
    private long creditNanos = MAX_STEP_NANOS;
    private long creditedBytes;
    private long lastUpdateNanos;
    private long workNanos;
    private boolean isDeferrable = true;
    private boolean hasUnpacedStep;

    DrainPacer(long bufferBytes, BooleanSupplier deferralRequest) {
        this(bufferBytes, deferralRequest, Ticker.systemTicker(), () -> LockSupport.parkNanos(PAUSE_NANOS));
    }

    DrainPacer(long bufferBytes, BooleanSupplier deferralRequest, Ticker ticker, Runnable pause) {
        this.deferralRequest = deferralRequest;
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

    /** Thread-safe. A drain without a debt has been outrun by the writer, and goes on at full speed. */
    void recordNextFlush() {
        if (debtNanos.get() > 0) {
            isOverdue = true;
        } else {
            disablePacing();
        }
    }

    /** Thread-safe. */
    boolean isPaced() {
        return !disabled;
    }

    /** Precedes the steps that hold a lock. */
    void forbidDeferral() {
        isDeferrable = false;
    }

    /** The drain of {@code previous} must have ended. */
    void inheritCost(DrainPacer previous) {
        nanosPerByte = previous.bufferBytes < MIN_MEASURED_BYTES
                ? previous.nanosPerByte
                : (double) previous.workNanos / previous.bufferBytes;
        // After an unpaced drain, the writer may be so fast that any delay would slow it.
        isDeferrable = !previous.hasUnpacedStep;
        if (previous.isOverdue && isDeferrable) {
            debtNanos.set(collectWriteCreditNanos());
        }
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
        hasUnpacedStep = disabled;
        return !hasUnpacedStep;
    }

    /** Pauses until {@code condition} holds, but only at the start of the drain and only while it is paced. */
    void delayStartUntil(BooleanSupplier condition) {
        addCredit();
        while (!disabled
                && (isDeferred()
                        || (ticker.read() - startNanos < getStartTimeoutNanos() && !condition.getAsBoolean()))) {
            pause.run();
            addCredit();
        }
    }

    private boolean isDeferred() {
        return isDeferrable && !isOverdue && deferralRequest.getAsBoolean();
    }

    private long getStartTimeoutNanos() {
        return bufferBytes >= MIN_MEASURED_BYTES && nextBufferBytes < MAX_START_FILL_RATIO * bufferBytes
                ? MAX_START_TIMEOUT_NANOS
                : MIN_START_TIMEOUT_NANOS;
    }

    private void addCredit() {
        long elapsedNanos = ticker.read() - lastUpdateNanos;
        lastUpdateNanos += elapsedNanos;
        long earnedNanos = (long) (MIN_CORE_SHARE * elapsedNanos) + collectWriteCreditNanos();
        long repaidNanos = (long) (REPAYMENT_CORE_SHARE * elapsedNanos);
        if (!isOverdue) {
            repaidNanos = isDeferred() ? -earnedNanos : Math.min(repaidNanos, debtNanos.get());
            debtNanos.addAndGet(-repaidNanos);
        }
        creditNanos = Math.min(creditNanos + earnedNanos + repaidNanos, MAX_STEP_NANOS);
    }

    private long collectWriteCreditNanos() {
        long writtenBytes = nextBufferBytes - creditedBytes;
        creditedBytes += writtenBytes;
        return (long) (COST_MARGIN * nanosPerByte * writtenBytes);
    }
}
