package io.blipdb.bench.load;

import java.util.stream.LongStream;
import org.HdrHistogram.Recorder;

/** The measurements of one load thread. Only {@link #takeInterval} may be called while that thread runs. */
final class LatencyRecorder {
    private final Recorder writes = new Recorder(Latencies.SIGNIFICANT_DIGITS);
    private final Recorder reads = new Recorder(Latencies.SIGNIFICANT_DIGITS);
    private final Recorder dispatchLag = new Recorder(Latencies.SIGNIFICANT_DIGITS);

    /** Grows in chunks, so that recording never pauses to copy the earlier samples. */
    private final LongStream.Builder writeSamples = LongStream.builder();

    private long retryCount;

    void recordDispatchLag(long lagNanos) {
        dispatchLag.recordValue(lagNanos / 1000);
    }

    void recordRetry() {
        retryCount++;
    }

    void recordSuccess(Request request, long runStartNanos) {
        long latencyMicros = (System.nanoTime() - request.arrivalNanos()) / 1000;
        if (request.write()) {
            writes.recordValue(latencyMicros);
            writeSamples.add(new WriteSample(
                            (request.arrivalNanos() - runStartNanos) / 1_000_000, latencyMicros, request.nodeIndex())
                    .encode());
        } else {
            reads.recordValue(latencyMicros);
        }
    }

    Latencies takeInterval() {
        return new Latencies(
                writes.getIntervalHistogram(), reads.getIntervalHistogram(), dispatchLag.getIntervalHistogram());
    }

    LongStream takeEncodedSamples() {
        return writeSamples.build();
    }

    long getRetryCount() {
        return retryCount;
    }
}
