package io.blipdb.storage.rocks;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.blipdb.storage.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The file that proves a backup complete. Its first line has the format version and the seqno, and each further line
 * the name, size and CRC32C of one file. A reader computes the same text from the files and compares the two.
 */
final class BackupManifest {
    static final String FILE_NAME = "backup.manifest";

    private static final int FORMAT_VERSION = 1;

    private BackupManifest() {}

    /** Verifies every block of {@code files}. Both passes over a file are consecutive, so only the first reads the disk. */
    static String computeText(long seqno, List<Path> files) {
        return "blipdb-backup " + FORMAT_VERSION + " seqno " + seqno + "\n"
                + files.stream().map(BackupManifest::describeFile).collect(Collectors.joining());
    }

    private static String describeFile(Path file) {
        new RocksCheckpointFormat().verifyFile(file);
        return Directories.executeUnchecked(() -> file.getFileName() + " " + Files.size(file) + " "
                + Integer.toHexString(
                        MoreFiles.asByteSource(file).hash(Hashing.crc32c()).asInt())
                + "\n");
    }
}
