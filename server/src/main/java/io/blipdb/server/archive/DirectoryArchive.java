package io.blipdb.server.archive;

import io.blipdb.storage.Directories;
import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** An archive in {@code directory}, with a subdirectory for each cluster id. */
public record DirectoryArchive(Path directory) implements Archive {
    private record LocalFile(Path path) implements ArchiveFile {
        @Override
        public String getName() {
            return path.getFileName().toString();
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

    @Override
    public Limits getLimits() {
        return new Limits(Duration.ZERO, 4 << 20, 256 << 20);
    }

    /** The directory may be a volume that is not mounted, so it is never created. */
    @Override
    public void checkAvailable() throws IOException {
        if (!Files.isDirectory(directory)) {
            throw new IOException("archive_dir " + directory + " is not a directory");
        }
    }

    @Override
    public boolean hasCluster(long clusterId) {
        return Files.isDirectory(resolveCluster(clusterId));
    }

    @Override
    public List<ArchiveFile> listFiles(long clusterId, String extension) {
        return hasCluster(clusterId)
                ? Directories.listEntries(resolveCluster(clusterId)).stream()
                        .<ArchiveFile>map(LocalFile::new)
                        .toList()
                : List.of();
    }

    @Override
    public RecordWriter createFile(long clusterId, String name) throws IOException {
        checkAvailable();
        DurableFiles.createPrivateDirectory(resolveCluster(clusterId));
        // Another member may have created it, and failed before its sync.
        Directories.syncPath(directory);
        return FileRecordWriter.createFile(resolveCluster(clusterId).resolve(name));
    }

    @Override
    public Archive abandonHistory(long clusterId) throws IOException {
        var abandoned = new DirectoryArchive(Files.createTempDirectory(directory, ArchiveLayout.ABANDONED_PREFIX));
        DurableFiles.movePath(resolveCluster(clusterId), abandoned.resolveCluster(clusterId));
        return abandoned;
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
