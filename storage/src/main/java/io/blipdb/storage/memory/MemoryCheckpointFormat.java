package io.blipdb.storage.memory;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.blipdb.storage.CheckpointFormat;
import io.blipdb.storage.Directories;
import java.nio.file.Files;
import java.nio.file.Path;

/** A checkpoint whose files are the parts of one {@link MemoryImage}. */
final class MemoryCheckpointFormat implements CheckpointFormat {
    @Override
    public long computeFingerprint(Path file) {
        byte[] content = Directories.executeUnchecked(() -> Files.readAllBytes(file));
        return Hashing.farmHashFingerprint64().hashBytes(content).asLong();
    }

    @Override
    public void verifyFile(Path file) {
        // A part has no structure of its own.
    }

    @Override
    public void verifyDirectory(Path directory) {
        requireNonNull(MemoryImage.readFrom(directory));
    }
}
