package io.blipdb.replication.transfer;

import com.google.common.collect.Sets;
import io.blipdb.storage.Directories;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;

/**
 * The received part of a checkpoint. A file moves from {@code partial} to {@code complete} only after its fsync and
 * verification, so that after a crash of either side the transfer resumes with whole, durable files.
 */
final class IncomingCheckpoint {
    private static final String MANIFEST_FILE_NAME = "manifest";

    private final Manifest manifest;
    private final Path partialDirectory;
    private final Path completeDirectory;
    private final TransferContext context;

    /** The chain of file completions, which runs beside the transfer so that the link does not idle during them. */
    private CompletableFuture<?> syncCompletion = CompletableFuture.completedFuture(true);

    IncomingCheckpoint(TransferContext context, Path directory, Manifest manifest) {
        this.manifest = manifest;
        this.partialDirectory = directory.resolve("partial");
        this.completeDirectory = directory.resolve("complete");
        this.context = context;
        Directories.deleteRecursively(partialDirectory);
        Directories.createDirectories(partialDirectory);
        Directories.createDirectories(completeDirectory);
        deleteChangedFiles(readManifest(directory).map(Manifest::files).orElse(List.of()));
        Directories.executeUnchecked(() -> {
            // A new file, because a torn overwrite could mix the entries of two manifests.
            Files.deleteIfExists(directory.resolve(MANIFEST_FILE_NAME));
            return Files.write(directory.resolve(MANIFEST_FILE_NAME), manifest.encode());
        });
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

    /** Takes the chunks of each file in order. Throws {@link CompletionException} if an earlier file is damaged. */
    void appendChunk(TransferMessage.Chunk chunk) {
        if (syncCompletion.isCompletedExceptionally()) {
            throw new CompletionException(syncCompletion.exceptionNow());
        }
        Manifest.FileEntry file = manifest.files().get(chunk.request().fileIndex());
        Path partial = partialDirectory.resolve(file.name());
        Directories.executeUnchecked(() -> {
            try (var output = Files.newOutputStream(partial, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
                output.write(chunk.bytes());
                return partial;
            }
        });
        if (chunk.request().offset() + chunk.bytes().length == file.sizeBytes()) {
            syncCompletion = syncCompletion.thenRunAsync(() -> completeFile(partial), context.workerExecutor());
        }
    }

    /** Returns a future of the directory of complete files, once every file received so far is in it. */
    CompletableFuture<Path> awaitCompleteFiles() {
        return syncCompletion.thenApply(_ -> completeDirectory);
    }

    /** Most files of a store outlive many checkpoints, so a new checkpoint of the same donor changes few. */
    private void deleteChangedFiles(List<Manifest.FileEntry> previousFiles) {
        Set<String> unchangedNames = Sets.intersection(Set.copyOf(previousFiles), Set.copyOf(manifest.files())).stream()
                .map(Manifest.FileEntry::name)
                .collect(Collectors.toSet());
        Directories.listEntries(completeDirectory).stream()
                .filter(file -> !unchangedNames.contains(file.getFileName().toString()))
                .forEach(Directories::deleteRecursively);
        // The deletions must be durable before the new manifest, which would otherwise describe a stale file.
        Directories.syncPath(completeDirectory);
    }

    /** Verifies the file while it is still in the page cache, which saves a second pass over the whole copy. */
    private void completeFile(Path partial) {
        context.store().getCheckpointFormat().verifyFile(partial);
        Directories.syncPath(partial);
        Directories.executeUnchecked(() -> Files.move(partial, completeDirectory.resolve(partial.getFileName())));
    }
}
