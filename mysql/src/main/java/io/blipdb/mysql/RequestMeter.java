package io.blipdb.mysql;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;
import org.jspecify.annotations.Nullable;

/** Measures the requests of one event loop, which records them. One other thread polls. */
final class RequestMeter {
    private final SingleWriterRecorder latencyMicros = new SingleWriterRecorder(RequestStatistics.SIGNIFICANT_DIGITS);
    private final AtomicLong refusedCount = new AtomicLong();
    private final AtomicLong unansweredCount = new AtomicLong();
    private @Nullable Histogram polledMicros;

    void recordRequest(long arrivalNanos, long endNanos) {
        latencyMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(endNanos - arrivalNanos));
    }

    void recordRefusal() {
        refusedCount.incrementAndGet();
    }

    void recordUnanswered() {
        unansweredCount.incrementAndGet();
    }

    /** Returns the requests that have ended since the last call. The result is valid until the next call. */
    RequestStatistics pollStatistics() {
        polledMicros = latencyMicros.getIntervalHistogram(polledMicros);
        return new RequestStatistics(polledMicros, refusedCount.getAndSet(0), unansweredCount.getAndSet(0));
    }
}
