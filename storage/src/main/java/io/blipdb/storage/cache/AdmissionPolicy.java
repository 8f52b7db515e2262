package io.blipdb.storage.cache;

import io.blipdb.storage.index.SearchKey;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Decides which misses load a page. It counts the loads that no reuse of a page has matched yet, so a workload without
 * locality soon stops loading, except for a sample that detects when locality returns. Keys are counted separately by
 * their first four bytes, which name an index. Thread-safe; concurrent callers may pass the bounds by one each.
 */
final class AdmissionPolicy {
    private static final int MAX_UNMATCHED_LOAD_COUNT = 4096;
    private static final int SAMPLING_INTERVAL = 16;
    private static final int COUNTER_COUNT = 256;

    private final AtomicIntegerArray unmatchedLoadCounts = new AtomicIntegerArray(COUNTER_COUNT);

    void recordReuse(SearchKey key) {
        if (unmatchedLoadCounts.get(getCounterIndex(key)) > 0) {
            unmatchedLoadCounts.decrementAndGet(getCounterIndex(key));
        }
    }

    boolean admitScanMiss(SearchKey key) {
        if (unmatchedLoadCounts.get(getCounterIndex(key)) >= MAX_UNMATCHED_LOAD_COUNT) {
            return isSampled();
        }
        unmatchedLoadCounts.incrementAndGet(getCounterIndex(key));
        return true;
    }

    /** A load costs about as much as ten point reads, but only twice as much as a short scan. */
    boolean admitPointMiss(SearchKey key) {
        return isSampled() && admitScanMiss(key);
    }

    private static int getCounterIndex(SearchKey key) {
        return (int) (key.high() >>> Integer.SIZE) & (COUNTER_COUNT - 1);
    }

    private static boolean isSampled() {
        return ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL) == 0;
    }
}
