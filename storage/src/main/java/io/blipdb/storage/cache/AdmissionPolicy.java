package io.blipdb.storage.cache;

import io.blipdb.storage.index.SearchKey;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Decides which misses load a page. It counts the loads that no reuse of a page has matched yet, so a workload without
 * locality soon stops loading, except for a sample that detects when locality returns. Keys are counted separately by
 * their first four bytes, which name an index. Thread-safe; concurrent callers may pass the bounds slightly.
 */
final class AdmissionPolicy {
    private static final int MAX_UNMATCHED_LOAD_COUNT = 16_384;
    private static final int SAMPLING_INTERVAL = 16;
    private static final int COUNTER_COUNT = 256;

    private final AtomicIntegerArray unmatchedLoadCounts = new AtomicIntegerArray(COUNTER_COUNT);

    void recordReuse(SearchKey key) {
        if (unmatchedLoadCounts.get(getCounterIndex(key)) > 0) {
            unmatchedLoadCounts.decrementAndGet(getCounterIndex(key));
        }
    }

    int admitPages(SearchKey key, int maxPageCount) {
        if (unmatchedLoadCounts.get(getCounterIndex(key)) >= MAX_UNMATCHED_LOAD_COUNT) {
            return isSampled() ? 1 : 0;
        }
        unmatchedLoadCounts.addAndGet(getCounterIndex(key), maxPageCount);
        return maxPageCount;
    }

    static boolean isSampled() {
        return ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL) == 0;
    }

    private static int getCounterIndex(SearchKey key) {
        return (int) (key.high() >>> Integer.SIZE) & (COUNTER_COUNT - 1);
    }
}
