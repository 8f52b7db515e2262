package io.blipdb.group.transport.repair;

import io.netty.buffer.ByteBuf;

/** A ring buffer with the newest bytes that were written to a connection. */
final class SendHistory {
    /** Above the backlog at which a connection stops being writable. */
    private static final int CAPACITY_BYTES = 1536 << 10;

    private final byte[] ring = new byte[CAPACITY_BYTES];
    private final long initialOffset;
    private long endOffset;

    SendHistory(long initialOffset) {
        this.initialOffset = initialOffset;
        this.endOffset = initialOffset;
    }

    long getStartOffset() {
        return Math.max(initialOffset, endOffset - CAPACITY_BYTES);
    }

    long getEndOffset() {
        return endOffset;
    }

    void appendBytes(ByteBuf bytes) {
        for (int index = bytes.readerIndex(); index < bytes.writerIndex(); ) {
            int ringIndex = (int) (endOffset % CAPACITY_BYTES);
            int length = Math.min(bytes.writerIndex() - index, CAPACITY_BYTES - ringIndex);
            bytes.getBytes(index, ring, ringIndex, length);
            index += length;
            endOffset += length;
        }
    }

    byte[] copyBytes(long offset, int length) {
        byte[] copy = new byte[length];
        int ringIndex = (int) (offset % CAPACITY_BYTES);
        int firstLength = Math.min(length, CAPACITY_BYTES - ringIndex);
        System.arraycopy(ring, ringIndex, copy, 0, firstLength);
        System.arraycopy(ring, 0, copy, firstLength, length - firstLength);
        return copy;
    }
}
