package io.blipdb.storage.buffer;

import static java.util.Objects.requireNonNull;

import io.blipdb.storage.Directories;
import io.blipdb.storage.Mutation;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Holds the values of a write buffer that has exceeded its memory limit. A flush can follow only a whole batch of log
 * entries, so the limit cannot depend on one. The file is unlinked, and the garbage collector closes it, since a read in
 * progress may outlast the drain. Thread-safe.
 */
final class SpillFile {
    /** A shorter value takes little more memory than its reference. */
    private static final int MIN_VALUE_BYTES = 64;

    private final Path directory;
    private final long memoryLimitBytes;

    /** Unlike a channel, it stays open if a reader is interrupted. */
    private @Nullable RandomAccessFile file;

    SpillFile(Path directory, long memoryLimitBytes) {
        this.directory = directory;
        this.memoryLimitBytes = memoryLimitBytes;
    }

    /** Returns whether the value of {@code put} belongs here, if its buffer has {@code bufferBytes} in memory. */
    boolean acceptsValue(Mutation.Put put, long bufferBytes) {
        return bufferBytes + put.length() > memoryLimitBytes && put.length() >= MIN_VALUE_BYTES;
    }

    /** Returns the position of the value of {@code put}. */
    synchronized long appendValue(Mutation.Put put) {
        return Directories.executeUnchecked(() -> {
            if (file == null) {
                Path path = Files.createTempFile(directory, "spill-", "");
                file = new RandomAccessFile(path.toFile(), "rw");
                Files.delete(path);
            }
            long position = file.length();
            file.seek(position);
            file.write(put.buffer(), put.offset(), put.length());
            return position;
        });
    }

    synchronized byte[] readValue(long position, int length) {
        return Directories.executeUnchecked(() -> {
            byte[] value = new byte[length];
            requireNonNull(file).seek(position);
            file.readFully(value);
            return value;
        });
    }
}
