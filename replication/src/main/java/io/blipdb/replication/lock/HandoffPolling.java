package io.blipdb.replication.lock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.group.BusyPolling;
import io.blipdb.group.Group;
import java.util.concurrent.Executor;

/** Starts {@link BusyPolling} while a lock's queue limits the commit rate, which leaves the node's CPUs idle. */
final class HandoffPolling {
    private static final int MIN_WAITER_COUNT = 2;

    /** 2,500 commits/s. A higher rate shows other work, for which the CPUs are needed. */
    private static final long MAX_COMMITS_PER_TICK = 25;

    private static final long GROUP_POLLING_NANOS = MILLISECONDS.toNanos(15);

    /** Covers the rest of the predecessor's transaction, and that of the successor. */
    private static final long SUCCESSOR_POLLING_NANOS = MILLISECONDS.toNanos(4);

    private final Group group;
    private final Executor applyExecutor;
    private final PollingTrials trials = new PollingTrials();
    private long previousSeqno;
    volatile boolean enabled;

    HandoffPolling(Group group, Executor applyExecutor) {
        this.group = group;
        this.applyExecutor = applyExecutor;
    }

    /** {@code waiterCount} transactions of this node have been queued at the lock server for several handoffs. */
    void onTick(int waiterCount, long appliedSeqno) {
        long commitCount = appliedSeqno - previousSeqno;
        previousSeqno = appliedSeqno;
        enabled = waiterCount >= MIN_WAITER_COUNT
                && commitCount <= MAX_COMMITS_PER_TICK
                && commitCount > 0;
        if (enabled) {
            group.requestPolling(GROUP_POLLING_NANOS);
        }
    }

    /** The transaction that runs on {@code successorExecutor} is next in a queue. */
    void prepareHandoff(Executor successorExecutor) {
        if (enabled) {
            applyExecutor.execute(() -> BusyPolling.startPolling(SUCCESSOR_POLLING_NANOS));
            successorExecutor.execute(() -> BusyPolling.startPolling(SUCCESSOR_POLLING_NANOS));
        }
    }
}
