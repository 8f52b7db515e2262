package io.blipdb.server.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.server.admin.ControlClient;
import io.blipdb.server.archive.Archive;
import io.blipdb.server.archive.ArchivePruner;
import io.blipdb.server.archive.ArchiveReader;
import io.blipdb.server.archive.ArchiveReader.TimedSeqno;
import io.blipdb.server.archive.Archives;
import io.blipdb.server.archive.BackupHistory;
import io.blipdb.server.backup.BackupCatalog;
import io.blipdb.server.backup.BackupDownloader;
import io.blipdb.server.backup.LastBackupTime;
import io.blipdb.server.backup.Manifest;
import io.blipdb.server.backup.TransferDirectory;
import io.blipdb.server.config.BackupLocation;
import io.blipdb.server.config.BackupLocation.Directory;
import io.blipdb.server.config.BackupLocation.S3Prefix;
import io.blipdb.server.config.NodeConfig;
import io.blipdb.server.node.OfflineRecovery;
import io.blipdb.server.node.OfflineRecovery.Restoration;
import io.blipdb.storage.Directories.FileOperation;
import io.blipdb.storage.rocks.Backups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code blipdb backup}. */
@Command(name = "backup", description = "Back up a running cluster, or restore a backup into a new one.")
public final class BackupCommand {
    private static final String NAME_DESCRIPTION = "The backup in S3, from `backup list`; by default the newest.";

    @Command(
            name = "create",
            description = "Write a consistent copy of every acknowledged commit while the node keeps serving.")
    void createBackup(
            @Mixin ConfigOption configOption,
            @Mixin PassphraseOption passphrase,
            @Option(names = "--full", description = "Share no object with earlier backups in S3.") boolean isFull,
            @Parameters(
                            paramLabel = "LOCATION",
                            description = "The directory that the node's process creates, or s3://BUCKET/PREFIX.")
                    BackupLocation location)
            throws IOException {
        NodeConfig config = configOption.readConfig();
        var node = new ControlClient(config);
        switch (location) {
            case Directory(Path directory) -> {
                checkNoS3Options(passphrase, null);
                writeDirectory(node, directory);
            }
            case S3Prefix prefix -> {
                OfflineRecovery.checkUser(config);
                new S3Backups(passphrase.openOrInitializeCatalog(prefix))
                        .createBackup(node, config.dataDirectory(), isFull);
            }
        }
        new LastBackupTime(config.dataDirectory()).recordSuccess();
    }

    @Command(
            name = "restore",
            description = "Fill the empty data directory of one stopped node, as the origin of a new cluster.")
    void restoreBackup(
            @Mixin ConfigOption configOption,
            @Mixin PassphraseOption passphrase,
            @Option(names = "--name", paramLabel = "NAME", description = NAME_DESCRIPTION) @Nullable String name,
            @ArgGroup(exclusive = false) @Nullable ArchiveOptions options,
            @Parameters(paramLabel = "LOCATION", description = "A directory, or s3://BUCKET/PREFIX.")
                    BackupLocation location)
            throws IOException {
        NodeConfig config = configOption.readConfig();
        if (options != null) {
            options.openArchives(passphrase);
        }
        switch (location) {
            case Directory(Path directory) -> {
                if (options == null || options.locations.stream().noneMatch(S3Prefix.class::isInstance)) {
                    passphrase.checkAbsent();
                }
                checkNoName(name);
                printRestoration(
                        config,
                        options == null
                                ? restoreDirectory(config, directory)
                                : restoreFromArchive(
                                        config,
                                        OfflineRecovery.readBackupHistory(directory),
                                        OfflineRecovery.readBackupSeqno(directory),
                                        () -> directory,
                                        options));
            }
            case S3Prefix prefix ->
                printRestoration(config, restoreFromS3(config, passphrase.openCatalog(prefix), name, options));
        }
    }

    @Command(name = "verify", description = "Read a whole backup, and fail if any part is missing or damaged.")
    void verifyBackup(
            @Mixin PassphraseOption passphrase,
            @Option(names = "--name", paramLabel = "NAME", description = NAME_DESCRIPTION) @Nullable String name,
            @Parameters(paramLabel = "LOCATION", description = "A directory, or s3://BUCKET/PREFIX.")
                    BackupLocation location)
            throws IOException {
        switch (location) {
            case Directory(Path directory) -> {
                checkNoS3Options(passphrase, name);
                long seqno = Backups.readVerifiedSeqno(directory);
                BackupHistory.verifyDigest(directory);
                System.out.printf("The backup %s at seqno %d is intact.%n", directory, seqno);
            }
            case S3Prefix prefix -> new S3Backups(passphrase.openCatalog(prefix)).verifyBackup(name);
        }
    }

    @Command(name = "list", description = "List the backups in S3.")
    void listBackups(@Mixin PassphraseOption passphrase, @Parameters(paramLabel = "s3://BUCKET/PREFIX") S3Prefix prefix)
            throws IOException {
        new S3Backups(passphrase.openCatalog(prefix)).listBackups();
    }

    @Command(name = "prune", description = "Delete old backups in S3, and the objects that no other backup needs.")
    void pruneBackups(
            @Mixin PassphraseOption passphrase,
            @Option(
                            names = "--keep",
                            required = true,
                            paramLabel = "COUNT",
                            description = "How many complete backups remain.")
                    int keepCount,
            @Parameters(paramLabel = "s3://BUCKET/PREFIX") S3Prefix prefix)
            throws IOException {
        new S3Backups(passphrase.openCatalog(prefix)).pruneBackups(keepCount);
    }

    @Command(
            name = "prune-archive",
            description = "Delete the part of a node's archive_dir that precedes a backup. The node may be running.")
    void pruneArchive(
            @Mixin ConfigOption configOption,
            @Mixin PassphraseOption passphrase,
            @Parameters(
                            paramLabel = "LOCATION",
                            description =
                                    "The oldest backup that the archive must extend, or s3://BUCKET/PREFIX for all of its backups.")
                    BackupLocation location)
            throws IOException {
        NodeConfig config = configOption.readConfig();
        Archive archive = Archives.openArchive(
                config.archiveLocation()
                        .orElseThrow(() -> new IllegalArgumentException(config.file() + " sets no archive_dir")),
                config.archivePassphraseFile().orElse(passphrase.file));
        BackupHistory history = switch (location) {
            case Directory(Path directory) -> OfflineRecovery.readBackupHistory(directory);
            case S3Prefix prefix ->
                new BackupHistory(passphrase.openCatalog(prefix).findOldestPosition());
        };
        history.checkArchives(List.of(archive));
        long seqno = history.position().seqno();
        long deletedBytes =
                ArchivePruner.pruneArchive(archive, history.position().clusterId(), seqno);
        System.out.printf(
                "Deleted %d bytes from %s, and kept everything after seqno %d.%n", deletedBytes, archive, seqno);
    }

    @Command(
            name = "accept-gap",
            description = "Let writes resume while no archive accepts entries. No restore can cross the gap.")
    void acceptGap(@Mixin ConfigOption configOption) throws IOException {
        System.out.printf(
                "Writes resume, and the archive may lack commits through seqno %d. Take a new backup.%n",
                configOption.connectToNode().acceptArchiveGap());
    }

    private static void checkNoS3Options(PassphraseOption passphrase, @Nullable String name) {
        passphrase.checkAbsent();
        checkNoName(name);
    }

    private static void checkNoName(@Nullable String name) {
        checkArgument(name == null, "--name needs an s3:// location; a directory is one backup");
    }

    private static void writeDirectory(ControlClient node, Path directory) throws IOException {
        long seqno = node.createBackup(directory);
        if (Files.notExists(directory)) {
            throw new IOException(
                    "the node wrote to its own " + directory
                            + ", which is not the one that this command sees, as with the private /tmp of a systemd unit; choose another directory");
        }
        System.out.printf("Wrote a backup at seqno %d to %s.%n", seqno, directory);
    }

    private static Restoration restoreDirectory(NodeConfig config, Path directory) throws IOException {
        Restoration restoration = OfflineRecovery.restoreBackup(config, directory);
        System.out.printf("Restored the backup at seqno %d.%n", restoration.seqno());
        return restoration;
    }

    /** The download may take hours, so it follows every check of the archive and the target. */
    private static Restoration restoreFromS3(
            NodeConfig config, BackupCatalog catalog, @Nullable String requestedName, @Nullable ArchiveOptions options)
            throws IOException {
        OfflineRecovery.prepareRestore(config);
        var isDownloading = new AtomicBoolean();
        try (var transfer = new TransferDirectory(config.dataDirectory())) {
            String name = catalog.selectBackup(requestedName);
            Manifest manifest = catalog.readManifest(name);
            FileOperation<Path> download = () -> {
                System.out.printf("Downloading the backup %s of %s.%n", name, manifest.startTime());
                isDownloading.set(true);
                BackupDownloader.downloadBackup(catalog, manifest, transfer.getBackupPath());
                isDownloading.set(false);
                return transfer.getBackupPath();
            };
            return options == null
                    ? restoreDirectory(config, download.execute())
                    : restoreFromArchive(
                            config, new BackupHistory(manifest.position()), manifest.seqno(), download, options);
        } finally {
            if (isDownloading.get()) {
                // After a failed download the node must not start.
                OfflineRecovery.prepareRestore(config);
            }
        }
    }

    private static void printRestoration(NodeConfig config, Restoration restoration) {
        if (restoration.foreignAccountCount() > 0) {
            System.out.printf(
                    "The passwords of %d accounts are encrypted with another key than %s. Before the start, copy the"
                            + " encryption.key of the backup's cluster to every member. Otherwise each of these accounts"
                            + " needs one login with TLS or with the server's RSA key.%n",
                    restoration.foreignAccountCount(), config.getCredentials().getEncryptionKeyFile());
        }
        NodeCommand.printStartInstructions(config);
    }

    private static Restoration restoreFromArchive(
            NodeConfig config,
            BackupHistory history,
            long backupSeqno,
            FileOperation<Path> backupSource,
            ArchiveOptions options)
            throws IOException {
        history.checkArchives(options.archives);
        var archive = new ArchiveReader(options.archives, history.position().clusterId());
        OffsetDateTime time = options.target.time;
        TimedSeqno found = time == null ? null : archive.findSeqno(time.toInstant());
        long seqno = found == null ? options.target.seqno : found.seqno();
        checkArgument(
                seqno >= backupSeqno,
                "the backup is at seqno %s, after the target seqno %s; use an earlier backup",
                backupSeqno,
                seqno);
        Restoration restoration =
                OfflineRecovery.restoreToSeqno(config, history.position(), backupSource, archive, seqno);
        System.out.printf("Restored the backup and the archived log through seqno %d.%n", seqno);
        if (found != null) {
            System.out.printf("That includes every commit acknowledged before %s.%n", found.completeUntil());
        }
        return restoration;
    }

    static final class ArchiveOptions {
        @Option(
                names = "--archive",
                required = true,
                paramLabel = "LOCATION",
                description = "The archive_dir of a node. Repeat it to fill gaps from another node's archive.")
        List<BackupLocation> locations = new ArrayList<>();

        @ArgGroup(multiplicity = "1")
        Target target = new Target();

        final List<Archive> archives = new ArrayList<>();

        void openArchives(PassphraseOption passphrase) throws IOException {
            for (BackupLocation location : locations) {
                archives.add(Archives.openArchive(location, passphrase.file));
            }
        }
    }

    static final class Target {
        @Option(names = "--until-seqno", paramLabel = "SEQNO", description = "The last seqno to restore.")
        long seqno;

        @Option(
                names = "--until-time",
                paramLabel = "TIME",
                description = "Restore nothing that was committed after this time, such as 2027-01-08T14:05:00Z.")
        @Nullable
        OffsetDateTime time;
    }
}
