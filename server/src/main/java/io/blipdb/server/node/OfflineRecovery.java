package io.blipdb.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.StartMode;
import io.blipdb.group.runtime.GroupRuntime;
import io.blipdb.group.runtime.GroupRuntime.LogEnd;
import io.blipdb.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
            long seqno = layers.restoreStore(backupDirectory);
            assignNewClusterId(layers);
            return seqno;
        }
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
