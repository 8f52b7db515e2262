package io.blipdb.server.archive;

import io.blipdb.server.backup.ParallelTasks.Task;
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

    /** Returns the cluster's current history, for writing. Throws unless the storage is available. */
    ArchiveHistory openHistory(long clusterId) throws IOException;

    boolean hasCluster(long clusterId) throws IOException;

    /** Passes at least the files of the cluster that have {@code extension}, in the order of their names. */
    void scanFiles(long clusterId, String extension, Task<ArchiveFile> task) throws IOException;

    /** Returns the results of {@link ArchiveHistory#abandonFiles}. Some may lack the cluster. */
    List<Archive> listAbandonedArchives(long clusterId) throws IOException;
}
