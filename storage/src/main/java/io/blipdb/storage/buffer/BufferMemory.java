package io.blipdb.storage.buffer;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * The native memory of one write buffer. Readers take no reference to it. Once it is closed, the JVM fails their next
 * access with {@link IllegalStateException}, so none can see the next user's data.
 */
final class BufferMemory implements AutoCloseable {
    private static final int CACHE_LINE_BYTES = 64;

    private final Arena arena = Arena.ofShared();
    private final ChunkPool pool;

    BufferMemory(ChunkPool pool) {
        this.pool = pool;
    }

    /** Returns at least {@code minSizeBytes} with arbitrary contents. Only a large transaction exhausts the pool. */
    MemorySegment allocateChunk(int minSizeBytes) {
        MemorySegment pooled = minSizeBytes <= ChunkPool.CHUNK_BYTES ? pool.tryAcquireChunk(arena) : null;
        return pooled != null
                ? pooled
                : arena.allocate(Math.max(minSizeBytes, ChunkPool.CHUNK_BYTES), CACHE_LINE_BYTES);
    }

    @Override
    public void close() {
        arena.close();
    }
}
