package io.blipdb.server.archive;

import io.blipdb.server.backup.ParallelTasks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/**
 * Deletes the files that a restore of one backup, or of any later one, does not read. Only a file's successor proves
 * where it ends, so each member's newest file stays, and the members may keep archiving meanwhile.
 */
public final class ArchivePruner {
    private static final int BATCH_FILE_COUNT = 1000;

    private ArchivePruner() {}

    /** Keeps what follows {@code resumeSeqno}, the backup's position in the log. Returns the deleted bytes. */
    public static long pruneArchive(Archive archive, long clusterId, long resumeSeqno) throws IOException {
        ArchiveLayout.checkCluster(archive, clusterId);
        Map<String, Long> firstKeptNumbers = new HashMap<>();
        for (Deque<ArchiveFile> files :
                NewestFiles.findFiles(archive, clusterId, resumeSeqno + 1).values()) {
            for (ArchiveFile file : files) {
                if (startsBeforeResumption(file, resumeSeqno)) {
                    firstKeptNumbers.put(ArchiveLayout.getMemberSuffix(file), ArchiveLayout.parseNumber(file));
                    break;
                }
            }
        }
        List<ArchiveFile> obsoleteFiles = new ArrayList<>();
        LongAdder deletedBytes = new LongAdder();
        ArchiveLayout.scanFiles(archive, clusterId, ArchiveLayout.ENTRIES_SUFFIX, file -> {
            if (ArchiveLayout.parseNumber(file)
                    < firstKeptNumbers.getOrDefault(ArchiveLayout.getMemberSuffix(file), 0L)) {
                obsoleteFiles.add(file);
            }
            if (obsoleteFiles.size() == BATCH_FILE_COUNT) {
                deleteFiles(obsoleteFiles, deletedBytes);
            }
        });
        for (List<ArchiveFile> files : listFilesByMember(archive, clusterId, ArchiveLayout.TIMES_SUFFIX)) {
            // Their names come from the clock, so after a jump a successor proves nothing about a file's own marks.
            boolean precedesResumption = false;
            for (int index = 0; index < files.size(); index++) {
                List<TimeMark> marks = TimeMark.readAll(files.get(index));
                if (precedesResumption && !marks.isEmpty() && marks.getFirst().seqno() < resumeSeqno) {
                    obsoleteFiles.add(files.get(index - 1));
                }
                precedesResumption = marks.stream().allMatch(mark -> mark.seqno() < resumeSeqno);
            }
        }
        ArchiveLayout.listFiles(List.of(archive), clusterId, ArchiveLayout.GAP_SUFFIX).stream()
                .filter(file -> ArchiveLayout.parseNumber(file) <= resumeSeqno)
                .forEach(obsoleteFiles::add);
        deleteFiles(obsoleteFiles, deletedBytes);
        return deletedBytes.sum();
    }

    /** Empties {@code files}. */
    private static void deleteFiles(List<ArchiveFile> files, LongAdder deletedBytes) throws IOException {
        ParallelTasks.processAll(files, file -> deletedBytes.add(file.delete()));
        files.clear();
    }

    private static Collection<List<ArchiveFile>> listFilesByMember(Archive archive, long clusterId, String suffix)
            throws IOException {
        return ArchiveLayout.listFiles(List.of(archive), clusterId, suffix).stream()
                .collect(Collectors.groupingBy(ArchiveLayout::getMemberSuffix))
                .values();
    }

    private static boolean startsBeforeResumption(ArchiveFile file, long resumeSeqno) throws IOException {
        try (var reader = file.openReader()) {
            ByteBuffer record = reader.readRecord();
            return record != null && ArchiveLayout.decodeEntry(record).seqno() <= resumeSeqno + 1;
        }
    }
}
