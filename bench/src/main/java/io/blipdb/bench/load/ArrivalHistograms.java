package io.blipdb.bench.load;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.EncodableHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogReader;
import org.HdrHistogram.HistogramLogWriter;

/** Write latencies in microseconds, by the tenth of a second of their arrival. Those of several clients can be merged. */
public final class ArrivalHistograms {
    private static final long INTERVAL_MILLIS = 100;
    private static final int SIGNIFICANT_DIGITS = 2;

    private final NavigableMap<Long, Histogram> histogramByStartMillis = new TreeMap<>();

    public void addSamples(Stream<WriteSample> samples) {
        samples.forEach(sample -> getHistogram(sample.arrivalMillis()).recordValue(sample.latencyMicros()));
    }

    /** Adds a result of {@link #writeLog}. */
    public void addLog(Path file) throws IOException {
        try (HistogramLogReader reader = new HistogramLogReader(file.toFile())) {
            EncodableHistogram interval;
            while ((interval = reader.nextIntervalHistogram()) != null) {
                getHistogram(interval.getStartTimeStamp() + INTERVAL_MILLIS / 2).add((Histogram) interval);
            }
        }
    }

    /** Writes HdrHistogram's log format. */
    public void writeLog(Path file) throws IOException {
        try (PrintStream output = new PrintStream(file.toFile(), StandardCharsets.UTF_8)) {
            HistogramLogWriter writer = new HistogramLogWriter(output);
            writer.outputStartTime(0);
            writer.outputBaseTime(0);
            histogramByStartMillis.forEach((startMillis, histogram) -> writer.outputIntervalHistogram(
                    startMillis / 1e3, (startMillis + INTERVAL_MILLIS) / 1e3, histogram));
        }
    }

    /** Returns the end of the last interval with an arrival. */
    public double getEndSeconds() {
        return histogramByStartMillis.isEmpty() ? 0 : (histogramByStartMillis.lastKey() + INTERVAL_MILLIS) / 1e3;
    }

    public Histogram mergeWindow(double startSeconds, double endSeconds) {
        Histogram merged = new Histogram(SIGNIFICANT_DIGITS);
        histogramByStartMillis
                .subMap(Math.round(startSeconds * 1e3), Math.round(endSeconds * 1e3))
                .values()
                .forEach(merged::add);
        return merged;
    }

    private Histogram getHistogram(long arrivalMillis) {
        return histogramByStartMillis.computeIfAbsent(
                arrivalMillis - arrivalMillis % INTERVAL_MILLIS, _ -> new Histogram(SIGNIFICANT_DIGITS));
    }
}
