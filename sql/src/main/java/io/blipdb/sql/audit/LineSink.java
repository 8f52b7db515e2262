package io.blipdb.sql.audit;

import java.io.Closeable;
import java.io.IOException;

/** Where the audit log puts the lines of one category. One thread uses it. */
public interface LineSink extends Closeable {
    /** Appends all of {@code line}, or nothing. */
    void appendLine(byte[] line) throws IOException;

    void syncLines() throws IOException;
}
