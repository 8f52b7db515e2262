package io.blipdb.bench.load;

import org.HdrHistogram.Histogram;

/** Histograms, in microseconds, of the requests that finished in one interval. */
public record Latencies(Histogram writes, Histogram reads, Histogram dispatchLag) {
    static final int SIGNIFICANT_DIGITS = 3;

    public static Latencies createEmpty() {
        return new Latencies(createHistogram(), createHistogram(), createHistogram());
    }

    public static Histogram createHistogram() {
        return new Histogram(SIGNIFICANT_DIGITS);
    }

    public void add(Latencies other) {
        writes.add(other.writes);
        reads.add(other.reads);
        dispatchLag.add(other.dispatchLag);
    }
}
