package io.blipdb.binlog.changestream;

import io.blipdb.binlog.changestream.format.EventBuffer;
import io.blipdb.sql.error.SqlException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;

/** Reads the events of one file in order, and verifies their positions and checksums. */
final class EventReader implements Closeable {
    private static final int BUFFER_BYTES = 128 << 10;

    private final LogFile file;
    private final FileChannel channel;
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).limit(0);
    private long offset;

    EventReader(LogFile file, long offset) throws IOException {
        this.file = file;
        this.offset = offset;
        channel = FileChannel.open(file.path()).position(file.getLocalOffset(offset));
    }

    /** Returns the offset of the next event. */
    long getOffset() {
        return offset;
    }

    /** Returns the offset at which the file now ends. */
    long getEndOffset() throws IOException {
        return channel.size() - file.getLocalOffset(0);
    }

    /** Reads an event that ends at or before {@code endOffset}. */
    byte[] readEvent(long endOffset) throws IOException {
        byte[] header = new byte[EventBuffer.HEADER_BYTES];
        readBytes(header, 0);
        ByteBuffer fields = ByteBuffer.wrap(header).order(ByteOrder.LITTLE_ENDIAN);
        int sizeBytes = fields.getInt(EventBuffer.SIZE_OFFSET);
        if (sizeBytes < header.length + EventBuffer.CHECKSUM_BYTES
                || sizeBytes > endOffset - offset
                || fields.getInt(EventBuffer.END_POSITION_OFFSET) != (int) (offset + sizeBytes)) {
            throw createError();
        }
        ByteBuffer event =
                ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN).put(0, header);
        readBytes(event.array(), header.length);
        int checksumOffset = sizeBytes - EventBuffer.CHECKSUM_BYTES;
        if (event.getInt(checksumOffset) != EventBuffer.computeChecksum(event.array(), 0, checksumOffset)) {
            throw createError();
        }
        offset += sizeBytes;
        return event.array();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** The file only grows, so bytes that are read ahead of the published end stay valid. */
    private void readBytes(byte[] target, int startIndex) throws IOException {
        for (int index = startIndex; index < target.length; ) {
            if (!buffer.hasRemaining()) {
                if (channel.read(buffer.clear()) <= 0) {
                    throw createError();
                }
                buffer.flip();
            }
            int byteCount = Math.min(buffer.remaining(), target.length - index);
            buffer.get(target, index, byteCount);
            index += byteCount;
        }
    }

    private SqlException createError() {
        return LocalBinaryLog.createReadError("No event starts at position %d of %s, or this node's copy is damaged"
                .formatted(offset, file.path().getFileName()));
    }
}
