package io.blipdb.replication.fullcopy;

import com.google.common.collect.Sets;
import io.blipdb.storage.Directories;
import io.blipdb.storage.LinuxFiles;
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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/**
 * The received part of a checkpoint. A file moves from {@code partial} to {@code complete} only after its fsync and
 * verification, so that after a crash of either side the transfer resumes with whole, durable files.
 */
final class IncomingCheckpoint {
    private static final String MANIFEST_FILE_NAME = "manifest";
    private static final String COMPLETE_DIRECTORY_NAME = "complete";

    /** Keeps the link busy through a stall of the disk of about 0.1 s. */
    private static final int MAX_UNWRITTEN_BYTES = 32 << 20;

    private final Manifest manifest;
    private final Path partialDirectory;
    private final Path completeDirectory;
    private final FullCopyContext context;

    private final AtomicInteger unwrittenBytes = new AtomicInteger();

    /** The chain of writes, which runs beside the transfer so that the link does not idle during them. */
    private CompletableFuture<?> writeCompletion = CompletableFuture.completedFuture(true);

    /** The chain of file completions, which runs beside the writes. */
    private CompletableFuture<?> syncCompletion = CompletableFuture.completedFuture(true);

    IncomingCheckpoint(FullCopyContext context, Path directory, Manifest manifest) {
        this.manifest = manifest;
        this.partialDirectory = directory.resolve("partial");
        this.completeDirectory = directory.resolve(COMPLETE_DIRECTORY_NAME);
        this.context = context;
        Directories.deleteRecursively(partialDirectory);
        Directories.createDirectories(partialDirectory);
        Directories.createDirectories(completeDirectory);
        Optional<Manifest> previous = readManifest(directory);
        deleteChangedFiles(previous.map(Manifest::files).orElse(List.of()));
        // On a full disk, a needless rewrite would lose the manifest, and with it every file.
        if (!previous.equals(Optional.of(manifest))) {
            Directories.executeUnchecked(() -> {
                // A new file, because a torn overwrite could mix the entries of two manifests.
                Files.deleteIfExists(directory.resolve(MANIFEST_FILE_NAME));
                return Files.write(directory.resolve(MANIFEST_FILE_NAME), manifest.encode());
            });
        }
        Directories.syncDirectory(directory);
    }

    /** Returns the manifest of an interrupted transfer in {@code directory}. */
    static Optional<Manifest> readManifest(Path directory) {
        try {
            FullCopyMessage stored = FullCopyMessage.decode(Files.readAllBytes(directory.resolve(MANIFEST_FILE_NAME)));
            return stored instanceof Manifest manifest ? Optional.of(manifest) : Optional.empty();
        } catch (IOException | IllegalArgumentException | BufferUnderflowException absentOrTorn) {
            return Optional.empty();
        }
    }

    /** Returns the size of the files that an interrupted transfer in {@code directory} has completed. */
    static long measureCompleteBytes(Path directory, Manifest manifest) {
        return manifest.files().stream()
                .filter(file ->
                        Files.exists(directory.resolve(COMPLETE_DIRECTORY_NAME).resolve(file.name())))
                .mapToLong(Manifest.FileEntry::sizeBytes)
                .sum();
    }

    boolean hasFile(Manifest.FileEntry file) {
        return Files.exists(completeDirectory.resolve(file.name()));
    }

    /** Returns whether the local disk is so far behind that no further chunks should be requested. */
    boolean isWriteQueueFull() {
        return unwrittenBytes.get() >= MAX_UNWRITTEN_BYTES;
    }

    boolean hasWriteFailed() {
        return writeCompletion.isCompletedExceptionally();
    }

    /** Throws {@link CompletionException} if a write has failed or a file is damaged. */
    void checkFailure() {
        for (CompletableFuture<?> completion : List.of(writeCompletion, syncCompletion)) {
            if (completion.isCompletedExceptionally()) {
                throw new CompletionException(completion.exceptionNow());
            }
        }
    }

    /** Takes the chunks of each file in order. */
    void appendChunk(FullCopyMessage.Chunk chunk) {
        Manifest.FileEntry file = manifest.files().get(chunk.request().fileIndex());
        Path partial = partialDirectory.resolve(file.name());
        unwrittenBytes.addAndGet(chunk.bytes().length);
        writeCompletion =
                writeCompletion.thenRunAsync(() -> appendBytes(partial, chunk.bytes()), context.workerExecutor());
        if (chunk.request().offset() + chunk.bytes().length == file.sizeBytes()) {
            syncCompletion = syncCompletion.runAfterBothAsync(
                    writeCompletion, () -> completeFile(partial), context.workerExecutor());
        }
    }

    /** Returns a future of the directory of complete files, once every file received so far is in it. */
    CompletableFuture<Path> awaitCompleteFiles() {
        return CompletableFuture.allOf(writeCompletion, syncCompletion).thenApply(_ -> completeDirectory);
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

    private void appendBytes(Path partial, byte[] bytes) {
        Directories.executeUnchecked(() -> {
            try (var output = Files.newOutputStream(partial, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
                output.write(bytes);
                return partial;
            }
        });
        unwrittenBytes.addAndGet(-bytes.length);
    }

    /**
     * Verifies the file while it is still in the page cache, which saves a second pass over the whole copy. The next
     * file then reuses its pages: in a virtual machine, the first use of a page costs far more than writing it to the
     * disk.
     */
    private void completeFile(Path partial) {
        context.store().getCheckpointFormat().verifyFile(partial);
        Directories.syncPath(partial);
        Directories.executeUnchecked(() -> {
            LinuxFiles.evictCachedPages(partial);
            return Files.move(partial, completeDirectory.resolve(partial.getFileName()));
        });
    }
}
