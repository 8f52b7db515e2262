package io.blipdb.storage.cache;

import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.index.SearchKey;

/**
 * The recent outcomes of cache-only seeks outside the pages, by index. A seek needs a block of every sorted run, so it
 * seldom succeeds on cold data, and its failure costs an event loop as much as ten point reads. Threads share it
 * without synchronization, because a lost update affects only which thread runs a scan.
 */
final class SeekHistory {
    private static final int MAX_FAILURE_COUNT = 8;

    /** The failures since the last success. */
    private final int[] failureCounts = new int[AdmissionPolicy.COUNTER_COUNT];

    /** Counts a seek as failed until {@link #recordSuccess}, and fails it at once if it is unlikely to succeed. */
    void beginSeek(SearchKey key) {
        int index = AdmissionPolicy.getCounterIndex(key);
        if (failureCounts[index] < MAX_FAILURE_COUNT) {
            failureCounts[index]++;
        } else if (!AdmissionPolicy.isSampled()) {
            throw new CacheMissException();
        }
    }

    void recordSuccess(SearchKey key) {
        failureCounts[AdmissionPolicy.getCounterIndex(key)] = 0;
    }
}
