package io.blipdb.replication.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.storage.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The files of one checkpoint. {@code checkpointId} is unique, so files received under it can be reused. */
record Manifest(long checkpointId, int donorId, long seqno, List<FileEntry> files) implements TransferMessage {
    record FileEntry(String name, long sizeBytes) {
        FileEntry {
            checkArgument(name.matches("\\w[\\w.-]{0,99}"), "Invalid checkpoint file name '%s'", name);
            checkArgument(sizeBytes >= 0, "File %s has a negative size", name);
        }
    }

    static Manifest describeDirectory(long checkpointId, int donorId, long seqno, Path directory) {
        List<FileEntry> files = Directories.listEntries(directory).stream()
                .map(file -> new FileEntry(
                        file.getFileName().toString(), Directories.executeUnchecked(() -> Files.size(file))))
                .toList();
        return new Manifest(checkpointId, donorId, seqno, files);
    }

    long getTotalBytes() {
        return files.stream().mapToLong(FileEntry::sizeBytes).sum();
    }
}
