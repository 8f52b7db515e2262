package io.blipdb.server.archive;

import java.io.IOException;

/**
 * The files that an {@link Archive} held for one cluster when this was opened. Other files take their location when a
 * volume is mounted, when they are deleted, or when any process abandons them. From then on every write, and every sync
 * of an open file, throws {@link ArchiveChangedException}. Thread-safe.
 */
public interface ArchiveHistory {
    /** Throws {@link ArchiveChangedException} if the archive now has other files for the cluster. */
    void checkCurrent() throws IOException;

    /** A file with that {@code name} may exist. Its records must be a prefix of the new ones, or the reverse. */
    RecordWriter createFile(String name) throws IOException;

    /** Moves the files of all members to another archive, and returns that. It never moves a later history. */
    Archive abandonFiles() throws IOException;
}
