package io.blipdb.server.archive;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.log.LogEntry;
import io.blipdb.storage.Directories;
import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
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

    static Path resolveClusterDirectory(Path archive, long clusterId) {
        return archive.resolve("%016x".formatted(clusterId));
    }

    static void checkClusterDirectory(Path archive, long clusterId) {
        Path directory = resolveClusterDirectory(archive, clusterId);
        checkArgument(
                Files.isDirectory(directory),
                "%s holds no archive of the backup's cluster: %s is missing",
                archive,
                directory);
    }

    static void checkArchiveDirectory(Path archive) throws IOException {
        if (!Files.isDirectory(archive)) {
            throw new IOException("archive_dir " + archive + " is not a directory");
        }
    }

    /** Does not create {@code archive} itself, which may be a volume that is not mounted. */
    static RecordWriter createFile(Path archive, long clusterId, long number, int memberId, String suffix)
            throws IOException {
        checkArchiveDirectory(archive);
        Path directory = resolveClusterDirectory(archive, clusterId);
        DurableFiles.createPrivateDirectory(directory);
        // Another member may have created it, and failed before its sync.
        Directories.syncPath(archive);
        return new RecordWriter(directory.resolve("%019d-%d%s".formatted(number, memberId, suffix)));
    }

    /** Returns the files of all {@code archives} whose names end in {@code suffix}, ordered by their number. */
    static List<Path> listFiles(List<Path> archives, long clusterId, String suffix) {
        Pattern pattern = Pattern.compile("\\d{" + NUMBER_LENGTH + "}(-\\d+)?" + Pattern.quote(suffix));
        return archives.stream()
                .map(archive -> resolveClusterDirectory(archive, clusterId))
                .filter(Files::isDirectory)
                .flatMap(directory -> Directories.listEntries(directory).stream())
                .filter(file -> pattern.matcher(file.getFileName().toString()).matches())
                .sorted(Comparator.comparingLong(ArchiveLayout::parseNumber))
                .toList();
    }

    /** Returns the archives within {@code archive} whose histories a rollback of the cluster has ended. */
    static List<Path> listAbandonedArchives(Path archive) {
        return Directories.listEntries(archive).stream()
                .filter(entry -> entry.getFileName().toString().startsWith(ABANDONED_PREFIX))
                .toList();
    }

    static long parseNumber(Path file) {
        return Long.parseLong(file.getFileName().toString(), 0, NUMBER_LENGTH, 10);
    }

    /** Returns the part of the name that the files of one member and kind share. */
    static String getMemberSuffix(Path file) {
        return file.getFileName().toString().substring(NUMBER_LENGTH);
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
