package io.blipdb.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.BufferLimits;
import io.blipdb.replication.HeapBudget;
import io.blipdb.replication.MemoryPool;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.ConflictWindow;
import io.blipdb.replication.resource.WriteLimits;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapBudgetTest {
    private static final long MIB = 1 << 20;

    @ParameterizedTest
    @ValueSource(longs = {256, 345, 600, 1024, 2048, 3686, 14_336, 32_768})
    void limitsAddUpToFourFifthsOfTheHeap(long heapMib) {
        HeapBudget budget = new HeapBudget(heapMib * MIB);
        BufferLimits group = budget.getGroupBufferLimits();
        for (int memberCount : new int[] {1, 3, 5, 9}) {
            WriteLimits limits = createLimits(budget, memberCount);
            long largestWritesetBytes = findLargestSize(sizeBytes -> isAdmitted(limits, sizeBytes));
            long concurrentBytes =
                    memberCount == 1 ? 0 : memberCount * findLargestSize(sizeBytes -> !limits.needsTurn(sizeBytes));

            long totalBytes = HeapBudget.FIXED_BYTES
                    + 3 * largestWritesetBytes
                    + concurrentBytes
                    + group.getPayloadCacheBytes()
                    + group.getUnresolvedBytes()
                    + group.getUnsentBytes()
                    + group.getReorderBytes()
                    + group.getUnsyncedBytes()
                    + group.getLogTailBytes()
                    + group.getDeliveredBytes()
                    + budget.getConnectionBytes()
                    + budget.getPlanCacheBytes()
                    + budget.getCatalogBytes()
                    + budget.getStoreBytes()
                    + budget.getClientBytes();

            assertThat(totalBytes).isBetween(budget.heapBytes() * 3 / 4, budget.heapBytes() * 4 / 5);
            assertThat(largestWritesetBytes)
                    .as("the origin can hold the transaction")
                    .isLessThan(budget.getClientBytes() / 2);
        }
    }

    @Test
    void nodeTakesNoMoreThanItsShares() {
        HeapBudget budget = HeapBudget.PROCESS;
        NodeResources resources = new NodeResources(8, Long.MAX_VALUE, 0);

        assertThat(resources.getStoreHeapBytes()).isEqualTo(budget.getStoreBytes());
        assertThat(resources.getLogTailBytes())
                .isEqualTo(budget.getGroupBufferLimits().getLogTailBytes());
        assertThat(resources.limitConnectionCount(Integer.MAX_VALUE) * (32L << 10))
                .isLessThanOrEqualTo(budget.getConnectionBytes());
        assertThat(new MemoryPool(Long.MAX_VALUE).getAvailableBytes()).isLessThan(budget.getClientBytes());
        assertThat(ConflictWindow.DEFAULT_CAPACITY_BYTES).isLessThanOrEqualTo(32 * MIB);
    }

    private static WriteLimits createLimits(HeapBudget budget, int memberCount) {
        return new WriteLimits(
                new WriteLimits.Limit("node1", Long.MAX_VALUE),
                new WriteLimits.Limit("node1", Long.MAX_VALUE),
                new WriteLimits.Limit("node1", budget.heapBytes()),
                memberCount,
                null);
    }

    private static boolean isAdmitted(WriteLimits limits, long sizeBytes) {
        try {
            limits.checkWritesetSize(sizeBytes, 1);
            return true;
        } catch (TransactionException _) {
            return false;
        }
    }

    private static long findLargestSize(LongPredicate condition) {
        long sizeBytes = 0;
        for (long stepBytes = 1L << 40; stepBytes > 0; stepBytes /= 2) {
            sizeBytes += condition.test(sizeBytes + stepBytes) ? stepBytes : 0;
        }
        return sizeBytes;
    }
}
