package io.blipdb.storage.rocks;

/**
 * Predicts for each index whether a cache-only scan will miss the block cache. Such a scan searches every sorted run
 * before it fails, and a worker thread then repeats that. Threads share it without synchronization, because a lost
 * update affects only where a scan runs.
 */
final class SeekPredictor {
    private static final int SLOT_COUNT = 256;

    /** A wasted seek costs about twice as much as a needless move to a worker thread. */
    private static final int MISS_SCORE = 2;

    private static final int MAX_SCORE = 64;
    private static final int SKIPS_PER_PROBE = 15;

    private final int[] scores = new int[SLOT_COUNT];
    private final int[] remainingSkipCounts = new int[SLOT_COUNT];

    /** Returns whether to try a scan from {@code key}. It counts as a success unless {@link #recordMiss} follows. */
    boolean tryStartScan(byte[] key) {
        int slot = getSlot(key);
        if (remainingSkipCounts[slot] > 0) {
            remainingSkipCounts[slot]--;
            return false;
        }
        if (scores[slot] > 0) {
            scores[slot]--;
        }
        return true;
    }

    void recordMiss(byte[] key) {
        int slot = getSlot(key);
        scores[slot] = Math.min(MAX_SCORE, scores[slot] + 1 + MISS_SCORE);
        if (scores[slot] == MAX_SCORE) {
            remainingSkipCounts[slot] = SKIPS_PER_PROBE;
        }
    }

    /** The first four bytes of a key name its index. */
    private static int getSlot(byte[] key) {
        return key.length < Integer.BYTES ? 0 : Byte.toUnsignedInt(key[Integer.BYTES - 1]);
    }
}
