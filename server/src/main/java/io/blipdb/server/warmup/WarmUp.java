package io.blipdb.server.warmup;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.storage.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs statements against a {@link ScratchDatabase} while a new process has little else to do. Interpreted code serves
 * a fraction of a node's capacity, and compiling it competes with the clients that wait for it. Readiness never
 * waits for the warm-up, which pauses while the cluster has work (journal/warm-up.md).
 */
public final class WarmUp implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
    private static final int MAX_ITERATION_COUNT = 10_000;

    /** These load the classes, which costs the first statements a second, so they run even if the cluster is busy. */
    private static final int UNPAUSED_ITERATION_COUNT = 20;

    private static final int CLIENT_COUNT = 2;
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
    private static final Duration MIN_IDLE_DURATION = Duration.ofMillis(500);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

    private final AtomicInteger iterationCount = new AtomicInteger();
    private final Stopwatch stopwatch = Stopwatch.createStarted();
    private final Thread thread = Thread.ofPlatform().name("warm-up").daemon().unstarted(this::runWarmUp);
    private final Path directory;
    private final Duration timeout;
    private final LongSupplier activityCount;
    private volatile boolean isStopping;
    private volatile boolean isPaused;

    private WarmUp(Path directory, Duration timeout, LongSupplier activityCount) {
        this.directory = directory;
        this.timeout = timeout;
        this.activityCount = activityCount;
    }

    /**
     * Starts in the background.
     *
     * @param directory is deleted before and after the warm-up
     * @param activityCount keeps changing while the node has other work
     */
    public static WarmUp start(Path directory, Duration timeout, LongSupplier activityCount) {
        WarmUp warmUp = new WarmUp(directory, timeout, activityCount);
        warmUp.thread.start();
        return warmUp;
    }

    int getIterationCount() {
        return iterationCount.get();
    }

    @Override
    public void close() {
        isStopping = true;
        Uninterruptibles.joinUninterruptibly(thread, STOP_TIMEOUT);
    }

    private void runWarmUp() {
        try (ScratchDatabase database = new ScratchDatabase()) {
            Directories.deleteRecursively(directory);
            if (timeout.isPositive()) {
                database.start(directory);
                runClients(database);
                LOGGER.info("Ended after {} of {} iterations in {}", iterationCount, MAX_ITERATION_COUNT, stopwatch);
            }
        } catch (IOException | ExecutionException | RuntimeException e) {
            LOGGER.warn("The warm-up failed, which only makes the first statements slower", e);
        }
    }

    private void runClients(ScratchDatabase database) throws ExecutionException {
        List<Future<?>> results = new ArrayList<>();
        try (ExecutorService executor = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("warm-up-client-", 1).daemon().factory())) {
            for (int index = 0; index < CLIENT_COUNT; index++) {
                WarmUpClient client = new WarmUpClient(database, "warm_up_" + index);
                results.add(executor.submit(() -> {
                    client.runStatements(this::acquireIteration);
                    return client;
                }));
            }
            try {
                monitorActivity(results);
            } finally {
                isStopping = true;
            }
        }
        for (Future<?> result : results) {
            Uninterruptibles.getUninterruptibly(result);
        }
    }

    private void monitorActivity(List<Future<?>> results) {
        long previousCount = activityCount.getAsLong();
        Duration pauseEnd = Duration.ZERO;
        while (stopwatch.elapsed().compareTo(timeout) < 0 && results.stream().noneMatch(Future::isDone)) {
            Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
            long count = activityCount.getAsLong();
            if (count != previousCount) {
                previousCount = count;
                pauseEnd = stopwatch.elapsed().plus(MIN_IDLE_DURATION);
            }
            isPaused = stopwatch.elapsed().compareTo(pauseEnd) < 0;
        }
    }

    private boolean acquireIteration() {
        while (isPaused && !isStopping && iterationCount.get() >= UNPAUSED_ITERATION_COUNT) {
            Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
        }
        return !isStopping
                && iterationCount.getAndUpdate(count -> Math.min(count + 1, MAX_ITERATION_COUNT)) < MAX_ITERATION_COUNT;
    }
}
