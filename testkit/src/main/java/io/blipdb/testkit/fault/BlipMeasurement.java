package io.blipdb.testkit.fault;

import io.blipdb.bench.load.Latencies;
import io.blipdb.bench.load.WriteSample;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * The cost of one blip, over the write transactions that arrived between its start and the end of the observation.
 * When a blip affects every node, the figures for unaffected nodes are 0. Through routers, all clients count as unaffected otherwise.
 *
 * @param blipP99Millis p99 latency at unaffected nodes
 * @param allClientsP99Millis p99 latency at all nodes
 * @param firstSecondP99Millis p99 latency of all arrivals in the first second of the blip
 * @param slowestMillis the highest latency at any node
 * @param commitGapMillis the longest interval with no commit on one unaffected node
 * @param resumeMillis from the end of the blip to the first commit on any node
 * @param throughputPercent commits at unaffected nodes during the blip, relative to their arrivals
 */
public record BlipMeasurement(
        InjectedBlip injected,
        double blipP99Millis,
        double allClientsP99Millis,
        double firstSecondP99Millis,
        double slowestMillis,
        long commitGapMillis,
        long resumeMillis,
        double throughputPercent) {
    public static BlipMeasurement compute(InjectedBlip injected, long observationMillis, Stream<WriteSample> writes) {
        long start = injected.startMillis();
        long end = injected.endMillis();
        long windowEnd = end + observationMillis;
        List<WriteSample> samples = writes.filter(
                        sample -> sample.getCommitMillis() >= start && sample.arrivalMillis() < windowEnd)
                .toList();
        List<WriteSample> unaffected = samples.stream()
                .filter(sample -> !injected.isEndpointAffected(sample.nodeIndex()))
                .toList();
        long commitGap = IntStream.range(0, injected.nodeCount())
                .filter(nodeIndex -> !injected.isEndpointAffected(nodeIndex))
                .mapToLong(nodeIndex -> computeCommitGap(samples, nodeIndex, start, windowEnd))
                .max()
                .orElse(0);
        long resume = samples.stream()
                        .mapToLong(WriteSample::getCommitMillis)
                        .filter(commit -> commit >= end)
                        .min()
                        .orElse(windowEnd)
                - end;
        long arrivalCount = unaffected.stream()
                .filter(sample -> sample.arrivalMillis() < end)
                .count();
        long commitCount = unaffected.stream()
                .filter(sample -> sample.getCommitMillis() < end)
                .count();
        return new BlipMeasurement(
                injected,
                computePercentileMillis(unaffected, start, windowEnd, 99),
                computePercentileMillis(samples, start, windowEnd, 99),
                computePercentileMillis(samples, start, start + 1000, 99),
                computePercentileMillis(samples, start, windowEnd, 100),
                commitGap,
                resume,
                100.0 * commitCount / Math.max(1, arrivalCount));
    }

    private static double computePercentileMillis(
            List<WriteSample> samples, long startMillis, long endMillis, double percentile) {
        Histogram histogram = Latencies.createHistogram();
        samples.stream()
                .filter(sample -> sample.arrivalMillis() >= startMillis && sample.arrivalMillis() < endMillis)
                .forEach(sample -> histogram.recordValue(sample.latencyMicros()));
        return histogram.getValueAtPercentile(percentile) / 1e3;
    }

    private static long computeCommitGap(List<WriteSample> samples, int nodeIndex, long startMillis, long endMillis) {
        LongStream commits = samples.stream()
                .filter(sample -> sample.nodeIndex() == nodeIndex)
                .mapToLong(sample -> Math.min(sample.getCommitMillis(), endMillis));
        long[] times = LongStream.concat(commits, LongStream.of(startMillis, endMillis))
                .sorted()
                .toArray();
        return IntStream.range(1, times.length)
                .mapToLong(index -> times[index] - times[index - 1])
                .max()
                .orElseThrow();
    }
}
