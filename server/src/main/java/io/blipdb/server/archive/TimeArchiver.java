package io.blipdb.server.archive;

import com.google.common.collect.EvictingQueue;
import io.blipdb.group.Group;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Writes a {@link TimeMark} for each poll, since log entries carry no time. */
final class TimeArchiver extends ArchiveTask {
    private static final int MAX_FILE_BYTES = 1 << 20;

    /** An hour of marks. */
    private static final int MAX_UNWRITTEN_COUNT = 36_000;

    private final Group group;
    private final TransactionManager transactions;
    private final Queue<TimeMark> unwrittenMarks = EvictingQueue.create(MAX_UNWRITTEN_COUNT);
    private long fileMillis;

    TimeArchiver(
            Archive.Limits limits,
            AtomicReference<@Nullable ArchiveHistory> verifiedHistory,
            Group group,
            TransactionManager transactions) {
        super(limits.syncInterval(), Math.min(MAX_FILE_BYTES, limits.maxFileBytes()), verifiedHistory);
        this.group = group;
        this.transactions = transactions;
    }

    @Override
    boolean appendRecords() throws IOException {
        long startMillis = System.currentTimeMillis();
        try {
            transactions.awaitAcknowledgedCommits();
        } catch (TransactionException notPrimary) {
            return false;
        }
        unwrittenMarks.add(
                new TimeMark(startMillis, transactions.getStatus().appliedSeqno(), System.currentTimeMillis() + 1));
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
        return ArchiveLayout.createFile(history, fileMillis, group.getLocalMemberId(), ArchiveLayout.TIMES_SUFFIX);
    }
}
