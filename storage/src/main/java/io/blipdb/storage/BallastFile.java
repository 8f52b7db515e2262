package io.blipdb.storage;

import com.google.common.primitives.Longs;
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

    /** Deletions replace a recovery point and write as many tombstones, and their compaction copies it. */
    private static final int RECOVERY_POINT_COUNT = 3;

    private final Path dataDirectory;
    private final Path file;

    public BallastFile(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        file = dataDirectory.resolve("ballast");
    }

    /** Returns the least size of the file. */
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

    /** Deletes the file if its space is needed, and otherwise extends it, to at most half of the headroom without it. */
    public void adjustTo(DiskSpace space) {
        try {
            deleteIfVolumeIsExhausted();
            long currentBytes = file.toFile().length();
            long minBytes = computeSizeBytes(space.volumeBytes());
            long sizeBytes = Longs.min(
                    MAX_SIZE_BYTES,
                    minBytes + RECOVERY_POINT_COUNT * space.recoveryPointBytes(),
                    // Another program may have filled the volume since the measurement of space.
                    (Math.min(space.getHeadroomBytes(), dataDirectory.toFile().getUsableSpace()) + currentBytes) / 2);
            if (sizeBytes >= minBytes && sizeBytes > currentBytes) {
                LinuxFiles.allocateBlocks(Files.exists(file) ? file : Files.createFile(file), sizeBytes);
            }
        } catch (IOException failure) {
            LOGGER.warn("Cannot adjust {}: {}", file, failure.toString());
        }
    }
}
