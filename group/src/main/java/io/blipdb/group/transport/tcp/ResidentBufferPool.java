package io.blipdb.group.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;

/**
 * The buffers of the protocol's connections, from memory that stays resident. Netty's default allocator grows at each
 * burst, and the page faults stall the event loop for longer than a link's timeout. See journal/failure-detection.md.
 */
final class ResidentBufferPool {
    private static final int PAGE_BYTES = 8 << 10;

    /** Gives chunks of 32 MiB, one of which holds the windows of all origins and of a catch-up. */
    private static final int CHUNK_ORDER = 12;

    /** Never released, because the pool frees a chunk that is entirely unused. */
    private static final ByteBuf RETAINED_BUFFER = createAllocator().directBuffer(1);

    private ResidentBufferPool() {}

    static ByteBufAllocator getAllocator() {
        return RETAINED_BUFFER.alloc();
    }

    private static ByteBufAllocator createAllocator() {
        return new PooledByteBufAllocator(
                /* preferDirect= */ true,
                /* nHeapArena= */ 0,
                /* nDirectArena= */ 1,
                PAGE_BYTES,
                CHUNK_ORDER,
                PooledByteBufAllocator.defaultSmallCacheSize(),
                PooledByteBufAllocator.defaultNormalCacheSize(),
                /* useCacheForAllThreads= */ false);
    }
}
