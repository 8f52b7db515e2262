package io.blipdb.storage.rocks;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Sets;
import io.blipdb.storage.Directories;
import io.blipdb.storage.DurableFiles;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.StorageException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Turns a checkpoint into a backup, and verifies one. RocksDB takes a short or damaged MANIFEST for an interrupted
 * write and opens an earlier state, so that a backup opens proves nothing.
 */
public final class Backups {
    private Backups() {}

    /** Verifies every block of {@code checkpoint} and adds its {@link BackupManifest}. On failure it is deleted. */
    public static void sealBackup(Path checkpoint) {
        try {
            Checkpoints.Contents contents = Checkpoints.readContents(checkpoint, false);
            String text = BackupManifest.computeText(contents.recoveryPoint().seqno(), contents.files());
            Directories.executeUnchecked(() -> {
                DurableFiles.writeFile(checkpoint.resolve(BackupManifest.FILE_NAME), text);
                return checkpoint;
            });
            Directories.syncDirectory(checkpoint);
        } catch (RuntimeException failure) {
            Directories.deleteRecursively(checkpoint);
            throw failure;
        }
    }

    /** Returns the contents of {@code backup}, or throws unless they are complete and undamaged. */
    static Checkpoints.Contents verifyBackup(Path backup) {
        Checkpoints.Contents contents = readContents(backup);
        String actualText = readBackup(
                () -> BackupManifest.computeText(contents.recoveryPoint().seqno(), contents.files()));
        Path manifest = backup.resolve(BackupManifest.FILE_NAME);
        if (Files.exists(manifest)) {
            compareManifest(manifest, actualText);
        } else {
            checkAllTableFilesUsed(backup, contents.files());
        }
        return contents;
    }

    /** Returns the seqno of {@code backup}, or throws unless it is complete and undamaged. */
    public static long readVerifiedSeqno(Path backup) {
        return verifyBackup(backup).recoveryPoint().seqno();
    }

    /** Returns the recovery point of {@code backup}, without verifying its other data. */
    public static RecoveryPoint readRecoveryPoint(Path backup) {
        return readContents(backup).recoveryPoint();
    }

    private static Checkpoints.Contents readContents(Path backup) {
        checkArgument(Files.exists(backup.resolve("CURRENT")), "%s is not a complete backup", backup);
        Checkpoints.Contents contents = readBackup(() -> Checkpoints.readContents(backup, false));
        checkArgument(
                contents.recoveryPoint().seqno() > 0,
                "%s is not a complete backup: its MANIFEST lists no data",
                backup);
        return contents;
    }

    private static <T> T readBackup(Supplier<T> reader) {
        try {
            return reader.get();
        } catch (StorageException failure) {
            throw new IllegalArgumentException("the backup cannot be read. " + failure.getMessage(), failure);
        }
    }

    private static void compareManifest(Path manifest, String actual) {
        String expected = Directories.executeUnchecked(() -> Files.readString(manifest, ISO_8859_1));
        Set<String> expectedLines = new TreeSet<>(expected.lines().toList());
        Set<String> actualLines = new TreeSet<>(actual.lines().toList());
        checkArgument(
                expectedLines.equals(actualLines),
                "the backup is damaged: %s lists %s, but the files are %s",
                manifest,
                Sets.difference(expectedLines, actualLines),
                Sets.difference(actualLines, expectedLines));
    }

    /** Releases 0.1.0 and 0.2.0 wrote no manifest. Each flush that RocksDB misses leaves a table file unused. */
    private static void checkAllTableFilesUsed(Path backup, List<Path> usedFiles) {
        Set<Path> usedFileSet = Set.copyOf(usedFiles);
        List<Path> unusedFiles = Directories.listEntries(backup).stream()
                .filter(file -> file.getFileName().toString().matches("\\d+\\.sst") && !usedFileSet.contains(file))
                .map(Path::getFileName)
                .toList();
        checkArgument(
                unusedFiles.isEmpty(),
                "the backup %s is damaged, or mixed with another one: its MANIFEST does not list %s",
                backup,
                unusedFiles);
    }
}
