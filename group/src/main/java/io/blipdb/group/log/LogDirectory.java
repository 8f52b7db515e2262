package io.blipdb.group.log;

import java.io.IOException;
import java.util.List;

/** The file system under a log. The simulator substitutes one that drops and tears unsynced writes. */
public interface LogDirectory {
    /** Returns the names of all files, sorted. */
    List<String> listFiles() throws IOException;

    /** Opens the file, creating it if absent. A new file may vanish in a crash until {@link #sync} returns. */
    LogFile openFile(String name) throws IOException;

    /** Deletes the file if it exists. */
    void deleteFile(String name) throws IOException;

    /** Makes the creation and deletion of files durable. */
    void sync() throws IOException;

    /** Returns a value that survives restarts and writes, but differs for a copy of the file. */
    long getFileIdentity(String name) throws IOException;
}
