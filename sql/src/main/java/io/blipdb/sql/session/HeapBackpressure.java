package io.blipdb.sql.session;

import io.blipdb.replication.HeapBudget;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes a long statement wait for the concurrent garbage collector while the heap is almost full. Once the heap is
 * full, the collector stalls every thread that allocates, including those of the group and of short statements.
 */
final class HeapBackpressure {
    /** Above the size that the collector aims for, so a collection is already running. */
    private static final long MAX_USED_BYTES = HeapBudget.PROCESS.getMaxLiveBytes();

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Bounds one wait, because the statement itself may hold the memory. */
    private static final int MAX_POLL_COUNT = 20;

    /** From here on, a wait may be ten times as long. */
    private static final long CRITICAL_USED_BYTES = Runtime.getRuntime().maxMemory() / 10 * 9;

    private HeapBackpressure() {}

    static void awaitHeadroom() {
        Runtime runtime = Runtime.getRuntime();
        for (int pollCount = 0; pollCount < 10 * MAX_POLL_COUNT; pollCount++) {
            long usedBytes = runtime.totalMemory() - runtime.freeMemory();
            if (usedBytes <= (pollCount < MAX_POLL_COUNT ? MAX_USED_BYTES : CRITICAL_USED_BYTES)) {
                return;
            }
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
    }
}
