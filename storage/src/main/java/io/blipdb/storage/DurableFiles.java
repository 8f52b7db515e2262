package io.blipdb.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;

/** Changes of small files and of directories that are atomic, and survive a power loss once the method has returned. */
public final class DurableFiles {
    private static final FileAttribute<?> PRIVATE_FILE = parsePermissions("rw-------");
    private static final FileAttribute<?> PRIVATE_DIRECTORY = parsePermissions("rwx------");

    private DurableFiles() {}

    /** Creates {@code file} with the default permissions, or replaces it and keeps its permissions. */
    public static void writeFile(Path file, String content) throws IOException {
        if (Files.notExists(file)) {
            movePath(writeTemporaryFile(file, content), file);
            return;
        }
        Path target = file.toRealPath();
        Path temporaryFile = writeTemporaryFile(target, content, PRIVATE_FILE);
        Files.setPosixFilePermissions(temporaryFile, Files.getPosixFilePermissions(target));
        movePath(temporaryFile, target);
    }

    /** Creates or replaces {@code file}. At no time can another user read {@code content}. */
    public static void writePrivateFile(Path file, String content) throws IOException {
        movePath(writeTemporaryFile(file, content, PRIVATE_FILE), file);
    }

    /** Creates {@code directory} and its missing parents with the default permissions. */
    public static void createDirectories(Path directory) throws IOException {
        createMissingDirectories(directory.toAbsolutePath());
    }

    /** Creates {@code directory} for its owner alone, unless it exists. Missing parents get the default permissions. */
    public static void createPrivateDirectory(Path directory) throws IOException {
        createMissingDirectories(directory.toAbsolutePath(), PRIVATE_DIRECTORY);
    }

    /** Renames a file or directory. It replaces a file at {@code target}. */
    public static void movePath(Path source, Path target) throws IOException {
        syncPath(source);
        Files.move(source, target, ATOMIC_MOVE);
        syncParent(target);
        syncParent(source);
    }

    /** Deletes a file or an empty directory, if it exists. */
    public static void deletePath(Path path) throws IOException {
        if (Files.deleteIfExists(path)) {
            syncParent(path);
        }
    }

    private static void createMissingDirectories(@Nullable Path directory, FileAttribute<?>... attributes)
            throws IOException {
        if (directory != null && !Files.isDirectory(directory)) {
            createMissingDirectories(directory.getParent());
            // Unlike createDirectory, this accepts a directory that another process has created meanwhile.
            Files.createDirectories(directory, attributes);
            syncPath(directory);
            syncParent(directory);
        }
    }

    private static Path writeTemporaryFile(Path file, String content, FileAttribute<?>... attributes)
            throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.deleteIfExists(temporaryFile);
        return Files.writeString(Files.createFile(temporaryFile, attributes), content);
    }

    private static void syncParent(Path path) throws IOException {
        syncPath(path.toAbsolutePath().resolveSibling("."));
    }

    private static void syncPath(Path path) throws IOException {
        try {
            Directories.syncPath(path);
        } catch (UncheckedIOException failure) {
            throw failure.getCause();
        }
    }

    private static FileAttribute<?> parsePermissions(String permissions) {
        return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
    }
}
