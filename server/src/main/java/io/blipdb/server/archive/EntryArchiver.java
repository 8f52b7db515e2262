package io.blipdb.server.archive;

import io.blipdb.group.log.LogEntry;
import io.blipdb.group.protocol.ProtocolGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies committed entries from the log. Its backlog stays there, unpinned, so it can delay no commit. */
final class EntryArchiver extends ArchiveTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(EntryArchiver.class);
    private static final int MAX_FILE_BYTES = 256 << 20;
    private static final int READ_BYTES = 4 << 20;

    private final Path archive;
    private final ProtocolGroup group;
    private long clusterId;
    private long nextSeqno;
    private volatile long archivedSeqno;
    private volatile long lastMissingSeqno;

    EntryArchiver(Path archive, ProtocolGroup group) {
        super(MAX_FILE_BYTES);
        this.archive = archive;
        this.group = group;
    }

    long getArchivedSeqno() {
        return archivedSeqno;
    }

    long getLastMissingSeqno() {
        return lastMissingSeqno;
    }

    @Override
    boolean appendRecords() throws IOException {
        if (nextSeqno == 0) {
            if (!group.getStatus().primary()) {
                return false;
            }
            // A volume that is not mounted must not pass for an empty archive, which would hide a gap.
            ArchiveLayout.checkArchiveDirectory(archive);
            clusterId = group.getStatus().clusterId();
            archivedSeqno = findLastArchivedSeqno();
            nextSeqno = archivedSeqno + 1;
        }
        List<LogEntry> entries = group.readCommitted(nextSeqno, READ_BYTES).join();
        if (entries.isEmpty()) {
            return false;
        }
        if (entries.getFirst().seqno() != nextSeqno) {
            if (nextSeqno > 1) {
                LOGGER.error(
                        "The log discarded seqnos {} to {} before they were archived; take a new backup",
                        nextSeqno,
                        entries.getFirst().seqno() - 1);
            } else {
                LOGGER.warn(
                        "The archive starts at seqno {}, so it extends no earlier backup",
                        entries.getFirst().seqno());
            }
            lastMissingSeqno = entries.getFirst().seqno() - 1;
            nextSeqno = entries.getFirst().seqno();
            closeFile();
        }
        RecordWriter writer = getWriter();
        long sizeBytes = 0;
        for (LogEntry entry : entries) {
            writer.appendRecord(ArchiveLayout.encodeEntry(entry));
            sizeBytes += entry.payload().length;
        }
        writer.syncFile();
        archivedSeqno = entries.getLast().seqno();
        nextSeqno = entries.getLast().seqno() + 1;
        // A read also ends at the end of a log segment, so a short one does not prove that there is no backlog.
        return sizeBytes >= READ_BYTES / 2 || group.getStatus().committedSeqno() - archivedSeqno > entries.size();
    }

    @Override
    RecordWriter createFile() throws IOException {
        return ArchiveLayout.createFile(
                archive, clusterId, nextSeqno, group.getLocalMemberId(), ArchiveLayout.ENTRIES_SUFFIX);
    }

    private long findLastArchivedSeqno() throws IOException {
        List<Path> files = ArchiveLayout.listFiles(
                List.of(archive), clusterId, "-" + group.getLocalMemberId() + ArchiveLayout.ENTRIES_SUFFIX);
        if (files.isEmpty()) {
            return 0;
        }
        long seqno = ArchiveLayout.parseNumber(files.getLast()) - 1;
        try (var reader = new RecordReader(files.getLast())) {
            for (ByteBuffer record = reader.readRecord(); record != null; record = reader.readRecord()) {
                seqno = ArchiveLayout.decodeEntry(record).seqno();
            }
        }
        return seqno;
    }
}
