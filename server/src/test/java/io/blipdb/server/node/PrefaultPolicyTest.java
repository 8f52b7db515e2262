package io.blipdb.server.node;

import static io.blipdb.server.node.HeapFile.HUGE_PAGE_BYTES;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** Simulates the prefaulter of a node with 8 GiB of memory, on a host that needs 4 ms for each new MiB. */
class PrefaultPolicyTest {
    private static final long MIB = 1 << 20;
    private static final long TARGET_BYTES = 2730 * MIB;
    private static final long IDLE_HEAP_BYTES = 200 * MIB;
    private static final long PAGE_NANOS = MILLISECONDS.toNanos(8);

    private final PrefaultPolicy policy = new PrefaultPolicy();
    private long nowNanos;
    private long prefaultedBytes = IDLE_HEAP_BYTES;
    private long busyNanos;

    /** How much the heap has allocated itself. */
    private long missedBytes;

    PrefaultPolicyTest() {
        policy.setLimits(TARGET_BYTES, HeapSizer.computeNodeLeadBytes(TARGET_BYTES));
    }

    @Test
    void bulkLoadSoonAfterTheStartFindsPrefaultedPages() {
        runForSeconds(4, _ -> IDLE_HEAP_BYTES);
        runForSeconds(2, elapsedMillis -> IDLE_HEAP_BYTES + 300 * MIB * elapsedMillis / 1000);
        runForSeconds(18, elapsedMillis -> IDLE_HEAP_BYTES + 600 * MIB + 100 * MIB * elapsedMillis / 1000);

        assertThat(missedBytes / MIB).isZero();
        assertThat(prefaultedBytes).isLessThanOrEqualTo(TARGET_BYTES);
    }

    @Test
    void slowGrowthTakesATenthOfACore() {
        runForSeconds(30, _ -> IDLE_HEAP_BYTES);
        busyNanos = 0;

        runForSeconds(50, elapsedMillis -> IDLE_HEAP_BYTES + 20 * MIB * elapsedMillis / 1000);

        assertThat(missedBytes).isZero();
        assertThat(busyNanos).isLessThanOrEqualTo(SECONDS.toNanos(5) + PAGE_NANOS);
    }

    @Test
    void idleNodeAllocatesLessThanHalfOfItsTarget() {
        runForSeconds(600, _ -> IDLE_HEAP_BYTES);

        assertThat(prefaultedBytes).isLessThan(TARGET_BYTES / 2);
    }

    private void runForSeconds(int durationSeconds, LongUnaryOperator committedBytesByMillis) {
        long startNanos = nowNanos;
        while (nowNanos - startNanos < SECONDS.toNanos(durationSeconds)) {
            long committedBytes = committedBytesByMillis.applyAsLong((nowNanos - startNanos) / 1_000_000);
            missedBytes += Math.max(0, committedBytes - prefaultedBytes);
            prefaultedBytes = Math.max(prefaultedBytes, committedBytes);
            policy.recordCommittedBytes(committedBytes);
            if (prefaultedBytes + HUGE_PAGE_BYTES <= policy.getGoalBytes()) {
                busyNanos += PAGE_NANOS;
                nowNanos += PAGE_NANOS + policy.computePauseNanos(committedBytes, prefaultedBytes, PAGE_NANOS);
                prefaultedBytes += HUGE_PAGE_BYTES;
            } else {
                nowNanos += HeapPrefaulter.POLL_INTERVAL_NANOS;
            }
        }
    }
}
