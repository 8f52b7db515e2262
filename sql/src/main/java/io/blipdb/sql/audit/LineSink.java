package io.blipdb.sql.audit;

import java.io.Closeable;
import java.io.IOException;

/** Where the audit log puts the lines of one category. One thread uses it. */
public interface LineSink extends Closeable {
    /** Precedes the other calls. Sets disk space aside for the lines that arrive while the disk is full. */
    default void reserveSpace() {}

    /** Appends all of {@code line}, or nothing. */
    void appendLine(byte[] line) throws IOException;

    void syncLines() throws IOException;
}
