package io.blipdb.server.archive;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;

/** Keeps the last entry files of each member from a scan, in constant memory. */
final class NewestFiles {
    /** More than one, since a failed write leaves a file without a valid record. */
    static final int MAX_FILE_COUNT = 16;

    private final Map<String, Deque<ArchiveFile>> filesByMember = new TreeMap<>();

    /** Returns {@link #getFilesByMember} for the entry files that start at or before {@code maxSeqno}. */
    static Map<String, Deque<ArchiveFile>> findFiles(Archive archive, long clusterId, long maxSeqno)
            throws IOException {
        var newestFiles = new NewestFiles();
        ArchiveLayout.scanFiles(archive, clusterId, ArchiveLayout.ENTRIES_SUFFIX, file -> {
            if (ArchiveLayout.parseNumber(file) <= maxSeqno) {
                newestFiles.addFile(file);
            }
        });
        return newestFiles.getFilesByMember();
    }

    void addFile(ArchiveFile file) {
        Deque<ArchiveFile> files =
                filesByMember.computeIfAbsent(ArchiveLayout.getMemberSuffix(file), _ -> new ArrayDeque<>());
        files.addFirst(file);
        if (files.size() > MAX_FILE_COUNT) {
            files.removeLast();
        }
    }

    /** Maps each {@link ArchiveLayout#getMemberSuffix} to its files, newest first. */
    Map<String, Deque<ArchiveFile>> getFilesByMember() {
        return filesByMember;
    }
}
