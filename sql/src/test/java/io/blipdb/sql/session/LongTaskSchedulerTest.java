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
    private int slotCount = 1;
    private boolean areTasksBlocked;
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    };
    private final LongTaskScheduler scheduler = new LongTaskScheduler(() -> slotCount, ticker, timers::add);
    private final Task first = scheduler.createTask(() -> areTasksBlocked);
    private final Task second = scheduler.createTask(() -> areTasksBlocked);
    private final Task third = scheduler.createTask(() -> areTasksBlocked);

    @Test
    void taskThatReturnsFromAWaitPrecedesYoungerOnes() {
        assertThat(first.acquireSlot(false)).isDone();
        var secondGrant = second.acquireSlot(false);
        var thirdGrant = third.acquireSlot(false);
        assertThat(secondGrant).isNotDone();

        first.releaseSlot();
        assertThat(secondGrant).isDone();
        var firstGrant = first.acquireSlot(false);
        second.releaseSlot();

        assertThat(firstGrant).isDone();
        assertThat(thirdGrant).isNotDone();
    }

    @Test
    void timeBeforeAWaitCountsTowardsTheTimeSlice() {
        assertThat(first.acquireSlot(false)).isDone();
        assertThat(second.acquireSlot(false)).isNotDone();
        var thirdGrant = third.acquireSlot(false);

        nowNanos += LongTaskScheduler.TIME_SLICE_NANOS;
        first.releaseSlot();
        var firstGrant = first.acquireSlot(false);
        second.releaseSlot();

        assertThat(thirdGrant).isDone();
        assertThat(firstGrant).isNotDone();
    }

    @Test
    void blockedTaskLosesItsSlot() {
        assertThat(first.acquireSlot(false)).isDone();
        var secondGrant = second.acquireSlot(false);

        nowNanos += LongTaskScheduler.LEASE_NANOS + 1;
        timers.remove().run();
        assertThat(secondGrant).isNotDone();
        areTasksBlocked = true;
        timers.remove().run();

        assertThat(secondGrant).isDone();
        assertThat(first.acquireSlot(false)).isNotDone();
    }

    @Test
    void endlessTaskYieldsAfterItsTimeSlice() {
        assertThat(first.acquireSlot(false)).isDone();
        var secondGrant = second.acquireSlot(false);
        for (; nowNanos < LongTaskScheduler.TIME_SLICE_NANOS; nowNanos += LongTaskScheduler.LEASE_NANOS) {
            assertThat(first.acquireSlot(false)).isDone();
        }

        assertThat(first.acquireSlot(false)).isNotDone();
        assertThat(secondGrant).isDone();
    }

    @Test
    void taskThatLeftTheQueueTakesNoSlot() {
        assertThat(first.acquireSlot(false)).isDone();
        assertThat(second.acquireSlot(false)).isNotDone();
        var thirdGrant = third.acquireSlot(false);

        second.releaseSlot();
        first.releaseSlot();

        assertThat(thirdGrant).isDone();
    }

    @Test
    void shortAndLongTasksTakeTurnsAtEachRenewal() {
        assertThat(first.acquireSlot(false)).isDone();
        var secondGrant = second.acquireSlot(true);
        var thirdGrant = third.acquireSlot(true);
        assertThat(scheduler.hasQueuedTasks()).isTrue();

        var firstGrant = first.acquireSlot(false);
        assertThat(secondGrant).isDone();
        assertThat(firstGrant).isNotDone();

        second.releaseSlot();
        assertThat(firstGrant).isDone();
        assertThat(thirdGrant).isNotDone();

        first.releaseSlot();
        assertThat(thirdGrant).isDone();
        assertThat(scheduler.hasQueuedTasks()).isFalse();
    }

    @Test
    void youngerTaskYieldsAtItsRenewalOnceTheSlotCountFalls() {
        slotCount = 2;
        assertThat(first.acquireSlot(false)).isDone();
        assertThat(second.acquireSlot(false)).isDone();

        slotCount = 1;
        var secondGrant = second.acquireSlot(false);
        assertThat(first.acquireSlot(false)).isDone();
        assertThat(secondGrant).isNotDone();

        slotCount = 2;
        timers.remove().run();
        assertThat(secondGrant).isDone();
    }
}
