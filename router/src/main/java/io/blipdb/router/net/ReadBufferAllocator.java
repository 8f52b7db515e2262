package io.blipdb.router.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Gives all reads of an event loop the same buffer, which stays in the processor's cache. A connection that keeps it,
 * because its input is incomplete or pipelined, becomes its owner, and the loop takes another from the pool.
 */
final class ReadBufferAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    /** A read that fills its buffer costs a second system call, so this exceeds usual requests. */
    private static final int BUFFER_BYTES = 8 * 1024;

    private static final int MAX_READS_PER_POLL = 32;

    private static final FastThreadLocal<ByteBuf> BUFFERS = new FastThreadLocal<>() {
        @Override
        protected void onRemoval(ByteBuf buffer) {
            buffer.release();
        }
    };

    ReadBufferAllocator() {
        super(MAX_READS_PER_POLL);
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public int guess() {
                return BUFFER_BYTES;
            }

            @Override
            public ByteBuf allocate(ByteBufAllocator allocator) {
                ByteBuf buffer = BUFFERS.getIfExists();
                if (buffer == null || buffer.refCnt() > 1) {
                    BUFFERS.remove();
                    buffer = allocator.ioBuffer(BUFFER_BYTES, BUFFER_BYTES);
                    BUFFERS.set(buffer);
                }
                return buffer.clear().retain();
            }
        };
    }
}
