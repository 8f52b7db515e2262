package io.blipdb.server.archive;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.GroupStatus.MemberStatus;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.runtime.GroupRuntime;
import io.blipdb.replication.PeerMessenger;
import io.blipdb.replication.node.Replica;
import io.blipdb.server.archive.ArchiveMessage.EntriesReply;
import io.blipdb.server.archive.ArchiveMessage.EntriesRequest;
import io.blipdb.server.archive.ArchiveMessage.Report;
import io.blipdb.server.archive.CoverageFile.Content;
import io.blipdb.sql.error.PeriodicTasks;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on every member. It keeps the entries that no archive holds in the log, and refuses writes once they have used up
 * their space on any member. It is inactive below cluster version 5, where other members would continue to write.
 */
public final class BacklogGuard implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BacklogGuard.class);
    private static final long REPORT_INTERVAL_MILLIS = 100;
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(1);

    /** An outdated covered seqno only keeps more entries. */
    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(10);

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("archive-backlog").daemon().factory());
    private final Stopwatch timeSinceSave = Stopwatch.createStarted();
    private final GroupRuntime runtime;
    private final Replica replica;
    private final PeerMessenger messenger;
    private final PeerEntries peerEntries;
    private final ArchiveCoverage coverage;
    private final CoverageFile file;
    private Content savedContent;
    private boolean isSavedContentAdded;
    private boolean isRefusingWrites;

    private BacklogGuard(GroupRuntime runtime, Replica replica, Path dataDirectory, boolean isArchiving)
            throws IOException {
        this.runtime = runtime;
        this.replica = replica;
        messenger = replica.getArchiveMessenger();
        peerEntries = new PeerEntries(runtime.getGroup(), messenger);
        coverage = new ArchiveCoverage(runtime.getGroup().getLocalMemberId(), isArchiving);
        file = new CoverageFile(dataDirectory);
        savedContent = file.readContent().orElse(new Content(0, 0, Set.of()));
    }

    /** Must precede the start of the group, from which on the log discards entries. */
    public static void restorePins(GroupRuntime runtime, Path dataDirectory, boolean isArchiving) throws IOException {
        if (isArchiving) {
            // Until the archive has been read, it may lack any entry.
            runtime.retainBacklog(0);
        }
        new CoverageFile(dataDirectory)
                .readContent()
                .filter(content -> !content.archiverIds().isEmpty())
                .ifPresent(content ->
                        runtime.retainUnarchived(content.coveredSeqno()).join());
    }

    public static BacklogGuard start(GroupRuntime runtime, Replica replica, Path dataDirectory, boolean isArchiving)
            throws IOException {
        var guard = new BacklogGuard(runtime, replica, dataDirectory, isArchiving);
        guard.messenger.setMessageHandler(guard::handleMessage);
        PeriodicTasks.scheduleTask(guard.timer, guard::onTick, 0, REPORT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        return guard;
    }

    /** Lets all logs discard what is committed so far although no archive holds it, and returns the last such seqno. */
    public synchronized long acceptGap() throws IOException {
        GroupStatus status = runtime.getGroup().getStatus();
        checkArgument(isMember(), "this node is a replica or standby; run the command on a member");
        checkArgument(status.primary(), "this node is not in the primary component; use another one");
        checkArgument(isRefusingWrites, "no archive stops writes, so there is no gap to accept");
        coverage.advanceTo(status.committedSeqno());
        saveReport(status, exchangeReports(status));
        LOGGER.warn("A local operator has accepted a gap in the archive through seqno {}", status.committedSeqno());
        return status.committedSeqno();
    }

    @Override
    public void close() {
        timer.shutdown();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(timer, STOP_TIMEOUT);
    }

    void recordArchivedSeqno(long seqno) {
        coverage.advanceTo(seqno);
    }

    /**
     * Returns the entries with which an archive continues if the local log lacks {@code seqno} and starts with {@code
     * localEntries}. They start later only if the archive may skip the difference. There are none while it must wait.
     */
    List<LogEntry> readMissingEntries(long seqno, List<LogEntry> localEntries) {
        GroupStatus status = runtime.getGroup().getStatus();
        if (status.clusterVersion() < VersionRange.VERSION_5) {
            return localEntries;
        }
        long firstSeqno =
                coverage.listHolderIds(status, seqno).isEmpty() ? coverage.findContinuationSeqno(status, seqno) : seqno;
        if (!localEntries.isEmpty() && firstSeqno >= localEntries.getFirst().seqno()) {
            return localEntries;
        }
        for (int memberId : coverage.listHolderIds(status, firstSeqno)) {
            List<LogEntry> entries = peerEntries.fetchEntries(memberId, firstSeqno);
            if (!entries.isEmpty()) {
                return entries;
            }
        }
        return List.of();
    }

    private void handleMessage(int senderId, byte[] payload) {
        switch (ArchiveMessage.decode(payload)) {
            case Report report -> coverage.addReport(senderId, report);
            case EntriesRequest request -> peerEntries.handleRequest(senderId, request);
            case EntriesReply reply -> peerEntries.handleReply(reply);
        }
    }

    private synchronized void onTick() {
        GroupStatus status = runtime.getGroup().getStatus();
        if (status.clusterVersion() < VersionRange.VERSION_5 || status.clusterId() == 0) {
            return;
        }
        // A recovered cluster has a new id, and new archives.
        if (!isSavedContentAdded && savedContent.clusterId() == status.clusterId()) {
            coverage.addKnowledge(savedContent.coveredSeqno(), savedContent.archiverIds());
        }
        isSavedContentAdded = true;
        try {
            Report report = exchangeReports(status);
            if (!report.archiverIds().equals(savedContent.archiverIds())
                    || (report.coveredSeqno() != savedContent.coveredSeqno()
                            && timeSinceSave.elapsed().compareTo(SAVE_INTERVAL) >= 0)) {
                saveReport(status, report);
            }
        } catch (IOException | RuntimeException failure) {
            LOGGER.warn("Cannot record what the archives hold: {}", failure.toString());
        }
    }

    private Report exchangeReports(GroupStatus status) {
        // A replica only obeys the members' reports. An archiver compares its last entry with the log, so that one
        // stays.
        Report report = coverage.updateLocalStatus(
                status,
                runtime.retainUnarchived(isMember() ? coverage.getUnarchivedSeqno() - 1 : Long.MAX_VALUE)
                        .join());
        for (MemberStatus member : status.listAllNodes()) {
            if (isMember()
                    && member.member().id() != runtime.getGroup().getLocalMemberId()
                    && member.reachable()
                    && member.supportedVersions().newest() >= VersionRange.VERSION_5) {
                messenger.sendMessage(member.member().id(), report.encode());
            }
        }
        Optional<String> refusal = coverage.findWriteRefusal(status);
        replica.setWriteRefusal(refusal.orElse(null));
        replica.setLockRefusal(coverage.findLockRefusal(status).orElse(null));
        if (refusal.isPresent() != isRefusingWrites) {
            isRefusingWrites = refusal.isPresent();
            refusal.ifPresentOrElse(
                    message -> LOGGER.error("Writes fail with error 1114. {}", message),
                    () -> LOGGER.info("The backlog of the archive no longer stops writes"));
        }
        return report;
    }

    private boolean isMember() {
        return !Member.isLearnerId(runtime.getGroup().getLocalMemberId());
    }

    private void saveReport(GroupStatus status, Report report) throws IOException {
        timeSinceSave.reset().start();
        var content = new Content(status.clusterId(), report.coveredSeqno(), report.archiverIds());
        file.writeContent(content);
        savedContent = content;
    }
}
