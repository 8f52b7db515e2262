package io.blipdb.server.archive;

import io.blipdb.group.log.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides where a member may continue an archive. A cluster that was rolled back, and a copy that runs beside its
 * original, both have the id and the seqnos of another history. The first abandons that history, and the second must not
 * write to it. They differ in that only a running original adds time marks.
 */
final class HistoryVerifier {
    /** The history of the running cluster. Its methods wait until they can answer. */
    interface ClusterLog {
        /** Returns a seqno that covers every commit so far. */
        long findCommittedSeqno();

        /** Returns the committed entry {@code seqno}, or a later one if no member has it. */
        LogEntry findEntry(long seqno);
    }

    /** The member's files in {@code history} end with {@code lastSeqno}, or it has none and that is 0. */
    record ResumePosition(ArchiveHistory history, long lastSeqno) {}

    static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryVerifier.class);
    private static final Duration MIN_OBSERVATION_TIME = Duration.ofSeconds(1);

    /** Abandoning a history is rare, and harmful if its writer is only slow. */
    private static final int ABANDONMENT_POLL_FACTOR = 3;

    private final Archive archive;
    private final int memberId;
    private final ClusterLog log;
    private final Runnable pollDelay;
    private final LongConsumer gapListener;
    private @Nullable IllegalStateException refusal;
    private boolean hasVerified;

    /**
     * @param pollDelay sleeps for {@link #POLL_INTERVAL}
     * @param gapListener gets a seqno through which the archive may differ from the cluster's history
     */
    HistoryVerifier(Archive archive, int memberId, ClusterLog log, Runnable pollDelay, LongConsumer gapListener) {
        this.archive = archive;
        this.memberId = memberId;
        this.log = log;
        this.pollDelay = pollDelay;
        this.gapListener = gapListener;
    }

    /** No task of this process may write to the archive meanwhile. */
    ResumePosition findResumePosition(long clusterId) throws IOException {
        // A later pause of the other cluster must not pass for a rollback.
        if (refusal != null) {
            throw refusal;
        }
        ArchiveHistory history = archive.openHistory(clusterId);
        int pollCount = (int) MIN_OBSERVATION_TIME
                .plus(archive.getLimits().syncInterval().multipliedBy(2))
                .dividedBy(POLL_INTERVAL);
        Map<String, LogEntry> lastEntries = readLastEntries(clusterId);
        LogEntry ownEntry = lastEntries.get(ArchiveLayout.formatMemberSuffix(memberId, ArchiveLayout.ENTRIES_SUFFIX));
        // A restore fills in from the files of any member, so all of them count.
        for (LogEntry entry : lastEntries.values()) {
            if (isAbandoned(entry, entry.equals(ownEntry))) {
                gapListener.accept(log.findCommittedSeqno());
                checkNoWriter(history, clusterId, ArchiveLayout.TIMES_SUFFIX, ABANDONMENT_POLL_FACTOR * pollCount);
                Archive abandonedArchive = history.abandonFiles();
                LOGGER.error(
                        "The archived seqno {} is not in the cluster's history, so the cluster was rolled back. The earlier"
                                + " archive is now {}, for the backups of that history; take a new backup",
                        entry.seqno(),
                        abandonedArchive);
                hasVerified = false;
                return findResumePosition(clusterId);
            }
        }
        // After a change of the archive, another cluster may be about to write its first file.
        if (ownEntry != null || hasVerified) {
            checkNoWriter(
                    history,
                    clusterId,
                    ArchiveLayout.formatMemberSuffix(memberId, ArchiveLayout.TIMES_SUFFIX),
                    pollCount);
        }
        history.checkCurrent();
        hasVerified = true;
        return new ResumePosition(history, ownEntry == null ? 0 : ownEntry.seqno());
    }

    /** Maps each {@link ArchiveLayout#getMemberSuffix} to the last valid entry of its newest files. */
    private Map<String, LogEntry> readLastEntries(long clusterId) throws IOException {
        Map<String, LogEntry> lastEntries = new HashMap<>();
        for (Map.Entry<String, Deque<ArchiveFile>> member :
                NewestFiles.findFiles(archive, clusterId, Long.MAX_VALUE).entrySet()) {
            while (!member.getValue().isEmpty() && !lastEntries.containsKey(member.getKey())) {
                try (var reader = member.getValue().removeFirst().openReader()) {
                    for (ByteBuffer record = reader.readRecord(); record != null; record = reader.readRecord()) {
                        lastEntries.put(member.getKey(), ArchiveLayout.decodeEntry(record));
                    }
                }
            }
        }
        return lastEntries;
    }

    private boolean isAbandoned(LogEntry archived, boolean isOwnEntry) {
        if (log.findCommittedSeqno() < archived.seqno()) {
            return true;
        }
        LogEntry logged = log.findEntry(archived.seqno());
        if (logged.seqno() == archived.seqno()) {
            return logged.epoch() != archived.epoch() || !Arrays.equals(logged.payload(), archived.payload());
        }
        // A rollback ends an epoch, so only a later entry of the same epoch proves a common history.
        if (isOwnEntry && logged.epoch() > archived.epoch()) {
            LOGGER.error("No member's log can confirm the archived seqno {}; take a new backup", archived.seqno());
            gapListener.accept(archived.seqno());
        }
        return logged.epoch() < archived.epoch();
    }

    /** Returns once no file that ends in {@code suffix} has appeared or grown for {@code pollCount} polls. Pruning may delete some. */
    private void checkNoWriter(ArchiveHistory history, long clusterId, String suffix, int pollCount)
            throws IOException {
        Map<String, Long> previousSizes = readFileSizes(history, clusterId, suffix);
        boolean hasChanged = false;
        for (int remainingCount = pollCount; remainingCount > 0; remainingCount--) {
            pollDelay.run();
            Map<String, Long> sizes = readFileSizes(history, clusterId, suffix);
            if (!previousSizes.entrySet().containsAll(sizes.entrySet())) {
                // One change may be a delayed write of this member.
                if (hasChanged) {
                    refusal = new IllegalStateException(
                            ("another running cluster with the id %s writes to %s, so this node archives nothing. Give the"
                                            + " copy another archive_dir, and restart the archiving nodes that log this")
                                    .formatted(ArchiveLayout.formatClusterId(clusterId), archive));
                    throw refusal;
                }
                hasChanged = true;
                remainingCount = pollCount + 1;
                previousSizes = sizes;
            }
        }
    }

    private Map<String, Long> readFileSizes(ArchiveHistory history, long clusterId, String suffix) throws IOException {
        Map<String, Long> sizesByName = new HashMap<>();
        ArchiveLayout.scanFiles(
                archive, clusterId, suffix, file -> sizesByName.put(file.getName(), file.readSizeBytes()));
        history.checkCurrent();
        return sizesByName;
    }
}
