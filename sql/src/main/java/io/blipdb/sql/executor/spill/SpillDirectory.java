package io.blipdb.sql.executor.spill;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The directory in which a node's statements keep the rows that do not fit in memory. Thread-safe. */
public final class SpillDirectory {
    private final Path path;
    private final LongSupplier spareBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    /** {@code spareBytes} returns the free disk space that the store and the log do not need. */
    public SpillDirectory(Path path, LongSupplier spareBytes) {
        this.spareBytes = spareBytes;
        this.path = path;
    }

    /** The file is unlinked as soon as it is open, so a crash leaves nothing behind. */
    public SpillFile createFile() {
        try {
            return new SpillFile(
                    this,
                    FileChannel.open(
                            Files.createTempFile(path, "spill", null),
                            StandardOpenOption.READ,
                            StandardOpenOption.WRITE,
                            StandardOpenOption.DELETE_ON_CLOSE));
        } catch (IOException failure) {
            throw createError(failure);
        }
    }

    /** Counts {@code sizeBytes} even if it fails. Half of the spare space is left for new data. */
    void reserveSpace(long sizeBytes) {
        if (usedBytes.addAndGet(sizeBytes) > Math.min(path.toFile().getUsableSpace(), spareBytes.getAsLong())) {
            throw SqlException.withMessage(
                    ErrorCode.RECORD_FILE_FULL, "Sorts, groups and joins have used half of the free disk space");
        }
    }

    void releaseSpace(long sizeBytes) {
        usedBytes.addAndGet(-sizeBytes);
    }

    static SqlException createError(IOException cause) {
        return SqlException.withMessage(ErrorCode.RECORD_FILE_FULL, "Cannot use a temporary file: " + cause)
                .withCause(cause);
    }
}
