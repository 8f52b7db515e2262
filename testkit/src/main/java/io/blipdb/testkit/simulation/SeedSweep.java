package io.blipdb.testkit.simulation;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.blipdb.testkit.simulation.cluster.Variant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Runs a range of seeds in parallel and accumulates their results. */
public final class SeedSweep {
    /** The sweep ends early once this many seeds have failed. */
    private static final int MAX_FAILURE_COUNT = 20;

    private final Multiset<String> counts = TreeMultiset.create();
    private final List<SeedResult> failures = new ArrayList<>();
    private Duration simulatedTime = Duration.ZERO;
    private long completedCount;

    private SeedSweep() {}

    /** {@code progressListener} receives the number of completed seeds after each one. */
    public static SeedSweep runSeeds(long firstSeed, long seedCount, int threadCount, LongConsumer progressListener) {
        SeedSweep sweep = new SeedSweep();
        AtomicLong nextIndex = new AtomicLong();
        Runnable worker = () -> {
            for (long index;
                    (index = nextIndex.getAndIncrement()) < seedCount
                            && sweep.getFailures().size() < MAX_FAILURE_COUNT; ) {
                progressListener.accept(
                        sweep.addResult(RandomSimulation.runSeed(firstSeed + index, Variant.PRODUCTION, null)));
            }
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            Stream.generate(() -> CompletableFuture.runAsync(worker, executor))
                    .limit(threadCount)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        return sweep;
    }

    public synchronized Multiset<String> getCounts() {
        return TreeMultiset.create(counts);
    }

    public synchronized List<SeedResult> getFailures() {
        return failures.stream()
                .sorted(Comparator.comparingLong(SeedResult::seed))
                .toList();
    }

    public synchronized Duration getSimulatedTime() {
        return simulatedTime;
    }

    public synchronized long getCompletedCount() {
        return completedCount;
    }

    private synchronized long addResult(SeedResult result) {
        counts.addAll(result.counts());
        simulatedTime = simulatedTime.plus(result.simulatedTime());
        if (result.failure() != null) {
            failures.add(result);
        }
        return ++completedCount;
    }
}
