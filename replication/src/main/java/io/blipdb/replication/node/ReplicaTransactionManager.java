package io.blipdb.replication.node;

import com.google.common.base.Ticker;
import com.google.common.collect.SetMultimap;
import io.blipdb.group.Group;
import io.blipdb.group.GroupStatus;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.HotKey;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockWait;
import io.blipdb.replication.MemoryPool;
import io.blipdb.replication.PeerMessenger;
import io.blipdb.replication.RangeEstimate;
import io.blipdb.replication.ReplicationStatus;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.apply.Applier;
import io.blipdb.replication.fullcopy.FullCopyProgress;
import io.blipdb.replication.fullcopy.FullCopyService;
import io.blipdb.replication.metrics.Counter;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.replication.snapshot.QuorumLease;
import io.blipdb.replication.transaction.ReplicatedTransaction;
import io.blipdb.replication.transaction.TransactionServices;
import io.blipdb.storage.DiskSpace;
import io.blipdb.storage.SizeEstimate;
import io.blipdb.storage.Store;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Creates the transactions of one node, and reports its state. */
record ReplicaTransactionManager(
        PeerMessenger messenger,
        PeerMessenger activityMessenger,
        TransactionServices services,
        Store store,
        Group group,
        Applier applier,
        ViewProgress viewProgress,
        QuorumLease quorumLease,
        FullCopyService fullCopies,
        FailureGuard guard)
        implements TransactionManager {

    @Override
    public Transaction begin(IsolationLevel isolationLevel, Executor completionExecutor) {
        return new ReplicatedTransaction(services, isolationLevel, completionExecutor);
    }

    @Override
    public Transaction beginLocalRead() {
        return ReplicatedTransaction.beginLocalRead(services);
    }

    @Override
    public void awaitAcknowledgedCommits() {
        BlockingTransactions.awaitCompletion(services.barrier().awaitBarrier(Runnable::run));
    }

    @Override
    public long getLocalCatalogVersion() {
        return services.appliedState().getCatalogVersion();
    }

    @Override
    public @Nullable List<byte[]> findChangedCatalogKeys(long fromVersion, long toVersion) {
        return applier.getCatalogHistory().findChangedKeys(fromVersion, toVersion);
    }

    @Override
    public int getClusterVersion() {
        return services.appliedState().getClusterVersion();
    }

    @Override
    public boolean needsSnapshotExpiry() {
        return services.resources().isLocalSpaceAwaited();
    }

    @Override
    public void checkLockAdmission() {
        services.locks().checkAdmission();
    }

    @Override
    public int getLocalMemberId() {
        return group.getLocalMemberId();
    }

    @Override
    public long getClusterId() {
        return group.getStatus().clusterId();
    }

    @Override
    public boolean isPrimary() {
        return services.appliedState().isPrimary();
    }

    @Override
    public boolean hasQuorumLease() {
        return quorumLease.isValid();
    }

    @Override
    public long getPrimaryLossCount() {
        return services.appliedState().getPrimaryLossCount();
    }

    @Override
    public PeerMessenger getActivityMessenger() {
        return activityMessenger;
    }

    @Override
    public PeerMessenger getPeerMessenger() {
        return messenger;
    }

    @Override
    public boolean isMemberInView(int memberId) {
        return applier.getViewMemberIds().contains(memberId);
    }

    @Override
    public boolean isMemberRecentlyRemoved(int memberId) {
        return applier.getRecentRemovals().containsMember(memberId);
    }

    @Override
    public long getSlowestAppliedSeqno() {
        return getSlowestAppliedSeqno(group.getStatus().listAllMembers());
    }

    @Override
    public long getSlowestAppliedSeqnoWithReplicas() {
        return getSlowestAppliedSeqno(group.getStatus().listAllNodes());
    }

    private long getSlowestAppliedSeqno(List<GroupStatus.MemberStatus> nodes) {
        return nodes.stream()
                .filter(status ->
                        status.reachable() && isMemberInView(status.member().id()))
                .filter(status -> status.member().id() != getLocalMemberId())
                .mapToLong(GroupStatus.MemberStatus::appliedSeqno)
                .reduce(services.appliedState().getAppliedSeqno(), Math::min);
    }

    @Override
    public boolean isAppliedByView(long seqno) {
        return viewProgress.isAppliedByView(seqno);
    }

    @Override
    public boolean hasSupersededProcess() {
        return !group.getStatus().supersededIds().isEmpty();
    }

    @Override
    public void requestApplyConfirmations(long seqno) {
        viewProgress.requestConfirmations(seqno);
    }

    @Override
    public boolean isViewComplete() {
        return group.getStatus().listServingNodeIds().stream().allMatch(this::isMemberInView);
    }

    @Override
    public RangeEstimate estimateRange(byte[] from, byte[] to) {
        SizeEstimate estimate = store.estimateSize(from, to);
        return new RangeEstimate(estimate.keyCount(), estimate.sizeBytes());
    }

    @Override
    public long getClusterDiskHeadroomBytes() {
        return services.resources().getLimits().disk().sizeBytes();
    }

    @Override
    public long getTemporaryFileSpaceBytes() {
        DiskSpace space = store.getDiskSpace();
        return space.getHeadroomBytes() + space.getMarginBytes() / 2;
    }

    @Override
    public long getSmallestHeapBytes() {
        return services.resources().getLimits().heap().sizeBytes();
    }

    @Override
    public ReplicationStatus getStatus() {
        Counters counters = services.counters();
        FullCopyProgress progress = fullCopies.getProgress();
        Map<String, Long> values = counters.toMap();
        values.put("snapshot_received_bytes", progress.receivedBytes());
        values.put("snapshot_total_bytes", progress.totalBytes());
        DiskSpace space = store.getDiskSpace();
        values.put("disk_free_bytes", space.freeBytes());
        values.put("disk_headroom_bytes", space.isFull() ? 0 : space.getHeadroomBytes());
        values.put("disk_low", space.isLow() ? 1L : 0L);
        values.put("cluster_disk_headroom_bytes", getClusterDiskHeadroomBytes());
        values.put("client_memory_bytes", MemoryPool.getTotalUsedBytes());
        values.put("cluster_min_heap_bytes", getSmallestHeapBytes());
        return new ReplicationStatus(
                getState(),
                services.appliedState().getAppliedSeqno(),
                applier.getReceiveQueueLength(),
                counters.getValue(Counter.LOCAL_COMMITS),
                counters.getValue(Counter.VALIDATION_FAILURES) + counters.getValue(Counter.CERTIFICATION_FAILURES),
                counters.getValue(Counter.SNAPSHOTS_RECEIVED),
                values);
    }

    @Override
    public List<HotKey> getHotKeys() {
        return services.contention().getHotKeys();
    }

    @Override
    public Duration getEvictionTimeout() {
        return group.getEvictionTimeout();
    }

    @Override
    public Ticker getLockWaitTicker() {
        return services.locks().getWaitTicker();
    }

    @Override
    public boolean hasImpairedNode() {
        return services.locks().hasImpairedNode();
    }

    @Override
    public boolean hasEarlierLockHolder(long ownerId, int attempt) {
        return services.locks().getTable().hasEarlierAttempt(ownerId, attempt);
    }

    @Override
    public List<Long> listLockOwnerIds() {
        return services.locks().getTable().listOwnerIds();
    }

    @Override
    public SetMultimap<Integer, Long> getLockHolderIdsByKeyspace() {
        return services.locks().getTable().getHolderIdsByKeyspace();
    }

    @Override
    public List<LockWait> listLockWaits(int maxCount) {
        Map<Integer, String> names = new HashMap<>();
        group.getStatus()
                .listAllNodes()
                .forEach(status ->
                        names.put(status.member().id(), status.member().name()));
        return services.locks().getTable().listWaits(maxCount, memberId -> names.getOrDefault(memberId, ""));
    }

    private ReplicationStatus.State getState() {
        if (guard.isStopped()) {
            return ReplicationStatus.State.STOPPED;
        }
        if (fullCopies.isReceiving()) {
            return ReplicationStatus.State.RECEIVING_FULL_COPY;
        }
        if (services.appliedState().isInPrimaryComponent()) {
            return services.appliedState().hasCurrentVersion()
                    ? ReplicationStatus.State.SYNCED
                    : ReplicationStatus.State.AWAITING_UPGRADE;
        }
        boolean behind =
                group.getStatus().committedSeqno() > services.appliedState().getAppliedSeqno();
        return behind ? ReplicationStatus.State.CATCHING_UP : ReplicationStatus.State.NON_PRIMARY;
    }
}
