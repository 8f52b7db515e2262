package io.blipdb.storage.cache;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides which misses load a page. A load costs one credit and the reuse of a page earns one, so a workload without
 * locality soon stops paying for loads, except for a sample that detects when locality returns. Thread-safe; concurrent
 * callers may pass the bounds by one each.
 */
final class AdmissionPolicy {
    private static final int MAX_CREDIT_COUNT = 16_384;
    private static final int SAMPLING_INTERVAL = 16;

    private final AtomicInteger creditCount = new AtomicInteger(MAX_CREDIT_COUNT);

    void recordReuse() {
        if (creditCount.get() < MAX_CREDIT_COUNT) {
            creditCount.incrementAndGet();
        }
    }

    boolean admitScanMiss() {
        if (creditCount.get() <= 0) {
            return isSampled();
        }
        creditCount.decrementAndGet();
        return true;
    }

    /** A load costs about as much as ten point reads, but only twice as much as a short scan. */
    boolean admitPointMiss() {
        return isSampled() && admitScanMiss();
    }

    private static boolean isSampled() {
        return ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL) == 0;
    }
}
