package io.blipdb.server.backup;

import io.blipdb.server.backup.Manifest.Chunk;
import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** Reads and authenticates every chunk of a backup. */
public final class BackupDownloader {
    private BackupDownloader() {}

    /** Creates {@code directory} with the files of {@code manifest}. After a failure it holds a part of them. */
    public static void downloadBackup(BackupCatalog catalog, Manifest manifest, Path directory) throws IOException {
        DurableFiles.createPrivateDirectory(directory);
        try (BackupFiles files =
                BackupFiles.createFiles(directory, manifest.files().keySet())) {
            ParallelTasks.processAll(
                    manifest.files().entrySet().stream()
                            .flatMap(file -> file.getValue().stream().map(chunk -> Map.entry(file.getKey(), chunk)))
                            .toList(),
                    item -> files.writeRange(
                            item.getKey(), item.getValue().offset(), readChunk(catalog, item.getValue())));
        }
    }

    /** Throws unless {@link #downloadBackup} would succeed. Needs no disk space. */
    public static void verifyBackup(BackupCatalog catalog, Manifest manifest) throws IOException {
        ParallelTasks.processAll(manifest.listChunks(), chunk -> {
            var _ = readChunk(catalog, chunk);
        });
    }

    private static byte[] readChunk(BackupCatalog catalog, Chunk chunk) throws IOException {
        return catalog.getObjects().readObject(chunk.key());
    }
}
