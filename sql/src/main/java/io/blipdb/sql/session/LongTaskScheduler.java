package io.blipdb.sql.session;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a few long tasks compute at a time, oldest first, which bounds both their CPU use and the heap that they hold. A slot
 * is a lease: a task that blocks, perhaps for a lock of a queued task, stops renewing it, so the queue cannot deadlock.
 * Thread-safe.
 */
final class LongTaskScheduler {
    static final long LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A task that has had a slot for this long moves to the end of the queue. */
    static final long TIME_SLICE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final CompletableFuture<@Nullable Void> GRANTED = CompletableFuture.completedFuture(null);

    private final int slotCount;
    private final Ticker ticker;
    private final Executor leaseTimer;
    private final List<Task> runningTasks = new ArrayList<>();
    private final Queue<Task> queuedTasks = new PriorityQueue<>(Comparator.comparingLong(task -> task.queueNumber));
    private long lastQueueNumber;
    private boolean isTimerStarted;

    /** {@code leaseTimer} runs each of its commands after {@link #LEASE_NANOS}. */
    LongTaskScheduler(int slotCount, Ticker ticker, Executor leaseTimer) {
        this.slotCount = slotCount;
        this.ticker = ticker;
        this.leaseTimer = leaseTimer;
    }

    /** A task keeps an expired lease unless {@code isBlocked}, or a stalled collector would let the whole queue start. */
    synchronized Task createTask(BooleanSupplier isBlocked) {
        return new Task(++lastQueueNumber, isBlocked);
    }

    private synchronized void onLeaseTimer() {
        isTimerStarted = false;
        grantSlots();
    }

    private void grantSlots() {
        long nowNanos = ticker.read();
        if (!queuedTasks.isEmpty()) {
            runningTasks.removeIf(task -> nowNanos - task.renewalNanos > LEASE_NANOS && task.isBlocked.getAsBoolean());
        }
        while (runningTasks.size() < slotCount && !queuedTasks.isEmpty()) {
            Task task = queuedTasks.remove();
            runningTasks.add(task);
            task.renewalNanos = nowNanos;
            task.grant.complete(null);
        }
        if (!queuedTasks.isEmpty() && !isTimerStarted) {
            isTimerStarted = true;
            leaseTimer.execute(this::onLeaseTimer);
        }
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
        CompletableFuture<@Nullable Void> acquireSlot() {
            synchronized (LongTaskScheduler.this) {
                if (runningTasks.contains(this) && renewLease()) {
                    return GRANTED;
                }
                runningTasks.remove(this);
                grant = new CompletableFuture<>();
                queuedTasks.add(this);
                grantSlots();
                return grant;
            }
        }

        /** Leaves the slot or the queue. If the task returns, it has its earlier position for the rest of its time slice. */
        void releaseSlot() {
            synchronized (LongTaskScheduler.this) {
                if (runningTasks.remove(this)) {
                    renewLease();
                    grantSlots();
                } else if (!grant.isDone()) {
                    queuedTasks.remove(this);
                }
            }
        }

        /** Charges the time since the last renewal. Returns false if that ends the time slice. */
        @CanIgnoreReturnValue
        private boolean renewLease() {
            long nowNanos = ticker.read();
            usedSliceNanos += nowNanos - renewalNanos;
            renewalNanos = nowNanos;
            if (usedSliceNanos < TIME_SLICE_NANOS) {
                return true;
            }
            usedSliceNanos = 0;
            queueNumber = ++lastQueueNumber;
            return false;
        }
    }
}
