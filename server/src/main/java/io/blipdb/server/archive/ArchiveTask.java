package io.blipdb.server.archive;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends to a series of files on a thread of its own. After a failure it retries with a new file. */
abstract class ArchiveTask implements Runnable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveTask.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private final Duration syncInterval;
    private final int maxFileBytes;
    private long lastSyncNanos = System.nanoTime();
    private volatile boolean isStopping;
    private @Nullable RecordWriter writer;

    ArchiveTask(Duration syncInterval, int maxFileBytes) {
        this.syncInterval = syncInterval;
        this.maxFileBytes = maxFileBytes;
    }

    /** Writes what is available, and returns whether more is available at once. */
    abstract boolean appendRecords() throws IOException;

    abstract RecordWriter createFile() throws IOException;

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

    final RecordWriter getWriter() throws IOException {
        if (writer == null || writer.getSizeBytes() >= maxFileBytes) {
            closeFile();
            writer = createFile();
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
        boolean isFailing = false;
        boolean isLastPass = false;
        while (!isLastPass) {
            Uninterruptibles.sleepUninterruptibly(isFailing ? RETRY_INTERVAL : POLL_INTERVAL);
            isLastPass = isStopping;
            try {
                boolean hasBacklog = true;
                while (hasBacklog) {
                    hasBacklog = appendRecords();
                }
                if (isFailing && writer != null) {
                    LOGGER.info("The archive is writable again");
                    isFailing = false;
                }
            } catch (IOException | RuntimeException failure) {
                if (!isFailing) {
                    LOGGER.error("Cannot write to the archive; retrying: {}", failure.toString());
                }
                isFailing = true;
                closeFile();
            }
        }
        closeFile();
    }
}
