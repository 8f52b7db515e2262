package io.blipdb.replication.transaction;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.GuardedDelta;
import io.blipdb.replication.commit.CommitRequest;
import io.blipdb.replication.metrics.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The reads and writes of one transaction over its snapshot, and what each of them records for certification. */
final class TransactionData implements TransactionLocks.Statement {
    /** {@code lock} is present if the cursor locks what it traverses and waits for it, and spans its whole range. */
    private record OpenCursor(Cursor cursor, @Nullable Access lock) {}

    private final TransactionServices services;
    private final TransactionSnapshot snapshot;
    private final TransactionLocks locks;
    private final UpdateLocks updateLocks;
    private final List<OpenCursor> openCursors = new ArrayList<>(0);
    private final List<Access> discardedDeltaReads = new ArrayList<>(0);
    private final Executor executor;
    private AccessLog accessLog = new AccessLog();
    private WriteBuffer writes = WriteBuffer.EMPTY;
    private long reservedBytes;
    private @Nullable CompletableFuture<@Nullable Void> lastAdvance;

    TransactionData(
            TransactionServices services,
            TransactionSettings settings,
            TransactionSnapshot snapshot,
            Executor executor) {
        this.services = services;
        this.snapshot = snapshot;
        this.executor = executor;
        this.locks = new TransactionLocks(services, settings, snapshot, this);
        this.updateLocks = new UpdateLocks(services, locks);
    }

    TransactionLocks getLocks() {
        return locks;
    }

    UpdateLocks getUpdateLocks() {
        return updateLocks;
    }

    AccessLog getAccessLog() {
        return accessLog;
    }

    WriteBuffer getWrites() {
        return writes;
    }

    /** Returns the value of {@code key} after the transaction's own writes. The caller records the read. */
    byte @Nullable [] readValue(byte[] key, long columnMask) {
        Write write = writes.findWrite(key);
        return write == null ? snapshot.readValue(key) : resolveWrite(write, columnMask);
    }

    /** Opens a cursor whose traversed range is recorded as {@code kind}, or not at all if that is null. */
    Cursor openCursor(
            MergingCursor.Range range,
            WriteBuffer visibleWrites,
            long columnMask,
            @Nullable AccessKind kind,
            LockWaitPolicy policy) {
        locks.getClaims().skipsLockedRows |= policy == LockWaitPolicy.SKIP_LOCKED;
        reserveReadMemory();
        Access lock = null;
        if (kind != null && Arrays.compareUnsigned(range.from(), range.to()) < 0) {
            var access = new Access(kind, range.from(), range.to(), columnMask | ColumnMask.EXISTENCE);
            updateLocks.lockIfPredicted(access);
            lock = kind.isColumnRead() || policy != LockWaitPolicy.WAIT ? null : access;
        }
        Cursor opened = new MergingCursor(range, snapshot, visibleWrites, new MergingCursor.Listener() {
            @Override
            public byte @Nullable [] resolveWrite(Write write) {
                return TransactionData.this.resolveWrite(write, columnMask);
            }

            @Override
            public void onClosed(Cursor cursor, byte[] from, byte[] to, long entryCount) {
                openCursors.removeIf(open -> open.cursor().equals(cursor));
                locks.getClaims().rowCount += kind == null ? 0 : entryCount;
                if (kind != null && Arrays.compareUnsigned(from, to) < 0) {
                    var access = new Access(kind, from, to, columnMask | ColumnMask.EXISTENCE);
                    if (!kind.isColumnRead()) {
                        locks.claimRead(access, policy);
                    }
                    recordAccess(access);
                    updateLocks.trackRead(access);
                }
            }
        });
        openCursors.add(new OpenCursor(opened, lock));
        return opened;
    }

    /** The rest of each open scan is locked now, because a row that changed later could not be read again. */
    void disableRestart() {
        for (OpenCursor open : openCursors) {
            if (open.lock() != null) {
                locks.claimRead(open.lock(), LockWaitPolicy.WAIT);
            }
        }
        locks.disableRestart();
    }

    /** Claims the lock of a single-key read and records it, and returns false if SKIP_LOCKED skips it. */
    @CanIgnoreReturnValue
    boolean lockAndRecord(AccessKind kind, byte[] key, LockWaitPolicy policy) {
        Access access = Access.ofKey(kind, key, ColumnMask.ALL);
        Write write = writes.findWrite(key);
        if (write != null && write.delta() != null) {
            services.contention().recordObservedCounter(key);
        }
        if (!locks.claimRead(access, policy)) {
            return false;
        }
        recordAccess(access);
        reserveMemory();
        return true;
    }

    void recordRead(Access access) {
        recordAccess(access);
        reserveReadMemory();
    }

    private void recordAccess(Access access) {
        checkArgument(Keys.getKeyspaceId(access.key()) >= 0, "Negative keyspace ids are reserved");
        accessLog.addAccess(access);
    }

    void addWrite(Access access, byte @Nullable [] value, @Nullable GuardedDelta delta) {
        recordAccess(access);
        if (writes == WriteBuffer.EMPTY) {
            writes = new WriteBuffer();
        }
        writes.addWrite(access, value, delta);
        services.resources().getLimits().checkWritesetSize(writes.getEncodedBytes(), 0);
        reserveMemory();
    }

    boolean addDelta(byte[] key, byte[] step, long columnMask) {
        Write previous = writes.findWrite(key);
        if (previous == null && services.contention().isObservedCounter(key)) {
            return false;
        }
        byte[] result = GuardedDelta.applySteps(services.deltaEvaluator(), readValue(key, 0), List.of(step));
        if (result == null) {
            return false;
        }
        List<byte[]> steps = new ArrayList<>();
        if (previous != null) {
            GuardedDelta earlier = previous.delta();
            if (earlier == null || earlier.steps().size() == GuardedDelta.MAX_STEP_COUNT) {
                if (earlier != null) {
                    // The result depends on the snapshot's row, also after a rollback of this write.
                    recordAccess(Access.ofKey(AccessKind.READ, key, ColumnMask.ALL));
                }
                Access write = Access.ofKey(AccessKind.WRITE, key, columnMask);
                locks.getClaims().addWrite(write);
                addWrite(write, result, null);
                return true;
            }
            steps.addAll(earlier.steps());
        }
        steps.add(step);
        Access access = Access.ofKey(AccessKind.DELTA, key, columnMask & ~ColumnMask.EXISTENCE);
        locks.getClaims().addWrite(access);
        var delta = new GuardedDelta(key, steps, snapshot.getCurrent().getSeqno(), result);
        accessLog.addDelta(delta);
        addWrite(access, null, delta);
        services.counters().increment(Counter.GUARDED_DELTAS);
        return true;
    }

    /**
     * The guard of a discarded delta is not evaluated at commit, so the row on which it holds becomes a read. That is
     * the row of the current snapshot, and all of it, because a guard may use columns that the delta does not change.
     */
    void rollbackTo(int writeCount) {
        while (writes.getWriteCount() > writeCount) {
            Access discarded = writes.removeLastWrite().access();
            if (discarded.kind() == AccessKind.DELTA) {
                discardedDeltaReads.add(Access.ofKey(AccessKind.READ, discarded.key(), ColumnMask.ALL));
            }
        }
    }

    /** Completes the record of the current statement, whose results the client has seen. */
    void endStatement() {
        closeCursors();
        while (!discardedDeltaReads.isEmpty()) {
            recordAccess(discardedDeltaReads.removeLast());
        }
        accessLog.beginStatement();
    }

    void discardStatement() {
        closeCursors();
        discardedDeltaReads.clear();
        locks.discardClaims();
        accessLog.discardStatement();
    }

    void closeCursors() {
        while (!openCursors.isEmpty()) {
            openCursors.getLast().cursor().close();
        }
    }

    /** Encodes the writeset and drops the buffers, so that a large transaction is not in memory twice. */
    CommitRequest.Encoded takeWriteset(long transactionId) {
        List<Access> accesses = accessLog.getAccessSet().getAccesses();
        updateLocks.recordOutcome(accesses, false);
        CommitRequest.Encoded writeset = WritesetBuilder.buildWriteset(transactionId, writes, accesses);
        writes = WriteBuffer.EMPTY;
        accessLog = new AccessLog();
        return writeset;
    }

    void releaseResources() {
        updateLocks.recordOutcome(
                accessLog.getAccessSet().getAccesses(), lastAdvance != null && lastAdvance.isCompletedExceptionally());
        services.memoryBudget().releaseReservation(reservedBytes);
        reservedBytes = 0;
    }

    private void reserveReadMemory() {
        if (estimateHeapBytes() - reservedBytes > MemoryBudget.UNIT_BYTES) {
            if (!services.memoryBudget().hasCapacityForReads(estimateHeapBytes())) {
                accessLog.shrinkReads();
            }
            reserveMemory();
        }
    }

    private void reserveMemory() {
        reservedBytes = services.memoryBudget().growReservation(reservedBytes, estimateHeapBytes());
    }

    /** Counts half of the nominal weight, because accesses share their keys with the writes and are not indexed. */
    private long estimateHeapBytes() {
        return writes.estimateHeapBytes() + accessLog.getWeightBytes() / 2;
    }

    @Override
    public List<Access> getAccesses() {
        return accessLog.getStatementAccesses();
    }

    @Override
    public boolean hasWrites() {
        return writes.getWriteCount() > 0;
    }

    @Override
    public RestartStatementException restartOnLatestSnapshot() {
        long seqno = services.appliedState().getWindow().getCertifiedSeqno();
        // The cursors must be closed before the snapshot under them is.
        discardStatement();
        CompletableFuture<@Nullable Void> applied = services.appliedState().awaitSeqno(seqno, executor);
        lastAdvance = snapshot.advanceAfter(applied, accessLog);
        return new RestartStatementException(lastAdvance);
    }

    private byte @Nullable [] resolveWrite(Write write, long columnMask) {
        GuardedDelta delta = write.delta();
        if (delta == null) {
            return write.value();
        }
        if ((write.access().columnMask() & columnMask) != 0) {
            // The client sees the result, so no other delta may be ordered before this one any more.
            lockAndRecord(AccessKind.EXCLUSIVE, delta.key(), LockWaitPolicy.WAIT);
        }
        byte[] value =
                GuardedDelta.applySteps(services.deltaEvaluator(), snapshot.readValue(delta.key()), delta.steps());
        if (value == null) {
            throw new TransactionException(
                    TransactionException.Reason.CONFLICT,
                    "The condition of an earlier update no longer holds",
                    Keys.getKeyspaceId(delta.key()));
        }
        return value;
    }
}
