package io.blipdb.replication.node;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The threads of a {@link Replica}. */
final class ReplicaThreads {
    private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(10);

    private final ThreadPoolExecutor applyThread = createPool("replica-apply-", 1);
    private final ThreadPoolExecutor writeThread = createPool("store-write-", 1);
    private final ThreadPoolExecutor transferThread = createPool("replica-transfer-", 1);
    private final ThreadPoolExecutor workerThreads =
            createPool("replica-worker-", Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 16));
    private final ScheduledExecutorService controlThread = new ScheduledThreadPoolExecutor(
            1, createThreadFactory("replica-control-"), new ThreadPoolExecutor.DiscardPolicy());

    ReplicaEnvironment createEnvironment(Consumer<Throwable> failureHandler) {
        // A client waits for each worker task, so one submitted during the shutdown must still run and fail.
        workerThreads.setRejectedExecutionHandler((task, _) -> Thread.startVirtualThread(task));
        applyThread.execute(ThreadPriority::raiseCurrentThread);
        writeThread.execute(ThreadPriority::raiseCurrentThread);
        long firstUniqueId = new SecureRandom().nextLong();
        return new ReplicaEnvironment(
                applyThread,
                writeThread,
                controlThread,
                transferThread,
                workerThreads,
                Ticker.systemTicker(),
                InstantSource.system(),
                firstUniqueId,
                failureHandler);
    }

    Executor getApplyThread() {
        return applyThread;
    }

    void scheduleTicks(Runnable tick) {
        controlThread.scheduleWithFixedDelay(tick, 0, ReplicaCore.TICK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Runs {@code lastTick}, ends the threads, and returns false if a thread that writes to the disk is stuck. */
    boolean shutDown(Runnable lastTick) {
        controlThread.execute(lastTick);
        workerThreads.shutdown();
        List<ExecutorService> serialExecutors = List.of(controlThread, applyThread, writeThread, transferThread);
        serialExecutors.forEach(ExecutorService::shutdown);
        return serialExecutors.stream()
                .allMatch(executor -> Uninterruptibles.awaitTerminationUninterruptibly(executor, TERMINATION_TIMEOUT));
    }

    private static ThreadPoolExecutor createPool(String namePrefix, int threadCount) {
        return new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                createThreadFactory(namePrefix),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    private static ThreadFactory createThreadFactory(String namePrefix) {
        return Thread.ofPlatform().daemon().name(namePrefix, 1).factory();
    }
}
