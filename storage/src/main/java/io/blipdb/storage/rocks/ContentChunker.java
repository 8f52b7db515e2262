package io.blipdb.storage.rocks;

import java.util.Random;

/** Content-defined chunking with a gear hash: bytes that move within an array keep their chunk boundaries. */
final class ContentChunker {
    private static final int MIN_CHUNK_BYTES = 2 << 10;

    /** Chunks are small, because RocksDB aborts a compaction that lacks space only every 1,024 values. */
    private static final int MAX_CHUNK_BYTES = 8 << 10;

    /** On average, a boundary follows 1 KiB after {@link #MIN_CHUNK_BYTES}. */
    private static final long BOUNDARY_MASK = -1L << (Long.SIZE - 10);

    private static final long[] BYTE_HASHES = new Random(0).longs(256).toArray();

    private ContentChunker() {}

    /** Returns the length of the chunk of {@code bytes} that starts at {@code offset}. */
    static int findChunkLength(byte[] bytes, int offset) {
        int maxLength = Math.min(MAX_CHUNK_BYTES, bytes.length - offset);
        long hash = 0;
        for (int length = MIN_CHUNK_BYTES; length < maxLength; length++) {
            hash = (hash << 1) + BYTE_HASHES[bytes[offset + length] & 0xFF];
            if ((hash & BOUNDARY_MASK) == 0) {
                return length;
            }
        }
        return maxLength;
    }
}
