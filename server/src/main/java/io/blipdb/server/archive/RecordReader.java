package io.blipdb.server.archive;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the valid prefix of a file of {@link RecordWriter}. */
public final class RecordReader implements Closeable {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final DataInputStream input;
    private long remainingBytes;

    RecordReader(InputStream content, long sizeBytes) {
        remainingBytes = sizeBytes;
        input = new DataInputStream(new BufferedInputStream(content, 1 << 16));
    }

    /** Returns null at the end of the file or at an invalid record, and must not be called again afterwards. */
    @Nullable
    ByteBuffer readRecord() throws IOException {
        if (remainingBytes < HEADER_BYTES) {
            return null;
        }
        int length = input.readInt();
        int checksum = input.readInt();
        if (length <= 0 || length > remainingBytes - HEADER_BYTES) {
            return null;
        }
        byte[] record = input.readNBytes(length);
        if (RecordWriter.computeChecksum(record) != checksum) {
            return null;
        }
        remainingBytes -= HEADER_BYTES + length;
        return ByteBuffer.wrap(record);
    }

    /** Returns whether bytes follow the last valid record that was read. */
    boolean hasRemainingBytes() {
        return remainingBytes > 0;
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
