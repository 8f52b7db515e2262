package io.blipdb.sql.session;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Ticker;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.replication.PlatformThreads;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.session.plan.WorkHistory;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/**
 * The threads for statements that may block. They are virtual, so one that waits for its client, a timer, a lock or a slot holds
 * no platform thread, and cannot keep a cache miss, a login or a KILL from running.
 */
final class WorkerPool implements AutoCloseable {
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(1);
    private static final int THREADS_PER_CORE = 4;
    private static final int MAX_IDLE_COUNT = 256;
    private static final long YIELD_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(400);
    private static final ThreadLocal<SlowExecutionQueue> SLOW_EXECUTIONS = new ThreadLocal<>();

    /** Reuses threads, because collators and readers of the store are thread-local and expensive to create. */
    private final ExecutorService executor = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            0,
            TimeUnit.SECONDS,
            new IdleWorkerQueue(MAX_IDLE_COUNT),
            Thread.ofVirtual().name("sql-worker-", 1).factory());

    /** Slots limit its tasks. With a fixed size, the tasks that wait for their next turn would keep all others from starting. */
    private final ExecutorService platformExecutor = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("sql-worker-platform-", 1).factory());

    private final AtomicInteger queuedTaskCount = new AtomicInteger();
    private final Set<Thread> busyThreads = ConcurrentHashMap.newKeySet();

    private final Set<Thread> backgroundThreads = ConcurrentHashMap.newKeySet();

    /** They wait for a task on a platform thread, which computes in their slot. */
    private final Multiset<Thread> delegatingThreads = ConcurrentHashMultiset.create();

    private final Set<Thread> eventLoopThreads = ConcurrentHashMap.newKeySet();
    private final LongTaskScheduler longTasks;
    private final LargeStatementQueue largeStatements = new LargeStatementQueue(
            MemoryAccount.PROCESS_LIMIT_BYTES / 3,
            this::readNanos,
            CompletableFuture.delayedExecutor(LongTaskScheduler.LEASE_NANOS, TimeUnit.NANOSECONDS, Runnable::run));
    private volatile @Nullable Ticker cpuClock;
    private volatile long lastYieldNanos;

    WorkerPool(int parallelism) {
        int coreCount = Math.min(Runtime.getRuntime().availableProcessors(), parallelism / THREADS_PER_CORE);
        var slotLimit = new SlotLimit(coreCount, Ticker.systemTicker(), this::readEventLoopCpuNanos);
        longTasks = new LongTaskScheduler(
                slotLimit::getSlotCount,
                Ticker.systemTicker(),
                CompletableFuture.delayedExecutor(LongTaskScheduler.LEASE_NANOS, TimeUnit.NANOSECONDS, Runnable::run));
        raiseCarrierCount(parallelism + slotLimit.getMaxSlotCount());
    }

    void execute(Runnable task) {
        executor.execute(trackTask(task));
    }

    /** Runs a task that may wait for a quorum and that no KILL ends, so neither {@link #awaitIdle} nor {@link #close} waits for it. */
    void executeInBackground(Runnable task) {
        Thread thread = Thread.ofVirtual().unstarted(() -> {
            try {
                task.run();
            } finally {
                backgroundThreads.remove(Thread.currentThread());
            }
        });
        backgroundThreads.add(thread);
        thread.start();
    }

    /** The lease of the caller's slot does not expire until {@code task} ends, so that must give the slot up before it waits. */
    void executeOnPlatformThread(Runnable task) {
        Thread caller = Thread.currentThread();
        delegatingThreads.add(caller);
        platformExecutor.execute(trackTask(() -> {
            try {
                task.run();
            } finally {
                delegatingThreads.remove(caller);
            }
        }));
    }

    private Runnable trackTask(Runnable task) {
        queuedTaskCount.incrementAndGet();
        return () -> {
            busyThreads.add(Thread.currentThread());
            queuedTaskCount.decrementAndGet();
            try {
                task.run();
            } catch (RejectedExecutionException _) {
                // The node is stopping, and the event loop that would receive the result has ended.
            } finally {
                busyThreads.remove(Thread.currentThread());
            }
        };
    }

    @VisibleForTesting
    LongTaskScheduler getLongTasks() {
        return longTasks;
    }

    LargeStatementQueue getLargeStatements() {
        return largeStatements;
    }

    LongTaskScheduler.Task createLongTask() {
        Thread thread = Thread.currentThread();
        return longTasks.createTask(
                () -> thread.getState() != Thread.State.RUNNABLE && !delegatingThreads.contains(thread));
    }

    /** From now on, the time that statements take affects their scheduling. Without it only their rows do, which is deterministic. */
    void setCpuClock(Ticker newCpuClock) {
        cpuClock = newCpuClock;
    }

    @Nullable
    WorkTimer startWorkTimer() {
        Ticker clock = cpuClock;
        return clock == null ? null : new WorkTimer(Ticker.systemTicker(), clock);
    }

    /** Stands still until {@link #setCpuClock}. */
    long readNanos() {
        return cpuClock == null ? 0 : System.nanoTime();
    }

    /** Runs {@code execution} of {@code plan} in a later turn of {@code eventLoop}, which is the calling thread. */
    void deferSlowExecution(ScheduledExecutorService eventLoop, WorkHistory plan, Runnable execution) {
        if (SLOW_EXECUTIONS.get() == null) {
            SLOW_EXECUTIONS.set(new SlowExecutionQueue(Ticker.systemTicker(), task -> {
                var _ = eventLoop.schedule(task, 0, TimeUnit.NANOSECONDS);
            }));
        }
        SLOW_EXECUTIONS.get().addExecution(plan, execution);
    }

    /** A yield can cost a whole time slice of the kernel, so a series of tiny turns shares one. */
    void yieldCoreIfDue() {
        if (readNanos() - lastYieldNanos > YIELD_INTERVAL_NANOS) {
            PlatformThreads.yieldCore();
            lastYieldNanos = readNanos();
        }
    }

    /** Returns whether a statement is waiting for a slot. */
    boolean isSaturated() {
        return longTasks.hasQueuedTasks();
    }

    void addEventLoopThread(Thread thread) {
        eventLoopThreads.add(thread);
    }

    private long readEventLoopCpuNanos() {
        return eventLoopThreads.stream()
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }

    boolean hasRunningTask() {
        // One pass misses a thread that is woken, after it was examined, by one that then stops.
        return IntStream.range(0, 2).anyMatch(_ -> isAnyTaskRunnable());
    }

    private boolean isAnyTaskRunnable() {
        return queuedTaskCount.get() > 0
                || Stream.concat(busyThreads.stream(), backgroundThreads.stream())
                        .anyMatch(thread -> thread.getState() == Thread.State.RUNNABLE);
    }

    void awaitIdle(Duration timeout) {
        long startNanos = System.nanoTime();
        while ((queuedTaskCount.get() > 0 || !busyThreads.isEmpty())
                && System.nanoTime() - startNanos < timeout.toNanos()) {
            Uninterruptibles.sleepUninterruptibly(IDLE_POLL_INTERVAL);
        }
    }

    @Override
    public void close() {
        MoreExecutors.shutdownAndAwaitTermination(executor, SHUTDOWN_TIMEOUT);
        platformExecutor.shutdown();
    }

    /** A disk read in RocksDB and a long computation keep their carrier, so one for each core is too few. */
    private static synchronized void raiseCarrierCount(int carrierCount) {
        VirtualThreadSchedulerMXBean scheduler =
                ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
        scheduler.setParallelism(Math.max(carrierCount, scheduler.getParallelism()));
    }
}
