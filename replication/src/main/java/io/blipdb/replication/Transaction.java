package io.blipdb.replication;

import com.google.common.primitives.Longs;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A transaction over one ordered key space (see {@link Keys}). It reads from a local snapshot, buffers its writes, and
 * is certified in the total order at commit.
 *
 * <p>One thread at a time may use it. Arrays passed in or returned are shared and must not be modified. Futures that
 * are not complete on return complete on the executor given to {@link TransactionManager#begin}. Reads and writes may
 * throw {@link RestartStatementException}, {@link WouldBlockException} and {@link TransactionException}.
 */
public interface Transaction extends AutoCloseable {
    IsolationLevel getIsolationLevel();

    StatementControl getStatementControl();

    LockOwnership getLockOwnership();

    /** Returns the seqno of the last write to the catalog keyspace at the snapshot, without I/O. */
    long getCatalogVersion();

    long getSnapshotSeqno();

    /** Opens a cursor over a range of the catalog keyspace at the snapshot. It is not certified and ignores own writes. */
    Cursor scanCatalog(byte[] from, byte[] to);

    /**
     * Returns the value of {@code key}, or null if it is absent or skipped. SHARED and EXCLUSIVE take the row lock.
     *
     * @param columnMask the columns that the caller uses; see {@link ColumnMask}
     */
    byte @Nullable [] get(byte[] key, long columnMask, LockMode mode, LockWaitPolicy waitPolicy);

    default byte @Nullable [] get(byte[] key, long columnMask, LockMode mode) {
        return get(key, columnMask, mode, LockWaitPolicy.WAIT);
    }

    /**
     * Opens a cursor from {@code from} (inclusive) to {@code to} (exclusive), within one keyspace. The traversed range
     * is certified and locked in {@code mode}, except with SKIP_LOCKED. A locking read also calls {@link #lockRow} for each row that passes its filter.
     */
    Cursor scan(byte[] from, byte[] to, boolean reverse, long columnMask, LockMode mode, LockWaitPolicy waitPolicy);

    default Cursor scan(byte[] from, byte[] to, boolean reverse, long columnMask, LockMode mode) {
        return scan(from, to, reverse, columnMask, mode, LockWaitPolicy.WAIT);
    }

    /** Opens a plain scan of a whole keyspace, which depends only on the existence of its keys. */
    default Cursor scanKeyspace(int keyspaceId, boolean reverse) {
        return scan(
                Keys.getKeyspaceStart(keyspaceId),
                Keys.getKeyspaceEnd(keyspaceId),
                reverse,
                ColumnMask.EXISTENCE,
                LockMode.PLAIN);
    }

    /** Locks and certifies a row in SHARED or EXCLUSIVE {@code mode}. Returns false if SKIP_LOCKED skips it. */
    boolean lockRow(byte[] key, LockMode mode, LockWaitPolicy waitPolicy);

    /**
     * Locks a row that a scan has reached, and that its filter may reject. Unlike {@link #lockRow} it certifies
     * nothing, and omits the lock rather than widen it if the lock table has no room. {@code waitPolicy} is not SKIP_LOCKED.
     */
    void lockScannedRow(byte[] key, LockMode mode, LockWaitPolicy waitPolicy);

    /**
     * Locks a whole keyspace in SHARED or EXCLUSIVE {@code mode}, without reading or certifying it. All locks of the statement
     * are then explicit and take one request, and their loss fails the transaction.
     */
    void lockKeyspace(int keyspaceId, LockMode mode);

    /** Like {@link #lockKeyspace} in SHARED mode, for all present and future user keyspaces. */
    void lockGlobally();

    /**
     * Optionally precedes a SKIP_LOCKED read. It locks the first {@code rowCount} available rows with one request,
     * where {@link #lockRow} alone needs a request and a restart for each row that it examines.
     */
    RowReservation beginReservation(long rowCount, LockMode mode);

    /** Reads {@code key} without a lock or certification, to evaluate the filter of a locking read. */
    byte @Nullable [] getUncertified(byte[] key);

    /** At every isolation level, fails the commit if {@code key} is written after the current snapshot. No I/O. */
    default void requireUnchanged(byte[] key) {
        requireUnchanged(key, ColumnMask.ALL);
    }

    /** Like {@link #requireUnchanged(byte[])} for some columns. It never fails a writer that commits later. The statement's confirmation checks it too, in the catalog only if it claims a lock. */
    void requireUnchanged(byte[] key, long columnMask);

    /** Restarts the statement on a newer snapshot if {@code key} has changed, and otherwise requires it unchanged. */
    void requireCurrent(byte[] key);

    /**
     * Records a plain read of {@code key}, whose value the caller has cached, as the isolation level requires. No I/O.
     */
    void recordPlainRead(byte[] key);

    /**
     * Writes {@code key} without a lock and in conflict with nothing. It is for backfill into a keyspace that no
     * statement reads yet; the caller certifies the source of the value with {@link #requireUnchanged}.
     */
    void putUncertified(byte[] key, byte[] value);

    /**
     * Reads an unsigned number of {@link Keys#MAXIMUM_KEYSPACE_ID}, or 0 if it is absent. It is not certified, and may
     * include commits after the snapshot. Only a change of the catalog may delete the number.
     */
    long getMaximum(byte[] key);

    /** Raises an unsigned number of {@link Keys#MAXIMUM_KEYSPACE_ID} to at least {@code value}, without conflicts. */
    default void raiseMaximum(byte[] key, long value) {
        if (Long.compareUnsigned(value, getMaximum(key)) > 0) {
            putUncertified(key, Longs.toByteArray(value));
        }
    }

    /**
     * Locks {@code key} and writes its complete value, in conflict with every concurrent write of the key.
     *
     * @param changedColumnMask the columns whose concurrent readers fail; {@link ColumnMask#ALL} if the key may be new
     */
    void put(byte[] key, byte[] value, long changedColumnMask);

    /** Writes {@code key} if it is absent. Returns false, and writes nothing, if it exists. */
    boolean insert(byte[] key, byte[] value);

    void delete(byte[] key);

    /** Returns whether {@code key} exists because this transaction has inserted it. No I/O. */
    boolean hasInserted(byte[] key);

    /**
     * Passes {@code key} and {@code value} to the {@link ChangeSink} with the commit, without storing them. A rollback
     * to a savepoint discards them like a write.
     */
    void addAnnotation(byte[] key, byte[] value);

    /**
     * Writes an entry of a non-unique index, or deletes it if {@code value} is null. It is cheaper than {@link #put}:
     * its lock is weak, because the write of its row excludes other writers.
     */
    void writeIndexEntry(byte[] key, byte @Nullable [] value);

    /** Deletes from {@code from} (inclusive) to {@code to} (exclusive) in constant time. */
    void deleteRange(byte[] from, byte[] to);

    /**
     * Like {@link #deleteRange}, in conflict with nothing, so that it also commits while the range is written without a
     * break. The caller writes a key that every user of the range records.
     */
    void deleteRangeUncertified(byte[] from, byte[] to);

    /**
     * Adds a guarded delta, which commutes with concurrent writes of the row: the {@link DeltaEvaluator} evaluates it
     * again in the total order, and the commit fails with CONFLICT if it is rejected there. The caller reads the row
     * in PLAIN or REFERENCED mode, with a mask that omits the delta's columns. If the transaction later reads those
     * columns, the delta becomes an ordinary write.
     *
     * @param columnMask the columns that the delta changes
     * @return false if the key is absent or the delta is rejected at the snapshot; nothing is then written or
     *     certified, and the caller takes its ordinary path
     */
    boolean addDelta(byte[] key, byte[] delta, long columnMask);

    /**
     * Below SERIALIZABLE, decides whether the transaction may use deltas: if transactions queue for {@code counterKey},
     * it returns true, and all later reads, and at REPEATABLE READ the earlier ones, are certified. That replaces the
     * protection that the row lock of an ordinary increment gives them.
     */
    boolean certifyReadsIfHot(byte[] counterKey);

    /**
     * Declares that the transaction adds or changes data in the keyspace of {@code key}. This call, and the commit, then
     * fail with DISK_FULL unless the members have disk space for its writes. Deletions and bookkeeping omit it.
     */
    void requireDiskSpace(byte[] key);

    boolean hasWrites();

    /** Returns the objects that the next statement reads, for {@link Prefetcher#loadObjects}. */
    @Nullable
    Object[] listFrequentObjects();

    Savepoint createSavepoint();

    /** Discards the writes made since {@code savepoint}. Reads stay certified and locks stay held. */
    void rollbackTo(Savepoint savepoint);

    /**
     * Follows a {@link #rollbackTo} between statements. It releases the locks of its inserts, without a
     * wait. What they have told the client then counts as plain reads.
     */
    void releaseUndoneWrites();

    /**
     * Ends the transaction. The future completes once the writes are durable on a quorum and certified, or fails with
     * a {@link TransactionException}. Without writes and without explicit locks it is complete on return.
     */
    default CompletableFuture<@Nullable Void> commit() {
        return commit(null);
    }

    /**
     * Commits only while the stream of {@code tag} is not fenced, and otherwise fails with OUTCOME_UNKNOWN. A tag is
     * recorded also without writes.
     */
    CompletableFuture<@Nullable Void> commit(@Nullable CommitTag tag);

    /** Like {@link #close}. The future completes, never exceptionally, once every node would find the locks free. */
    CompletableFuture<@Nullable Void> rollback();

    /** With true, the caller follows a failed {@link #commit} with {@link #beginRetry} or {@link #close}. */
    void setKeepsLocksAfterFailedCommit(boolean keepsLocks);

    /**
     * Ends this transaction after a conflict, and returns one without a snapshot that holds its locks. From the second
     * retry on, that first locks everything that this one has used, so that retries cannot starve.
     */
    Transaction beginRetry();

    /** Rolls back, cancels a pending wait, and releases snapshot and locks. No effect after {@link #commit()}. */
    @Override
    void close();
}
