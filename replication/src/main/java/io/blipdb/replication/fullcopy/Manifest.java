package io.blipdb.replication.fullcopy;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.storage.CheckpointFormat;
import io.blipdb.storage.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The files of one checkpoint, whose {@code checkpointId} is unique. */
record Manifest(long checkpointId, int donorId, long seqno, List<FileEntry> files) implements FullCopyMessage {
    /** Equal entries name equal contents, also across checkpoints, so a received file can be reused. */
    record FileEntry(String name, long sizeBytes, long fingerprint) {
        FileEntry {
            checkArgument(name.matches("\\w[\\w.-]{0,99}"), "Invalid checkpoint file name '%s'", name);
            checkArgument(sizeBytes >= 0, "File %s has a negative size", name);
        }

        int getChunkBytes(long offset) {
            return Math.clamp(sizeBytes - offset, 0, CHUNK_BYTES);
        }
    }

    static Manifest describeDirectory(
            long checkpointId, int donorId, long seqno, Path directory, CheckpointFormat format) {
        List<FileEntry> files = Directories.listEntries(directory).stream()
                .map(file -> new FileEntry(
                        file.getFileName().toString(),
                        Directories.executeUnchecked(() -> Files.size(file)),
                        format.computeFingerprint(file)))
                .toList();
        return new Manifest(checkpointId, donorId, seqno, files);
    }

    long getTotalBytes() {
        return files.stream().mapToLong(FileEntry::sizeBytes).sum();
    }
}
