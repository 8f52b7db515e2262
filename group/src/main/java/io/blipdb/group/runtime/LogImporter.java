package io.blipdb.group.runtime;

import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Fills the empty log of a group that is not started. Its methods block. */
public final class LogImporter {
    private static final int BATCH_BYTES = 4 << 20;

    private final Log log;
    private final Executor logThread;
    private final CompletableFuture<?> failure;
    private final List<LogEntry> batch = new ArrayList<>();
    private long batchBytes;

    LogImporter(Log log, Executor logThread, CompletableFuture<?> failure) {
        this.log = log;
        this.logThread = logThread;
        this.failure = failure;
    }

    public void appendEntry(LogEntry entry) {
        batch.add(entry);
        batchBytes += entry.payload().length;
        if (batchBytes >= BATCH_BYTES) {
            syncEntries();
        }
    }

    public void syncEntries() {
        var synced = new CompletableFuture<Boolean>();
        logThread.execute(() -> {
            batch.forEach(log::append);
            log.sync(() -> synced.complete(true));
        });
        CompletableFuture.anyOf(failure, synced).join();
        batch.clear();
        batchBytes = 0;
    }
}
