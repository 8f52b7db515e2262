package io.blipdb.storage.cache;

import io.blipdb.storage.index.SearchKey;

/**
 * The recent misses, by neighborhood: the keys that differ only in their last byte. Threads share it without
 * synchronization, because a lost update affects only which pages are loaded.
 */
final class MissHistory {
    private static final int SLOT_COUNT = 4096;

    /** A statement that runs again on a worker, or a transaction that reads a row and updates it, stays below this. */
    private static final int SAME_KEY_MISS_COUNT = 6;

    private record Miss(long prefixHash, byte lastByte, int missCount) {}

    private final Miss[] misses = new Miss[SLOT_COUNT];

    /** Returns whether a neighbor of {@code key} has missed recently, or the key itself has missed many times. */
    boolean recordMiss(byte[] key) {
        int prefixLength = Math.max(0, key.length - 1);
        byte lastByte = key.length == 0 ? 0 : key[prefixLength];
        long hash = SearchKey.hashPrefix(key, prefixLength);
        int slot = (int) hash & (SLOT_COUNT - 1);
        Miss previous = misses[slot];
        int missCount = 1;
        if (previous != null && previous.prefixHash() == hash) {
            missCount = previous.lastByte() == lastByte
                    ? Math.min(previous.missCount() + 1, SAME_KEY_MISS_COUNT)
                    : SAME_KEY_MISS_COUNT;
        }
        misses[slot] = new Miss(hash, lastByte, missCount);
        return missCount == SAME_KEY_MISS_COUNT;
    }
}
