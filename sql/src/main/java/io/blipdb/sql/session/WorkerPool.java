package io.blipdb.sql.session;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Runnables;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.TimeUnit;

/**
 * The threads for statements that may block. Only short statements count against its parallelism, so slow ones cannot
 * keep a cache miss, a login or a KILL from running: a {@link ForkJoinPool} replaces a thread that waits for a future,
 * and a long computation adds a thread for its duration.
 */
final class WorkerPool implements AutoCloseable {
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_PARALLELISM = 1024;
    private static final int THREADS_PER_CORE = 4;

    private final ForkJoinPool pool;

    private final LongTaskScheduler longTasks;

    private int requestedParallelism;

    WorkerPool(int parallelism) {
        pool = new ForkJoinPool(parallelism, WorkerPool::createThread, null, true);
        requestedParallelism = parallelism;
        int coreCount = Math.min(Runtime.getRuntime().availableProcessors(), parallelism / THREADS_PER_CORE);
        longTasks = new LongTaskScheduler(
                Math.max(1, coreCount / 2),
                Ticker.systemTicker(),
                CompletableFuture.delayedExecutor(LongTaskScheduler.LEASE_NANOS, TimeUnit.NANOSECONDS, Runnable::run));
    }

    void execute(Runnable task) {
        pool.execute(task);
    }

    LongTaskScheduler.Task beginLongTask() {
        adjustParallelism(1);
        // The pool starts threads only on a submission, and tasks may already be queued.
        pool.execute(Runnables.doNothing());
        Thread thread = Thread.currentThread();
        return longTasks.createTask(() -> thread.getState() != Thread.State.RUNNABLE);
    }

    void endLongTask(LongTaskScheduler.Task task) {
        task.releaseSlot();
        adjustParallelism(-1);
    }

    boolean hasRunningTask() {
        return pool.hasQueuedSubmissions() || pool.getRunningThreadCount() > 0;
    }

    void awaitIdle(Duration timeout) {
        pool.awaitQuiescence(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        MoreExecutors.shutdownAndAwaitTermination(pool, SHUTDOWN_TIMEOUT);
    }

    private synchronized void adjustParallelism(int difference) {
        int parallelism = requestedParallelism + difference;
        requestedParallelism = parallelism;
        pool.setParallelism(Math.min(parallelism, MAX_PARALLELISM));
    }

    private static ForkJoinWorkerThread createThread(ForkJoinPool pool) {
        ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
        thread.setName("sql-worker-" + thread.threadId());
        return thread;
    }
}
