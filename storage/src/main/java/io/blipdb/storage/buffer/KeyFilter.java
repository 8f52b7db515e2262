package io.blipdb.storage.buffer;

import io.blipdb.storage.index.SearchKey;

/**
 * A Bloom filter of the keys of a {@link WriteBuffer}. All bits of a key lie in one word, so a read of an absent key
 * takes one CPU cache miss where the tree takes about four. One thread adds keys, before it publishes their version.
 */
final class KeyFilter {
    /** About 10 bits per key if an entry takes 200 bytes. */
    private static final int BUFFER_BYTES_PER_WORD = 1024;

    private static final int BIT_INDEX_BITS = 6;

    private final long[] words;

    KeyFilter(long bufferCapacityBytes) {
        words = new long[(int) (1 + bufferCapacityBytes / BUFFER_BYTES_PER_WORD)];
    }

    void addKey(byte[] key) {
        long hash = SearchKey.hashPrefix(key, key.length);
        words[getWordIndex(hash)] |= createMask(hash);
    }

    boolean mayContainKey(byte[] key) {
        long hash = SearchKey.hashPrefix(key, key.length);
        return (~words[getWordIndex(hash)] & createMask(hash)) == 0;
    }

    private int getWordIndex(long hash) {
        return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
    }

    private static long createMask(long hash) {
        return (1L << hash) | (1L << (hash >>> BIT_INDEX_BITS)) | (1L << (hash >>> (2 * BIT_INDEX_BITS)));
    }
}
