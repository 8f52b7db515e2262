package io.blipdb.replication.apply;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.group.Channel;
import io.blipdb.group.Delivery;
import io.blipdb.group.DeliveryBatch;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.Group;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.capture.ChangeCapture;
import io.blipdb.replication.certification.CatalogHistory;
import io.blipdb.replication.certification.Certifier;
import io.blipdb.replication.certification.ConflictWindow;
import io.blipdb.replication.certification.MutationBatch;
import io.blipdb.replication.certification.Verdict;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.channel.ChannelOperation;
import io.blipdb.replication.channel.ChannelRegistry;
import io.blipdb.replication.channel.ChannelService;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.replication.metrics.Counter;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.replication.metrics.Stage;
import io.blipdb.replication.metrics.StageTimers;
import io.blipdb.replication.metrics.TimedBroadcast;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.snapshot.SharedSnapshot;
import io.blipdb.replication.upgrade.ReleasedLockProtocol;
import io.blipdb.storage.PreparedWrite;
import io.blipdb.storage.Store;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Certifies deliveries in batches, which the {@link StoreWriter} then applies and publishes. Except where noted, its
 * methods run on the serial apply executor.
 */
public final class Applier {
    /** Bounds the time for which the verdicts at the start of a batch wait for its end. */
    private static final long MAX_BATCH_WEIGHT_BYTES = 96 << 10;

    /** A delivery takes about as long to certify as this many bytes of its payload. */
    private static final int DELIVERY_WEIGHT_BYTES = 1024;

    /** Receives the results of applied deliveries, on the apply executor unless noted. */
    public interface Listener {
        /** Reports, on any thread, the verdict on a broadcast of this node, once a published snapshot contains it. */
        void onLocalVerdict(Object context, long seqno, Verdict verdict, CompletionBatch completions);

        /** Reports a message that is not a writeset. The latest snapshot is exactly at its seqno. */
        void onMarker(Delivery.Message marker);

        void onCertified(long seqno, long runningHash);

        /** Reports that the members are ready for the trailer of the local broadcast with {@code context}. */
        void onTrailerDue(Object context);
    }

    private record LocalVerdict(Object context, long seqno, Verdict verdict) {}

    private record QueuedBatch(DeliveryBatch batch, long deliveryNanos) {}

    private final Store store;
    private final Group group;
    private final LockManager lockManager;
    private final VersionedLocks locks;
    private final Counters counters;
    private final StageTimers stages;
    private final Supplier<PersistentState> stateLoader;
    private final FlushScheduler flushScheduler;
    private final AppliedState appliedState;
    private final Queue<QueuedBatch> receiveQueue = new ConcurrentLinkedQueue<>();
    private final AtomicLong receiveQueueLength = new AtomicLong();
    private final StoreWriter writer;
    private final ChangeCapture capture;
    private final WritesetDecoder decoder = new WritesetDecoder();
    private final WritesetStager stager;
    private volatile Certifier certifier;
    private DeliveryPosition position;
    private MutationBatch mutations;
    private List<LocalVerdict> localVerdicts = new ArrayList<>();
    private int certifiedDeliveryCount;
    private long batchStartNanos;

    /** Counts the reasons for a new snapshot of the store. A batch of only locks or failed writesets is none. */
    private long storeVersion;

    /** Set by the writer, so it is current only after {@link StoreWriter#finishWrites}. */
    private SharedSnapshot snapshot;

    /** The {@link #storeVersion} of {@link #snapshot}. Only the writer uses it. */
    private long publishedStoreVersion;

    private final RecentRemovals recentRemovals;
    private volatile boolean isFlushNeeded;
    private volatile List<Integer> viewMemberIds;

    public Applier(
            Store store,
            Group group,
            LockManager lockManager,
            DeltaEvaluator evaluator,
            long windowCapacityBytes,
            Counters counters,
            Executor writeExecutor,
            Executor workerExecutor,
            ChangeCapture capture,
            Ticker ticker) {
        this.store = store;
        this.group = group;
        this.lockManager = lockManager;
        this.locks = new VersionedLocks(lockManager, new ReleasedLockProtocol(group, ticker));
        this.capture = capture;
        this.stages = counters.getStages();
        this.writer = new StoreWriter(store::write, writeExecutor, stages);
        this.mutations = createMutationBatch();
        this.stager = new WritesetStager(group, workerExecutor, ticker);
        this.counters = counters;
        this.stateLoader = () -> PersistentState.decode(store.readRecoveryPoint(), evaluator, windowCapacityBytes);
        this.flushScheduler = new FlushScheduler(store, group, ticker);
        this.recentRemovals = new RecentRemovals(group, ticker);
        PersistentState state = stateLoader.get();
        this.certifier = state.certifier();
        this.position = state.position();
        this.viewMemberIds = state.viewMemberIds();
        locks.installTable(state.lockTable().get(), certifier.getClusterVersion());
        this.snapshot = new SharedSnapshot(
                store.createSnapshot(), position.seqno(), certifier.getCatalogVersion(), certifier.getClusterVersion());
        this.appliedState = new AppliedState(snapshot, certifier.getWindow());
        capture.startCapture(appliedState::acquireSnapshot, state.captureState().get());
    }

    /** Thread-safe. */
    public AppliedState getAppliedState() {
        return appliedState;
    }

    /** Thread-safe. */
    public long getReceiveQueueLength() {
        return receiveQueueLength.get();
    }

    /** Thread-safe. */
    public List<Integer> getViewMemberIds() {
        return viewMemberIds;
    }

    public RecentRemovals getRecentRemovals() {
        return recentRemovals;
    }

    /** Thread-safe. A full copy replaces the registry. */
    public ChannelRegistry getChannels() {
        return certifier.getChannels();
    }

    /** Thread-safe. A full copy replaces the history. */
    public CatalogHistory getCatalogHistory() {
        return certifier.getCatalogHistory();
    }

    /** Thread-safe. The group's delivery window bounds the queue. */
    public void enqueueBatch(DeliveryBatch batch) {
        receiveQueueLength.addAndGet(batch.deliveries().size());
        receiveQueue.add(new QueuedBatch(batch, stages.getTimeNanos()));
    }

    public boolean hasQueuedBatches() {
        return !receiveQueue.isEmpty();
    }

    public DeliveryPosition getPosition() {
        return position;
    }

    /** Applies at least one queued batch, if there is any, together with those behind it up to a size limit. */
    public void applyQueuedBatches(Listener listener) {
        if (receiveQueue.isEmpty()) {
            return;
        }
        capture.awaitCapacity(() -> awaitCurrentSnapshot().retain());
        batchStartNanos = stages.getTimeNanos();
        long sizeBytes = 0;
        while (sizeBytes + (long) certifiedDeliveryCount * DELIVERY_WEIGHT_BYTES < MAX_BATCH_WEIGHT_BYTES
                && !receiveQueue.isEmpty()) {
            DeliveryBatch batch = takeQueuedBatch();
            sizeBytes += certifyBatch(batch, listener);
            certifiedDeliveryCount += batch.deliveries().size();
        }
        endBatch(listener);
        counters.add(Counter.APPLIED_WRITESET_BYTES, sizeBytes);
        counters.increment(Counter.APPLIED_BATCHES);
        advanceStaging(listener);
        if (isFlushNeeded) {
            startPacedFlush();
        }
    }

    /** Receives a message of {@link Channel#PREVIEWS}. */
    public void handlePreviewReport(int memberId, byte[] report, Listener listener) {
        stager.handleReport(memberId, report);
        advanceStaging(listener);
    }

    public void onTick(Listener listener) {
        if (appliedState.isInPrimaryComponent()) {
            locks.onTick(appliedState.getAppliedSeqno());
        }
        advanceStaging(listener);
        if (isFlushNeeded || (flushScheduler.isFlushDue() && !locks.isTableOversized())) {
            startPacedFlush();
        }
        if (flushScheduler.reportCompletedFlushes()) {
            // The latest snapshot retains the store as it was before the flush, and with it all deleted data.
            publishIdleState();
        }
    }

    /** Returns a future that completes, at a later tick, once everything applied so far is durable in the store. */
    @CanIgnoreReturnValue
    public CompletableFuture<DeliveryPosition> startFlush() {
        CompletableFuture<DeliveryPosition> completion = startPacedFlush();
        store.expediteFlushes();
        return completion;
    }

    @CanIgnoreReturnValue
    private CompletableFuture<DeliveryPosition> startPacedFlush() {
        writer.finishWrites();
        isFlushNeeded = false;
        return flushScheduler.startFlush(
                new PersistentState(position, viewMemberIds, certifier, locks.captureTable(), capture.captureState()));
    }

    /** Replaces the store, the certifier and the position by those of a checkpoint. Delivery must be suspended. */
    public void installCheckpoint(Path directory) {
        checkState(receiveQueue.isEmpty(), "A checkpoint cannot be installed while deliveries are queued");
        writer.finishWrites();
        capture.suspendCapture();
        store.installCheckpoint(directory);
        mutations = createMutationBatch();
        flushScheduler.reportCompletedFlushes();
        PersistentState state = stateLoader.get();
        certifier = state.certifier();
        position = state.position();
        viewMemberIds = state.viewMemberIds();
        locks.installTable(state.lockTable().get(), certifier.getClusterVersion());
        publishIdleState();
        capture.startCapture(appliedState::acquireSnapshot, state.captureState().get());
    }

    private DeliveryBatch takeQueuedBatch() {
        QueuedBatch queued = receiveQueue.remove();
        stages.finishStage(Stage.APPLY_QUEUE, queued.deliveryNanos());
        for (Delivery delivery : queued.batch().deliveries()) {
            if (delivery instanceof Delivery.Message message && message.context() instanceof TimedBroadcast broadcast) {
                stages.recordStage(broadcast.getOrderStage(), queued.deliveryNanos() - broadcast.getBroadcastNanos());
            }
        }
        return queued.batch();
    }

    /** Returns the size of the payloads in bytes. */
    private long certifyBatch(DeliveryBatch batch, Listener listener) {
        long sizeBytes = 0;
        List<Delivery> remaining = batch.deliveries();
        if (!remaining.isEmpty()
                && remaining.getFirst() instanceof Delivery.Message message
                && message.trailer() != null) {
            certifyMessage(
                    message,
                    Iterators.singletonIterator(takeStagedWriteset(message, message.trailer(), listener)),
                    listener);
            sizeBytes += message.sizeBytes();
            remaining = remaining.subList(1, remaining.size());
        }
        for (List<Delivery> deliveries : Lists.partition(remaining, WritesetDecoder.GROUP_SIZE)) {
            sizeBytes += certifyDeliveries(deliveries, listener);
        }
        position = batch.position();
        if (position.seqno() > certifier.getWindow().getCertifiedSeqno()) {
            certifier.advanceTo(position.seqno(), mutations);
        }
        return sizeBytes;
    }

    private Writeset takeStagedWriteset(Delivery.Message message, Delivery.Trailer trailer, Listener listener) {
        // The earlier deliveries do not wait for a preparation, and a prepared write needs an empty buffer.
        endBatch(listener);
        Writeset writeset = stager.takeWriteset(trailer);
        if (writeset == null) {
            writeset = Writeset.decode(message.payload());
        } else {
            startPacedFlush();
        }
        return writeset.withTrailer(trailer.data());
    }

    private void advanceStaging(Listener listener) {
        if (!stager.isEmpty()) {
            stager.advanceWritesets(this::tryPrepareWrite, listener::onTrailerDue);
        }
    }

    private @Nullable PreparedWrite tryPrepareWrite() {
        writer.finishWrites();
        isFlushNeeded = store.isFlushNeeded();
        return store.tryPrepareWrite();
    }

    private long certifyDeliveries(List<Delivery> deliveries, Listener listener) {
        long sizeBytes = 0;
        Iterator<Writeset> writesets = decoder.decodeWritesets(deliveries, certifier, lockManager);
        for (Delivery delivery : deliveries) {
            if (delivery instanceof Delivery.Message message) {
                checkState(
                        message.trailer() == null, "The trailer at seqno %s does not start a batch", message.seqno());
                certifyMessage(message, writesets, listener);
                sizeBytes += message.payload().length;
            } else if (delivery instanceof Delivery.Preview preview) {
                stager.addPreview(preview);
            } else if (delivery instanceof Delivery.ViewChange change) {
                recentRemovals.recordViewChange(viewMemberIds, change.view().memberIds());
                viewMemberIds = change.view().memberIds();
                if (!viewMemberIds.contains(group.getLocalMemberId())) {
                    appliedState.countPrimaryLoss();
                }
                locks.applyView(viewMemberIds, change.seqno());
            } else if (delivery instanceof Delivery.VersionChange change
                    && change.clusterVersion() != certifier.getClusterVersion()) {
                certifier.setClusterVersion(change.clusterVersion());
                locks.applyVersion(change.clusterVersion());
            }
        }
        return sizeBytes;
    }

    private void certifyMessage(Delivery.Message message, Iterator<Writeset> writesets, Listener listener) {
        if (VersionedLocks.isLockEntry(message.payload())) {
            locks.applyEntry(message, certifier);
            return;
        }
        if (Writeset.isMarker(message.payload())) {
            certifier.advanceTo(message.seqno(), mutations);
            endBatch(listener);
            writer.finishWrites();
            listener.onMarker(message);
            return;
        }
        if (ChannelOperation.isOperation(message.payload())) {
            certifier.getChannels().applyOperation(ChannelOperation.decode(message.payload()));
            certifier.advanceTo(message.seqno(), mutations);
            if (message.context() instanceof ChannelService.Request request) {
                request.applied().complete(certifier.getChannels());
            }
            return;
        }
        Writeset writeset = writesets.next();
        Verdict verdict =
                certifier.certifyWriteset(message.seqno(), writeset, locks.findLockedAccess(writeset), mutations);
        if (verdict.outcome() == Verdict.Outcome.COMMITTED && !writeset.chain().keepsLocks()) {
            locks.releaseCommitted(writeset.transactionId(), message.seqno());
        }
        counters.increment(Counter.APPLIED_WRITESETS);
        listener.onCertified(message.seqno(), certifier.getRunningHash());
        if (message.context() != null) {
            localVerdicts.add(new LocalVerdict(message.context(), message.seqno(), verdict));
        }
        if (verdict.outcome() == Verdict.Outcome.COMMITTED
                && capture.addCommit(
                        message.seqno(), message.payload(), certifier.getCatalogVersion() == message.seqno())) {
            endBatch(listener);
            writer.finishWrites();
            capture.startCapture(appliedState::acquireSnapshot, new byte[0]);
        } else if (mutations.isOverflowed()) {
            endBatch(listener);
        }
    }

    private void endBatch(Listener listener) {
        storeVersion += mutations.isEmpty() ? 0 : 1;
        writer.endBatch(mutations.takeUnwrittenMutations(), new CertifiedBatch(listener), hasQueuedBatches());
        batchStartNanos = stages.getTimeNanos();
        mutations = mutations.createSuccessor();
        localVerdicts = new ArrayList<>();
        certifiedDeliveryCount = 0;
    }

    private MutationBatch createMutationBatch() {
        return new MutationBatch(
                writer::startWrite, () -> awaitCurrentSnapshot().getContents());
    }

    private SharedSnapshot awaitCurrentSnapshot() {
        writer.finishWrites();
        return snapshot;
    }

    /** Publishes a new snapshot between two batches. */
    private void publishIdleState() {
        writer.finishWrites();
        storeVersion++;
        try (var completions = new CompletionBatch()) {
            new Publication().publishSnapshot(completions);
            lockManager.takeAnswers().accept(completions);
        }
    }

    /** The certifier's state at the end of a batch. */
    private final class Publication {
        private final ConflictWindow window = certifier.getWindow();
        private final long seqno = window.getCertifiedSeqno();
        private final long catalogVersion = certifier.getCatalogVersion();
        private final int clusterVersion = certifier.getClusterVersion();
        private final long version = storeVersion;

        /** The store must hold exactly the mutations up to {@code seqno}. */
        void publishSnapshot(CompletionBatch completions) {
            snapshot = version == publishedStoreVersion
                    ? snapshot.createUnchangedSuccessor(seqno, clusterVersion)
                    : new SharedSnapshot(store.createSnapshot(), seqno, catalogVersion, clusterVersion);
            publishedStoreVersion = version;
            appliedState.publishSnapshot(snapshot, window, completions);
            isFlushNeeded = store.isFlushNeeded();
        }
    }

    private final class CertifiedBatch implements StoreWriter.BatchEnd {
        private final Publication publication = new Publication();
        private final List<LocalVerdict> verdicts = localVerdicts;
        private final Consumer<CompletionBatch> lockAnswers = lockManager.takeAnswers();
        private final int deliveryCount = certifiedDeliveryCount;
        private final long certifiedNanos = stages.finishStage(Stage.CERTIFICATION, batchStartNanos);

        /** A batch that ends within a {@link DeliveryBatch} acknowledges only the earlier ones. */
        private final long acknowledgedSeqno = position.seqno();

        private final Listener listener;

        CertifiedBatch(Listener listener) {
            this.listener = listener;
        }

        @Override
        public void publishSnapshot(CompletionBatch completions) {
            publication.publishSnapshot(completions);
        }

        @Override
        public void reportResults(CompletionBatch completions) {
            stages.finishStage(Stage.STORE_WRITE, certifiedNanos);
            lockAnswers.accept(completions);
            for (LocalVerdict local : verdicts) {
                listener.onLocalVerdict(local.context(), local.seqno(), local.verdict(), completions);
            }
            group.acknowledge(acknowledgedSeqno);
            receiveQueueLength.addAndGet(-deliveryCount);
        }
    }
}
