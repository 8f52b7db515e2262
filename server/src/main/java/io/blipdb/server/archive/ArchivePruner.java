package io.blipdb.server.archive;

import io.blipdb.server.backup.ParallelTasks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/**
 * Deletes the files that a restore of one backup, or of any later one, does not read. Only a file's successor proves
 * where it ends, so each member's newest file stays, and the members may keep archiving meanwhile.
 */
public final class ArchivePruner {
    private ArchivePruner() {}

    /** Keeps what follows {@code resumeSeqno}, the backup's position in the log. Returns the deleted bytes. */
    public static long pruneArchive(Archive archive, long clusterId, long resumeSeqno) throws IOException {
        ArchiveLayout.checkCluster(archive, clusterId);
        List<ArchiveFile> obsoleteFiles = new ArrayList<>();
        for (List<ArchiveFile> files : listFilesByMember(archive, clusterId, ArchiveLayout.ENTRIES_SUFFIX)) {
            int index = files.size() - 1;
            while (index > 0 && !startsBeforeResumption(files.get(index), resumeSeqno)) {
                index--;
            }
            obsoleteFiles.addAll(files.subList(0, index));
        }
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
        LongAdder deletedBytes = new LongAdder();
        ParallelTasks.processAll(obsoleteFiles, file -> deletedBytes.add(file.delete()));
        return deletedBytes.sum();
    }

    private static Collection<List<ArchiveFile>> listFilesByMember(Archive archive, long clusterId, String suffix)
            throws IOException {
        return ArchiveLayout.listFiles(List.of(archive), clusterId, suffix).stream()
                .collect(Collectors.groupingBy(ArchiveLayout::getMemberSuffix))
                .values();
    }

    private static boolean startsBeforeResumption(ArchiveFile file, long resumeSeqno) throws IOException {
        if (ArchiveLayout.parseNumber(file) > resumeSeqno + 1) {
            return false;
        }
        try (var reader = file.openReader()) {
            ByteBuffer record = reader.readRecord();
            return record != null && ArchiveLayout.decodeEntry(record).seqno() <= resumeSeqno + 1;
        }
    }
}
