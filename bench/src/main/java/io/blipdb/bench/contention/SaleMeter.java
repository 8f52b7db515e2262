package io.blipdb.bench.contention;

import io.blipdb.bench.load.LatencySummary;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Times one sale from its creation. Only the rates by second include the warm-up. Thread-safe. */
final class SaleMeter {
    private final long openingNanos = System.nanoTime();
    private final long startNanos;
    private final long endNanos;
    private final LongAdder abortCount = new LongAdder();
    private final AtomicLongArray buyerCountByNode;
    private final AtomicLongArray buyerCountBySecond;
    private final Recorder buyerMicros = new Recorder(3);
    private final Recorder probeMicros = new Recorder(3);

    SaleMeter(int nodeCount, Duration warmup, Duration duration) {
        startNanos = openingNanos + warmup.toNanos();
        endNanos = startNanos + duration.toNanos();
        buyerCountByNode = new AtomicLongArray(nodeCount);
        buyerCountBySecond =
                new AtomicLongArray(Math.toIntExact(warmup.plus(duration).toSeconds()));
    }

    boolean hasEnded() {
        return System.nanoTime() - endNanos >= 0;
    }

    void recordBuyer(int nodeIndex, long arrivalNanos) {
        long secondIndex = getElapsedSeconds();
        if (secondIndex < buyerCountBySecond.length()) {
            buyerCountBySecond.incrementAndGet((int) secondIndex);
        }
        if (hasStarted()) {
            buyerMicros.recordValue((System.nanoTime() - arrivalNanos) / 1000);
            buyerCountByNode.incrementAndGet(nodeIndex);
        }
    }

    void recordAbort() {
        abortCount.add(hasStarted() ? 1 : 0);
    }

    void recordProbe(long arrivalNanos) {
        if (hasStarted()) {
            probeMicros.recordValue((System.nanoTime() - arrivalNanos) / 1000);
        }
    }

    /** Follows the last buyer. */
    HotSaleResult.Timing summarizeTiming() {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        Histogram latencies = buyerMicros.getIntervalHistogram();
        long buyerCount = Math.max(1, latencies.getTotalCount());
        long smallestNodeCount = IntStream.range(0, buyerCountByNode.length())
                .mapToLong(buyerCountByNode::get)
                .min()
                .orElseThrow();
        List<Long> ratesBySecond = IntStream.range(0, buyerCountBySecond.length())
                .limit(getElapsedSeconds())
                .mapToObj(buyerCountBySecond::get)
                .toList();
        return new HotSaleResult.Timing(
                LatencySummary.of(latencies, seconds),
                100.0 * abortCount.sum() / (abortCount.sum() + buyerCount),
                100.0 * smallestNodeCount / buyerCount,
                LatencySummary.of(probeMicros.getIntervalHistogram(), seconds).p99Millis(),
                ratesBySecond);
    }

    private boolean hasStarted() {
        return System.nanoTime() - startNanos >= 0;
    }

    private long getElapsedSeconds() {
        return TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - openingNanos);
    }
}
