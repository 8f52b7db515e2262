package io.blipdb.server.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Deletes the files that a restore of one backup, or of any later one, does not read. Only a file's successor proves
 * where it ends, so each member's newest file stays, and the members may keep archiving meanwhile.
 */
public final class ArchivePruner {
    private ArchivePruner() {}

    /** Keeps what follows {@code resumeSeqno}, the backup's position in the log. Returns the deleted bytes. */
    public static long pruneArchive(Path archive, long clusterId, long resumeSeqno) throws IOException {
        ArchiveLayout.checkClusterDirectory(archive, clusterId);
        long deletedBytes = 0;
        for (String suffix : List.of(ArchiveLayout.ENTRIES_SUFFIX, ArchiveLayout.TIMES_SUFFIX)) {
            Map<String, Path> previousFilesByMember = new HashMap<>();
            for (Path file : ArchiveLayout.listFiles(List.of(archive), clusterId, suffix)) {
                Path previousFile = previousFilesByMember.put(ArchiveLayout.getMemberSuffix(file), file);
                if (previousFile != null
                        && makesPredecessorObsolete(file, resumeSeqno)
                        && !hasLaterTimeMarks(previousFile, resumeSeqno)) {
                    deletedBytes += Files.size(previousFile);
                    Files.delete(previousFile);
                }
            }
        }
        for (Path file : ArchiveLayout.listFiles(List.of(archive), clusterId, ArchiveLayout.GAP_SUFFIX)) {
            if (ArchiveLayout.parseNumber(file) <= resumeSeqno) {
                Files.delete(file);
            }
        }
        return deletedBytes;
    }

    /** The names of time files come from the clock, so after a jump a successor proves nothing about them. */
    private static boolean hasLaterTimeMarks(Path file, long resumeSeqno) throws IOException {
        return file.toString().endsWith(ArchiveLayout.TIMES_SUFFIX)
                && TimeMark.readAll(file).stream().anyMatch(mark -> mark.seqno() >= resumeSeqno);
    }

    private static boolean makesPredecessorObsolete(Path file, long resumeSeqno) throws IOException {
        try (var reader = new RecordReader(file)) {
            ByteBuffer record = reader.readRecord();
            return record != null
                    && (file.toString().endsWith(ArchiveLayout.ENTRIES_SUFFIX)
                            ? ArchiveLayout.decodeEntry(record).seqno() <= resumeSeqno + 1
                            : TimeMark.decode(record).seqno() < resumeSeqno);
        }
    }
}
