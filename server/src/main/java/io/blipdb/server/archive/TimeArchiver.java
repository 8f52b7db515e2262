package io.blipdb.server.archive;

import com.google.common.collect.EvictingQueue;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Writes a {@link TimeMark} for each poll, since log entries carry no time. */
final class TimeArchiver extends ArchiveTask {
    private static final int MAX_FILE_BYTES = 1 << 20;

    private final int memberId;
    private final TimeSampler sampler;
    private final Queue<TimeMark> unwrittenMarks = EvictingQueue.create(TimeSampler.MAX_UNWRITTEN_COUNT);
    private long fileMillis;

    TimeArchiver(
            Archive.Limits limits,
            AtomicReference<@Nullable ArchiveHistory> verifiedHistory,
            int memberId,
            TimeSampler sampler) {
        super(limits.syncInterval(), Math.min(MAX_FILE_BYTES, limits.maxFileBytes()), verifiedHistory);
        this.memberId = memberId;
        this.sampler = sampler;
    }

    @Override
    boolean appendRecords() throws IOException {
        if (!sampler.tryAddMark()) {
            return false;
        }
        sampler.drainMarks(unwrittenMarks);
        ArchiveHistory history = selectHistory();
        if (history != null && isSyncDue()) {
            RecordWriter writer = getWriter(history);
            for (TimeMark mark : unwrittenMarks) {
                writer.appendRecord(mark.encode());
            }
            syncFile(writer);
            unwrittenMarks.clear();
            fileMillis = 0;
        }
        return false;
    }

    @Override
    RecordWriter createFile(ArchiveHistory history) throws IOException {
        // Until a mark is durable the name is reused, so that a full volume collects no empty files.
        if (fileMillis == 0) {
            fileMillis = System.currentTimeMillis();
        }
        return ArchiveLayout.createFile(history, fileMillis, memberId, ArchiveLayout.TIMES_SUFFIX);
    }
}
