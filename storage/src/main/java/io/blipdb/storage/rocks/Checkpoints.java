package io.blipdb.storage.rocks;

import com.google.common.io.ByteStreams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.storage.Directories;
import io.blipdb.storage.DurableFiles;
import io.blipdb.storage.RecoveryPoint;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Copies the flushed state of a database. RocksDB's own checkpoint would flush at an inconsistent position. */
final class Checkpoints {
    /** Bounds the table files that reading a recovery point opens. */
    private static final int MAX_OPEN_FILE_COUNT = 64;

    /** {@code files} are those that RocksDB reads, in name order. */
    record Contents(RecoveryPoint recoveryPoint, List<Path> files) {}

    /** Creates {@code target} with the content of {@code source}, and returns it. */
    @FunctionalInterface
    interface FileTransfer {
        Path transferFile(Path source, Path target) throws IOException;
    }

    private Checkpoints() {}

    static RecoveryPoint createCheckpoint(RocksDB rocks, Path target) throws RocksDBException {
        rocks.disableFileDeletions();
        try {
            copyLiveFiles(rocks.getLiveFiles(false), Path.of(rocks.getName()), target);
        } catch (IOException failure) {
            throw new UncheckedIOException("Cannot write a checkpoint to " + target + ": " + failure, failure);
        } finally {
            rocks.enableFileDeletions();
        }
        Directories.syncDirectory(target);
        return readRecoveryPoint(target, false);
    }

    @CanIgnoreReturnValue
    static RecoveryPoint readRecoveryPoint(Path directory, boolean verifyAllBlocks) {
        return readContents(directory, verifyAllBlocks).recoveryPoint();
    }

    static Contents readContents(Path directory, boolean verifyAllBlocks) {
        RocksLibrary.loadLibrary();
        try (var options = new Options().setMaxOpenFiles(MAX_OPEN_FILE_COUNT);
                RocksDB rocks = RocksDB.openReadOnly(options, directory.toString())) {
            List<Path> files = rocks.getLiveFiles(false).files.stream()
                    .map(file -> directory.resolve(Path.of(file).getFileName().toString()))
                    .filter(file -> !file.getFileName().toString().startsWith("OPTIONS"))
                    .sorted()
                    .toList();
            if (verifyAllBlocks) {
                files.forEach(new RocksCheckpointFormat()::verifyFile);
            }
            return new Contents(RecoveryRecord.read(rocks), files);
        } catch (RocksDBException failure) {
            throw Database.describeFailure(directory, failure);
        }
    }

    private static void copyLiveFiles(RocksDB.LiveFiles liveFiles, Path source, Path target) throws IOException {
        DurableFiles.createDirectories(target.toAbsolutePath().resolveSibling(""));
        // A backup lies outside the private data directory, and holds every row and password digest.
        Files.createDirectory(
                target, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        for (String file : liveFiles.files) {
            String name = Path.of(file).getFileName().toString();
            if (RocksCheckpointFormat.isTableFile(Path.of(name))) {
                linkOrCopy(source.resolve(name), target.resolve(name));
            } else if (name.startsWith("MANIFEST")) {
                // The manifest keeps growing; only this prefix describes the listed files.
                try (InputStream manifest = Files.newInputStream(source.resolve(name))) {
                    Files.copy(ByteStreams.limit(manifest, liveFiles.manifestFileSize), target.resolve(name));
                }
                Files.writeString(target.resolve("CURRENT"), name + "\n");
            }
        }
    }

    @CanIgnoreReturnValue
    static Path linkOrCopy(Path source, Path target) throws IOException {
        try {
            return Files.createLink(target, source);
        } catch (FileSystemException crossDeviceLink) {
            return Files.copy(source, target);
        }
    }
}
