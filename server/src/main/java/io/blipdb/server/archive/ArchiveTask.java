package io.blipdb.server.archive;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends to a series of files on a thread of its own. After a failure it retries with a new file. The tasks of a node
 * write only to the history that {@link EntryArchiver} has verified, and any of them withdraws it when it has changed.
 */
abstract class ArchiveTask implements Runnable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveTask.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private final Duration syncInterval;
    private final int maxFileBytes;
    private final AtomicReference<@Nullable ArchiveHistory> verifiedHistory;
    private @Nullable ArchiveHistory usedHistory;
    private long lastSyncNanos = System.nanoTime();
    private volatile boolean isStopping;
    private @Nullable RecordWriter writer;

    ArchiveTask(Duration syncInterval, int maxFileBytes, AtomicReference<@Nullable ArchiveHistory> verifiedHistory) {
        this.verifiedHistory = verifiedHistory;
        this.syncInterval = syncInterval;
        this.maxFileBytes = maxFileBytes;
    }

    /** Writes what is available, and returns whether more is available at once. */
    abstract boolean appendRecords() throws IOException;

    abstract RecordWriter createFile(ArchiveHistory history) throws IOException;

    /** Returns the verified history, if any, and closes a file of another one. */
    final @Nullable ArchiveHistory selectHistory() {
        ArchiveHistory history = verifiedHistory.get();
        if (!Objects.equals(history, usedHistory)) {
            closeFile();
        }
        usedHistory = history;
        return history;
    }

    final void publishHistory(ArchiveHistory history) {
        verifiedHistory.set(history);
    }

    /** Ends the task after one more pass. */
    final void requestStop() {
        isStopping = true;
    }

    final boolean isSyncDue() {
        return isStopping || System.nanoTime() - lastSyncNanos >= syncInterval.toNanos();
    }

    final void syncFile(RecordWriter openWriter) throws IOException {
        lastSyncNanos = System.nanoTime();
        openWriter.syncFile();
    }

    final RecordWriter getWriter(ArchiveHistory history) throws IOException {
        if (writer == null || writer.getSizeBytes() >= maxFileBytes) {
            closeFile();
            writer = createFile(history);
        }
        return writer;
    }

    final void closeFile() {
        try {
            if (writer != null) {
                writer.close();
            }
        } catch (IOException failure) {
            LOGGER.warn("Cannot close a file of the archive: {}", failure.toString());
        }
        writer = null;
    }

    @Override
    public final void run() {
        Class<?> failureType = null;
        boolean isLastPass = false;
        while (!isLastPass) {
            Uninterruptibles.sleepUninterruptibly(failureType == null ? POLL_INTERVAL : RETRY_INTERVAL);
            isLastPass = isStopping;
            try {
                boolean hasBacklog = true;
                while (hasBacklog) {
                    hasBacklog = appendRecords();
                }
                if (failureType != null && writer != null) {
                    LOGGER.info("The archive is writable again");
                    failureType = null;
                }
            } catch (IOException | RuntimeException failure) {
                if (failure.getClass() != failureType) {
                    LOGGER.error("Cannot write to the archive; retrying: {}", failure.toString());
                }
                if (failure instanceof ArchiveChangedException) {
                    verifiedHistory.compareAndSet(usedHistory, null);
                }
                failureType = failure.getClass();
                closeFile();
            }
        }
        closeFile();
    }
}
