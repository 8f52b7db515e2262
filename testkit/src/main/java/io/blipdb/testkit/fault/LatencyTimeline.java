package io.blipdb.testkit.fault;

import io.blipdb.bench.load.WriteSample;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The p99 write latency of each 100 ms of arrivals, at the nodes that the latest blip did not affect and at all. */
public record LatencyTimeline(long startMillis, double[] unaffectedP99Millis, double[] allClientsP99Millis) {
    public static final int BUCKET_MILLIS = 100;

    private static final int LEAD_IN_MILLIS = 2000;

    static LatencyTimeline compute(List<InjectedBlip> blips, long endMillis, Stream<WriteSample> writes) {
        long startMillis = Math.max(0, blips.getFirst().startMillis() - LEAD_IN_MILLIS);
        int bucketCount = (int) Math.ceilDiv(endMillis - startMillis, BUCKET_MILLIS);
        Histogram[] unaffected = createHistograms(bucketCount);
        Histogram[] all = createHistograms(bucketCount);
        TreeMap<Long, InjectedBlip> blipsByStart = new TreeMap<>();
        blips.forEach(blip -> blipsByStart.put(blip.startMillis(), blip));
        writes.filter(sample -> sample.arrivalMillis() >= startMillis && sample.arrivalMillis() < endMillis)
                .forEach(sample -> {
                    int bucket = (int) ((sample.arrivalMillis() - startMillis) / BUCKET_MILLIS);
                    all[bucket].recordValue(sample.latencyMicros());
                    Map.Entry<Long, InjectedBlip> latest = blipsByStart.floorEntry(sample.getCommitMillis());
                    if (latest == null || !latest.getValue().isEndpointAffected(sample.nodeIndex())) {
                        unaffected[bucket].recordValue(sample.latencyMicros());
                    }
                });
        return new LatencyTimeline(startMillis, computeP99Millis(unaffected), computeP99Millis(all));
    }

    private static Histogram[] createHistograms(int count) {
        return Stream.generate(() -> new Histogram(2)).limit(count).toArray(Histogram[]::new);
    }

    private static double[] computeP99Millis(Histogram[] buckets) {
        return Arrays.stream(buckets)
                .mapToDouble(bucket -> bucket.getValueAtPercentile(99) / 1e3)
                .toArray();
    }
}
