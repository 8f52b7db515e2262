package io.blipdb.replication.node;

import com.google.common.base.Ticker;
import io.blipdb.group.BroadcastFailure;
import io.blipdb.group.Channel;
import io.blipdb.group.Delivery;
import io.blipdb.group.DeliveryBatch;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.Group;
import io.blipdb.group.GroupListener;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.LeaseClock;
import io.blipdb.replication.PeerMessenger;
import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.apply.Applier;
import io.blipdb.replication.capture.ChangeCapture;
import io.blipdb.replication.certification.Verdict;
import io.blipdb.replication.chain.StatementChains;
import io.blipdb.replication.channel.ChannelService;
import io.blipdb.replication.commit.Committer;
import io.blipdb.replication.commit.PendingCommit;
import io.blipdb.replication.commit.Validator;
import io.blipdb.replication.fullcopy.FullCopyContext;
import io.blipdb.replication.fullcopy.FullCopyService;
import io.blipdb.replication.lock.ContentionTracker;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.replication.lock.LockOutbox;
import io.blipdb.replication.lock.UpdatePredictor;
import io.blipdb.replication.metrics.Counter;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.replication.resource.BlipDetector;
import io.blipdb.replication.resource.ClusterResources;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.snapshot.QuorumLease;
import io.blipdb.replication.snapshot.ReadBarrier;
import io.blipdb.replication.transaction.MemoryBudget;
import io.blipdb.replication.transaction.TransactionServices;
import io.blipdb.replication.upgrade.DrainedMemberDetector;
import io.blipdb.replication.verification.ChecksumReport;
import io.blipdb.replication.verification.ReplicaVerifier;
import io.blipdb.storage.Store;
import java.nio.BufferUnderflowException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replication layer of one node without threads or a clock of its own, so that a simulator can run it. It routes
 * the group's events to the component and executor that handle them.
 */
public final class ReplicaCore {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaCore.class);

    /** How often the owner calls {@link #onTick()}. */
    public static final Duration TICK_INTERVAL = Duration.ofMillis(10);

    private final Store store;
    private final Group group;
    private final FailureGuard guard;
    private final Executor applyExecutor;
    private final Executor controlExecutor;
    private final Executor transferExecutor;
    private final Counters counters;
    private final ChangeCapture capture;
    private final Applier applier;
    private final AppliedState appliedState;
    private final QuorumLease quorumLease;
    private final TransactionServices services;
    private final ReplicaVerifier verifier;
    private final FullCopyService fullCopies;
    private final ChannelService channels;
    private final DrainedMemberDetector drainedMembers;
    private final BlipDetector blips;
    private final ViewProgress viewProgress;
    private final GroupPeerMessenger messenger;
    private final GroupPeerMessenger trafficMessenger;
    private final GroupPeerMessenger activityMessenger;
    private final GroupPeerMessenger archiveMessenger;
    private final TransactionManager transactionManager;
    private final CoalescedTask applyTask;
    private final List<CoalescedTask> tickTasks;
    private final Events events = new Events();

    public ReplicaCore(
            Store store,
            Group group,
            DeltaEvaluator evaluator,
            ReplicaOptions options,
            ReplicaEnvironment environment) {
        this.store = store;
        this.group = group;
        guard = new FailureGuard(failure -> {
            events.onPrimaryChanged(false);
            environment.failureHandler().accept(failure);
        });
        applyExecutor = guard.guardExecutor(environment.applyExecutor());
        controlExecutor = guard.guardExecutor(environment.controlExecutor());
        transferExecutor = guard.guardExecutor(environment.transferExecutor());
        Executor workers = environment.workerExecutor();
        Ticker ticker = environment.ticker();
        counters = new Counters(ticker);
        LongSupplier uniqueIds = new AtomicLong(environment.firstUniqueId())::incrementAndGet;

        var contention = new ContentionTracker(ticker);
        var locks = new LockManager(group, contention, counters, ticker);
        capture = new ChangeCapture(options.changeSink(), evaluator, guard::reportFailure);
        applier = new Applier(
                store,
                group,
                locks,
                evaluator,
                options.windowCapacityBytes(),
                counters,
                guard.guardExecutor(environment.writeExecutor()),
                workers,
                capture,
                ticker);
        appliedState = applier.getAppliedState();
        var validator =
                new Validator(appliedState, applier::getCatalogHistory, evaluator, contention, workers, counters);
        quorumLease = new QuorumLease(group::requestBarrier, new LeaseClock(ticker, environment.wallClock()));
        services = new TransactionServices(
                appliedState,
                new ReadBarrier(
                        round -> {
                            counters.increment(Counter.BARRIER_ROUNDS);
                            quorumLease.requestRound(round);
                        },
                        appliedState,
                        counters.getStages()),
                validator,
                new Committer(group, appliedState, validator, options.windowCapacityBytes(), workers, counters, ticker),
                locks,
                new StatementChains(group, locks, contention, uniqueIds, ticker),
                contention,
                new UpdatePredictor(),
                evaluator,
                new MemoryBudget(options.transactionMemoryBytes()),
                new ClusterResources(
                        group, store::getDiskSpace, Runtime.getRuntime().maxMemory(), ticker),
                counters,
                uniqueIds,
                guard::reportFailure);
        verifier = new ReplicaVerifier(group, appliedState, workers, ticker);
        channels = new ChannelService(
                group, applier::getChannels, services.barrier()::awaitBarrier, appliedState::getClusterVersion, ticker);
        drainedMembers = new DrainedMemberDetector(group);
        blips = new BlipDetector(group, ticker);
        fullCopies = new FullCopyService(new FullCopyContext(
                group,
                store,
                options.transferDirectory(),
                options.transferBytesPerSecond(),
                transferExecutor,
                workers,
                ticker,
                counters,
                uniqueIds,
                this::flushStore,
                this::installCheckpoint));
        messenger = new GroupPeerMessenger(group, applier, Channel.SESSIONS);
        trafficMessenger = new GroupPeerMessenger(group, applier, Channel.TRAFFIC);
        activityMessenger = new GroupPeerMessenger(group, applier, Channel.ACTIVITY);
        archiveMessenger = new GroupPeerMessenger(group, applier, Channel.ARCHIVE);
        viewProgress = new ViewProgress(group, applier, appliedState, controlExecutor);
        transactionManager = new ReplicaTransactionManager(
                messenger,
                activityMessenger,
                services,
                store,
                group,
                applier,
                viewProgress,
                quorumLease,
                fullCopies,
                guard);
        applyTask = new CoalescedTask(applyExecutor, this::applyDeliveries);
        tickTasks = List.of(
                new CoalescedTask(applyExecutor, () -> applier.onTick(events)),
                new CoalescedTask(applyExecutor, verifier::onTick),
                new CoalescedTask(transferExecutor, fullCopies::onTick));
    }

    /** Joins the group at the store's position. */
    public void start() {
        group.start(applier.getPosition(), events);
    }

    Counters getCounters() {
        return counters;
    }

    public TransactionManager getTransactionManager() {
        return transactionManager;
    }

    PeerMessenger getTrafficMessenger() {
        return trafficMessenger;
    }

    PeerMessenger getArchiveMessenger() {
        return archiveMessenger;
    }

    public LockManager getLocks() {
        return services.locks();
    }

    ClusterResources getResources() {
        return services.resources();
    }

    public ChannelService getChannels() {
        return channels;
    }

    /** Must be called on the control executor. After a stop it still fails the requests that wait. */
    public void onTick() {
        try {
            services.locks().onTick(appliedState);
            services.chains().onTick();
            services.committer().retryDeferredCommits();
            channels.onTick(appliedState.isPrimary());
            drainedMembers.onTick();
            store.setBackgroundWorkDeferred(blips.detectBlip());
            services.resources().onTick(fullCopies.isReceiving());
            store.setSpaceAwaited(services.resources().isLocalSpaceAwaited());
            if (appliedState.isPrimary()) {
                quorumLease.renewIfDue();
            } else {
                services.committer().abandonBroadcastCommits();
            }
            tickTasks.forEach(CoalescedTask::schedule);
        } catch (RuntimeException | Error failure) {
            guard.reportFailure(failure);
        }
    }

    /** Returns a future that completes once everything applied so far is durable in the store. */
    public CompletableFuture<DeliveryPosition> flushStore() {
        var durablePosition = new CompletableFuture<DeliveryPosition>();
        applyExecutor.execute(() -> applier.startFlush().thenAccept(durablePosition::complete));
        return durablePosition;
    }

    public CompletableFuture<ChecksumReport> requestChecksums() {
        return verifier.requestChecksums();
    }

    public boolean isStopped() {
        return guard.isStopped();
    }

    /** Stops serving and applying. */
    public void stop() {
        guard.stop();
        events.onPrimaryChanged(false);
    }

    /** Releases the latest snapshot, after {@link #stop()} and once the apply and write executors are idle. */
    public void releaseSnapshot() {
        capture.close();
        appliedState.close();
    }

    private void applyDeliveries() {
        applier.applyQueuedBatches(events);
        if (applier.hasQueuedBatches()) {
            applyTask.schedule();
        }
    }

    private CompletableFuture<DeliveryPosition> installCheckpoint(Path directory) {
        var installedPosition = new CompletableFuture<DeliveryPosition>();
        applyExecutor.execute(() -> {
            applier.installCheckpoint(directory);
            installedPosition.complete(applier.getPosition());
        });
        return installedPosition;
    }

    private final class Events implements GroupListener, Applier.Listener {
        @Override
        public void onDeliver(DeliveryBatch batch) {
            applier.enqueueBatch(batch);
            applyTask.schedule();
        }

        @Override
        public void onPrimaryChanged(boolean primary) {
            try (var completions = new CompletionBatch()) {
                synchronized (this) {
                    appliedState.setPrimary(primary && !guard.isStopped(), completions);
                }
            }
        }

        @Override
        public void onBroadcastFailed(Object context, BroadcastFailure failure) {
            if (context instanceof ReplicaVerifier.Request request) {
                request.report().completeExceptionally(AppliedState.createNotPrimaryException());
            } else if (context instanceof LockOutbox.Entry entry) {
                services.locks().onBroadcastFailed(entry, failure);
            } else if (context instanceof ChannelService.Request request) {
                request.applied().completeExceptionally(AppliedState.createNotPrimaryException());
            } else if (context instanceof PendingCommit commit) {
                services.committer().onBroadcastFailed(commit, failure);
            }
        }

        @Override
        public void onFullCopyNeeded(List<Integer> donorIds) {
            applyExecutor.execute(() -> {
                while (applier.hasQueuedBatches()) {
                    applier.applyQueuedBatches(this);
                }
                applier.startFlush()
                        .thenAccept(position ->
                                transferExecutor.execute(() -> fullCopies.receiveFullCopy(donorIds, position)));
            });
        }

        @Override
        public void onDirectMessage(int senderId, Channel channel, byte[] payload) {
            drainedMembers.recordMessage(senderId, channel);
            switch (channel) {
                case LOCKS -> dispatchMessage(controlExecutor, services.locks()::handleHeartbeat, senderId, payload);
                case FULL_COPY, FULL_COPY_CHUNKS ->
                    dispatchMessage(transferExecutor, fullCopies::handleMessage, senderId, payload);
                // The next statement waits for it, so it takes no detour through another thread.
                case CHAINS ->
                    dispatchMessage(
                            Runnable::run, (_, values) -> services.chains().handleHandoff(values), senderId, payload);
                case SESSIONS -> dispatchMessage(controlExecutor, messenger::handleMessage, senderId, payload);
                case TRAFFIC -> dispatchMessage(controlExecutor, trafficMessenger::handleMessage, senderId, payload);
                case ACTIVITY -> dispatchMessage(controlExecutor, activityMessenger::handleMessage, senderId, payload);
                case ARCHIVE -> dispatchMessage(controlExecutor, archiveMessenger::handleMessage, senderId, payload);
                case APPLY_CONFIRMATIONS ->
                    dispatchMessage(controlExecutor, viewProgress::handleMessage, senderId, payload);
                case RESOURCES ->
                    dispatchMessage(controlExecutor, services.resources()::handleReport, senderId, payload);
                case PREVIEWS ->
                    dispatchMessage(
                            applyExecutor,
                            (memberId, report) -> applier.handlePreviewReport(memberId, report, this),
                            senderId,
                            payload);
                case ADMIN -> dispatchMessage(applyExecutor, verifier::handleMessage, senderId, payload);
            }
        }

        @Override
        public void onLocalVerdict(Object context, long seqno, Verdict verdict, CompletionBatch completions) {
            services.committer().onVerdict((PendingCommit) context, seqno, verdict, completions);
        }

        @Override
        public void onTrailerDue(Object context) {
            services.committer().onTrailerDue((PendingCommit) context);
        }

        @Override
        public void onMarker(Delivery.Message marker) {
            verifier.onMarker(marker);
        }

        @Override
        public void onCertified(long seqno, long runningHash) {
            verifier.recordRunningHash(seqno, runningHash);
        }

        private static void dispatchMessage(
                Executor executor, BiConsumer<Integer, byte[]> handler, int senderId, byte[] payload) {
            executor.execute(() -> {
                try {
                    handler.accept(senderId, payload);
                } catch (IllegalArgumentException | BufferUnderflowException malformed) {
                    LOGGER.warn("Dropped a malformed message from member {}: {}", senderId, malformed.toString());
                }
            });
        }
    }
}
