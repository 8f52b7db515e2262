package io.blipdb.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Lets a thread poll for work, for a short period, instead of sleeping. Transactions that queue for one lock pass
 * through a dozen threads in series, and waking each on an idle CPU takes longer than its work. See
 * journal/lock-handoff.md.
 */
public final class BusyPolling {
    /** Several threads of a node can poll at once. With a smaller CPU quota they would get the process throttled. */
    private static final boolean HAS_ENOUGH_CPUS = Runtime.getRuntime().availableProcessors() >= 4;

    /** A longer yield shows a shared CPU, on which a sleeping thread is scheduled sooner than a polling one. */
    private static final long MAX_YIELD_NANOS = 500_000;

    private static final long BACKOFF_NANOS = MILLISECONDS.toNanos(100);
    private static final ThreadLocal<BusyPolling> STATE = ThreadLocal.withInitial(BusyPolling::new);

    private long backoffEndNanos = System.nanoTime();
    private long deadlineNanos;
    private boolean active;

    private BusyPolling() {}

    /** Makes the calling thread poll for the next {@code durationNanos}. */
    public static void startPolling(long durationNanos) {
        BusyPolling state = STATE.get();
        state.deadlineNanos = System.nanoTime() + durationNanos;
        state.active = HAS_ENOUGH_CPUS;
    }

    /** Yields and returns true if the calling thread should look for work again; returns false if it should sleep. */
    public static boolean continuePolling() {
        BusyPolling state = STATE.get();
        return state.active && state.yieldCpu();
    }

    /** Returns an unbounded queue for a thread pool, whose threads poll it after {@link #startPolling}. */
    public static BlockingQueue<Runnable> createTaskQueue() {
        return new PollingQueue();
    }

    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
    private boolean yieldCpu() {
        long startNanos = System.nanoTime();
        active = startNanos - deadlineNanos < 0;
        if (!active || startNanos - backoffEndNanos < 0) {
            return false;
        }
        Thread.yield();
        if (System.nanoTime() - startNanos > MAX_YIELD_NANOS) {
            backoffEndNanos = startNanos + BACKOFF_NANOS;
        }
        return true;
    }

    private static final class PollingQueue extends LinkedBlockingQueue<Runnable> {
        private static final long serialVersionUID = 1;

        @Override
        public Runnable take() throws InterruptedException {
            while (isEmpty() && continuePolling()) {
                Thread.onSpinWait();
            }
            return super.take();
        }
    }
}
