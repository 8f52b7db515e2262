package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** Has one slot. */
    @AutoClose
    private final WorkerPool workers = new WorkerPool(2);

    @Test
    void workerKeepsItsSlotOnlyWhileAPlatformThreadComputesForIt() {
        var planningStart = new CompletableFuture<Boolean>();
        var planningEnd = new CompletableFuture<Boolean>();
        var workerEnd = new CompletableFuture<Boolean>();
        workers.execute(() -> {
            workers.createLongTask().acquireSlot(false).join();
            workers.executeOnPlatformThread(() -> {
                planningStart.complete(true);
                planningEnd.join();
            });
            workerEnd.join();
        });
        planningStart.join();

        CompletableFuture<?> slot = workers.createLongTask().acquireSlot(false);
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(3 * LongTaskScheduler.LEASE_NANOS));
        boolean wasGrantedEarly = slot.isDone();
        planningEnd.complete(true);

        assertThat(wasGrantedEarly).isFalse();
        assertThat(slot).succeedsWithin(TIMEOUT);
        workerEnd.complete(true);
    }

    @Test
    void backgroundTaskCountsAsRunningButDoesNotDelayAStop() {
        var mayEnd = new AtomicBoolean();
        workers.executeInBackground(() -> {
            while (!mayEnd.get()) {
                Thread.onSpinWait();
            }
        });

        boolean wasRunning = workers.hasRunningTask();
        workers.awaitIdle(Duration.ofDays(1));
        mayEnd.set(true);

        assertThat(wasRunning).isTrue();
    }

    @Test
    void idleWorkerWaitsWithoutATimeoutUnlessEnoughOthersWait() throws InterruptedException {
        var queue = new IdleWorkerQueue(1);
        var firstPoll = new FutureTask<>(() -> queue.poll(0, TimeUnit.SECONDS));
        Thread idleThread = Thread.startVirtualThread(firstPoll);
        while (idleThread.isAlive() && idleThread.getState() != Thread.State.WAITING) {
            Thread.sleep(1);
        }

        assertThat(queue.poll(1, TimeUnit.DAYS)).isNull();

        Runnable task = () -> {};
        assertThat(queue.offer(task)).isTrue();
        assertThat(firstPoll).succeedsWithin(TIMEOUT).isSameAs(task);
    }
}
