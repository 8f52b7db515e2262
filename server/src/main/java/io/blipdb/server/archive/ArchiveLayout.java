package io.blipdb.server.archive;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.io.Files.getFileExtension;

import io.blipdb.group.log.LogEntry;
import io.blipdb.server.backup.ParallelTasks.Task;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The files of an archive: {@code CLUSTER_ID/FIRST_SEQNO-MEMBER_ID.entries} and {@code
 * CLUSTER_ID/EPOCH_MILLIS-MEMBER_ID.times}. A restored cluster reuses seqnos, so each cluster id has its own directory.
 * An empty {@code CLUSTER_ID/SEQNO-MEMBER_ID.gap} records that the member's archive extends no backup before that seqno.
 */
final class ArchiveLayout {
    static final String ABANDONED_PREFIX = "abandoned-";
    static final String ENTRIES_SUFFIX = ".entries";
    static final String GAP_SUFFIX = ".gap";
    static final String TIMES_SUFFIX = ".times";

    private static final int NUMBER_LENGTH = 19;

    private ArchiveLayout() {}

    static String formatClusterId(long clusterId) {
        return "%016x".formatted(clusterId);
    }

    static void checkCluster(Archive archive, long clusterId) throws IOException {
        checkArgument(
                archive.hasCluster(clusterId),
                "%s holds no archive of the backup's cluster: %s is missing",
                archive,
                formatClusterId(clusterId));
    }

    static RecordWriter createFile(ArchiveHistory history, long number, int memberId, String suffix)
            throws IOException {
        return history.createFile("%019d".formatted(number) + formatMemberSuffix(memberId, suffix));
    }

    /** Passes the files whose names end in {@code suffix}, ordered by their number. There may be millions of entry files. */
    static void scanFiles(Archive archive, long clusterId, String suffix, Task<ArchiveFile> task) throws IOException {
        Pattern pattern = Pattern.compile("\\d{" + NUMBER_LENGTH + "}(-\\d+)?" + Pattern.quote(suffix));
        archive.scanFiles(clusterId, getFileExtension(suffix), file -> {
            if (pattern.matcher(file.getName()).matches()) {
                task.processItem(file);
            }
        });
    }

    /** Returns the files of all {@code archives} whose names end in {@code suffix}, ordered by their number. */
    static List<ArchiveFile> listFiles(List<Archive> archives, long clusterId, String suffix) throws IOException {
        List<ArchiveFile> files = new ArrayList<>();
        for (Archive archive : archives) {
            scanFiles(archive, clusterId, suffix, files::add);
        }
        files.sort(Comparator.comparingLong(ArchiveLayout::parseNumber));
        return files;
    }

    static long parseNumber(ArchiveFile file) {
        return Long.parseLong(file.getName(), 0, NUMBER_LENGTH, 10);
    }

    static String formatMemberSuffix(int memberId, String suffix) {
        return "-" + memberId + suffix;
    }

    /** Returns the part of the name that the files of one member and kind share. */
    static String getMemberSuffix(ArchiveFile file) {
        return file.getName().substring(NUMBER_LENGTH);
    }

    static byte[] encodeEntry(LogEntry entry) {
        return ByteBuffer.allocate(2 * Long.BYTES + entry.payload().length)
                .putLong(entry.seqno())
                .putLong(entry.epoch())
                .put(entry.payload())
                .array();
    }

    static LogEntry decodeEntry(ByteBuffer record) {
        var entry = new LogEntry(record.getLong(), record.getLong(), new byte[record.remaining()]);
        record.get(entry.payload());
        return entry;
    }
}
