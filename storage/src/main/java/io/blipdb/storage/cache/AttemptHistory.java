package io.blipdb.storage.cache;

import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.index.SearchKey;

/**
 * The recent outcomes of one kind of cache-only read outside the pages, by index. A read of cold data searches every
 * sorted run before it fails, and a worker then repeats all of that. Threads share it without synchronization, because
 * a lost update affects only which thread runs a read.
 */
final class AttemptHistory {
    /** A success saves a worker's execution, which costs about as much as this many failures. */
    private static final int SUCCESS_CREDIT = 2;

    private static final int MAX_DEFICIT = 16;

    /** The failures that the successes have not paid for. */
    private final int[] deficits = new int[AdmissionPolicy.COUNTER_COUNT];

    /** Counts an attempt as failed until {@link #recordSuccess}, and fails it at once if it is unlikely to pay. */
    void beginAttempt(SearchKey key) {
        int index = AdmissionPolicy.getCounterIndex(key);
        int deficit = deficits[index];
        if (deficit >= MAX_DEFICIT / 2 && !AdmissionPolicy.isSampled()) {
            throw new CacheMissException();
        }
        deficits[index] = Math.min(deficit + 1, MAX_DEFICIT);
    }

    void recordSuccess(SearchKey key) {
        int index = AdmissionPolicy.getCounterIndex(key);
        deficits[index] = Math.max(0, deficits[index] - 1 - SUCCESS_CREDIT);
    }
}
