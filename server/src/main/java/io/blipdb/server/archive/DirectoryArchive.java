package io.blipdb.server.archive;

import io.blipdb.server.backup.ParallelTasks.Task;
import io.blipdb.storage.Directories;
import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** An archive in {@code directory}, with a subdirectory for each cluster id. */
public record DirectoryArchive(Path directory) implements Archive {
    private record LocalFile(Path path) implements ArchiveFile {
        @Override
        public String getName() {
            return path.getFileName().toString();
        }

        @Override
        public long readSizeBytes() throws IOException {
            return Files.size(path);
        }

        @Override
        public RecordReader openReader() throws IOException {
            long sizeBytes = Files.size(path);
            return new RecordReader(Files.newInputStream(path), sizeBytes);
        }

        @Override
        public long delete() throws IOException {
            long sizeBytes = Files.size(path);
            Files.delete(path);
            return sizeBytes;
        }

        @Override
        public String toString() {
            return path.toString();
        }
    }

    private record LocalHistory(long clusterId, DirectoryArchive abandonedArchive, FileIdentity identity)
            implements ArchiveHistory {
        @Override
        public void checkCurrent() throws IOException {
            identity.checkUnchanged();
        }

        @Override
        public RecordWriter createFile(String name) throws IOException {
            checkCurrent();
            RecordWriter writer = FileRecordWriter.createFile(identity.path().resolve(name));
            try {
                checkCurrent();
                return writer;
            } catch (IOException failure) {
                writer.close();
                throw failure;
            }
        }

        /** All processes that opened this history have the same target, and only the first rename to it succeeds. */
        @Override
        public Archive abandonFiles() throws IOException {
            checkCurrent();
            DurableFiles.createPrivateDirectory(abandonedArchive.directory());
            DurableFiles.movePath(identity.path(), abandonedArchive.resolveCluster(clusterId));
            return abandonedArchive;
        }
    }

    @Override
    public Limits getLimits() {
        return new Limits(Duration.ZERO, 4 << 20, 256 << 20);
    }

    /** The directory may be a volume that is not mounted, so it is never created. */
    @Override
    public ArchiveHistory openHistory(long clusterId) throws IOException {
        if (!Files.isDirectory(directory)) {
            throw new IOException("archive_dir " + directory + " is not a directory");
        }
        // This precedes the read of the identity, so it cannot be the target of a later history.
        DirectoryArchive abandonedArchive = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> new DirectoryArchive(directory.resolve(ArchiveLayout.ABANDONED_PREFIX + number)))
                .filter(candidate -> !candidate.hasCluster(clusterId))
                .findFirst()
                .orElseThrow();
        DurableFiles.createPrivateDirectory(resolveCluster(clusterId));
        // Another member may have created it, and failed before its sync.
        Directories.syncPath(directory);
        return new LocalHistory(clusterId, abandonedArchive, FileIdentity.readIdentity(resolveCluster(clusterId)));
    }

    @Override
    public boolean hasCluster(long clusterId) {
        return Files.isDirectory(resolveCluster(clusterId));
    }

    @Override
    public void scanFiles(long clusterId, String extension, Task<ArchiveFile> task) throws IOException {
        if (hasCluster(clusterId)) {
            for (Path path : Directories.listEntries(resolveCluster(clusterId))) {
                task.processItem(new LocalFile(path));
            }
        }
    }

    @Override
    public List<Archive> listAbandonedArchives(long clusterId) {
        return Directories.listEntries(directory).stream()
                .filter(entry -> entry.getFileName().toString().startsWith(ArchiveLayout.ABANDONED_PREFIX))
                .<Archive>map(DirectoryArchive::new)
                .toList();
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    private Path resolveCluster(long clusterId) {
        return directory.resolve(ArchiveLayout.formatClusterId(clusterId));
    }
}
