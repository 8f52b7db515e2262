package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.replication.PlatformThreads;
import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.session.plan.WorkHistory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExecutionControlTest {
    private static final int LONG_ROW_COUNT = 5000;
    private static final int LONG_TEXT_LENGTH = 20_000;

    /** Has one slot. */
    @AutoClose
    private final WorkerPool workers = new WorkerPool(2);

    private final WorkHistory history = new WorkHistory();
    private final LongTaskScheduler.Task slotHolder = workers.getLongTasks().createTask(() -> false);
    private final LongTaskScheduler.Task slotWaiter = workers.getLongTasks().createTask(() -> false);

    @Test
    void eventLoopTriesOnlyThreeExecutionsOfABurst() {
        for (int index = 0; index < 3; index++) {
            assertThat(countRowsOnEventLoop(LONG_ROW_COUNT)).isEqualTo(1000);
        }

        assertThat(countRowsOnEventLoop(LONG_ROW_COUNT)).isZero();
    }

    @Test
    void fewExpensiveRowsLeaveTheEventLoop() {
        workers.setCpuClock(PlatformThreads.CPU_CLOCK);
        var control = new ExecutionControl(workers);
        control.startPhase(false);

        assertThatThrownBy(() -> executeExpensiveRows(control, 3000)).isInstanceOf(WouldBlockException.class);
    }

    @Test
    void cpuTimeMakesAPlanLongButDoesNotLimitItsRetries() {
        workers.setCpuClock(PlatformThreads.CPU_CLOCK);
        var control = new ExecutionControl(workers);
        control.startPhase(true);
        control.admitExecution(history, true);

        history.recordCompletion(false, true);

        // Intervals in which the thread is preempted do not count, so the number of rows depends on the machine.
        for (int count = 0; count < 10_000 && history.isWithinShortBudget(); count++) {
            executeExpensiveRows(control, 1);
            control.recordCompletion();
        }
        executeExpensiveRows(control, 100);

        assertThat(history.isWithinShortBudget()).isFalse();
        assertThat(control.isLongRunning()).isFalse();
    }

    @Test
    void waitingForACoreOrTheDiskDoesNotCount() {
        workers.setCpuClock(new Ticker() {
            @Override
            public long read() {
                return PlatformThreads.CPU_CLOCK.read() / 4;
            }
        });
        var control = new ExecutionControl(workers);
        control.startPhase(false);

        assertThatNoException().isThrownBy(() -> executeExpensiveRows(control, 100));
    }

    @Test
    void onlyAPlanThatIsKnownToBeShortStaysOnTheEventLoopWhileOthersWait() {
        occupySlots();
        assertThat(countRowsOnEventLoop(10)).isZero();

        releaseSlots();
        assertThat(countRowsOnEventLoop(10)).isEqualTo(10);

        occupySlots();
        assertThat(countRowsOnEventLoop(10)).isEqualTo(10);
    }

    @Test
    void longTextLeavesTheEventLoopWhileOthersWait() {
        var control = new ExecutionControl(workers);
        control.startPhase(false);
        assertThatNoException().isThrownBy(() -> control.admitPlanning(LONG_TEXT_LENGTH));

        occupySlots();

        assertThatNoException().isThrownBy(() -> control.admitPlanning(100));
        assertThatThrownBy(() -> control.admitPlanning(LONG_TEXT_LENGTH)).isInstanceOf(WouldBlockException.class);
    }

    @Test
    void planIsSlowWhileMostOfItsExecutionsAre() {
        workers.setCpuClock(PlatformThreads.CPU_CLOCK);
        for (int index = 0; index < 3; index++) {
            assertThat(history.predictsSlowExecution()).isFalse();
            var control = new ExecutionControl(workers);
            control.startPhase(false);
            control.admitExecution(history, true);
            executeExpensiveRows(control, 1);
            control.recordCompletion();
        }
        assertThat(history.predictsSlowExecution()).isTrue();

        history.recordEventLoopTime(1_000_000);
        history.recordEventLoopTime(20_000);
        assertThat(history.predictsSlowExecution()).isTrue();

        history.recordEventLoopTime(20_000);
        assertThat(history.predictsSlowExecution()).isFalse();
    }

    @Test
    void workerWaitsForASlotBeforePlanningAShortTextOnlyIfItsPlanIsUnknown() {
        var control = new ExecutionControl(workers);
        control.startPhase(true);
        assertThat(slotHolder.acquireSlot(false)).isDone();

        assertThat(CompletableFuture.runAsync(() -> control.admitPlanning(100), workers::execute))
                .succeedsWithin(Duration.ofMinutes(1));

        control.recordUnknownPlan();
        CompletableFuture<?> admission = CompletableFuture.runAsync(() -> control.admitPlanning(100), workers::execute);
        waitUntilQueuedOrDone(admission);
        assertThat(admission).isNotDone();

        releaseSlots();
        assertThat(admission).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void workerWaitsForASlotBeforeItsFirstRow() {
        var rowCount = new AtomicInteger();
        CompletableFuture<?> execution = startQueuedExecution(new ExecutionControl(workers), rowCount);
        assertThat(rowCount).hasValue(0);

        releaseSlots();

        assertThat(execution).succeedsWithin(Duration.ofMinutes(1));
        assertThat(rowCount).hasValue(LONG_ROW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void queuedExecutionPassesItsSlotOnIfItsPlanHasProvedShort(boolean hasProvedShort) {
        var control = new ExecutionControl(workers);
        control.startPhase(true);
        assertThat(slotHolder.acquireSlot(false)).isDone();
        CompletableFuture<Boolean> isSlotFree = CompletableFuture.supplyAsync(
                () -> {
                    control.admitExecution(history, true);
                    return slotWaiter.acquireSlot(false).isDone();
                },
                workers::execute);
        waitUntilQueuedOrDone(isSlotFree);

        history.recordCompletion(!hasProvedShort, true);
        slotHolder.releaseSlot();

        assertThat(isSlotFree).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(hasProvedShort);
    }

    @Test
    void interruptionEndsTheWaitForASlot() {
        var control = new ExecutionControl(workers);
        var rowCount = new AtomicInteger();
        CompletableFuture<?> execution = startQueuedExecution(control, rowCount);

        control.interrupt(ErrorCode.QUERY_INTERRUPTED);

        assertThatThrownBy(execution::join).hasCauseInstanceOf(SqlException.class);
        assertThat(rowCount).hasValue(0);
        assertThat(workers.isSaturated()).isFalse();
    }

    private CompletableFuture<?> startQueuedExecution(ExecutionControl control, AtomicInteger rowCount) {
        assertThat(slotHolder.acquireSlot(false)).isDone();
        CompletableFuture<?> execution = CompletableFuture.runAsync(
                () -> executeRows(control, true, LONG_ROW_COUNT, rowCount), workers::execute);
        waitUntilQueuedOrDone(execution);
        return execution;
    }

    private void waitUntilQueuedOrDone(CompletableFuture<?> task) {
        while (!workers.isSaturated() && !task.isDone()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
    }

    /** Returns how many rows an execution processes before it ends or leaves the event loop. */
    private int countRowsOnEventLoop(int totalRowCount) {
        var rowCount = new AtomicInteger();
        try {
            executeRows(new ExecutionControl(workers), false, totalRowCount, rowCount);
        } catch (WouldBlockException _) {
            assertThat(rowCount).hasValueLessThan(totalRowCount);
        }
        return rowCount.get();
    }

    private void executeRows(ExecutionControl control, boolean isOnWorker, int totalRowCount, AtomicInteger rowCount) {
        control.startPhase(isOnWorker);
        try {
            control.admitExecution(history, true);
            for (; rowCount.get() < totalRowCount; rowCount.incrementAndGet()) {
                control.countWork(RowWork.KEYED);
            }
            control.recordCompletion();
        } finally {
            control.endPhase();
        }
    }

    /** Each row takes half a millisecond of CPU time. */
    private static void executeExpensiveRows(ExecutionControl control, int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            long endNanos = PlatformThreads.CPU_CLOCK.read() + 500_000;
            while (PlatformThreads.CPU_CLOCK.read() < endNanos) {
                Thread.onSpinWait();
            }
            control.countWork(RowWork.SCANNED);
        }
    }

    private void occupySlots() {
        assertThat(slotHolder.acquireSlot(false)).isDone();
        assertThat(slotWaiter.acquireSlot(false)).isNotDone();
    }

    private void releaseSlots() {
        slotWaiter.releaseSlot();
        slotHolder.releaseSlot();
    }
}
