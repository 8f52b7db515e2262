package io.blipdb.server.archive;

import io.blipdb.group.log.LogEntry;
import io.blipdb.group.protocol.ProtocolGroup;
import io.blipdb.group.runtime.GroupRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies committed entries from the log. Its backlog stays there, so it delays no commit while that has room. */
final class EntryArchiver extends ArchiveTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(EntryArchiver.class);

    private final Archive archive;
    private final GroupRuntime runtime;
    private final ProtocolGroup group;
    private final BacklogGuard guard;
    private boolean hasBacklog;
    private long clusterId;
    private long nextSeqno;
    private long awaitedSeqno;
    private long recordedGapSeqno;
    private volatile long archivedSeqno;
    private volatile long lastMissingSeqno;

    EntryArchiver(Archive archive, GroupRuntime runtime, BacklogGuard guard) {
        super(archive.getLimits().syncInterval(), archive.getLimits().maxFileBytes());
        this.archive = archive;
        this.runtime = runtime;
        this.guard = guard;
        this.group = runtime.getGroup();
    }

    long getArchivedSeqno() {
        return archivedSeqno;
    }

    long getLastMissingSeqno() {
        return lastMissingSeqno;
    }

    @Override
    boolean appendRecords() throws IOException {
        hasBacklog = (hasBacklog || isSyncDue()) && appendEntries();
        return hasBacklog;
    }

    private boolean appendEntries() throws IOException {
        if (nextSeqno == 0) {
            if (!group.getStatus().primary()) {
                return false;
            }
            // A volume that is not mounted must not pass for an empty archive, which would hide a gap.
            archive.checkAvailable();
            clusterId = group.getStatus().clusterId();
            findResumePosition();
        }
        int batchBytes = archive.getLimits().batchBytes();
        List<LogEntry> entries = group.readCommitted(nextSeqno, batchBytes).join();
        if (!entries.isEmpty() && entries.getFirst().seqno() != nextSeqno) {
            entries = guard.readMissingEntries(nextSeqno, entries);
            if (entries.isEmpty() && awaitedSeqno != nextSeqno) {
                awaitedSeqno = nextSeqno;
                LOGGER.warn("The archive waits for seqno {} from another member's log; start all members", nextSeqno);
            }
        }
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
            lastMissingSeqno = Math.max(lastMissingSeqno, entries.getFirst().seqno() - 1);
            nextSeqno = entries.getFirst().seqno();
            closeFile();
        }
        recordGap();
        RecordWriter writer = getWriter();
        long sizeBytes = 0;
        for (LogEntry entry : entries) {
            writer.appendRecord(ArchiveLayout.encodeEntry(entry));
            sizeBytes += entry.payload().length;
        }
        syncFile(writer);
        archivedSeqno = entries.getLast().seqno();
        nextSeqno = entries.getLast().seqno() + 1;
        runtime.retainBacklog(nextSeqno);
        guard.recordArchivedSeqno(archivedSeqno);
        // A read also ends at the end of a log segment, so a short one does not prove that there is no backlog.
        return sizeBytes >= batchBytes / 2 || group.getStatus().committedSeqno() - archivedSeqno > entries.size();
    }

    @Override
    RecordWriter createFile() throws IOException {
        return ArchiveLayout.createFile(
                archive, clusterId, nextSeqno, group.getLocalMemberId(), ArchiveLayout.ENTRIES_SUFFIX);
    }

    private void findResumePosition() throws IOException {
        long lastSeqno = findLastArchivedSeqno();
        recordedGapSeqno = listFiles(ArchiveLayout.GAP_SUFFIX).stream()
                .mapToLong(ArchiveLayout::parseNumber)
                .max()
                .orElse(0);
        lastMissingSeqno = Math.max(lastMissingSeqno, recordedGapSeqno);
        archivedSeqno = lastSeqno;
        nextSeqno = lastSeqno + 1;
        guard.recordArchivedSeqno(lastSeqno);
    }

    /** Starts the archive anew if its last entry is not in the cluster's history. */
    private long findLastArchivedSeqno() throws IOException {
        List<ArchiveFile> files = listFiles(ArchiveLayout.ENTRIES_SUFFIX);
        LogEntry lastEntry = null;
        for (int index = files.size() - 1; index >= 0 && lastEntry == null; index--) {
            try (var reader = files.get(index).openReader()) {
                for (ByteBuffer record = reader.readRecord(); record != null; record = reader.readRecord()) {
                    lastEntry = ArchiveLayout.decodeEntry(record);
                }
            }
        }
        if (lastEntry != null && isAbandoned(lastEntry)) {
            moveAbandonedHistory(lastEntry.seqno());
            return 0;
        }
        return lastEntry == null ? 0 : lastEntry.seqno();
    }

    /** The view that made this process primary follows everything that an earlier one has archived in this history. */
    private boolean isAbandoned(LogEntry archived) {
        List<LogEntry> entries = group.readCommitted(archived.seqno(), 1).join();
        if (entries.isEmpty()) {
            // The log is also empty after a full copy.
            return group.getStatus().committedSeqno() < archived.seqno();
        }
        LogEntry logged = entries.getFirst();
        return logged.seqno() == archived.seqno()
                ? logged.epoch() != archived.epoch() || !Arrays.equals(logged.payload(), archived.payload())
                : logged.epoch() < archived.epoch();
    }

    /** Moves the files of all members, since a restore would fill in from any of them. */
    private void moveAbandonedHistory(long lastSeqno) throws IOException {
        Archive abandonedArchive = archive.abandonHistory(clusterId);
        lastMissingSeqno = group.getStatus().appliedSeqno();
        LOGGER.error(
                "The archived seqno {} is not in the cluster's history, so the cluster was rolled back. The earlier"
                        + " archive is now {}, for the backups of that history; take a new backup",
                lastSeqno,
                abandonedArchive);
    }

    private void recordGap() throws IOException {
        long seqno = lastMissingSeqno;
        if (seqno > recordedGapSeqno) {
            try (RecordWriter marker = ArchiveLayout.createFile(
                    archive, clusterId, seqno, group.getLocalMemberId(), ArchiveLayout.GAP_SUFFIX)) {
                marker.syncFile();
            }
            recordedGapSeqno = seqno;
        }
    }

    private List<ArchiveFile> listFiles(String suffix) throws IOException {
        return ArchiveLayout.listFiles(List.of(archive), clusterId, "-" + group.getLocalMemberId() + suffix);
    }
}
