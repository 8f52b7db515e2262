package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.blipdb.sql.session.LongTaskScheduler.Task;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class LongTaskSchedulerTest {
    private final Queue<Runnable> timers = new ArrayDeque<>();
    private long nowNanos;
    private boolean areTasksBlocked;
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    };
    private final LongTaskScheduler scheduler = new LongTaskScheduler(1, ticker, timers::add);
    private final Task first = scheduler.createTask(() -> areTasksBlocked);
    private final Task second = scheduler.createTask(() -> areTasksBlocked);
    private final Task third = scheduler.createTask(() -> areTasksBlocked);

    @Test
    void taskThatReturnsFromAWaitPrecedesYoungerOnes() {
        assertThat(first.acquireSlot()).isDone();
        var secondGrant = second.acquireSlot();
        var thirdGrant = third.acquireSlot();
        assertThat(secondGrant).isNotDone();

        first.releaseSlot();
        assertThat(secondGrant).isDone();
        var firstGrant = first.acquireSlot();
        second.releaseSlot();

        assertThat(firstGrant).isDone();
        assertThat(thirdGrant).isNotDone();
    }

    @Test
    void timeBeforeAWaitCountsTowardsTheTimeSlice() {
        assertThat(first.acquireSlot()).isDone();
        assertThat(second.acquireSlot()).isNotDone();
        var thirdGrant = third.acquireSlot();

        nowNanos += LongTaskScheduler.TIME_SLICE_NANOS;
        first.releaseSlot();
        var firstGrant = first.acquireSlot();
        second.releaseSlot();

        assertThat(thirdGrant).isDone();
        assertThat(firstGrant).isNotDone();
    }

    @Test
    void blockedTaskLosesItsSlot() {
        assertThat(first.acquireSlot()).isDone();
        var secondGrant = second.acquireSlot();

        nowNanos += LongTaskScheduler.LEASE_NANOS + 1;
        timers.remove().run();
        assertThat(secondGrant).isNotDone();
        areTasksBlocked = true;
        timers.remove().run();

        assertThat(secondGrant).isDone();
        assertThat(first.acquireSlot()).isNotDone();
    }

    @Test
    void endlessTaskYieldsAfterItsTimeSlice() {
        assertThat(first.acquireSlot()).isDone();
        var secondGrant = second.acquireSlot();
        for (; nowNanos < LongTaskScheduler.TIME_SLICE_NANOS; nowNanos += LongTaskScheduler.LEASE_NANOS) {
            assertThat(first.acquireSlot()).isDone();
        }

        assertThat(first.acquireSlot()).isNotDone();
        assertThat(secondGrant).isDone();
    }

    @Test
    void taskThatLeftTheQueueTakesNoSlot() {
        assertThat(first.acquireSlot()).isDone();
        assertThat(second.acquireSlot()).isNotDone();
        var thirdGrant = third.acquireSlot();

        second.releaseSlot();
        first.releaseSlot();

        assertThat(thirdGrant).isDone();
    }
}
