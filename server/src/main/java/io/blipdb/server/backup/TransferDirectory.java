package io.blipdb.server.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.server.config.DataDirectoryLock;
import io.blipdb.storage.Directories;
import io.blipdb.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * Holds one backup on its way to or from S3, within the data directory, where it shares its table files with the store.
 * One command uses it at a time, and deletes what a killed one has left.
 */
public final class TransferDirectory implements Closeable {
    private static final String DIRECTORY_NAME = "backup-transfer";

    private final Path directory;
    private final DataDirectoryLock lock;

    /** Unique, since the node may still be writing the backup of a killed command. */
    private final Path backup;

    public TransferDirectory(Path dataDirectory) throws IOException {
        directory = dataDirectory.resolve(DIRECTORY_NAME);
        backup = directory.resolve(UUID.randomUUID().toString());
        DurableFiles.createPrivateDirectory(dataDirectory);
        checkArgument(
                DataDirectoryLock.findOwner(directory).isEmpty(), "another backup command is using %s", directory);
        lock = DataDirectoryLock.acquire(directory);
        deleteBackups();
    }

    public static boolean containsBackup(Path dataDirectory, Path backup) {
        return backup.startsWith(dataDirectory.resolve(DIRECTORY_NAME));
    }

    /** Returns a path that does not exist at first. */
    public Path getBackupPath() {
        return backup;
    }

    public void deleteBackups() {
        Directories.listEntries(directory).stream().filter(Files::isDirectory).forEach(Directories::deleteRecursively);
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            deleteBackups();
        }
    }
}
