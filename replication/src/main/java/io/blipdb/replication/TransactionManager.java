package io.blipdb.replication;

import com.google.common.base.Ticker;
import com.google.common.collect.SetMultimap;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The entry point of the SQL layer into one node's replicated key-value store. Thread-safe. */
public interface TransactionManager {
    /**
     * Creates a transaction without waiting or taking a snapshot.
     *
     * @param completionExecutor completes the transaction's futures. Completions are batched by executor identity, so
     *     pass the event loop itself. {@code Runnable::run} suits a caller that only blocks on the futures.
     */
    Transaction begin(IsolationLevel isolationLevel, Executor completionExecutor);

    /**
     * Returns a read-only transaction on the latest local snapshot, which may be stale. It needs no barrier and no
     * {@link StatementControl#beginStatement()}, and works outside the primary component. The caller closes it.
     */
    Transaction beginLocalRead();

    /** Blocks until the local store holds every acknowledged commit. Unlike a transaction, it works at any cluster version. */
    void awaitAcknowledgedCommits();

    /** Returns the catalog version of the latest local snapshot. */
    long getLocalCatalogVersion();

    /** Returns the catalog keys written after {@code fromVersion} up to {@code toVersion}, or null if they are not known. */
    @Nullable
    List<byte[]> findChangedCatalogKeys(long fromVersion, long toVersion);

    /**
     * Returns the cluster version at the latest local snapshot. While the node is primary it never decreases, and
     * whatever the node broadcasts afterwards is ordered under that version or a later one.
     */
    int getClusterVersion();

    int getLocalMemberId();

    /** Returns whether writes wait for disk space of this node, which {@link StatementControl#expireSnapshot} may free. */
    boolean needsSnapshotExpiry();

    /** Fails with DISK_FULL while the log has no space for the entries of new locks. */
    void checkLockAdmission();

    /** Returns the id that a restore from a backup, or a forced recovery, replaces. */
    long getClusterId();

    /** Returns whether this node is in the primary component, and the cluster has the version of this release. */
    boolean isPrimary();

    /** Returns whether a quorum has answered a read barrier that began in the last 200 ms. Calls keep that lease renewed. */
    boolean hasQuorumLease();

    /**
     * Returns a number that increases whenever this node leaves the primary component or the view. If it is unchanged
     * after a read barrier, the other members have had this one in their view throughout.
     */
    long getPrimaryLossCount();

    PeerMessenger getPeerMessenger();

    /** Like {@link #getPeerMessenger}, for the listings of sessions and statements, which may be large. */
    PeerMessenger getActivityMessenger();

    /** Returns whether the member is in the latest applied view, which is at or after the latest snapshot. */
    boolean isMemberInView(int memberId);

    /** Returns whether the member was removed from the view less than the eviction timeout ago. */
    boolean isMemberRecentlyRemoved(int memberId);

    /** Returns the lowest seqno that a reachable member of the view is known to have applied. */
    long getSlowestAppliedSeqno();

    /** Like {@link #getSlowestAppliedSeqno}, including the replicas. Nothing but the caller may be slowed by them. */
    long getSlowestAppliedSeqnoWithReplicas();

    /**
     * Returns whether every member of the view, reachable or not, is known to have applied {@code seqno}. A member that an
     * operator has removed counts for another eviction timeout, because it may not know of its removal.
     */
    boolean isAppliedByView(long seqno);

    /** Returns whether the previous process of a member may still serve. Meanwhile no seqno {@link #isAppliedByView is applied by the view}. */
    boolean hasSupersededProcess();

    /** Asks the members to report as soon as they have applied {@code seqno}, so that {@link #isAppliedByView} needs no heartbeat. */
    void requestApplyConfirmations(long seqno);

    /** Returns whether the latest applied view has every configured member and every known replica. */
    boolean isViewComplete();

    /** Estimates the contents from {@code from} (inclusive) to {@code to} (exclusive). It may read the disk. */
    RangeEstimate estimateRange(byte[] from, byte[] to);

    /** Returns the free space of the local disk that neither the store nor the log needs, without I/O. */
    long getTemporaryFileSpaceBytes();

    /** Returns the maximum heap of the configured member that has the least. */
    long getSmallestHeapBytes();

    /** Returns the space that new data may take on the member that has the least, without I/O. */
    long getClusterDiskHeadroomBytes();

    /** Returns the current state and counters without waiting for the group. */
    ReplicationStatus getStatus();

    /** Returns the keys with the most conflicts seen by this node, in descending order of conflict count. */
    List<HotKey> getHotKeys();

    /** Returns how long row locks outlast the silence of their holder's node or router. */
    Duration getEvictionTimeout();

    /** Returns the clock of {@code lock_wait_timeout}, which stops during a blip of any node of the view. */
    Ticker getLockWaitTicker();

    /** Returns whether another node of the view has been silent, or has lagged, for 150 ms. That is known only while locks are in use. */
    boolean hasImpairedNode();

    /** Returns at most {@code maxCount} of the cluster's lock waits, as of this node's applied seqno. */
    List<LockWait> listLockWaits(int maxCount);

    /** Returns the ids of the transactions of all nodes that hold explicit locks, by keyspace id. It visits every lock. */
    SetMultimap<Integer, Long> getLockHolderIdsByKeyspace();

    /** Returns whether an attempt of {@code ownerId} before {@code attempt} holds or awaits locks, as of the applied seqno. */
    boolean hasEarlierLockHolder(long ownerId, int attempt);

    /** Returns the owner ids whose locks or waits another attempt can take over, as of the applied seqno. */
    List<Long> listLockOwnerIds();

    /**
     * Executes {@code body} as a one-statement SERIALIZABLE transaction and commits it, blocking the calling thread.
     * The body is executed again after a restart, a conflict or a deadlock.
     */
    default <T extends @Nullable Object> T executeBlocking(Function<Transaction, T> body) {
        return BlockingTransactions.executeTransaction(this, IsolationLevel.SERIALIZABLE, body);
    }
}
