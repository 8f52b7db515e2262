package io.blipdb.sql.executor.spill;

import io.blipdb.sql.type.codec.TaggedValues;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** An append-only temporary file of rows, each preceded by its length. */
public final class SpillFile implements AutoCloseable {
    public static final int READ_BUFFER_BYTES = 16 * 1024;
    private static final int WRITE_BUFFER_BYTES = 256 * 1024;

    private final SpillDirectory directory;
    private final FileChannel channel;
    private final DataOutputStream output;
    private long sizeBytes;
    private long reservedBytes;

    SpillFile(SpillDirectory directory, FileChannel channel) {
        this.directory = directory;
        this.channel = channel;
        output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel), WRITE_BUFFER_BYTES));
    }

    public boolean isOpen() {
        return channel.isOpen();
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    public void appendRow(@Nullable Object[] row) {
        byte[] encoded = TaggedValues.encodeValues(row);
        sizeBytes += Integer.BYTES + encoded.length;
        while (reservedBytes < sizeBytes) {
            reservedBytes += WRITE_BUFFER_BYTES;
            directory.reserveSpace(WRITE_BUFFER_BYTES);
        }
        try {
            output.writeInt(encoded.length);
            output.write(encoded);
        } catch (IOException failure) {
            throw SpillDirectory.createError(failure);
        }
    }

    /** Returns the rows between two earlier results of {@link #getSizeBytes()}. */
    public Iterator<@Nullable Object[]> readRows(long startOffset, long endOffset) {
        return new RowReader(startOffset, endOffset);
    }

    @Override
    public void close() {
        directory.releaseSpace(reservedBytes);
        reservedBytes = 0;
        try {
            channel.close();
        } catch (IOException failure) {
            throw SpillDirectory.createError(failure);
        }
    }

    private final class RowReader implements Iterator<@Nullable Object[]> {
        private final long endOffset;
        private long offset;
        private ByteBuffer buffer = ByteBuffer.allocate(0);

        RowReader(long startOffset, long endOffset) {
            this.offset = startOffset;
            this.endOffset = endOffset;
        }

        @Override
        public boolean hasNext() {
            return offset < endOffset || buffer.hasRemaining();
        }

        @Override
        public @Nullable Object[] next() {
            return TaggedValues.decodeValues(
                    requireBytes(requireBytes(Integer.BYTES).getInt()));
        }

        private ByteBuffer requireBytes(int byteCount) {
            if (buffer.remaining() >= byteCount) {
                return buffer;
            }
            long availableBytes = buffer.remaining() + endOffset - offset;
            buffer = ByteBuffer.allocate((int) Math.min(availableBytes, Math.max(byteCount, READ_BUFFER_BYTES)))
                    .put(buffer);
            try {
                output.flush();
                while (buffer.hasRemaining()) {
                    int readCount = channel.read(buffer, offset);
                    if (readCount < 0) {
                        throw new EOFException("offset " + offset);
                    }
                    offset += readCount;
                }
            } catch (IOException failure) {
                throw SpillDirectory.createError(failure);
            }
            return buffer.flip();
        }
    }
}
