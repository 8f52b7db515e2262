package io.blipdb.server.archive;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.protocol.ProtocolGroup;
import io.blipdb.group.runtime.GroupRuntime;
import io.blipdb.server.archive.HistoryVerifier.ResumePosition;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies committed entries from the log. Its backlog stays there, so it delays no commit while that has room. */
final class EntryArchiver extends ArchiveTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(EntryArchiver.class);

    private final Archive archive;
    private final GroupRuntime runtime;
    private final ProtocolGroup group;
    private final BacklogGuard guard;
    private final MemberLogs logs;
    private final HistoryVerifier verifier;
    private boolean hasBacklog;
    private long nextSeqno;
    private long recordedGapSeqno;
    private volatile long archivedSeqno;
    private volatile long lastMissingSeqno;

    EntryArchiver(
            Archive archive,
            AtomicReference<@Nullable ArchiveHistory> verifiedHistory,
            GroupRuntime runtime,
            BacklogGuard guard) {
        super(archive.getLimits().syncInterval(), archive.getLimits().maxFileBytes(), verifiedHistory);
        this.archive = archive;
        this.runtime = runtime;
        this.guard = guard;
        this.group = runtime.getGroup();
        Runnable pollDelay = () -> Uninterruptibles.sleepUninterruptibly(HistoryVerifier.POLL_INTERVAL);
        logs = new MemberLogs(group, guard, pollDelay);
        verifier = new HistoryVerifier(archive, group.getLocalMemberId(), logs, pollDelay, this::reportGap);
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
        ArchiveHistory history = selectHistory();
        if (history == null) {
            if (!group.getStatus().primary()) {
                return false;
            }
            publishHistory(findResumePosition());
            return true;
        }
        int batchBytes = archive.getLimits().batchBytes();
        List<LogEntry> entries = logs.readEntries(nextSeqno, batchBytes);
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
            reportGap(entries.getFirst().seqno() - 1);
            nextSeqno = entries.getFirst().seqno();
            closeFile();
        }
        recordGap(history);
        RecordWriter writer = getWriter(history);
        long sizeBytes = 0;
        for (LogEntry entry : entries) {
            writer.appendRecord(ArchiveLayout.encodeEntry(entry));
            sizeBytes += entry.payload().length;
        }
        syncFile(writer);
        archivedSeqno = entries.getLast().seqno();
        nextSeqno = entries.getLast().seqno() + 1;
        // The next start compares the last archived entry with the log.
        runtime.retainBacklog(archivedSeqno);
        guard.recordArchivedSeqno(archivedSeqno);
        // A read also ends at the end of a log segment, so a short one does not prove that there is no backlog.
        return sizeBytes >= batchBytes / 2 || group.getStatus().committedSeqno() - archivedSeqno > entries.size();
    }

    @Override
    RecordWriter createFile(ArchiveHistory history) throws IOException {
        return ArchiveLayout.createFile(history, nextSeqno, group.getLocalMemberId(), ArchiveLayout.ENTRIES_SUFFIX);
    }

    /** Replaces all that is known of the archive by what it holds now. */
    private ArchiveHistory findResumePosition() throws IOException {
        archivedSeqno = 0;
        runtime.retainBacklog(0);
        if (lastMissingSeqno == recordedGapSeqno) {
            lastMissingSeqno = 0;
        }
        recordedGapSeqno = 0;
        long clusterId = group.getStatus().clusterId();
        ResumePosition position = verifier.findResumePosition(clusterId);
        String gapSuffix = ArchiveLayout.formatMemberSuffix(group.getLocalMemberId(), ArchiveLayout.GAP_SUFFIX);
        ArchiveLayout.scanFiles(
                archive, clusterId, gapSuffix, file -> recordedGapSeqno = ArchiveLayout.parseNumber(file));
        reportGap(recordedGapSeqno);
        archivedSeqno = position.lastSeqno();
        nextSeqno = position.lastSeqno() + 1;
        runtime.retainBacklog(position.lastSeqno());
        guard.recordArchivedSeqno(position.lastSeqno());
        return position.history();
    }

    private void reportGap(long seqno) {
        lastMissingSeqno = Math.max(lastMissingSeqno, seqno);
    }

    private void recordGap(ArchiveHistory history) throws IOException {
        long seqno = lastMissingSeqno;
        if (seqno > recordedGapSeqno) {
            try (RecordWriter marker =
                    ArchiveLayout.createFile(history, seqno, group.getLocalMemberId(), ArchiveLayout.GAP_SUFFIX)) {
                marker.syncFile();
            }
            recordedGapSeqno = seqno;
        }
    }
}
