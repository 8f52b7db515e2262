package io.blipdb.bench.load;

import io.blipdb.bench.client.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/** Runs a workload on randomly chosen nodes and times each request from its scheduled arrival, retries included. */
public final class LoadGenerator implements AutoCloseable {
    private static final int DRAIN_TIMEOUT_SECONDS = 60;

    private final List<LoadThread> threads = new ArrayList<>();
    private long startNanos;

    /** {@code workloads} has one element per thread. */
    public void openConnections(Target target, LoadOptions options, List<? extends Workload> workloads)
            throws SSLException {
        SplittableRandom random = new SplittableRandom(~options.seed());
        for (Workload workload : workloads) {
            threads.add(new LoadThread(target, options, threads.size(), workload, random.split()));
        }
        threads.parallelStream().forEach(LoadThread::openConnections);
    }

    /** Starts the arrivals, whose rate rises linearly during {@code ramp}. */
    public void startArrivals(Duration ramp) {
        startNanos = System.nanoTime();
        threads.forEach(thread -> thread.startArrivals(startNanos, ramp));
    }

    /** Replaces {@link LoadOptions#writeRate} for the later arrivals of an open loop. */
    public void setWriteRate(double writeRate) {
        threads.forEach(thread -> thread.setWriteRate(writeRate));
    }

    /** Returns the current time on the scale of {@link WriteSample#arrivalMillis}. */
    public long getElapsedMillis() {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    /** Returns whether any request is waiting for a connection. */
    public boolean hasBacklog() {
        return threads.stream().anyMatch(LoadThread::hasBacklog);
    }

    /** Returns the latencies recorded since the previous call. */
    public Latencies takeInterval() {
        Latencies total = Latencies.createEmpty();
        threads.forEach(thread -> total.add(thread.getRecorder().takeInterval()));
        return total;
    }

    /** Ends the arrivals, waits for outstanding requests and closes the connections. */
    public LoadResult stop() {
        threads.stream()
                .map(thread -> thread.stopArrivals().completeOnTimeout(null, DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS))
                .toList()
                .forEach(CompletableFuture::join);
        close();
        return new LoadResult(
                threads.stream()
                        .mapToLong(thread -> thread.getRecorder().getRetryCount())
                        .sum(),
                threads.stream().mapToLong(LoadThread::getOutstandingCount).sum(),
                threads.stream()
                        .flatMapToLong(thread -> thread.getRecorder().takeEncodedSamples())
                        .toArray());
    }

    @Override
    public void close() {
        threads.forEach(LoadThread::close);
    }
}
