package io.blipdb.binlog.changestream;

import com.google.common.base.Stopwatch;
import io.blipdb.binlog.changestream.format.LogIdentity;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of the log, which it can lose without losing a commit. When the disk is short of space or fails, the
 * files are deleted and further events are discarded, until new files can start after a later transaction. Only the
 * capture thread writes; any may call {@link #findFiles} and {@link #syncFiles}.
 */
final class LogCopy implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogCopy.class);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    @FunctionalInterface
    private interface FileOperation {
        void execute(LogFiles files) throws IOException;
    }

    private final Path directory;
    private final LogIdentity identity;
    private final Stopwatch sinceAttempt = Stopwatch.createStarted();
    private volatile @Nullable LogFiles files;

    LogCopy(Path directory, LogIdentity identity, LogPosition end, long fileEpochSecond) {
        this.directory = directory;
        this.identity = identity;
        try {
            files = new LogFiles(directory, identity, end, fileEpochSecond);
        } catch (IOException failure) {
            discardFiles(failure);
        }
    }

    /** Returns null while this node has no copy. Files that start again later are another object. */
    @Nullable
    LogFiles findFiles() {
        return files;
    }

    void appendBytes(ByteBuffer bytes) {
        writeFiles(current -> current.appendBytes(bytes));
    }

    /** Ends the last file at {@code endOffset}, and continues in a new one. */
    void rotateFile(long endOffset, LogPosition start, long fileEpochSecond) {
        writeFiles(current -> {
            current.setEndOffset(endOffset);
            current.createFile(start, fileEpochSecond);
        });
    }

    /** Lets consumers read up to {@code end}, which is the end of a transaction and of the appended bytes. */
    void publishEnd(LogPosition end, long fileEpochSecond) {
        if (files == null && sinceAttempt.elapsed().compareTo(RETRY_INTERVAL) >= 0) {
            restartFiles(end, fileEpochSecond);
        }
        writeFiles(current -> current.setEndOffset(end.offset()));
    }

    /** Makes all earlier appends durable. After a failure, the next append discards the files. */
    void syncFiles() {
        LogFiles current = files;
        try {
            if (current != null) {
                current.syncFiles();
            }
        } catch (IOException failure) {
            LOGGER.debug("Cannot sync the binary log: {}", failure.toString());
        }
    }

    @Override
    public void close() {
        writeFiles(LogFiles::close);
    }

    private void writeFiles(FileOperation operation) {
        LogFiles current = files;
        try {
            if (current != null) {
                operation.execute(current);
            }
        } catch (IOException failure) {
            discardFiles(failure);
        }
    }

    private void discardFiles(IOException cause) {
        LOGGER.error(
                "This node discards its copy of the binary log, and consumers get error 1236: {}", cause.toString());
        LogFiles discarded = files;
        files = null;
        sinceAttempt.reset().start();
        try {
            if (discarded != null) {
                discarded.closeChannels();
            }
            LogFiles.deleteAllFiles(directory);
        } catch (IOException failure) {
            LOGGER.warn("Cannot delete the binary log in {}: {}", directory, failure.toString());
        }
    }

    private void restartFiles(LogPosition end, long fileEpochSecond) {
        sinceAttempt.reset().start();
        try {
            LogFiles.deleteAllFiles(directory);
            files = new LogFiles(directory, identity, end, fileEpochSecond);
            LOGGER.info(
                    "This node writes the binary log again, after {}", identity.formatGtidSet(end.transactionNumber()));
        } catch (IOException failure) {
            LOGGER.debug("Cannot start the binary log again: {}", failure.toString());
        }
    }
}
