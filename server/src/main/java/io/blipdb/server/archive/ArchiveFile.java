package io.blipdb.server.archive;

import java.io.IOException;

/** A file of an {@link Archive}. {@code toString} returns its location. */
public interface ArchiveFile {
    String getName();

    long readSizeBytes() throws IOException;

    RecordReader openReader() throws IOException;

    /** Returns the freed bytes. */
    long delete() throws IOException;
}
