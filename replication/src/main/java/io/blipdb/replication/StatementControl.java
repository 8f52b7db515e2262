package io.blipdb.replication;

import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The protocol by which the statements of a {@link Transaction} run: begin, execute, acquire the locks and validate, and then
 * reply or restart. The transaction's rules for threads and futures apply.
 */
public interface StatementControl {
    /** Applies to the current statement and to later ones, also after {@link Transaction#beginRetry}. */
    void setLockPolicy(LockPolicy policy);

    LockPolicy getLockPolicy();

    default void updateLockPolicy(UnaryOperator<LockPolicy> update) {
        setLockPolicy(update.apply(getLockPolicy()));
    }

    /**
     * Starts a statement that reads or writes data. The first call, and every call at READ COMMITTED, waits for a read
     * barrier and takes a snapshot; other calls return a completed future.
     */
    CompletableFuture<@Nullable Void> beginStatement();

    /**
     * Like {@link #beginStatement} after {@link #declareSingleQuery}, with a read {@code barrier} that the caller has requested
     * for the transaction's executor after the statement had arrived.
     */
    CompletableFuture<@Nullable Void> beginQueryAfter(CompletableFuture<@Nullable Void> barrier);

    /**
     * Starts the transaction's only statement on the local snapshot, without a read barrier. All its reads and the
     * whole catalog are certified at every isolation level, so a commit with writes proves that they were current. Any
     * other outcome is valid only after {@link #acquireLocksAndValidate}. NOWAIT and SKIP_LOCKED fail with CONFLICT.
     *
     * @return false if the snapshot may be far behind; the caller then uses {@link #beginStatement}
     */
    boolean tryBeginSpeculativeStatement();

    /**
     * Starts the transaction's first statement on the local snapshot. The request for its locks then takes the place of
     * the read barrier. Its result, and an error too, is valid only after {@link #acquireLocksAndValidate}.
     *
     * @return false if the caller has to use {@link #beginStatement}
     */
    boolean tryBeginLockingStatement();

    /**
     * Follows the execution of each statement, also of one that has failed and was rolled back, before the client sees
     * anything. It takes the statement's locks, and checks that their rows are unchanged since the snapshot. For a
     * speculative statement without writes it also waits for a read barrier and checks all reads.
     *
     * <p>If the future fails, which it may with {@link RestartStatementException}, the caller rolls back to the
     * statement's savepoint and discards its output.
     */
    CompletableFuture<@Nullable Void> acquireLocksAndValidate();

    /** Precedes the execution of the current statement, which is the first whose locks the result may take. */
    LockPrefetch beginLockPrefetch();

    /**
     * Prepares to execute the current statement again after a {@link RestartStatementException}. It may move the
     * snapshot forward, so {@link Transaction#getCatalogVersion()} may change. It does not wait or throw.
     */
    void restartStatement();

    /** Forgets the accesses and pending locks of an execution that has failed, as by {@link WouldBlockException}, and was rolled back. */
    void discardExecution();

    /** Cancels the wait for a lock or snapshot, if any, of a statement that has failed. The transaction stays open. */
    void cancelStatement();

    /**
     * Precedes each piece of output, or other effect, after which the statement cannot be executed again. It confirms
     * the statement so far. The first call may still restart it; later ones block the calling thread.
     */
    void disableStatementRestart();

    /**
     * Precedes a wait of the current statement for something else than rows. It confirms the execution so far, and may restart
     * it, now or later.
     */
    void confirmExecution();

    /**
     * Precedes a NOWAIT or SKIP LOCKED read of an AUTOCOMMIT statement. It acquires the locks that the execution has needed so far,
     * and restarts it if that takes a request.
     */
    void acquireEarlierLocks();

    /**
     * Follows such a wait. It restarts a statement that has taken its own snapshot, if that lacks a commit which this node has
     * applied.
     */
    void preferLatestSnapshot();

    /**
     * Precedes the execution of a statement in a transaction without writes. It moves to the latest local snapshot, unless the
     * current one is pinned or an earlier read may have changed. It neither waits nor fails.
     */
    void advanceSnapshotIfPossible();

    /** Returns whether the current execution has read so many rows that a write would lock its plain reads. */
    boolean hasReadManyRows();

    /**
     * Declares, before the first statement, that it is the only one and writes nothing. Plain reads are then not
     * recorded, and a write throws {@link IllegalStateException} at commit.
     */
    void declareSingleQuery();

    /** With false, a read that needs the disk throws {@link WouldBlockException}. The default is true. */
    void setBlockingAllowed(boolean blockingAllowed);

    /**
     * With true, a read may wait for a lock if it is contended and its recent readers went on to change what they read.
     * That can move the snapshot forward, but never fails the read. The default is false.
     */
    void setUpdateLocksAllowed(boolean allowed);

    /** Makes a statement fail with CONFLICT where it would move the snapshot. READ COMMITTED is unaffected. */
    void pinSnapshot();

    /** Keeps the first plain read at REPEATABLE READ from moving to a later snapshot. */
    void keepSnapshotForPlainReads();

    /** Declares that a trigger or function makes the execution's further reads, which may rely on the statement's locks. */
    void recordProgramExecution();

    boolean isSnapshotPinned();

    /** Returns whether the snapshot keeps deleted or overwritten data on the disk. Any thread may call it. */
    boolean retainsReplacedData();

    /**
     * Releases the snapshot, between two statements or while one waits without a thread. The transaction keeps its writes and
     * locks. Until its snapshot moves, a read of it fails with {@link TransactionException#createSnapshotExpiry}.
     */
    void expireSnapshot();

    /** Returns whether a recent edit of the catalog, such as a lock on a table that it has written, will fail its commit. */
    boolean isFenced();

    /**
     * Precedes the wait of a statement for a table lock, which the lock table does not know. In the background, it releases what
     * the statement's discarded executions were granted: on their catalog records, and in {@code keyspaceIds} unless an earlier
     * statement has locked or written there.
     */
    void releaseUnconfirmedLocks(Collection<Integer> keyspaceIds);

    /** Like {@link #releaseUnconfirmedLocks} for a table that is locked for reading. It releases only the locks that exclude a reader. */
    void releaseUnconfirmedWriteLocks(Collection<Integer> keyspaceIds);
}
