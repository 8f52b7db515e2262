package io.blipdb.bench.load;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** The rate and latency percentiles of one class of request. */
public record LatencySummary(
        double perSecond, double p50Millis, double p99Millis, double p999Millis, double maximumMillis) {
    public static LatencySummary of(Histogram micros, double seconds) {
        return new LatencySummary(
                micros.getTotalCount() / seconds,
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3);
    }

    public String formatLine() {
        return String.format(
                Locale.ROOT,
                "%,8.0f/s  p50 %6.1f  p99 %6.1f  max %6.1f ms",
                perSecond,
                p50Millis,
                p99Millis,
                maximumMillis);
    }
}
