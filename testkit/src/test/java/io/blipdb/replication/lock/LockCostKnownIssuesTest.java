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

/** Each test of a lock whose holder waits allocates a stream, so the allocated bytes count those steps. */
class LockCostKnownIssuesTest {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final int TRANSACTION_COUNT = 100;

    /** At ten times the size. Quadratic work grows by 100, and linear work times a logarithm by 15. */
    private static final int MAX_GROWTH = 25;

    @Test
    @ExpectedFailure(issue = "range_upgrades_stop_cluster", message = "the work for ten times the transactions")
    void rangeRequestsOfCounterHoldersGrowAboutLinearly() {
        // The first execution loads classes.
        var _ = measureAllocatedBytes(10 * TRANSACTION_COUNT);
        long smallBytes = measureAllocatedBytes(TRANSACTION_COUNT);

        assertThat(measureAllocatedBytes(10 * TRANSACTION_COUNT))
                .as("the work for ten times the transactions")
                .isLessThan(MAX_GROWTH * smallBytes);
    }

    private static long measureAllocatedBytes(int transactionCount) {
        var table = new LockTable(1024, (_, _) -> {});
        for (int id = 0; id < transactionCount; id++) {
            acquireLock(table, id, Lock.ofKey(createKey(0), RowLockMode.INCREMENT));
        }
        long initialBytes = THREADS.getCurrentThreadAllocatedBytes();
        for (int id = 0; id < transactionCount; id++) {
            acquireLock(table, id, Lock.ofRange(createKey(0), createKey(10), RowLockMode.SHARED));
        }
        return THREADS.getCurrentThreadAllocatedBytes() - initialBytes;
    }

    private static byte[] createKey(int row) {
        return Bytes.concat(Keys.getKeyspaceStart(Keys.FIRST_USER_KEYSPACE_ID), Ints.toByteArray(row));
    }

    private static void acquireLock(LockTable table, int transactionId, Lock lock) {
        var command = new LockCommand.Acquire(transactionId, 1, OwnerIdentity.NONE, false, List.of(lock));
        table.applyCommand(command, 0, 1, (_, _) -> false);
    }
}
