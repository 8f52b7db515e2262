package io.blipdb.server.node;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.OperatingSystemMXBean;
import io.blipdb.server.local.CpuAffinity;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each event loop a core of its own while the node is busy, and likewise the serial threads if enough cores remain. Linux
 * then hardly searches for an idle core when it wakes a thread, so these wait for each other beside idle cores
 * (journal/thread-placement.md). At a low load that search does better.
 */
final class EventLoopPinning {
    private static final Logger LOGGER = LoggerFactory.getLogger(EventLoopPinning.class);
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(200);
    private static final double PINNING_UTILIZATION = 0.4;
    private static final double UNPINNING_UTILIZATION = 0.25;

    /** The weight of a new sample, so that a blip or a collection does not switch the state. */
    private static final double SMOOTHING_FACTOR = 0.1;

    private final ThreadAffinity affinity = new ThreadAffinity();
    private final List<Integer> loopThreadIds;

    /** The threads of one list share a core. */
    private final List<List<Integer>> serialThreadIds = new ArrayList<>();

    private final int coreCount;
    private Set<Integer> knownThreadIds = ThreadAffinity.listThreadIds();
    private List<Integer> allowedCores = List.of();
    private double utilization;
    private boolean isPinned;

    /** A process that may run on more than {@code coreCount} cores shares them with others, and is never pinned. */
    EventLoopPinning(List<? extends Executor> eventLoops, List<List<Executor>> serialThreads, int coreCount)
            throws IOException, InterruptedException {
        this.coreCount = coreCount;
        loopThreadIds = readThreadIds(eventLoops);
        for (List<Executor> threads : serialThreads) {
            serialThreadIds.add(readThreadIds(threads));
        }
    }

    /** Does nothing outside Linux. Each executor has one thread, and those of one list of {@code serialThreads} share a core. */
    static Closeable start(List<? extends Executor> eventLoops, List<List<Executor>> serialThreads, int coreCount) {
        if (!Files.isDirectory(ThreadAffinity.THREAD_DIRECTORY)) {
            return () -> {};
        }
        // A serial thread may be waiting for the disk, so the caller does not wait for its id.
        Thread thread = Thread.ofPlatform().name("loop-pinning").daemon().start(() -> {
            try {
                new EventLoopPinning(eventLoops, serialThreads, coreCount).runUpdates();
            } catch (IOException failure) {
                LOGGER.warn("The threads cannot be pinned to cores", failure);
            } catch (InterruptedException _) {
                // The node is stopping.
            }
        });
        return () -> {
            thread.interrupt();
            Uninterruptibles.joinUninterruptibly(thread);
        };
    }

    /** {@code busyCoreCount} is the CPU time of the process since the last call, divided by the elapsed time. */
    void updateAffinities(double busyCoreCount) throws IOException {
        List<Integer> cores = CpuAffinity.readAllowedCores();
        utilization += SMOOTHING_FACTOR * (busyCoreCount / cores.size() - utilization);
        boolean shouldPin = cores.size() >= loopThreadIds.size()
                && cores.size() <= coreCount
                && utilization > (isPinned ? UNPINNING_UTILIZATION : PINNING_UTILIZATION);
        if (shouldPin != isPinned || (isPinned && !cores.equals(allowedCores))) {
            for (int index = 0; index < loopThreadIds.size(); index++) {
                // The first core usually handles most interrupts.
                affinity.setCores(
                        loopThreadIds.get(index),
                        shouldPin ? List.of(cores.reversed().get(index)) : cores);
            }
            boolean hasSpareCores = cores.size() >= loopThreadIds.size() + serialThreadIds.size();
            for (int index = 0; index < serialThreadIds.size(); index++) {
                for (int threadId : serialThreadIds.get(index)) {
                    affinity.setCores(threadId, shouldPin && hasSpareCores ? List.of(cores.get(index)) : cores);
                }
            }
        }
        // A thread inherits the affinity of the one that starts it.
        Set<Integer> threadIds = ThreadAffinity.listThreadIds();
        for (int threadId : Sets.difference(threadIds, knownThreadIds)) {
            affinity.setCores(threadId, cores);
        }
        knownThreadIds = threadIds;
        allowedCores = cores;
        isPinned = shouldPin;
    }

    private static List<Integer> readThreadIds(List<? extends Executor> threads) throws InterruptedException {
        BlockingQueue<Integer> replies = new LinkedBlockingQueue<>();
        List<Integer> threadIds = new ArrayList<>();
        for (Executor thread : threads) {
            thread.execute(() -> replies.add(ThreadAffinity.getCurrentThreadId()));
            threadIds.add(replies.take());
        }
        return threadIds;
    }

    private void runUpdates() throws InterruptedException {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        while (true) {
            long startNanos = System.nanoTime();
            long startCpuNanos = system.getProcessCpuTime();
            Thread.sleep(UPDATE_INTERVAL);
            try {
                updateAffinities(
                        (double) (system.getProcessCpuTime() - startCpuNanos) / (System.nanoTime() - startNanos));
            } catch (IOException | UncheckedIOException failure) {
                // Such as a lack of file descriptors, which passes.
                LOGGER.debug("The affinities of the threads were not updated", failure);
            }
        }
    }
}
