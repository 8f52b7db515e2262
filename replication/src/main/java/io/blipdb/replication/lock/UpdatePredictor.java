package io.blipdb.replication.lock;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.blipdb.replication.RowKey;
import java.util.Map;

/**
 * Predicts whether a transaction that reads a contended key or range will change what it has read. Each key and set of
 * columns has a saturating counter, as a branch predictor does. Thread-safe.
 */
public final class UpdatePredictor {
    private static final int MAX_READ_COUNT = 4096;
    private static final int MIN_PREDICTING_SCORE = 2;
    private static final int MAX_SCORE = 8;

    private record Read(RowKey key, long columnMask) {}

    private final Map<Read, Integer> scores = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_READ_COUNT)
            .<Read, Integer>build()
            .asMap();

    public boolean predictsUpdate(byte[] key, long columnMask) {
        return scores.getOrDefault(new Read(ContentionTracker.createTrackedKey(key), columnMask), 0)
                >= MIN_PREDICTING_SCORE;
    }

    public void recordOutcome(byte[] key, long columnMask, boolean updated) {
        scores.compute(
                new Read(ContentionTracker.createTrackedKey(key), columnMask),
                (_, score) -> Math.clamp((score == null ? 0L : score) + (updated ? 1 : -1), 0, MAX_SCORE));
    }
}
