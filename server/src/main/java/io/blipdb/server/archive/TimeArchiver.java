package io.blipdb.server.archive;

import io.blipdb.group.Group;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import java.io.IOException;
import java.nio.file.Path;

/** Writes a {@link TimeMark} for each poll, since log entries carry no time. */
final class TimeArchiver extends ArchiveTask {
    private static final int MAX_FILE_BYTES = 1 << 20;

    private final Path archive;
    private final Group group;
    private final TransactionManager transactions;
    private long fileMillis;

    TimeArchiver(Path archive, Group group, TransactionManager transactions) {
        super(MAX_FILE_BYTES);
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
        var mark = new TimeMark(startMillis, transactions.getStatus().appliedSeqno(), System.currentTimeMillis() + 1);
        RecordWriter writer = getWriter();
        writer.appendRecord(mark.encode());
        writer.syncFile();
        fileMillis = 0;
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
