package io.blipdb.sql.session;

import com.google.common.base.Ticker;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Gives the {@link LongTaskScheduler} one slot for each core that short statements leave free. The caller synchronizes.
 */
final class SlotLimit {
    static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The event loops take about half of the CPU time of short transactions, and these need idle cores to stay fast. */
    private static final int RESERVED_CORES_PER_EVENT_LOOP_CORE = 3;

    private final int coreCount;
    private final Ticker ticker;
    private final LongSupplier eventLoopCpuNanos;
    private long sampleStartNanos;
    private long sampleStartCpuNanos;
    private int slotCount = 1;

    /** {@code eventLoopCpuNanos} returns the CPU time that all event loops have used so far. */
    SlotLimit(int coreCount, Ticker ticker, LongSupplier eventLoopCpuNanos) {
        this.coreCount = coreCount;
        this.ticker = ticker;
        this.eventLoopCpuNanos = eventLoopCpuNanos;
        sampleStartNanos = ticker.read();
    }

    /** A quarter of the cores always remains for replication and the garbage collector. */
    int getMaxSlotCount() {
        return Math.max(1, Math.ceilDiv(coreCount * 3, 4));
    }

    int getSlotCount() {
        long elapsedNanos = ticker.read() - sampleStartNanos;
        if (elapsedNanos >= SAMPLE_NANOS) {
            long usedNanos = eventLoopCpuNanos.getAsLong() - sampleStartCpuNanos;
            double freeCoreCount = coreCount - RESERVED_CORES_PER_EVENT_LOOP_CORE * (double) usedNanos / elapsedNanos;
            slotCount = Math.clamp(Math.round(freeCoreCount), 1, getMaxSlotCount());
            sampleStartNanos += elapsedNanos;
            sampleStartCpuNanos += usedNanos;
        }
        return slotCount;
    }
}
