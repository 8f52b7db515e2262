package io.blipdb.server.node;

import com.google.common.io.Closer;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.binlog.changestream.LogWriter;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.GroupEvent;
import io.blipdb.group.StartMode;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.group.log.FileSystemLogDirectory;
import io.blipdb.group.log.LogInspector;
import io.blipdb.group.log.LogInspector.LogEnd;
import io.blipdb.group.log.LogOptions;
import io.blipdb.group.runtime.GroupRuntime;
import io.blipdb.replication.apply.PersistentState;
import io.blipdb.replication.node.Replica;
import io.blipdb.replication.node.ReplicaOptions;
import io.blipdb.replication.node.ThreadPriority;
import io.blipdb.server.backup.TransferDirectory;
import io.blipdb.server.config.DataDirectoryLock;
import io.blipdb.server.config.NodeConfig;
import io.blipdb.server.config.NodeResources;
import io.blipdb.sql.executor.write.delta.RowDeltaEvaluator;
import io.blipdb.storage.BallastFile;
import io.blipdb.storage.Directories;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.buffer.BufferedStore;
import io.blipdb.storage.rocks.RocksSettings;
import io.blipdb.storage.rocks.RocksStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Opens the layers that own a node's data directory, under its lock, and closes them in reverse order. */
final class DataLayers implements Closeable {
    /** The log discards whole segments, so a small budget needs small ones. */
    private static final int MIN_RETAINED_SEGMENT_COUNT = 8;

    /** Its smaller batches cost about 0.15 cores, which a smaller node needs for its clients. See journal/group-batching.md. */
    private static final int MIN_CORE_COUNT_FOR_GROUP_PRIORITY = 4;

    private final Closer closer = Closer.create();
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final NodeConfig config;
    private final NodeResources resources;
    private final BallastFile ballast;
    private final Path logDirectory;
    private final Path storeDirectory;
    private final LogWriter binaryLogWriter;

    /** A measurement by the open store deletes the ballast if the volume is exhausted. */
    private volatile Runnable spaceCheck = () -> {};

    DataLayers(NodeConfig config) throws IOException {
        this.config = config;
        ballast = new BallastFile(config.dataDirectory());
        ballast.deleteIfVolumeIsExhausted();
        closer.register(DataDirectoryLock.acquire(config.dataDirectory()));
        resources = NodeResources.detect(config);
        logDirectory = config.dataDirectory().resolve("log");
        storeDirectory = config.dataDirectory().resolve("store");
        binaryLogWriter = closer.register(new LogWriter(config.dataDirectory().resolve("binlog")));
    }

    NodeResources getResources() {
        return resources;
    }

    LogWriter getBinaryLogWriter() {
        return binaryLogWriter;
    }

    /** Returns a future that fails with the first fatal error of any layer, and never succeeds. */
    CompletableFuture<Void> getFailure() {
        return failure;
    }

    GroupRuntime openGroup(StartMode startMode, Consumer<GroupEvent> events) throws IOException {
        binaryLogWriter.deleteFilesIfSpaceIsShort();
        int segmentBytes = (int)
                Math.min(LogOptions.DEFAULT_SEGMENT_BYTES, resources.logRetentionBytes() / MIN_RETAINED_SEGMENT_COUNT);
        GroupRuntime.Options options = new GroupRuntime.Options(
                logDirectory,
                () -> spaceCheck.run(),
                new LogOptions(segmentBytes, resources.logRetentionBytes(), resources.getLogTailBytes()),
                WitnessFile.openWitness(config, logDirectory),
                config.resolveListenAddress(config.local().ports().peer()),
                config.getCredentials().loadMutualTls());
        GroupRuntime runtime = closer.register(
                new GroupRuntime(config.toGroupConfig(startMode), options, events, this::reportFailure));
        if (resources.coreCount() >= MIN_CORE_COUNT_FOR_GROUP_PRIORITY) {
            runtime.prioritizeThreads(ThreadPriority::raiseCurrentThread);
        }
        return runtime;
    }

    /** Opens the store and starts the group at its position. */
    Replica startReplica(GroupRuntime runtime) {
        long bufferBytes = Math.min(
                resources.getWriteBufferBytes(),
                BufferedStore.getMaxNativeBytes(config.dataDirectory().toFile().getTotalSpace()));
        RocksStore diskStore = RocksStore.open(
                storeDirectory,
                new RocksSettings(
                        resources.getStoreMemoryBytes() - bufferBytes, resources.coreCount(), config.compression()),
                ballast::adjustTo);
        spaceCheck = diskStore::checkDiskSpace;
        var store = new BufferedStore(diskStore, bufferBytes, resources.getStoreHeapBytes(), storeDirectory);
        ReplicaOptions options = new ReplicaOptions(
                config.dataDirectory().resolve("transfer"),
                config.limits().snapshotBytesPerSecond().orElse(ReplicaOptions.DEFAULT_TRANSFER_BYTES_PER_SECOND));
        Replica replica = Replica.start(
                store,
                runtime.getGroup(),
                new RowDeltaEvaluator(),
                options.withChangeSink(binaryLogWriter),
                this::reportFailure);
        closer.register(replica::close);
        return replica;
    }

    void checkEmpty() {
        if (Files.exists(logDirectory) || Files.exists(storeDirectory)) {
            throw new IllegalArgumentException(
                    config.dataDirectory() + " already holds data; restore needs an empty data directory");
        }
    }

    /** Fills the empty store from a backup and returns its seqno. */
    @CanIgnoreReturnValue
    long restoreStore(Path backupDirectory) {
        return TransferDirectory.containsBackup(config.dataDirectory(), backupDirectory)
                ? RocksStore.adoptCheckpoint(backupDirectory, storeDirectory)
                : RocksStore.restoreCheckpoint(backupDirectory, storeDirectory);
    }

    /** Deletes what a failed restore has written. The group and the store must be closed. */
    void deleteData() {
        Directories.deleteRecursively(logDirectory);
        Directories.deleteRecursively(storeDirectory);
    }

    /** Verifies the store and the log after it, changes neither, and returns the last position that they hold. */
    LogEnd verifyData() throws IOException {
        RecoveryPoint point = RocksStore.verifyStore(storeDirectory);
        DeliveryPosition position =
                point.seqno() == 0 ? DeliveryPosition.INITIAL : PersistentState.decodePosition(point);
        LogPosition resumePosition = ResumePoint.decode(
                        position, config.toGroupConfig(StartMode.JOIN).members())
                .position();
        LogEnd end = new LogEnd(resumePosition.epoch(), resumePosition.seqno());
        if (Files.exists(logDirectory)) {
            end = LogInspector.findLogEnd(new FileSystemLogDirectory(logDirectory), end);
        }
        return new LogEnd(end.epoch(), Math.max(end.seqno(), position.seqno()));
    }

    private void reportFailure(Throwable cause) {
        failure.completeExceptionally(new DivergenceMarker(config.dataDirectory()).recordFailure(cause));
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }
}
