package io.blipdb.server.archive;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The storage of log archives. {@link ArchiveLayout} names its files. {@code toString} returns its location. */
public interface Archive {
    /**
     * What suits the storage.
     *
     * @param syncInterval the time between two syncs, unless there is a backlog
     * @param batchBytes the most log that is read for one sync
     * @param maxFileBytes a file gets no more records once it has this size
     */
    record Limits(Duration syncInterval, int batchBytes, int maxFileBytes) {}

    Limits getLimits();

    /** Throws if an empty listing would not prove that the archive is empty. */
    void checkAvailable() throws IOException;

    boolean hasCluster(long clusterId) throws IOException;

    /** Returns at least the files of the cluster that have {@code extension}, in any order. */
    List<ArchiveFile> listFiles(long clusterId, String extension) throws IOException;

    /** Replaces any file with that {@code name}. */
    RecordWriter createFile(long clusterId, String name) throws IOException;

    /** Moves the cluster's files of all members to another archive, and returns that. */
    Archive abandonHistory(long clusterId) throws IOException;

    /** Returns the results of {@link #abandonHistory}. Some may lack the cluster. */
    List<Archive> listAbandonedArchives(long clusterId) throws IOException;
}
