package io.blipdb.sql.session;

import com.google.common.base.Ticker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a few tasks compute at a time, oldest first, which bounds both their CPU use and the heap that they hold. Tasks that
 * are expected to be short have a queue of their own, and the two queues take turns at each renewal, so neither starves.
 *
 * <p>A slot is a lease: a task that blocks, perhaps for a lock of a queued task, stops renewing it, so the queue cannot
 * deadlock. Thread-safe.
 */
final class LongTaskScheduler {
    static final long LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A task that has had a slot for this long moves to the end of the queue. */
    static final long TIME_SLICE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final CompletableFuture<@Nullable Void> GRANTED = CompletableFuture.completedFuture(null);

    private static final Comparator<Task> QUEUE_ORDER = Comparator.comparingLong(task -> task.queueNumber);

    private final IntSupplier slotCount;
    private final Ticker ticker;
    private final Executor leaseTimer;
    private final List<Task> runningTasks = new ArrayList<>();
    private final Queue<Task> shortTasks = new PriorityQueue<>(QUEUE_ORDER);
    private final Queue<Task> longTasks = new PriorityQueue<>(QUEUE_ORDER);
    private volatile boolean hasQueuedTasks;
    private boolean wasLastGrantShort;
    private long lastQueueNumber;
    private boolean isTimerStarted;

    /** {@code leaseTimer} runs each of its commands after {@link #LEASE_NANOS}. */
    LongTaskScheduler(IntSupplier slotCount, Ticker ticker, Executor leaseTimer) {
        this.slotCount = slotCount;
        this.ticker = ticker;
        this.leaseTimer = leaseTimer;
    }

    /** A task keeps an expired lease unless {@code isBlocked}, or a stalled collector would let the whole queue start. */
    synchronized Task createTask(BooleanSupplier isBlocked) {
        return new Task(++lastQueueNumber, isBlocked);
    }

    boolean hasQueuedTasks() {
        return hasQueuedTasks;
    }

    private synchronized void onLeaseTimer() {
        isTimerStarted = false;
        grantSlots();
    }

    private void grantSlots() {
        long nowNanos = ticker.read();
        if (countQueuedTasks() > 0) {
            runningTasks.removeIf(task -> nowNanos - task.renewalNanos > LEASE_NANOS && task.isBlocked.getAsBoolean());
        }
        while (countQueuedTasks() > 0 && runningTasks.size() < slotCount.getAsInt()) {
            wasLastGrantShort = longTasks.isEmpty() || (!wasLastGrantShort && !shortTasks.isEmpty());
            Task task = (wasLastGrantShort ? shortTasks : longTasks).remove();
            runningTasks.add(task);
            task.renewalNanos = nowNanos;
            task.grant.complete(null);
        }
        hasQueuedTasks = countQueuedTasks() > 0;
        if (hasQueuedTasks && !isTimerStarted) {
            isTimerStarted = true;
            leaseTimer.execute(this::onLeaseTimer);
        }
    }

    private int countQueuedTasks() {
        return shortTasks.size() + longTasks.size();
    }

    final class Task {
        private final BooleanSupplier isBlocked;
        private long queueNumber;
        private long renewalNanos;
        private long usedSliceNanos;
        private CompletableFuture<@Nullable Void> grant = GRANTED;

        private Task(long queueNumber, BooleanSupplier isBlocked) {
            this.isBlocked = isBlocked;
            this.queueNumber = queueNumber;
        }

        /** Takes or renews a slot. The task may continue once the result completes. */
        CompletableFuture<@Nullable Void> acquireSlot(boolean isExpectedToBeShort) {
            synchronized (LongTaskScheduler.this) {
                leaveScheduler();
                grant = new CompletableFuture<>();
                (isExpectedToBeShort ? shortTasks : longTasks).add(this);
                grantSlots();
                return grant;
            }
        }

        /** Leaves the slot or the queue. If the task returns, it has its earlier position for the rest of its time slice. */
        void releaseSlot() {
            synchronized (LongTaskScheduler.this) {
                leaveScheduler();
                grantSlots();
            }
        }

        private void leaveScheduler() {
            if (runningTasks.remove(this)) {
                usedSliceNanos += ticker.read() - renewalNanos;
            } else if (!grant.isDone() && !shortTasks.remove(this)) {
                longTasks.remove(this);
            }
            if (usedSliceNanos >= TIME_SLICE_NANOS) {
                usedSliceNanos = 0;
                queueNumber = ++lastQueueNumber;
            }
        }
    }
}
