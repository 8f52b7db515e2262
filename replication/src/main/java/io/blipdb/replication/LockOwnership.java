package io.blipdb.replication;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Who owns the explicit locks of a {@link Transaction}, and how they pass to its next attempt on another node. */
public interface LockOwnership {

    /**
     * Names the transaction, before its first statement, so that a later attempt on any node can take over its locks.
     *
     * @param ownerId not 0, and the same for all attempts of this transaction and no other
     * @param attempt 0 for the first attempt
     */
    void setLockOwner(long ownerId, int attempt);

    /**
     * Follows {@link #setLockOwner}, and makes the lock requests fail once this stream of a router is fenced.
     */
    void setLockStream(long channelId, int streamId);

    /** Returns whether a statement has confirmed locks that exclude across nodes. Their loss fails the transaction. */
    boolean holdsAcknowledgedLocks();

    /** Returns whether a statement was answered before the grant of a weak lock, which is still outstanding. */
    boolean awaitsWeakLocks();

    /** Returns the id in a {@link LockWait}, or 0 before the first lock or write. On another thread it may be outdated. */
    long getLockId();

    /** Makes the transaction's end keep its locks until a later attempt takes them over, or for the eviction timeout. */
    void prepareMove();

    /**
     * A copy runs beside the earlier attempt of its {@link #setLockOwner owner}, and requests no lock. It relies on the
     * locks of that attempt, and fails with LOCK_LOST if it has to exclude others from any further key. It must not commit.
     */
    void setCopy(boolean isCopy);

    /** Takes the locks of an earlier attempt, or fails with LOCK_LOST. Only the statements of a copy may precede it. */
    CompletableFuture<@Nullable Void> takeOverLocks();

    /** Like {@link #takeOverLocks}, for locks that no client relies on, so their loss is no failure. Null if there are none. */
    @Nullable
    CompletableFuture<@Nullable Void> adoptLocks();

    /** Lets the earlier attempt of an autocommit statement, which has no lock owner, lose its locks. Null if it has none. */
    @Nullable
    CompletableFuture<@Nullable Void> awaitSingleStatements();

    /** Returns whether the transaction holds an explicit lock in {@code keyspaceId}. */
    boolean holdsLockInKeyspace(int keyspaceId);

    /** Releases the weak locks in {@code keyspaceIds} without a wait. Returns false if the transaction has other locks there. */
    boolean tryReleaseWeakLocks(Set<Integer> keyspaceIds);

    /** Moves the explicit locks of all transactions to other keyspaces, in which no lock may conflict with them. */
    CompletableFuture<@Nullable Void> replaceLockKeyspaces(Map<Integer, Integer> newIdsByOldId);
}
