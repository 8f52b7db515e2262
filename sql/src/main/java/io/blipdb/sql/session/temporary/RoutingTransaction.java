package io.blipdb.sql.session.temporary;

import com.google.common.primitives.Ints;
import io.blipdb.replication.CommitTag;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockOwnership;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.RowReservation;
import io.blipdb.replication.Savepoint;
import io.blipdb.replication.StatementControl;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.CatalogKeys;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends the keys of temporary tables to {@code store}, without locks or certification, and all others to {@code
 * replicated}.
 */
record RoutingTransaction(Transaction replicated, TemporaryStore store) implements Transaction {
    @Override
    public IsolationLevel getIsolationLevel() {
        return replicated.getIsolationLevel();
    }

    @Override
    public @Nullable Object[] listFrequentObjects() {
        return replicated.listFrequentObjects();
    }

    @Override
    public StatementControl getStatementControl() {
        return replicated.getStatementControl();
    }

    @Override
    public LockOwnership getLockOwnership() {
        return replicated.getLockOwnership();
    }

    @Override
    public long getCatalogVersion() {
        return replicated.getCatalogVersion();
    }

    @Override
    public long getSnapshotSeqno() {
        return replicated.getSnapshotSeqno();
    }

    @Override
    public Cursor scanCatalog(byte[] from, byte[] to) {
        return replicated.scanCatalog(from, to);
    }

    @Override
    public byte @Nullable [] get(byte[] key, long columnMask, LockMode mode, LockWaitPolicy waitPolicy) {
        return isTemporary(key) ? store.getValue(key) : replicated.get(key, columnMask, mode, waitPolicy);
    }

    @Override
    public Cursor scan(
            byte[] from, byte[] to, boolean reverse, long columnMask, LockMode mode, LockWaitPolicy waitPolicy) {
        return isTemporary(from)
                ? new MapCursor(store.getRange(from, to), reverse)
                : replicated.scan(from, to, reverse, columnMask, mode, waitPolicy);
    }

    @Override
    public void lockKeyspace(int keyspaceId, LockMode mode) {
        replicated.lockKeyspace(keyspaceId, mode);
    }

    @Override
    public void lockGlobally() {
        replicated.lockGlobally();
    }

    @Override
    public void lockScannedRow(byte[] key, LockMode mode, LockWaitPolicy waitPolicy) {
        if (!isTemporary(key)) {
            replicated.lockScannedRow(key, mode, waitPolicy);
        }
    }

    @Override
    public boolean lockRow(byte[] key, LockMode mode, LockWaitPolicy waitPolicy) {
        return isTemporary(key) || replicated.lockRow(key, mode, waitPolicy);
    }

    @Override
    public RowReservation beginReservation(long rowCount, LockMode mode) {
        return replicated.beginReservation(rowCount, mode);
    }

    @Override
    public byte @Nullable [] getUncertified(byte[] key) {
        return isTemporary(key) ? store.getValue(key) : replicated.getUncertified(key);
    }

    @Override
    public void requireUnchanged(byte[] key, long columnMask) {
        replicated.requireUnchanged(key, columnMask);
    }

    @Override
    public void requireCurrent(byte[] key) {
        replicated.requireCurrent(key);
    }

    @Override
    public void recordPlainRead(byte[] key) {
        replicated.recordPlainRead(key);
    }

    @Override
    public long getMaximum(byte[] key) {
        return replicated.getMaximum(key);
    }

    @Override
    public void putUncertified(byte[] key, byte[] value) {
        replicated.putUncertified(key, value);
    }

    @Override
    public void put(byte[] key, byte[] value, long changedColumnMask) {
        if (!tryWriteTemporary(key, value)) {
            replicated.put(key, value, changedColumnMask);
        }
    }

    @Override
    public boolean insert(byte[] key, byte[] value) {
        return isTemporary(key)
                ? store.getValue(key) == null && tryWriteTemporary(key, value)
                : replicated.insert(key, value);
    }

    @Override
    public void delete(byte[] key) {
        if (!tryWriteTemporary(key, null)) {
            replicated.delete(key);
        }
    }

    @Override
    public void writeIndexEntry(byte[] key, byte @Nullable [] value) {
        if (!tryWriteTemporary(key, value)) {
            replicated.writeIndexEntry(key, value);
        }
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
        replicated.deleteRange(from, to);
    }

    @Override
    public boolean hasInserted(byte[] key) {
        return !isTemporary(key) && replicated.hasInserted(key);
    }

    @Override
    public void addAnnotation(byte[] key, byte[] value) {
        replicated.addAnnotation(key, value);
    }

    @Override
    public void deleteRangeUncertified(byte[] from, byte[] to) {
        replicated.deleteRangeUncertified(from, to);
    }

    @Override
    public boolean addDelta(byte[] key, byte[] delta, long columnMask) {
        return !isTemporary(key) && replicated.addDelta(key, delta, columnMask);
    }

    @Override
    public boolean certifyReadsIfHot(byte[] counterKey) {
        return replicated.certifyReadsIfHot(counterKey);
    }

    @Override
    public void requireDiskSpace(byte[] key) {
        if (!isTemporary(key)) {
            replicated.requireDiskSpace(key);
        }
    }

    @Override
    public boolean hasWrites() {
        return replicated.hasWrites();
    }

    /** Returns the complement of a marker's index, which distinguishes it from a savepoint of {@code replicated}. */
    @Override
    public Savepoint createSavepoint() {
        return new Savepoint(~store.addMarker(replicated.createSavepoint()));
    }

    @Override
    public void rollbackTo(Savepoint savepoint) {
        if (savepoint.writeCount() < 0) {
            replicated.rollbackTo(store.rollbackToMarker(~savepoint.writeCount()));
        } else {
            // The savepoint precedes the transaction's first use of a temporary table.
            store.rollback();
            replicated.rollbackTo(savepoint);
        }
    }

    @Override
    public void releaseUndoneWrites() {
        replicated.releaseUndoneWrites();
    }

    @Override
    public CompletableFuture<@Nullable Void> commit(@Nullable CommitTag tag) {
        store.prepareCommit();
        return replicated.commit(tag).whenComplete((_, failure) -> store.finishCommit(failure == null));
    }

    @Override
    public CompletableFuture<@Nullable Void> rollback() {
        CompletableFuture<@Nullable Void> release = replicated.rollback();
        close();
        return release;
    }

    @Override
    public void setKeepsLocksAfterFailedCommit(boolean keepsLocks) {
        replicated.setKeepsLocksAfterFailedCommit(keepsLocks);
    }

    /** The result is not attached to the temporary tables. */
    @Override
    public Transaction beginRetry() {
        Transaction retry = replicated.beginRetry();
        close();
        return retry;
    }

    @Override
    public void close() {
        replicated.close();
        if (!store.isCommitPending()) {
            store.rollback();
        }
    }

    private boolean tryWriteTemporary(byte[] key, byte @Nullable [] value) {
        if (!isTemporary(key)) {
            return false;
        }
        store.writeValue(key, value);
        return true;
    }

    private static boolean isTemporary(byte[] key) {
        return Ints.fromByteArray(key) >= CatalogKeys.FIRST_TEMPORARY_KEYSPACE_ID;
    }
}
