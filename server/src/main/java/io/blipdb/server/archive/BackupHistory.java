package io.blipdb.server.archive;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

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
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an archive continues a backup. A cluster that is rolled back reuses its id, seqnos and epochs, so a
 * backup has the digest of the log entry at its resume point.
 */
public record BackupHistory(BackupPosition position) {
    private static final String DIGEST_FILE_NAME = "log-entry.sha256";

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
            return backup;
        });
    }

    /** Throws if the backup belongs to another history than {@code archive}. */
    public void checkArchive(Archive archive) throws IOException {
        ArchiveLayout.checkCluster(archive, position.clusterId());
        LogEntry entry = findEntry(archive);
        for (Archive abandonedArchive : archive.listAbandonedArchives(position.clusterId())) {
            LogEntry abandonedEntry = findEntry(abandonedArchive);
            checkArgument(
                    abandonedEntry == null
                            || !matchesBackup(abandonedEntry)
                            || (entry != null && computeDigest(entry).equals(computeDigest(abandonedEntry))),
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

    private boolean matchesBackup(LogEntry entry) {
        return entry.epoch() == position.epoch()
                && (position.entryDigest() == null || position.entryDigest().equals(computeDigest(entry)));
    }

    private @Nullable LogEntry findEntry(Archive archive) throws IOException {
        long seqno = position.seqno();
        for (Deque<ArchiveFile> files :
                NewestFiles.findFiles(archive, position.clusterId(), seqno).values()) {
            try (var reader = files.getFirst().openReader()) {
                for (ByteBuffer record = reader.readRecord(); record != null; record = reader.readRecord()) {
                    LogEntry entry = ArchiveLayout.decodeEntry(record);
                    if (entry.seqno() == seqno) {
                        return entry;
                    }
                }
            }
        }
        return null;
    }

    private static String computeDigest(LogEntry entry) {
        return Hashing.sha256().hashBytes(ArchiveLayout.encodeEntry(entry)).toString();
    }
}
