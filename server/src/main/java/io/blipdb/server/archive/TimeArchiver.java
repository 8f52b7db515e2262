package io.blipdb.server.archive;

import io.blipdb.group.Group;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Writes a {@link TimeMark} for each poll, since log entries carry no time. */
final class TimeArchiver extends ArchiveTask {
    private static final int MAX_FILE_BYTES = 1 << 20;

    private final Archive archive;
    private final Group group;
    private final TransactionManager transactions;
    private final List<TimeMark> unwrittenMarks = new ArrayList<>();
    private long fileMillis;

    TimeArchiver(Archive archive, Group group, TransactionManager transactions) {
        super(
                archive.getLimits().syncInterval(),
                Math.min(MAX_FILE_BYTES, archive.getLimits().maxFileBytes()));
        this.archive = archive;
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
        if (isSyncDue()) {
            List<TimeMark> marks = List.copyOf(unwrittenMarks);
            unwrittenMarks.clear();
            RecordWriter writer = getWriter();
            for (TimeMark mark : marks) {
                writer.appendRecord(mark.encode());
            }
            syncFile(writer);
            fileMillis = 0;
        }
        return false;
    }

    @Override
    RecordWriter createFile() throws IOException {
        // Until a mark is durable the name is reused, so that a full volume collects no empty files.
        if (fileMillis == 0) {
            fileMillis = System.currentTimeMillis();
        }
        return ArchiveLayout.createFile(
                archive,
                group.getStatus().clusterId(),
                fileMillis,
                group.getLocalMemberId(),
                ArchiveLayout.TIMES_SUFFIX);
    }
}
