package io.blipdb.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.Closer;
import io.blipdb.binlog.NodeBinaryLogProvider;
import io.blipdb.binlog.follower.Follower;
import io.blipdb.binlog.follower.PasswordCipher;
import io.blipdb.group.GroupEvent;
import io.blipdb.group.StartMode;
import io.blipdb.group.runtime.GroupRuntime;
import io.blipdb.mysql.MySqlServer;
import io.blipdb.mysql.MySqlServerOptions;
import io.blipdb.mysql.RouterAccess;
import io.blipdb.replication.ReplicationStatus;
import io.blipdb.replication.channel.ChannelService;
import io.blipdb.replication.node.Replica;
import io.blipdb.server.admin.AdminServer;
import io.blipdb.server.admin.ControlEndpoint;
import io.blipdb.server.admin.NodeEndpoint;
import io.blipdb.server.archive.Archive;
import io.blipdb.server.archive.Archives;
import io.blipdb.server.archive.BacklogGuard;
import io.blipdb.server.archive.LogArchiver;
import io.blipdb.server.config.NodeConfig;
import io.blipdb.server.config.NodeResources;
import io.blipdb.server.config.SecretFiles;
import io.blipdb.server.monitor.NodeMonitor;
import io.blipdb.server.monitor.Observation;
import io.blipdb.server.monitor.StatusVariables;
import io.blipdb.server.monitor.Timeline;
import io.blipdb.server.warmup.ActivityCounter;
import io.blipdb.server.warmup.WarmUp;
import io.blipdb.server.warmup.WarmUpSchedule;
import io.blipdb.sql.account.SecretCipher;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.SqlEngineOptions;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node of this process. After a failed start or a fatal error the process exits, which is as safe as a crash. */
public final class Node {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
    private static final long LEAVE_TIMEOUT_SECONDS = 5;

    private final Closer closer = Closer.create();
    private final CompletableFuture<Void> firstView = new CompletableFuture<>();
    private final NodeConfig config;
    private final DataLayers layers;
    private final GroupRuntime runtime;
    private final Replica replica;
    private final BacklogGuard backlogGuard;
    private final Optional<LogArchiver> archiver;
    private final MySqlServer sqlServer;
    private volatile boolean isDraining;

    /** Starts all layers. The node joins its cluster in the background. */
    public static Node start(NodeConfig config) throws IOException {
        Closer warmUpCloser = Closer.create();
        try {
            return new Node(config, warmUpCloser);
        } catch (IOException | RuntimeException e) {
            // An exit in the middle of the warm-up would leave its files behind.
            warmUpCloser.close();
            throw e;
        }
    }

    private Node(NodeConfig config, Closer warmUpCloser) throws IOException {
        this.config = config;
        layers = closer.register(new DataLayers(config));
        new DivergenceMarker(config.dataDirectory()).checkAbsent();
        new RestoreMarker(config.dataDirectory()).checkAbsent();
        NodeResources resources = layers.getResources();
        NativeMemoryTrimmer.startThread(resources.memoryBytes());
        HeapSizer.setNodeTargetBytes(resources.getHeapTargetBytes());
        WarmUpSchedule warmUpSchedule = warmUpCloser.register(new WarmUpSchedule(
                resources.coreCount(),
                activityCount -> WarmUp.start(
                        config.dataDirectory().resolve("warm-up"),
                        resources.coreCount() > 1 ? config.sql().warmUpTimeout() : Duration.ZERO,
                        activityCount)));
        // Credentials are read first, so that a bad one stops the node before it joins a view.
        if (config.learner() != null) {
            config.getCredentials().checkCertificate(config.learner().identity());
        }
        SqlEngineOptions engineOptions = createEngineOptions(config, resources);
        Function<ChannelService, MySqlServerOptions> serverOptions = loadServerOptions(config, resources);
        Timeline timeline = new Timeline();
        StartMode startMode = config.getFoundingPermit().isValidAt(Instant.now()) ? StartMode.FOUND : StartMode.JOIN;
        Optional<Archive> configuredArchive = Archives.openConfiguredArchive(config);
        runtime = layers.openGroup(startMode, event -> {
            timeline.recordGroupEvent(event);
            if (event.kind() == GroupEvent.Kind.VIEW || event.kind() == GroupEvent.Kind.EARLIER_VIEW) {
                firstView.complete(null);
            }
        });
        firstView.thenRunAsync(this::revokeFoundingPermit, Thread::startVirtualThread);
        boolean isArchiving = configuredArchive.isPresent();
        BacklogGuard.restorePins(runtime, config.dataDirectory(), isArchiving);
        replica = layers.startReplica(runtime);
        closer.register(this::leaveGroup);
        backlogGuard = closer.register(BacklogGuard.start(runtime, replica, config.dataDirectory(), isArchiving));
        archiver = configuredArchive.map(archive ->
                closer.register(new LogArchiver(archive, runtime, replica.getTransactionManager(), backlogGuard)));

        var passwordCipher = new PasswordCipher(config.getCredentials()::readEncryptionKey);
        SqlEngine engine = new SqlEngine(
                replica.getTransactionManager(),
                engineOptions,
                () -> StatusVariables.listVariables(observeLayers()),
                new NodeBinaryLogProvider(
                        replica.getTransactionManager(), layers.getBinaryLogWriter(), passwordCipher));
        closer.register(engine::close);
        engine.startBackgroundTasks();
        // A slow replica must not delay the transactions of a source.
        if (config.learner() == null) {
            Follower follower = Follower.start(
                    replica.getTransactionManager(),
                    engine.createApplierSessionFactory(),
                    passwordCipher,
                    config.local().name(),
                    () -> runtime.getGroup().getStatus().clusterId());
            closer.register(follower::close);
        }
        replica.getChannels()
                .setLocalAddress(config.local().host(), config.local().ports().sql());
        sqlServer = MySqlServer.start(engine, serverOptions.apply(replica.getChannels()));
        closer.register(engine::awaitLockTakeovers);
        closer.register(sqlServer::close);
        closer.register(EventLoopPinning.start(
                sqlServer.listEventLoops(),
                List.of(List.of(replica.getApplyThread()), runtime.listSerialThreads()),
                resources.coreCount()));
        startAdminServer(engine, timeline);
        closer.register(warmUpCloser);
        ActivityCounter activity = new ActivityCounter();
        warmUpSchedule.onNodeStarted(
                () -> replica.getTransactionManager().getStatus().isReady(), () -> countActivity(activity, engine));
        LOGGER.info(
                "Started {} on {} with {}, sized for {} cores, {} MiB of memory and {} MiB of log",
                config.local().name(),
                config.bindAddress(),
                config.local().ports(),
                resources.coreCount(),
                resources.memoryBytes() >> 20,
                resources.logRetentionBytes() >> 20);
    }

    /** Returns a future that fails when the node can no longer run, and never succeeds. */
    public CompletableFuture<Void> getFailure() {
        return layers.getFailure();
    }

    /**
     * Fails the health checks, lets open transactions finish, hands over the sequencer, leaves the view and flushes.
     */
    public void shutDown() throws IOException {
        LOGGER.info("Shutting down");
        isDraining = true;
        sqlServer.drain(config.sql().drainTimeout());
        closer.close();
        LOGGER.info("Stopped");
    }

    private void revokeFoundingPermit() {
        try {
            config.getFoundingPermit().revoke();
        } catch (IOException e) {
            LOGGER.warn("The cluster exists, but its founding permit cannot be deleted; delete it ({})", e.toString());
        }
    }

    private void startAdminServer(SqlEngine engine, Timeline timeline) throws IOException {
        NodeMonitor.Sources sources = new NodeMonitor.Sources(
                this::observeLayers,
                engine::getStatusVariables,
                replica::pollCommitLatencies,
                sqlServer,
                replica.getTrafficMessenger());
        NodeMonitor monitor = closer.register(NodeMonitor.start(sources, timeline));
        ControlEndpoint control = new ControlEndpoint(
                new LocalControl(runtime.getGroup(), replica, engine), backlogGuard, config.dataDirectory());
        closer.register(AdminServer.start(
                config.resolveListenAddress(config.local().ports().admin()), new NodeEndpoint(monitor, control)));
    }

    private long countActivity(ActivityCounter activity, SqlEngine engine) {
        ReplicationStatus status = replica.getTransactionManager().getStatus();
        if (status.state() == ReplicationStatus.State.AWAITING_UPGRADE) {
            // It has no clients yet, and gets a full share of them at once.
            return 0;
        }
        return activity.recordSample(status.isReady(), runtime.getGroup().getStatus(), engine.getStatementCount());
    }

    private Observation observeLayers() {
        return new Observation(
                config.local().toMember(),
                config.learner(),
                runtime.getGroup().getStatus(),
                replica.getTransactionManager().getStatus(),
                runtime.getTopology(),
                runtime.getLogSizeBytes(),
                archiver.isPresent(),
                archiver.map(LogArchiver::getArchivedSeqno).orElse(0L),
                archiver.map(LogArchiver::getLastMissingSeqno).orElse(0L),
                isDraining);
    }

    private void leaveGroup() {
        if (!runtime.getGroup()
                .leave()
                .thenApply(_ -> true)
                .completeOnTimeout(false, LEAVE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join()) {
            LOGGER.warn("Stopping without having left the view; the others will evict this member");
        }
    }

    private static SqlEngineOptions createEngineOptions(NodeConfig config, NodeResources resources) throws IOException {
        config.getCredentials().checkEncryptionKeyPermissions();
        Path auditDirectory = config.sql().auditDirectory();
        long retentionBytes = config.sql().auditRetentionBytes();
        // The default directory is created by the audit log. Any other could be a volume that is not mounted.
        checkArgument(
                auditDirectory.equals(NodeConfig.getDefaultAuditDirectory(config.dataDirectory()))
                        || (Files.isDirectory(auditDirectory) && Files.isWritable(auditDirectory)),
                "audit_dir %s is not a writable directory",
                auditDirectory);
        return new SqlEngineOptions(
                config.local().name(),
                config.getCredentials().readRootPassword(),
                resources.getWorkerThreadCount(),
                config.sql().slowQueryThreshold(),
                config.dataDirectory(),
                new SecretCipher(config.getCredentials().readEncryptionKey()),
                config.dataDirectory(),
                category -> new RotatingFiles(
                        auditDirectory,
                        category.getFilePrefix(),
                        category.computeBudgetBytes(retentionBytes),
                        category.hasChanges()));
    }

    private static Function<ChannelService, MySqlServerOptions> loadServerOptions(
            NodeConfig config, NodeResources resources) throws IOException {
        NodeConfig.SqlSettings sql = config.sql();
        SecretFiles.checkOwnerOnly(sql.keyFile());
        InetSocketAddress address =
                config.resolveListenAddress(config.local().ports().sql());
        SslContext clientTls = SslContextBuilder.forServer(
                        sql.certificateFile().toFile(), sql.keyFile().toFile())
                .build();
        SslContext routerTls = config.getCredentials().loadMutualTls().serverContext();
        return channels -> new MySqlServerOptions(
                address,
                resources.getEventLoopThreadCount(),
                resources.limitConnectionCount(sql.maxConnections()),
                clientTls,
                sql.requireTls(),
                new RouterAccess(routerTls, channels));
    }
}
