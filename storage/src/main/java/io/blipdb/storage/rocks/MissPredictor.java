package io.blipdb.storage.rocks;

import io.blipdb.storage.CacheMissException;

/**
 * Predicts for each index whether a cache-only read will miss the block cache. Such a read searches every sorted run
 * before it fails, and a worker thread then repeats that. Threads share it without synchronization, because a lost
 * update affects only where a read runs.
 */
final class MissPredictor {
    private static final int SLOT_COUNT = 256;
    private static final int MAX_SCORE = 64;
    private static final int SKIPS_PER_PROBE = 15;

    private final int missWeight;
    private final int[] scores = new int[SLOT_COUNT];
    private final int[] remainingSkipCounts = new int[SLOT_COUNT];

    /** {@code missWeight} is the cost of a failed read, in units of a needless move to a worker thread. */
    MissPredictor(int missWeight) {
        this.missWeight = missWeight;
    }

    /** Throws if a read at {@code key} is not worth trying. It counts as a hit unless {@link #recordMiss} follows. */
    void startRead(byte[] key) {
        int slot = getSlot(key);
        if (remainingSkipCounts[slot] > 0) {
            remainingSkipCounts[slot]--;
            throw new CacheMissException();
        }
        if (scores[slot] > 0) {
            scores[slot]--;
        }
    }

    void recordMiss(byte[] key) {
        int slot = getSlot(key);
        scores[slot] = Math.min(MAX_SCORE, scores[slot] + 1 + missWeight);
        if (scores[slot] == MAX_SCORE) {
            remainingSkipCounts[slot] = SKIPS_PER_PROBE;
        }
    }

    /** The first four bytes of a key name its index. */
    private static int getSlot(byte[] key) {
        return key.length < Integer.BYTES ? 0 : Byte.toUnsignedInt(key[Integer.BYTES - 1]);
    }
}
