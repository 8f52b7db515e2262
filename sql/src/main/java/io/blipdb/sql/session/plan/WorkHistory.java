package io.blipdb.sql.session.plan;

import io.blipdb.sql.session.digest.StatementDigest;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What the executions of a plan have cost. It predicts whether one will exceed the event loop's budget, so that it need
 * not be executed twice. Thread-safe.
 */
public final class WorkHistory {
    /** More than one, so that an occasional long execution does not make short ones wait for a worker. */
    private static final int PREDICTING_EXECUTION_COUNT = 3;

    /** Over ten times a point read. */
    private static final long MAX_FAST_EXECUTION_NANOS = TimeUnit.MICROSECONDS.toNanos(150);

    private static final int MAX_SLOW_SCORE = 8;

    /** After this time, another statement refreshes the plan, in case the first has ended without doing so. */
    private static final long REFRESH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final AtomicLong nextRefreshNanos = new AtomicLong(System.nanoTime());
    private final AtomicInteger consecutiveLongCount = new AtomicInteger();
    private final AtomicInteger slowScore = new AtomicInteger();
    private volatile boolean hasBeenShort;
    private volatile boolean isWithinShortBudget;
    private volatile boolean usesSession;
    private volatile @Nullable StatementDigest digest;

    /** Returns null until the first execution has ended. */
    public @Nullable StatementDigest findDigest() {
        return digest;
    }

    public void setDigest(StatementDigest newDigest) {
        digest = newDigest;
    }

    /** Returns whether the last execution was within the budget of a short statement on a worker. It is false before the first. */
    public boolean isWithinShortBudget() {
        return isWithinShortBudget;
    }

    /** Before the first short execution and the third long one, neither this nor {@link #predictsLongExecution} holds. */
    public boolean predictsShortExecution() {
        return hasBeenShort && !predictsLongExecution();
    }

    public boolean predictsLongExecution() {
        return consecutiveLongCount.get() >= PREDICTING_EXECUTION_COUNT;
    }

    /** Called as soon as an execution exceeds the event loop's budget, so that the rest of a burst does not try. */
    public void recordLongExecution() {
        consecutiveLongCount.updateAndGet(count -> Math.min(count + 1, PREDICTING_EXECUTION_COUNT));
    }

    /** Writes only on a change, so that the event loops share the cache line of a short statement. */
    public void recordCompletion(boolean isLong, boolean withinShortBudget) {
        if (isWithinShortBudget != withinShortBudget) {
            isWithinShortBudget = withinShortBudget;
        }
        if (!isLong && (!hasBeenShort || consecutiveLongCount.get() != 0)) {
            hasBeenShort = true;
            consecutiveLongCount.set(0);
        }
    }

    /** Returns whether an execution without a session has been discarded, because it had needed one. */
    public boolean usesSession() {
        return usesSession;
    }

    public void recordSessionUse() {
        usesSession = true;
    }

    /** Returns whether most recent executions on an event loop were slow. A single one may have waited for its core. */
    public boolean predictsSlowExecution() {
        return slowScore.get() >= PREDICTING_EXECUTION_COUNT;
    }

    /** Writes only on a change. */
    public void recordEventLoopTime(long elapsedNanos) {
        int count = slowScore.get();
        int newCount = Math.clamp(count + (elapsedNanos > MAX_FAST_EXECUTION_NANOS ? 1 : -1), 0, MAX_SLOW_SCORE);
        if (newCount != count) {
            slowScore.set(newCount);
        }
    }

    /** Keeps a statement in its class when its plan is replaced. */
    void inheritPrediction(WorkHistory predecessor) {
        hasBeenShort = predecessor.hasBeenShort;
        isWithinShortBudget = predecessor.isWithinShortBudget;
        slowScore.set(predecessor.slowScore.get());
        consecutiveLongCount.set(predecessor.consecutiveLongCount.get());
    }

    /** Returns whether the caller is the one that replaces the expired plan. */
    boolean tryClaimRefresh(long nowNanos) {
        long dueNanos = nextRefreshNanos.get();
        return nowNanos - dueNanos >= 0 && nextRefreshNanos.compareAndSet(dueNanos, nowNanos + REFRESH_TIMEOUT_NANOS);
    }
}
