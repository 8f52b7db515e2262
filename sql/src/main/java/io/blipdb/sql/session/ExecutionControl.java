package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.MemoryPool;
import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.session.plan.PlanningControl;
import io.blipdb.sql.session.plan.WorkHistory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Admits the work of a statement, and tells it whether it may block, and whether it was interrupted by KILL or a timeout.
 */
final class ExecutionControl implements PlanningControl {
    /** About a millisecond of work, which bounds the delay for the other connections of an event loop. */
    private static final int EVENT_LOOP_ROW_BUDGET = 1000;

    /** A statement that exceeds this on a worker is long-running. */
    private static final int SHORT_STATEMENT_ROW_BUDGET = 20 * EVENT_LOOP_ROW_BUDGET;

    /** Planning a longer text costs about as much as {@link #EVENT_LOOP_ROW_BUDGET}. */
    private static final int MAX_SHORT_TEXT_LENGTH = 4096;

    private static final int MIN_COUNTED_VALUE_BYTES = 2048;
    private static final int VALUE_BYTES_PER_WEIGHT = 128;
    private static final int COMPARISONS_PER_WEIGHT = 16;

    private final WorkerPool workers;
    private volatile @Nullable ErrorCode interruptionReason;

    /** Completes with an interruption. Only a statement that blocks creates it. */
    private @Nullable CompletableFuture<Boolean> interruption;

    private boolean canBlock;
    private long examinedRowCount;
    private long grantedWeight;
    private long remainingWeight;
    private long pendingComparisonCount;

    /** {@link #reviewBudget} is due once {@code remainingWeight} is below this, which is not negative. */
    private long reviewWeight;

    private long intervalStartWeight;

    /** The part of the used weight that stands for CPU time. It affects scheduling, but no result. */
    private long timedWeight;

    private long executionStartNanos;
    private @Nullable WorkTimer workTimer;
    private boolean isLongRunning;
    private boolean isPlanUnknown;
    private boolean hasExceededEventLoopBudget;
    private @Nullable WorkHistory workHistory;
    private LongTaskScheduler.@Nullable Task longTask;
    private @Nullable MemoryAccount threadMemory;
    private @Nullable ExecutionContext nestedContext;

    ExecutionControl(WorkerPool workers) {
        this.workers = workers;
    }

    /** Returns the context of the statement's {@link NestedWrite}, whose lock wait timeout spans its restarts. */
    ExecutionContext getNestedContext(Session session) {
        if (nestedContext == null) {
            nestedContext = new ExecutionContext(session, this);
        }
        return nestedContext;
    }

    void startPhase(boolean isOnWorker) {
        canBlock = isOnWorker;
        grantedWeight = (long) EVENT_LOOP_ROW_BUDGET * RowWork.KEYED.getWeight();
        remainingWeight = grantedWeight;
        reviewWeight = grantedWeight - WorkTimer.FIRST_INTERVAL_WEIGHT;
        timedWeight = 0;
        workTimer = null;
    }

    void recordUnknownPlan() {
        isPlanUnknown = true;
    }

    /** Takes a slot before a worker plans a long or unknown text. A long one leaves the event loop while others wait. */
    void admitPlanning(int textLength) {
        if ((canBlock && isPlanUnknown)
                || (textLength > MAX_SHORT_TEXT_LENGTH && (canBlock || workers.isSaturated()))) {
            takeSlot();
        }
    }

    /**
     * Makes an execution take a slot before its first row, unless it is known to be short. Otherwise a burst of a thousand
     * would take a thousand budgets. An event loop tries an unknown plan while no other statement waits for a slot.
     */
    void admitExecution(WorkHistory history, boolean usesTransaction) {
        workHistory = history;
        executionStartNanos = workers.readNanos();
        if (!usesTransaction || isKnownToBeShort(history)) {
            return;
        }
        if (canBlock || history.predictsLongExecution() || workers.isSaturated()) {
            awaitGrant(getLongTask());
            // On a cold node, hundreds wait behind the first execution of each plan. A turn for each would take
            // seconds.
            if (isKnownToBeShort(history)) {
                endLongTask();
            } else {
                workers.yieldCoreIfDue();
            }
        }
    }

    private boolean isKnownToBeShort(WorkHistory history) {
        return history.predictsShortExecution() && !hasExceededEventLoopBudget;
    }

    /** Records the cost of the admitted execution, which has succeeded. */
    void recordCompletion() {
        if (workHistory != null) {
            workHistory.recordCompletion(hasExceededRowCount(EVENT_LOOP_ROW_BUDGET), isWithinShortBudget());
            if (!canBlock) {
                workHistory.recordEventLoopTime(workers.readNanos() - executionStartNanos);
            }
        }
    }

    void endPhase() {
        if (threadMemory != null) {
            threadMemory.reset();
            threadMemory = null;
        }
        endLongTask();
    }

    private void endLongTask() {
        if (longTask != null) {
            longTask.releaseSlot();
            longTask = null;
        }
    }

    /** Returns whether any execution of the statement has been long-running. */
    boolean isLongRunning() {
        return isLongRunning;
    }

    /** Returns whether the current phase has done no more work than a short statement on a worker may. */
    private boolean isWithinShortBudget() {
        return !hasExceededRowCount(SHORT_STATEMENT_ROW_BUDGET);
    }

    private boolean isExpectedToBeShort() {
        if (workHistory != null && workHistory.isWithinShortBudget()) {
            return !isLongRunning && isWithinShortBudget();
        }
        return !hasExceededEventLoopBudget && (workHistory == null || !workHistory.predictsLongExecution());
    }

    private boolean hasExceededRowCount(int rowCount) {
        return grantedWeight - remainingWeight > (long) rowCount * RowWork.KEYED.getWeight();
    }

    boolean canBlock() {
        return canBlock;
    }

    void requireWorkerThread() {
        if (!canBlock) {
            throw new WouldBlockException();
        }
    }

    void addExaminedRows(long rowCount) {
        examinedRowCount += rowCount;
    }

    /** Includes the executions that were discarded. */
    long getExaminedRowCount() {
        return examinedRowCount;
    }

    void countWork(RowWork work) {
        countWeight(work.getWeight());
    }

    /** Counts the work of copying or computing a value of {@code sizeBytes}. */
    void countValueBytes(long sizeBytes) {
        if (sizeBytes >= MIN_COUNTED_VALUE_BYTES) {
            countWeight(sizeBytes / VALUE_BYTES_PER_WEIGHT);
        }
    }

    /** A result that must be streamed is long, however few rows it has. */
    void countFullOutputBuffer() {
        countWeight((long) EVENT_LOOP_ROW_BUDGET * RowWork.KEYED.getWeight());
    }

    void countComparisons(long comparisonCount) {
        pendingComparisonCount += comparisonCount;
        if (pendingComparisonCount >= COMPARISONS_PER_WEIGHT) {
            long weight = pendingComparisonCount / COMPARISONS_PER_WEIGHT;
            pendingComparisonCount = 0;
            countWeight(weight);
        }
    }

    private void countWeight(long weight) {
        if (canBlock) {
            checkInterruption();
        }
        remainingWeight -= weight;
        if (remainingWeight < reviewWeight) {
            reviewBudget();
        }
    }

    private void reviewBudget() {
        if (workTimer != null) {
            long excessWeight = workTimer.endInterval(intervalStartWeight - remainingWeight);
            timedWeight += excessWeight;
            remainingWeight -= excessWeight;
        }
        if (remainingWeight < 0) {
            extendBudget();
        }
        if (workTimer == null) {
            workTimer = workers.startWorkTimer();
        }
        intervalStartWeight = remainingWeight;
        reviewWeight = workTimer == null ? 0 : Math.max(0, remainingWeight - workTimer.getIntervalWeight() + 1);
    }

    private void extendBudget() {
        if (!hasExceededEventLoopBudget && hasExceededRowCount(EVENT_LOOP_ROW_BUDGET)) {
            hasExceededEventLoopBudget = true;
            if (workHistory != null) {
                workHistory.recordLongExecution();
            }
        }
        isLongRunning |= canBlock
                && grantedWeight - remainingWeight - timedWeight
                        > (long) SHORT_STATEMENT_ROW_BUDGET * RowWork.KEYED.getWeight();
        takeSlot();
        checkInterruption();
        if (hasExceededEventLoopBudget) {
            HeapBackpressure.awaitHeadroom();
        }
        long addedWeight = (long) EVENT_LOOP_ROW_BUDGET * RowWork.KEYED.getWeight() - remainingWeight;
        grantedWeight += addedWeight;
        remainingWeight += addedWeight;
    }

    /** An interruption ends the wait, and is left to the caller. */
    @Override
    public void takeSlot() {
        awaitGrant(getLongTask());
        workers.yieldCoreIfDue();
    }

    private LongTaskScheduler.Task getLongTask() {
        requireWorkerThread();
        if (longTask == null) {
            longTask = workers.createLongTask();
        }
        return longTask;
    }

    void interrupt(ErrorCode reason) {
        if (interruptionReason == null) {
            interruptionReason = reason;
            getInterruption().complete(true);
        }
    }

    /** Forgets an interruption. No other thread may be running the statement. */
    synchronized void clearInterruption() {
        interruptionReason = null;
        interruption = null;
    }

    private synchronized CompletableFuture<Boolean> getInterruption() {
        if (interruption == null) {
            interruption = new CompletableFuture<>();
        }
        return interruption;
    }

    boolean isInterrupted() {
        return interruptionReason != null;
    }

    @Override
    public void checkInterruption() {
        if (isInterrupted()) {
            throw createInterruptionError();
        }
    }

    SqlException createInterruptionError() {
        return interruptionReason == SnapshotExpiry.INTERRUPTION_REASON
                ? ConflictErrors.createSnapshotExpiryError()
                : new SqlException(requireNonNull(interruptionReason));
    }

    /** Blocks until {@code future} completes, and throws its failure or the interruption of the statement. */
    void awaitCompletion(CompletableFuture<?> future) {
        prepareToBlock();
        awaitUntilInterrupted(future);
        // A result is flushed more often than the budget ends, so a thousand of them would otherwise compute at once.
        if (longTask != null) {
            takeSlot();
        }
        checkInterruption();
    }

    @Override
    public void awaitOtherPlanning(CompletableFuture<?> planning) {
        if (longTask != null) {
            longTask.releaseSlot();
        }
        awaitUntilInterrupted(planning);
        checkInterruption();
    }

    private void awaitGrant(LongTaskScheduler.Task task) {
        CompletableFuture<?> slot = task.acquireSlot(isExpectedToBeShort());
        if (!slot.isDone()) {
            awaitUntilInterrupted(slot);
        }
    }

    private void awaitUntilInterrupted(CompletableFuture<?> future) {
        // The carrier runs other statements meanwhile.
        workTimer = null;
        BlockingTransactions.awaitCompletion(CompletableFuture.anyOf(future, getInterruption()));
    }

    /** Blocks for {@code duration}. Returns false if KILL or a timeout interrupts the statement first. */
    boolean sleep(Duration duration) {
        if (duration.isZero()) {
            return !isInterrupted();
        }
        prepareToBlock();
        CompletableFuture<Boolean> timer = new CompletableFuture<Boolean>()
                .completeOnTimeout(true, TimeUnit.NANOSECONDS.convert(duration), TimeUnit.NANOSECONDS);
        CompletableFuture.anyOf(timer, getInterruption()).join();
        timer.cancel(false);
        if (interruptionReason == SnapshotExpiry.INTERRUPTION_REASON) {
            throw createInterruptionError();
        }
        return !isInterrupted();
    }

    /** A statement that waits for its client, a timer or a named lock keeps its thread's stack and its output buffer. */
    private void prepareToBlock() {
        requireWorkerThread();
        if (longTask != null) {
            longTask.releaseSlot();
        }
        if (threadMemory == null) {
            threadMemory = new MemoryAccount();
            if (!threadMemory.tryReserve(MemoryPool.SMALL_HOLDER_BYTES)) {
                throw new SqlException(
                        ErrorCode.OUT_OF_RESOURCES,
                        "too many statements are waiting for their clients, timers or locks");
            }
        }
    }
}
