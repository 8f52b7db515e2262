package io.blipdb.storage.buffer;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing list of chunks of one {@link BufferMemory}. One thread adds them, and any may get one. */
final class ChunkTable {
    @SuppressWarnings("restricted")
    private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final ValueLayout.OfLong WORD = JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final BufferMemory memory;
    private volatile ByteBuffer[] chunks = {};
    private long[] addresses = {};

    ChunkTable(BufferMemory memory) {
        this.memory = memory;
    }

    int getChunkCount() {
        return addresses.length;
    }

    /** Under the launcher's options, a copy between a segment and an array calls into the JVM, so chunks are buffers. */
    ByteBuffer getChunk(int index) {
        return chunks[index];
    }

    void addChunk(int minSizeBytes) {
        MemorySegment chunk = memory.allocateChunk(minSizeBytes);
        int index = addresses.length;
        addresses = Arrays.copyOf(addresses, index + 1);
        addresses[index] = chunk.address();
        ByteBuffer[] extended = Arrays.copyOf(chunks, index + 1);
        extended[index] = chunk.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        chunks = extended;
    }

    /**
     * Reads the aligned word at {@code offset}, within the first {@link ChunkPool#CHUNK_BYTES} of a chunk. Without the check of its arena, more cache
     * misses overlap. Only the buffer's writer and its drain may call it, because they end before it closes.
     */
    long readOwnWord(int index, int offset) {
        return ADDRESS_SPACE.get(WORD, addresses[index] + (offset & (ChunkPool.CHUNK_BYTES - Long.BYTES)));
    }
}
