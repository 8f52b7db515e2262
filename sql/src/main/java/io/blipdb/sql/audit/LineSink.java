package io.blipdb.sql.audit;

import java.io.Closeable;
import java.io.IOException;

/** Where an {@link AuditWriter} puts its lines. One thread uses it. */
interface LineSink extends Closeable {
    /** Appends all of {@code line}, or nothing. */
    void appendLine(byte[] line) throws IOException;

    void syncLines() throws IOException;
}
