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

    /** Keeps a chunk below 256 KiB, the limit of ZGC's small pages. */
    private static final int MAX_WORDS_PER_CHUNK = 31 << 10;

    private static final int CHUNK_SELECTOR_BITS = 14;

    private final long[][] chunks;
    private final int wordsPerChunk;

    KeyFilter(long bufferCapacityBytes) {
        int wordCount = (int) (1 + bufferCapacityBytes / BUFFER_BYTES_PER_WORD);
        int chunkCount = Math.ceilDiv(wordCount, MAX_WORDS_PER_CHUNK);
        wordsPerChunk = wordCount / chunkCount;
        chunks = new long[chunkCount][wordsPerChunk];
    }

    void addKey(byte[] key) {
        long hash = SearchKey.hashPrefix(key, key.length);
        getChunk(hash)[getWordIndex(hash)] |= createMask(hash);
    }

    boolean mayContainKey(byte[] key) {
        long hash = SearchKey.hashPrefix(key, key.length);
        return (~getChunk(hash)[getWordIndex(hash)] & createMask(hash)) == 0;
    }

    /** Uses the bits between those of the mask and those of the word index. */
    private long[] getChunk(long hash) {
        return chunks[(((int) hash >>> (Integer.SIZE - CHUNK_SELECTOR_BITS)) * chunks.length) >>> CHUNK_SELECTOR_BITS];
    }

    private int getWordIndex(long hash) {
        return (int) (((hash >>> Integer.SIZE) * wordsPerChunk) >>> Integer.SIZE);
    }

    private static long createMask(long hash) {
        return (1L << hash) | (1L << (hash >>> BIT_INDEX_BITS)) | (1L << (hash >>> (2 * BIT_INDEX_BITS)));
    }
}
