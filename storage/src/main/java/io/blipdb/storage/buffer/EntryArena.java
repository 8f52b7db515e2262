package io.blipdb.storage.buffer;

import io.blipdb.storage.Mutation;
import org.jspecify.annotations.Nullable;

/**
 * Stores entries consecutively in chunks of native memory. Addresses increase, so an
 * address is also a version. One thread appends; others may read any entry whose address was safely published.
 */
final class EntryArena {
    /** Precedes every address. */
    static final long NO_ADDRESS = -1;

    private static final int OFFSET_BITS = ChunkPool.CHUNK_SHIFT;

    /** Keys are compared in whole words, which may extend beyond the last entry of a chunk. */
    private static final int PADDING_BYTES = Long.BYTES;

    private static final int CHUNK_BYTES = ChunkPool.CHUNK_BYTES - PADDING_BYTES;

    private final ChunkTable chunks;
    private final @Nullable SpillFile spillFile;
    private long endAddress;
    private long sizeBytes;
    private long spilledBytes;
    private int freeBytes;

    /** Without a {@code spillFile}, all values stay in memory. */
    EntryArena(BufferMemory memory, @Nullable SpillFile spillFile) {
        this.chunks = new ChunkTable(memory);
        this.spillFile = spillFile;
    }

    static boolean isSameChunk(long firstAddress, long secondAddress) {
        return firstAddress >>> OFFSET_BITS == secondAddress >>> OFFSET_BITS;
    }

    /** Returns a bound above the address of every existing entry, and at or below that of every future one. */
    long getEndAddress() {
        return endAddress;
    }

    /** Includes the spilled values. */
    long getSizeBytes() {
        return sizeBytes - freeBytes + spilledBytes;
    }

    Entry getEntry(long address) {
        return new Entry(
                chunks.getChunk((int) (address >>> OFFSET_BITS)), (int) address & ((1 << OFFSET_BITS) - 1), spillFile);
    }

    /** Like {@link Entry#prefetchKey}, for the threads that {@link ChunkTable#readOwnWord} allows. */
    int prefetchOwnKey(long address) {
        int index = (int) (address >>> OFFSET_BITS);
        return (int) (chunks.readOwnWord(index, (int) address)
                + chunks.readOwnWord(index, (int) address + Entry.SHORT_ENTRY_BYTES - 1));
    }

    /** Appends the entry of {@code mutation}, a point mutation, and returns its address. */
    long addEntry(Mutation mutation, long previousAddress) {
        if (spillFile != null && mutation instanceof Mutation.Put put && spillFile.acceptsValue(put, sizeBytes)) {
            long address = allocateEntry(Entry.computeSpilledSizeBytes(put));
            getEntry(address).writeSpilledPut(put, previousAddress);
            spilledBytes += put.length();
            return address;
        }
        long address = allocateEntry(Entry.computeSizeBytes(mutation));
        getEntry(address).writeMutation(mutation, previousAddress);
        return address;
    }

    /** Returns the address of {@code entryBytes} unused bytes. An oversized entry gets a chunk of its own. */
    long allocateEntry(int entryBytes) {
        if (entryBytes > freeBytes) {
            endAddress = (long) chunks.getChunkCount() << OFFSET_BITS;
            freeBytes = Math.max(entryBytes, CHUNK_BYTES);
            chunks.addChunk(freeBytes + PADDING_BYTES);
            sizeBytes += freeBytes;
        }
        freeBytes -= entryBytes;
        long address = endAddress;
        endAddress += Math.min(entryBytes, CHUNK_BYTES);
        return address;
    }
}
