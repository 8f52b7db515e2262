package io.blipdb.group.runtime;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Batches the event loop's input while its thread waits for a core. Latency is then set by the run queue, and fewer
 * iterations save system calls and wake-ups in every thread that the loop feeds. See journal/group-batching.md.
 */
final class CpuPressurePolicy {
    private static final Path SCHEDULER_STATISTICS_FILE = Path.of("/proc/thread-self/schedstat");
    private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(50);

    /** Above the time that an idle core takes to wake up, which the kernel also counts as run queue delay. */
    private static final long MIN_DELAY_NANOS = MICROSECONDS.toNanos(50);

    private static final long MAX_INTERVAL_NANOS = MICROSECONDS.toNanos(2000);
    private static final int INTERVAL_PER_DELAY = 4;

    private final LongSupplier totalDelayNanos;
    private long sampleNanos;
    private long sampleTotalDelayNanos;
    private long iterationCount;
    private long intervalNanos;

    /** {@code totalDelayNanos} returns how long the calling thread has waited in run queues since it started. */
    CpuPressurePolicy(LongSupplier totalDelayNanos, long nowNanos) {
        this.totalDelayNanos = totalDelayNanos;
        this.sampleNanos = nowNanos;
        this.sampleTotalDelayNanos = totalDelayNanos.getAsLong();
    }

    /** Returns the calling thread's total run queue delay, or 0 if the kernel does not report it. It touches no disk. */
    static long readRunQueueDelayNanos() {
        try {
            return Long.parseLong(Splitter.on(' ')
                    .splitToList(Files.readString(SCHEDULER_STATISTICS_FILE))
                    .get(1));
        } catch (IOException unsupported) {
            return 0;
        }
    }

    long getIntervalNanos() {
        return intervalNanos;
    }

    void recordIteration(long nowNanos) {
        iterationCount++;
        if (nowNanos - sampleNanos < SAMPLE_NANOS) {
            return;
        }
        long totalNanos = totalDelayNanos.getAsLong();
        long meanDelayNanos = (totalNanos - sampleTotalDelayNanos) / iterationCount;
        long targetNanos = Math.clamp(INTERVAL_PER_DELAY * (meanDelayNanos - MIN_DELAY_NANOS), 0, MAX_INTERVAL_NANOS);
        intervalNanos = (intervalNanos + targetNanos) / 2;
        sampleNanos = nowNanos;
        sampleTotalDelayNanos = totalNanos;
        iterationCount = 0;
    }
}
