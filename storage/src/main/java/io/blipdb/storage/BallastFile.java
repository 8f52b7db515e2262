package io.blipdb.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An unused file that occupies disk space until the volume is exhausted. Its deletion lets a node start, flush and
 * delete rows after another program has filled the volume.
 */
public final class BallastFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(BallastFile.class);
    private static final long MAX_SIZE_BYTES = 128L << 20;

    private final Path file;

    public BallastFile(Path dataDirectory) {
        file = dataDirectory.resolve("ballast");
    }

    public static long computeSizeBytes(long volumeBytes) {
        return Math.min(MAX_SIZE_BYTES, volumeBytes / 32);
    }

    /** Deletes the file if the volume has less free space than the file occupies. */
    public void deleteIfVolumeIsExhausted() throws IOException {
        if (Files.exists(file) && file.toFile().getUsableSpace() < Files.size(file)) {
            Files.delete(file);
            LOGGER.warn("Deleted {}, because its volume has no free space left", file);
        }
    }

    /** Deletes the file if its space is needed, and creates it if {@code space} has room for it twice. */
    public void adjustTo(DiskSpace space) {
        try {
            deleteIfVolumeIsExhausted();
            long sizeBytes = computeSizeBytes(space.volumeBytes());
            if (space.getHeadroomBytes() > 2 * sizeBytes && Files.notExists(file)) {
                LinuxFiles.allocateBlocks(Files.createFile(file), sizeBytes);
            }
        } catch (IOException failure) {
            LOGGER.warn("Cannot adjust {}: {}", file, failure.toString());
        }
    }
}
