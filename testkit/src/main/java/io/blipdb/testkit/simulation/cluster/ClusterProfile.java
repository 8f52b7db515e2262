package io.blipdb.testkit.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.group.GroupConfig;
import io.blipdb.group.log.LogOptions;
import io.blipdb.testkit.simulation.environment.NetworkProfile;
import io.blipdb.testkit.simulation.environment.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The hardware and settings of a simulated cluster.
 *
 * @param weights the weights of the initial members, by node id
 * @param routed whether the production router runs above the links; without it the core sees every partial cut
 * @param buffered whether the production write buffer and cache run above the store
 */
public record ClusterProfile(
        List<Integer> weights,
        NetworkProfile network,
        boolean routed,
        long syncLatencyNanos,
        LogOptions log,
        Duration evictionTimeout,
        long certificationWindowBytes,
        boolean buffered) {
    private static final int SPARE_NODE_COUNT = 3;
    private static final int SEGMENT_BYTES = 8 << 10;

    /** Returns equal members with production timeouts, a reliable network and a log that retains everything. */
    public static ClusterProfile createDefault(int nodeCount) {
        return createDefault(Collections.nCopies(nodeCount, 1));
    }

    public static ClusterProfile createDefault(List<Integer> weights) {
        return new ClusterProfile(
                weights,
                NetworkProfile.RELIABLE,
                true,
                MILLISECONDS.toNanos(1),
                new LogOptions(8 * SEGMENT_BYTES, Long.MAX_VALUE, SEGMENT_BYTES),
                GroupConfig.DEFAULT_EVICTION_TIMEOUT,
                1 << 20,
                false);
    }

    /** Draws a profile whose limits are small enough that a few seconds reach evictions and full copies. */
    public static ClusterProfile drawRandom(Scheduler scheduler) {
        int nodeCount = scheduler.drawElement(List.of(3, 3, 3, 3, 3, 3, 4, 4, 5, 5, 5, 5, 6, 7, 8, 9));
        boolean weighted = scheduler.drawChance(0.3);
        List<Integer> weights = IntStream.range(0, nodeCount)
                .mapToObj(id -> weighted ? scheduler.getRandom().nextInt(id == 0 ? 1 : 0, 4) : 1)
                .toList();
        return new ClusterProfile(
                weights,
                new NetworkProfile(
                        scheduler.drawNanos(0.1, 15),
                        scheduler.drawElement(List.of(5_000_000L, 100_000_000L)),
                        scheduler.drawElement(List.of(0.0, 0.0, 0.002, 0.03))),
                scheduler.drawChance(0.15),
                scheduler.drawNanos(0.2, 30),
                new LogOptions(
                        SEGMENT_BYTES,
                        scheduler.drawElement(List.of(0L, 4L * SEGMENT_BYTES, Long.MAX_VALUE)),
                        scheduler.drawElement(List.of(0L, 1L << 20))),
                Duration.ofMillis(scheduler.drawElement(List.of(600, 1000, 1000, 3000))),
                scheduler.drawElement(List.of(4L << 10, 256L << 10)),
                scheduler.drawChance(0.25));
    }

    public ClusterProfile withDirectLinks(NetworkProfile links) {
        return new ClusterProfile(
                weights, links, false, syncLatencyNanos, log, evictionTimeout, certificationWindowBytes, buffered);
    }

    /** Returns the number of nodes including those that a reconfiguration may add. */
    public int getMaxNodeCount() {
        return weights.size() + SPARE_NODE_COUNT;
    }
}
