package io.blipdb.storage.buffer;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.blipdb.storage.Directories;
import io.blipdb.storage.NativeFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The native memory that the write buffers of one store reuse. It is touched only as far as they need it, and unmapped
 * once the pool and its chunks are unreachable. Thread-safe. See {@code journal/native-write-buffers.md}.
 */
final class ChunkPool {
    static final int CHUNK_SHIFT = 20;
    static final int CHUNK_BYTES = 1 << CHUNK_SHIFT;

    private static final NativeFunction MMAP =
            new NativeFunction("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final NativeFunction MUNMAP = new NativeFunction("munmap", JAVA_INT, JAVA_LONG, JAVA_LONG);
    private static final NativeFunction MADVISE =
            new NativeFunction("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final long MAP_FAILED = -1;
    private static final int MADV_HUGEPAGE = 14;

    private final MemorySegment region;
    private final BitSet usedChunks = new BitSet();

    @SuppressWarnings("restricted")
    ChunkPool(int chunkCount) {
        long sizeBytes = (long) chunkCount << CHUNK_SHIFT;
        long address = callFunction(MMAP, 0L, sizeBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
        if (address == MAP_FAILED) {
            throw new OutOfMemoryError("Cannot map " + sizeBytes + " bytes for the write buffers");
        }
        // A kernel without huge pages refuses the advice, which costs only speed.
        var _ = callFunction(MADVISE, address, sizeBytes, MADV_HUGEPAGE);
        region = MemorySegment.ofAddress(address).reinterpret(sizeBytes, Arena.ofAuto(), _ -> {
            var _ = callFunction(MUNMAP, address, sizeBytes);
        });
    }

    /** Returns a chunk with arbitrary contents, which returns to the pool when {@code owner} closes, or null if none is free. */
    @SuppressWarnings("restricted")
    synchronized @Nullable MemorySegment tryAcquireChunk(Arena owner) {
        int index = usedChunks.nextClearBit(0);
        long offset = (long) index << CHUNK_SHIFT;
        if (offset == region.byteSize()) {
            return null;
        }
        // The chunk references its action, and so keeps this pool and its region reachable.
        MemorySegment chunk = region.asSlice(offset, CHUNK_BYTES).reinterpret(owner, _ -> releaseChunk(index));
        usedChunks.set(index);
        return chunk;
    }

    synchronized int getUsedChunkCount() {
        return usedChunks.cardinality();
    }

    private synchronized void releaseChunk(int index) {
        usedChunks.clear(index);
    }

    private static long callFunction(NativeFunction function, Object... arguments) {
        return Directories.executeUnchecked(() -> function.call(arguments));
    }
}
