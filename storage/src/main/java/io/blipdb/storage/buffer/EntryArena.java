package io.blipdb.storage.buffer;

import java.util.Arrays;

/**
 * Stores entries consecutively in large arrays, which the garbage collector need not trace. Addresses increase, so an
 * address is also a version. One thread appends; others may read any entry whose address was safely published.
 */
final class EntryArena {
    /** Precedes every address. */
    static final long NO_ADDRESS = -1;

    private static final int OFFSET_BITS = 18;

    /**
     * ZGC puts objects above 256 KiB in pages of 32 MiB, one for each age. Those stay mostly empty, so every collection
     * would copy them again (journal/tail-latency.md).
     */
    private static final int CHUNK_BYTES = 255 << 10;

    private volatile byte[][] chunks = new byte[16][];
    private int chunkCount;
    private long endAddress;
    private long sizeBytes;
    private int freeBytes;

    static boolean isSameChunk(long firstAddress, long secondAddress) {
        return firstAddress >>> OFFSET_BITS == secondAddress >>> OFFSET_BITS;
    }

    /** Returns a bound above the address of every existing entry, and at or below that of every future one. */
    long getEndAddress() {
        return endAddress;
    }

    long getSizeBytes() {
        return sizeBytes - freeBytes;
    }

    Entry getEntry(long address) {
        return new Entry(chunks[(int) (address >>> OFFSET_BITS)], (int) address & ((1 << OFFSET_BITS) - 1));
    }

    /** Returns the address of {@code entryBytes} unused bytes. An oversized entry gets a chunk of its own. */
    long allocateEntry(int entryBytes) {
        if (entryBytes > freeBytes) {
            endAddress = (long) chunkCount << OFFSET_BITS;
            freeBytes = Math.max(entryBytes, CHUNK_BYTES);
            addChunk(freeBytes);
        }
        freeBytes -= entryBytes;
        long address = endAddress;
        endAddress += Math.min(entryBytes, CHUNK_BYTES);
        return address;
    }

    private void addChunk(int chunkBytes) {
        byte[][] table = chunkCount < chunks.length ? chunks : Arrays.copyOf(chunks, 2 * chunkCount);
        table[chunkCount++] = new byte[chunkBytes];
        chunks = table;
        sizeBytes += chunkBytes;
    }
}
