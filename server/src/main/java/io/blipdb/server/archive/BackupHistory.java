package io.blipdb.server.archive;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.group.log.LogEntry;
import io.blipdb.server.backup.BackupPosition;
import io.blipdb.storage.Directories;
import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether an archive continues a backup. A cluster that is rolled back reuses its id, seqnos and epochs, so a
 * backup has the digest of the log entry at its resume point.
 */
public record BackupHistory(BackupPosition position) {
    private static final String DIGEST_FILE_NAME = "log-entry.sha256";

    /** The digest is not in the backup's manifest, since earlier releases refuse a manifest with further files. */
    private static final String CHECKSUM_FILE_NAME = "log-entry.crc32c";

    public static BackupHistory readHistory(Path backup, ResumePoint point) throws IOException {
        Path digestFile = backup.resolve(DIGEST_FILE_NAME);
        return new BackupHistory(new BackupPosition(
                point.decodeMembership().clusterId(),
                point.position().seqno(),
                point.position().epoch(),
                Files.notExists(digestFile) ? null : Files.readString(digestFile, ISO_8859_1)));
    }

    /** Adds the digest of {@code entry}, the log's entry at its resume point, to {@code backup}. */
    public static void writeDigest(Path backup, LogEntry entry) {
        Directories.executeUnchecked(() -> {
            DurableFiles.writeFile(backup.resolve(DIGEST_FILE_NAME), computeDigest(entry));
            DurableFiles.writeFile(backup.resolve(CHECKSUM_FILE_NAME), computeChecksum(backup));
            return backup;
        });
    }

    /** Throws if the digest of {@code backup} is missing or differs from its checksum. Earlier releases wrote no checksum. */
    public static void verifyDigest(Path backup) throws IOException {
        Path checksumFile = backup.resolve(CHECKSUM_FILE_NAME);
        checkArgument(
                Files.notExists(checksumFile)
                        || (Files.exists(backup.resolve(DIGEST_FILE_NAME))
                                && Files.readString(checksumFile, ISO_8859_1).equals(computeChecksum(backup))),
                "the backup is damaged: %s does not match %s, so only a restore without an archive is safe",
                backup.resolve(DIGEST_FILE_NAME),
                CHECKSUM_FILE_NAME);
    }

    private static String computeChecksum(Path backup) throws IOException {
        return Hashing.crc32c()
                .hashBytes(Files.readAllBytes(backup.resolve(DIGEST_FILE_NAME)))
                .toString();
    }

    /** Throws if the backup belongs to another history than one of {@code archives}. */
    public void checkArchives(List<Archive> archives) throws IOException {
        Map<Archive, LogEntry> entriesByArchive = new HashMap<>();
        for (Archive archive : archives) {
            ArchiveLayout.checkCluster(archive, position.clusterId());
            findEntry(archive, position.seqno()).ifPresent(entry -> entriesByArchive.put(archive, entry));
        }
        for (Archive archive : archives) {
            LogEntry entry = entriesByArchive.get(archive);
            for (Archive abandonedArchive : archive.listAbandonedArchives(position.clusterId())) {
                LogEntry abandonedEntry =
                        findEntry(abandonedArchive, position.seqno()).orElse(null);
                checkArgument(
                        abandonedEntry == null
                                || !matchesBackup(abandonedEntry)
                                || (entry == null
                                        ? followsBackup(archive, abandonedArchive, entriesByArchive.keySet())
                                        : computeDigest(entry).equals(computeDigest(abandonedEntry))),
                        "the backup precedes a rollback of the cluster, and %s holds another history; its own archive is %s",
                        archive,
                        abandonedArchive);
            }
            checkArgument(
                    entry == null || matchesBackup(entry),
                    "%s holds another history than the backup: seqno %s differs in its epoch, or from the backup's %s",
                    archive,
                    position.seqno(),
                    DIGEST_FILE_NAME);
        }
    }

    /**
     * Decides for an archive that lacks the backup's entry. Histories that share an entry share all earlier ones, so its
     * next entry must also be in an archive that has the backup's.
     */
    private boolean followsBackup(Archive archive, Archive abandonedArchive, Set<Archive> matchingArchives)
            throws IOException {
        var laterStarts = new LongSummaryStatistics();
        var earlierStarts = new LongSummaryStatistics();
        ArchiveLayout.scanFiles(archive, position.clusterId(), ArchiveLayout.ENTRIES_SUFFIX, file -> {
            long number = ArchiveLayout.parseNumber(file);
            (number > position.seqno() ? laterStarts : earlierStarts).accept(number);
        });
        if (laterStarts.getCount() == 0) {
            // An archive without entries adds nothing to the others, but one that ends before the backup is another
            // history.
            return earlierStarts.getCount() == 0 && !matchingArchives.isEmpty();
        }
        long seqno = laterStarts.getMin();
        Optional<String> digest = findEntry(archive, seqno).map(BackupHistory::computeDigest);
        for (Archive other : Sets.union(Set.of(abandonedArchive), matchingArchives)) {
            if (digest.isPresent() && digest.equals(findEntry(other, seqno).map(BackupHistory::computeDigest))) {
                return true;
            }
        }
        return false;
    }

    private boolean matchesBackup(LogEntry entry) {
        return entry.epoch() == position.epoch()
                && (position.entryDigest() == null || position.entryDigest().equals(computeDigest(entry)));
    }

    private Optional<LogEntry> findEntry(Archive archive, long seqno) throws IOException {
        for (Deque<ArchiveFile> files :
                NewestFiles.findFiles(archive, position.clusterId(), seqno).values()) {
            try (var reader = files.getFirst().openReader()) {
                for (ByteBuffer record = reader.readRecord(); record != null; record = reader.readRecord()) {
                    LogEntry entry = ArchiveLayout.decodeEntry(record);
                    if (entry.seqno() == seqno) {
                        return Optional.of(entry);
                    }
                }
            }
        }
        return Optional.empty();
    }

    private static String computeDigest(LogEntry entry) {
        return Hashing.sha256().hashBytes(ArchiveLayout.encodeEntry(entry)).toString();
    }
}
