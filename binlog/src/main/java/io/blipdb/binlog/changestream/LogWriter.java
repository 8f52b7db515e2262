package io.blipdb.binlog.changestream;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.ChangeSink;
import io.blipdb.replication.CommittedWrites;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.error.PeriodicTasks;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's copy of the binary log in one directory. Close it after the replica that feeds it. */
public final class LogWriter implements ChangeSink, Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogWriter.class);

    /** The fsync of the group log would wait behind a large burst of writeback. */
    private static final long SYNC_INTERVAL_MILLIS = 100;

    private final Path directory;
    private @Nullable ScheduledExecutorService maintenance;
    private volatile @Nullable OpenLog log;
    private volatile CompletableFuture<Boolean> nextChange = new CompletableFuture<>();

    /** Creates {@code directory} only once the log is on. */
    public LogWriter(Path directory) {
        this.directory = directory;
    }

    /** Must precede {@link #startOutput}. Opening the store and the group's log needs space that the files may hold. */
    public void deleteFilesIfSpaceIsShort() {
        if (Files.isDirectory(directory) && !LogFiles.hasSpace(directory)) {
            LOGGER.warn("Deleting the binary log in {}, because its volume is short of space", directory);
            deleteOutput();
        }
    }

    @Override
    public byte[] getSwitchKey() {
        return CatalogKeys.encodeGlobalVariableKey(CatalogKeys.LOG_IDENTITY_VARIABLE);
    }

    @Override
    public void startOutput(long seqno, Contents contents, byte[] state) {
        close();
        var opened = new OpenLog(directory, seqno, contents, state);
        log = opened;
        maintenance = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("binlog-files").factory());
        PeriodicTasks.scheduleTask(
                maintenance,
                () -> maintainFiles(opened),
                SYNC_INTERVAL_MILLIS,
                SYNC_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    @Override
    public void deleteOutput() {
        close();
        try {
            LogFiles.deleteAllFiles(directory);
        } catch (IOException failure) {
            LOGGER.warn("Cannot delete the binary log in {}: {}", directory, failure.toString());
        }
    }

    @Override
    public boolean needsPreviousValues(int keyspaceId) {
        return requireNonNull(log).hasRows(keyspaceId);
    }

    @Override
    public @Nullable PreparedValue prepareValue(int keyspaceId, byte[] value) {
        return requireNonNull(log).prepareRow(keyspaceId, value);
    }

    @Override
    public void addCommit(CommittedWrites writes) {
        requireNonNull(log).addCommit(writes);
    }

    @Override
    public void advanceTo(long seqno) {
        OpenLog current = requireNonNull(log);
        if (seqno > current.getPublishedSeqno()) {
            current.publishEvents(seqno);
            signalChange();
        }
    }

    @Override
    public Supplier<byte[]> captureState() {
        OpenLog current = requireNonNull(log);
        byte[] state = current.encodeState();
        return () -> {
            current.syncFiles();
            return state;
        };
    }

    @Override
    public void close() {
        OpenLog current = log;
        log = null;
        signalChange();
        if (maintenance != null) {
            maintenance.close();
        }
        if (current != null) {
            current.close();
        }
    }

    /** Returns null while the log is off. A full copy replaces the result. */
    @Nullable
    OpenLog findLog() {
        return log;
    }

    /** Returns a future that completes when the log next grows or is closed. */
    CompletableFuture<Boolean> getNextChange() {
        return nextChange;
    }

    private void signalChange() {
        CompletableFuture<Boolean> change = nextChange;
        nextChange = new CompletableFuture<>();
        change.complete(true);
    }

    private static void maintainFiles(OpenLog log) {
        LogFiles files = log.findFiles();
        try {
            if (files != null) {
                files.purgeFiles(
                        log.getSettings().getMaxSizeBytes(), log.getSettings().getMaxAge());
            }
        } catch (IOException failure) {
            LOGGER.warn("Cannot purge the binary log: {}", failure.toString());
        }
        log.syncFiles();
    }
}
