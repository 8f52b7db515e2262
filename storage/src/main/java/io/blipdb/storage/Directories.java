package io.blipdb.storage;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** File system operations on store and checkpoint directories. Failures are {@link UncheckedIOException}s. */
public final class Directories {
    private Directories() {}

    /** A file operation with a result. */
    @FunctionalInterface
    public interface FileOperation<T> {
        T execute() throws IOException;
    }

    @CanIgnoreReturnValue
    public static <T> T executeUnchecked(FileOperation<T> operation) {
        try {
            return operation.execute();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    public static void createDirectories(Path directory) {
        executeUnchecked(() -> Files.createDirectories(directory));
    }

    /** Returns the entries of {@code directory} in name order. */
    public static List<Path> listEntries(Path directory) {
        return executeUnchecked(() -> MoreFiles.listFiles(directory)).stream()
                .sorted()
                .toList();
    }

    /** Deletes {@code path} and its contents, if it exists. */
    public static void deleteRecursively(Path path) {
        if (Files.exists(path)) {
            executeUnchecked(() -> {
                MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
                return path;
            });
        }
    }

    /** Calls fsync on a file or directory. An in-memory file system has nothing to sync. */
    public static void syncPath(Path path) {
        if (!path.getFileSystem().equals(FileSystems.getDefault())) {
            return;
        }
        executeUnchecked(() -> {
            try (FileChannel channel = FileChannel.open(path)) {
                channel.force(true);
                return path;
            }
        });
    }

    /** Makes {@code directory}, its files and its entry in its parent durable. */
    public static void syncDirectory(Path directory) {
        listEntries(directory).forEach(Directories::syncPath);
        syncPath(directory);
        syncPath(directory.resolve(".."));
    }

    /** Renames a directory so that, after a crash, {@code target} is either absent or complete. */
    public static void moveDurably(Path source, Path target) {
        syncDirectory(source);
        executeUnchecked(() -> Files.move(source, target, StandardCopyOption.ATOMIC_MOVE));
        syncPath(target.resolve(".."));
    }
}
