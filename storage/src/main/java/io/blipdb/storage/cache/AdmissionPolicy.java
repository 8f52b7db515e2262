package io.blipdb.storage.cache;

import io.blipdb.storage.index.SearchKey;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Decides which misses load pages. Each index has a deficit: the cost of its loads, in hits, minus the hits on the
 * loaded pages. As it grows, first isolated misses stop loading, and then those near other misses. A sample still
 * loads, and detects when locality returns. Thread-safe; concurrent callers may pass the bounds slightly.
 */
final class AdmissionPolicy {
    /** Later hits on a page do not count, or a few hot pages would cover any number of useless loads. */
    static final int MAX_COUNTED_HITS_PER_PAGE = 24;

    static final int COUNTER_COUNT = 256;

    /** A seek searches every sorted run, whereas a point read is filtered. Each page adds one more hit. */
    private static final int SEEK_COST_HITS = 9;

    private static final int MAX_ISOLATED_DEFICIT_HITS = 8192;
    private static final int MAX_DEFICIT_HITS = 8 * MAX_ISOLATED_DEFICIT_HITS;
    private static final int SAMPLING_INTERVAL = 16;

    /** By the first four bytes of a key, which name an index. */
    private final AtomicIntegerArray deficits = new AtomicIntegerArray(COUNTER_COUNT);

    private final MissHistory missHistory = new MissHistory();

    void recordHit(SearchKey key) {
        if (deficits.get(getCounterIndex(key)) > 0) {
            deficits.decrementAndGet(getCounterIndex(key));
        }
    }

    int admitPages(SearchKey key, int maxPageCount) {
        int maxDeficit = missHistory.recordMiss(key.bytes()) ? MAX_DEFICIT_HITS : MAX_ISOLATED_DEFICIT_HITS;
        if (deficits.get(getCounterIndex(key)) >= maxDeficit) {
            return isSampled() ? 1 : 0;
        }
        deficits.addAndGet(getCounterIndex(key), SEEK_COST_HITS + maxPageCount);
        return maxPageCount;
    }

    static boolean isSampled() {
        return ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL) == 0;
    }

    static int getCounterIndex(SearchKey key) {
        return (int) SearchKey.readFragment(key.bytes(), 0) & (COUNTER_COUNT - 1);
    }
}
