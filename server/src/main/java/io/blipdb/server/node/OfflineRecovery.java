package io.blipdb.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.Member;
import io.blipdb.group.StartMode;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.group.runtime.GroupRuntime;
import io.blipdb.group.runtime.GroupRuntime.LogEnd;
import io.blipdb.group.runtime.LogImporter;
import io.blipdb.replication.apply.PersistentState;
import io.blipdb.server.archive.ArchiveReader;
import io.blipdb.server.config.NodeConfig;
import io.blipdb.storage.rocks.RocksStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes the data directory of a stopped node the origin of a new cluster of its configured members. */
public final class OfflineRecovery {
    private OfflineRecovery() {}

    /** Returns the end of the node's log. Among survivors, the highest epoch and then seqno loses the least. */
    public static LogEnd readLogEnd(NodeConfig config) throws IOException {
        try (DataLayers layers = openLayers(config)) {
            return syncLog(layers, layers.openGroup(StartMode.JOIN, _ -> {}));
        }
    }

    /** Keeps the node's data under a new cluster id, which members of the old cluster refuse. */
    public static void forceNewCluster(NodeConfig config) throws IOException {
        try (DataLayers layers = openLayers(config)) {
            assignNewClusterId(layers);
            new DivergenceMarker(config.dataDirectory()).delete();
        }
    }

    /** Fills the node's empty data directory from a backup, and returns the backup's seqno. */
    public static long restoreBackup(NodeConfig config, Path backupDirectory) throws IOException {
        try (DataLayers layers = openLayers(config)) {
            layers.checkEmpty();
            long seqno = layers.restoreStore(backupDirectory);
            assignNewClusterId(layers);
            return seqno;
        }
    }

    /** Opens the part of {@code archives} that belongs to the cluster of a backup. */
    public static ArchiveReader openArchive(NodeConfig config, Path backupDirectory, List<Path> archives) {
        return new ArchiveReader(
                archives,
                readResumePoint(config, backupDirectory).decodeMembership().clusterId());
    }

    /** Returns the cluster of a backup, and the position after which it needs the log. */
    public static ResumePoint readResumePoint(NodeConfig config, Path backupDirectory) {
        return ResumePoint.decode(readBackupPosition(backupDirectory), listMembers(config));
    }

    /**
     * Fills the node's empty data directory from a backup, and its log from {@code archive} through {@code lastSeqno}.
     * The node applies that log when it starts.
     */
    public static void restoreToSeqno(NodeConfig config, Path backupDirectory, ArchiveReader archive, long lastSeqno)
            throws IOException {
        DeliveryPosition position = readBackupPosition(backupDirectory);
        checkArgument(
                lastSeqno >= position.seqno(),
                "the backup is at seqno %s, after the target seqno %s; use an earlier backup",
                position.seqno(),
                lastSeqno);
        LogPosition start = ResumePoint.decode(position, listMembers(config)).position();
        try (DataLayers layers = openLayers(config)) {
            layers.checkEmpty();
        }
        try (DataLayers layers = openLayers(config)) {
            LogImporter importer = layers.openGroup(StartMode.JOIN, _ -> {}).startImport(start, layers.getFailure());
            archive.readEntries(start.seqno() + 1, lastSeqno, importer::appendEntry);
            importer.syncEntries();
            layers.restoreStore(backupDirectory);
        } catch (IOException | RuntimeException failure) {
            try (DataLayers layers = openLayers(config)) {
                layers.deleteLog();
            }
            throw failure;
        }
        forceNewCluster(config);
    }

    private static DeliveryPosition readBackupPosition(Path backupDirectory) {
        return PersistentState.decodePosition(RocksStore.readCheckpointRecoveryPoint(backupDirectory));
    }

    private static List<Member> listMembers(NodeConfig config) {
        return config.toGroupConfig(StartMode.JOIN).members();
    }

    /** Refuses root unless the node runs as root, because the node could not open the files that root creates. */
    private static DataLayers openLayers(NodeConfig config) throws IOException {
        String owner = Files.getOwner(config.getCredentials().getKeyFile()).getName();
        checkArgument(
                owner.equals("root") || !"root".equals(System.getProperty("user.name")),
                "the files of %s belong to the user %s; run this command as that user",
                config.local().name(),
                owner);
        return new DataLayers(config);
    }

    private static void assignNewClusterId(DataLayers layers) throws IOException {
        GroupRuntime runtime = layers.openGroup(StartMode.FORCE_NEW_CLUSTER, _ -> {});
        layers.startReplica(runtime);
        syncLog(layers, runtime);
    }

    private static LogEnd syncLog(DataLayers layers, GroupRuntime runtime) {
        CompletableFuture<LogEnd> end = runtime.syncLog();
        CompletableFuture.anyOf(layers.getFailure(), end).join();
        return end.join();
    }
}
