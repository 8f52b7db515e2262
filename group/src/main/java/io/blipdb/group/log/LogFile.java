package io.blipdb.group.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link LogDirectory}. A crash may keep any part of the bytes written since the last sync. */
public interface LogFile extends Closeable {
    long getSizeBytes() throws IOException;

    /** Reads from {@code offset} until {@code target} is full or the file ends. */
    void read(long offset, ByteBuffer target) throws IOException;

    /** Writes all of {@code source} at {@code offset}, extending the file if needed. */
    void write(long offset, ByteBuffer source) throws IOException;

    /** Makes the content and size durable. */
    void sync() throws IOException;
}
