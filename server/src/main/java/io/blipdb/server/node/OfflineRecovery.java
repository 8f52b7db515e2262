package io.blipdb.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.StartMode;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.group.log.LogInspector.LogEnd;
import io.blipdb.group.runtime.GroupRuntime;
import io.blipdb.group.runtime.LogImporter;
import io.blipdb.replication.apply.PersistentState;
import io.blipdb.replication.node.Replica;
import io.blipdb.server.archive.ArchiveReader;
import io.blipdb.server.archive.BackupHistory;
import io.blipdb.server.backup.BackupPosition;
import io.blipdb.server.config.NodeConfig;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.account.CredentialVault;
import io.blipdb.sql.account.SecretCipher;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.storage.Directories.FileOperation;
import io.blipdb.storage.StorageException;
import io.blipdb.storage.rocks.Backups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes the data directory of a stopped node the origin of a new cluster of its configured members. */
public final class OfflineRecovery {
    @FunctionalInterface
    private interface DataLoader {
        void loadData(DataLayers layers) throws IOException;
    }

    /** {@code foreignAccountCount} accounts of the backup have a password under another encryption key than the node's. */
    public record Restoration(long seqno, long foreignAccountCount) {}

    private OfflineRecovery() {}

    /**
     * Verifies the node's data without changing it, and returns its last position. Among survivors, the highest epoch
     * and then seqno loses the least.
     */
    public static LogEnd readLogEnd(NodeConfig config) throws IOException {
        try (DataLayers layers = openLayers(config)) {
            new RestoreMarker(config.dataDirectory()).checkAbsent();
            try {
                return layers.verifyData();
            } catch (IOException | StorageException failure) {
                throw new IOException("%s cannot be the origin of a cluster; use another survivor or a backup. %s"
                        .formatted(config.local().name(), failure.getMessage()));
            }
        }
    }

    /** Keeps the node's data under a new cluster id, which members of the old cluster refuse. */
    public static void forceNewCluster(NodeConfig config) throws IOException {
        try (DataLayers layers = openLayers(config)) {
            var _ = assignNewClusterId(layers);
            new DivergenceMarker(config.dataDirectory()).delete();
        }
    }

    /**
     * Throws unless the node is stopped and its data directory is empty or holds an interrupted restore, which this
     * deletes. The node does not start until a restore has ended.
     */
    public static void prepareRestore(NodeConfig config) throws IOException {
        var marker = new RestoreMarker(config.dataDirectory());
        try (DataLayers layers = openLayers(config)) {
            if (marker.exists()) {
                layers.deleteData();
            }
            layers.checkEmpty();
            marker.create();
        }
    }

    /** Fills the node's empty data directory from a backup. */
    public static Restoration restoreBackup(NodeConfig config, Path backupDirectory) throws IOException {
        long foreignAccountCount = restoreData(config, layers -> layers.restoreStore(backupDirectory));
        return new Restoration(readBackupPosition(backupDirectory).seqno(), foreignAccountCount);
    }

    public static BackupHistory readBackupHistory(Path backupDirectory) throws IOException {
        return BackupHistory.readHistory(backupDirectory, readResumePoint(backupDirectory));
    }

    /** Returns the cluster of a backup, and the position after which it needs the log. */
    public static ResumePoint readResumePoint(Path backupDirectory) {
        // A backup is never empty, so it needs no initial members.
        return ResumePoint.decode(readBackupPosition(backupDirectory), List.of());
    }

    /** Returns the seqno of a backup's data, which may be later than its {@link ResumePoint}. */
    public static long readBackupSeqno(Path backupDirectory) {
        return readBackupPosition(backupDirectory).seqno();
    }

    /**
     * Fills the node's empty log from {@code archive}, after {@code position} and through {@code lastSeqno}, and then its
     * store from the directory that {@code backupSource} returns. The node applies that log when it starts.
     */
    public static Restoration restoreToSeqno(
            NodeConfig config,
            BackupPosition position,
            FileOperation<Path> backupSource,
            ArchiveReader archive,
            long lastSeqno)
            throws IOException {
        LogPosition start = new LogPosition(position.epoch(), position.seqno());
        long foreignAccountCount = restoreData(config, layers -> {
            LogImporter importer = layers.openGroup(StartMode.JOIN, _ -> {}).startImport(start, layers.getFailure());
            archive.readEntries(start.seqno() + 1, lastSeqno, importer::appendEntry);
            importer.syncEntries();
            layers.restoreStore(backupSource.execute());
        });
        return new Restoration(lastSeqno, foreignAccountCount);
    }

    /**
     * Leaves a complete origin, an empty directory, or, if the process is killed, a {@link RestoreMarker}.
     *
     * @return the {@link Restoration#foreignAccountCount}
     */
    private static long restoreData(NodeConfig config, DataLoader loader) throws IOException {
        var vault = new CredentialVault(new SecretCipher(config.getCredentials().readEncryptionKey()));
        long foreignAccountCount;
        var marker = new RestoreMarker(config.dataDirectory());
        prepareRestore(config);
        try {
            try (DataLayers layers = openLayers(config)) {
                loader.loadData(layers);
            }
            try (DataLayers layers = openLayers(config)) {
                var cache =
                        new CatalogCache(assignNewClusterId(layers).getTransactionManager(), Credential.NO_PASSWORD);
                foreignAccountCount = vault.countForeignAccounts(
                        cache.getLocalCatalog().getAccounts().getAll());
            }
            new DivergenceMarker(config.dataDirectory()).delete();
        } catch (IOException | RuntimeException failure) {
            try (DataLayers layers = openLayers(config)) {
                layers.deleteData();
                marker.delete();
            }
            throw failure;
        }
        marker.delete();
        return foreignAccountCount;
    }

    private static DeliveryPosition readBackupPosition(Path backupDirectory) {
        return PersistentState.decodePosition(Backups.readRecoveryPoint(backupDirectory));
    }

    /** Refuses root unless the node runs as root, because the node could not open the files that root creates. */
    public static void checkUser(NodeConfig config) throws IOException {
        String owner = Files.getOwner(config.getCredentials().getKeyFile()).getName();
        checkArgument(
                owner.equals("root") || !"root".equals(System.getProperty("user.name")),
                "the files of %s belong to the user %s; run this command as that user",
                config.local().name(),
                owner);
    }

    private static DataLayers openLayers(NodeConfig config) throws IOException {
        checkArgument(
                config.learner() == null,
                "%s is a replica or standby, and only a member can be the origin of a cluster; for a standby, see `blipdb standby promote`",
                config.local().name());
        checkUser(config);
        return new DataLayers(config);
    }

    private static Replica assignNewClusterId(DataLayers layers) throws IOException {
        GroupRuntime runtime = layers.openGroup(StartMode.FORCE_NEW_CLUSTER, _ -> {});
        Replica replica = layers.startReplica(runtime);
        CompletableFuture.anyOf(layers.getFailure(), runtime.syncLog()).join();
        return replica;
    }
}
