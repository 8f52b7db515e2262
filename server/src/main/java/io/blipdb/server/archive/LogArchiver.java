package io.blipdb.server.archive;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.group.runtime.GroupRuntime;
import io.blipdb.replication.TransactionManager;
import java.io.Closeable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The threads that archive the log of one node. */
public final class LogArchiver implements Closeable {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(1);

    private final EntryArchiver entries;
    private final TimeArchiver times;
    private final ScheduledExecutorService samplerExecutor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("archive-sampler").daemon().factory());
    private final List<Thread> threads;

    public LogArchiver(Archive archive, GroupRuntime runtime, TransactionManager transactions, BacklogGuard guard) {
        var verifiedHistory = new AtomicReference<@Nullable ArchiveHistory>();
        entries = new EntryArchiver(archive, verifiedHistory, runtime, guard);
        var sampler = new TimeSampler(() -> {
            transactions.awaitAcknowledgedCommits();
            return transactions.getStatus().appliedSeqno();
        });
        times = new TimeArchiver(
                archive.getLimits(), verifiedHistory, runtime.getGroup().getLocalMemberId(), sampler);
        sampler.scheduleChecks(samplerExecutor);
        threads = List.of(
                Thread.ofPlatform().name("archive-entries").daemon().start(entries),
                Thread.ofPlatform().name("archive-times").daemon().start(times));
    }

    /** Returns the last seqno that is durable in the archive. */
    public long getArchivedSeqno() {
        return entries.getArchivedSeqno();
    }

    /** Returns the end of the latest gap in this member's archive, or 0. */
    public long getLastMissingSeqno() {
        return entries.getLastMissingSeqno();
    }

    /** Does not wait for a stalled archive; the next start continues where it ends. */
    @Override
    public void close() {
        entries.requestStop();
        times.requestStop();
        samplerExecutor.shutdown();
        threads.forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, STOP_TIMEOUT));
    }
}
