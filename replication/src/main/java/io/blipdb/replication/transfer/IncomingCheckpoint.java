package io.blipdb.replication.transfer;

import io.blipdb.storage.Directories;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The received part of a checkpoint. A file moves from {@code partial} to {@code complete} only after its fsync, so
 * that after a crash the transfer resumes with whole, durable files.
 */
final class IncomingCheckpoint {
    private static final String MANIFEST_FILE_NAME = "manifest";

    private final Manifest manifest;
    private final Path partialDirectory;
    private final Path completeDirectory;
    private final Executor syncExecutor;

    /** The chain of fsync calls, which runs beside the transfer so that the link does not idle during them. */
    private CompletableFuture<?> syncCompletion = CompletableFuture.completedFuture(true);

    IncomingCheckpoint(Path directory, Manifest manifest, Executor syncExecutor) {
        this.manifest = manifest;
        this.partialDirectory = directory.resolve("partial");
        this.completeDirectory = directory.resolve("complete");
        this.syncExecutor = syncExecutor;
        if (!readManifest(directory).equals(Optional.of(manifest))) {
            Directories.deleteRecursively(directory);
        }
        Directories.deleteRecursively(partialDirectory);
        Directories.createDirectories(partialDirectory);
        Directories.createDirectories(completeDirectory);
        Directories.executeUnchecked(() -> Files.write(directory.resolve(MANIFEST_FILE_NAME), manifest.encode()));
        Directories.syncDirectory(directory);
    }

    /** Returns the manifest of an interrupted transfer in {@code directory}. */
    static Optional<Manifest> readManifest(Path directory) {
        try {
            TransferMessage stored = TransferMessage.decode(Files.readAllBytes(directory.resolve(MANIFEST_FILE_NAME)));
            return stored instanceof Manifest manifest ? Optional.of(manifest) : Optional.empty();
        } catch (IOException | IllegalArgumentException | BufferUnderflowException absentOrTorn) {
            return Optional.empty();
        }
    }

    boolean hasFile(Manifest.FileEntry file) {
        return Files.exists(completeDirectory.resolve(file.name()));
    }

    /** Takes the chunks of each file in order. */
    void appendChunk(TransferMessage.Chunk chunk) {
        Manifest.FileEntry file = manifest.files().get(chunk.request().fileIndex());
        Path partial = partialDirectory.resolve(file.name());
        Directories.executeUnchecked(() -> {
            try (var output = Files.newOutputStream(partial, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
                output.write(chunk.bytes());
                return partial;
            }
        });
        if (chunk.request().offset() + chunk.bytes().length == file.sizeBytes()) {
            syncCompletion = syncCompletion.thenRunAsync(() -> completeFile(partial), syncExecutor);
        }
    }

    /** Returns a future of the directory of complete files, once every file received so far is in it. */
    CompletableFuture<Path> awaitCompleteFiles() {
        return syncCompletion.thenApply(_ -> completeDirectory);
    }

    private void completeFile(Path partial) {
        Directories.syncPath(partial);
        Directories.executeUnchecked(() -> Files.move(partial, completeDirectory.resolve(partial.getFileName())));
    }
}
