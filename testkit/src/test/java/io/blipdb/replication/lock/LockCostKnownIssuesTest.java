package io.blipdb.replication.lock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.sun.management.ThreadMXBean;
import io.blipdb.replication.Keys;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each step of a search for a cycle copies nodes of an immutable tree, so the allocated bytes count its steps. */
class LockCostKnownIssuesTest {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final int CYCLE_COUNT = 50;

    /** At ten times the size. Quadratic work grows by 100, and linear work times a logarithm by 16. */
    private static final int MAX_GROWTH = 40;

    private static final int SEAT_KEYSPACE_ID = Keys.FIRST_USER_KEYSPACE_ID;
    private static final int WALLET_KEYSPACE_ID = SEAT_KEYSPACE_ID + 1;
    private static final int EVENT_KEYSPACE_ID = SEAT_KEYSPACE_ID + 2;

    @Test
    @ExpectedFailure(issue = "many_soft_cycles_stop_cluster", message = "the work for ten times the cycles")
    void requestThatClosesManyIndirectCyclesGrowsAboutLinearly() {
        // The first execution loads classes.
        var _ = measureAllocatedBytes(CYCLE_COUNT);
        long smallBytes = measureAllocatedBytes(CYCLE_COUNT);

        assertThat(measureAllocatedBytes(10 * CYCLE_COUNT))
                .as("the work for ten times the cycles")
                .isLessThan(MAX_GROWTH * smallBytes);
    }

    /** Each reader of the event waits for the wallet of a buyer, who is queued behind a table lock. Its blocker locks the event. */
    private static long measureAllocatedBytes(int cycleCount) {
        var table = new LockTable(1024, (_, _) -> {});
        Lock event = createLock(EVENT_KEYSPACE_ID, 0);
        acquireLocks(table, 0, createLock(SEAT_KEYSPACE_ID, 0));
        acquireLocks(table, -1, Lock.ofTable(SEAT_KEYSPACE_ID, RowLockMode.PARENT));
        for (int id = 1; id <= cycleCount; id++) {
            Lock wallet = createLock(WALLET_KEYSPACE_ID, id);
            acquireLocks(table, id, wallet, createLock(SEAT_KEYSPACE_ID, id));
            acquireLocks(table, cycleCount + id, event.withMode(RowLockMode.SHARED), wallet);
        }
        long initialBytes = THREADS.getCurrentThreadAllocatedBytes();
        acquireLocks(table, 0, event);
        return THREADS.getCurrentThreadAllocatedBytes() - initialBytes;
    }

    private static Lock createLock(int keyspaceId, int row) {
        return Lock.ofKey(
                Bytes.concat(Keys.getKeyspaceStart(keyspaceId), Ints.toByteArray(row)), RowLockMode.EXCLUSIVE);
    }

    private static void acquireLocks(LockTable table, int transactionId, Lock... locks) {
        var command = new LockCommand.Acquire(transactionId, 1, OwnerIdentity.NONE, false, List.of(locks));
        table.applyCommand(command, 0, 1, (_, _) -> false);
    }
}
