package io.blipdb.group.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.format.Payloads;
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
    private long lastEpoch;

    LogImporter(Log log, long startEpoch, Executor logThread, CompletableFuture<?> failure) {
        this.log = log;
        this.lastEpoch = startEpoch;
        this.logThread = logThread;
        this.failure = failure;
    }

    /** Throws {@link IllegalArgumentException} if {@code entry} cannot follow the previous one in any history. */
    public void appendEntry(LogEntry entry) {
        checkArgument(
                entry.epoch() == lastEpoch || (entry.epoch() > lastEpoch && !Payloads.isFragment(entry.payload())),
                "the archived seqno %s belongs to another history than seqno %s, because the cluster was rolled back;"
                        + " use the archive that was written with this backup",
                entry.seqno(),
                entry.seqno() - 1);
        lastEpoch = entry.epoch();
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
