package io.blipdb.replication.resource;

import com.google.common.base.Ticker;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.resource.WriteLimits.Limit;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps this node's deletions of rows within the disk space that the members report for them. Thread-safe. */
public final class DeletionAdmission {
    /** A deleted key is on the disk in the log, in the store, and in the output of a compaction. */
    private static final int DISK_COPY_COUNT = 3;

    /** A reservation lasts for one to two intervals. By then the members' reports include its writes. */
    private static final long RESERVATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Request(
            long transactionBytes,
            long statementBytes,
            long startNanos,
            long timeoutNanos,
            CompletableFuture<Boolean> result) {}

    private final Queue<Request> requests = new ConcurrentLinkedQueue<>();
    private final Ticker ticker;
    private volatile @Nullable String refusal;
    private Limit limit;
    private long intervalStartNanos;
    private long reservedBytes;
    private long previousReservedBytes;

    DeletionAdmission(Limit limit, Ticker ticker) {
        this.limit = limit;
        this.ticker = ticker;
        intervalStartNanos = ticker.read();
    }

    /**
     * Reserves space for {@code statementBytes} once {@code transactionBytes}, which include them, fit. The result is
     * false if that takes longer than {@code timeoutNanos}.
     */
    public CompletableFuture<Boolean> reserveSpace(long transactionBytes, long statementBytes, long timeoutNanos) {
        String message = refusal;
        if (message != null) {
            return CompletableFuture.failedFuture(
                    new TransactionException(TransactionException.Reason.DISK_FULL, message));
        }
        if (tryReserveSpace(transactionBytes, statementBytes)) {
            return CompletableFuture.completedFuture(true);
        }
        var request =
                new Request(transactionBytes, statementBytes, ticker.read(), timeoutNanos, new CompletableFuture<>());
        requests.add(request);
        return request.result();
    }

    public synchronized TransactionException createDiskFullError() {
        return new TransactionException(
                TransactionException.Reason.DISK_FULL,
                ("The table is full: the disk of %s has %d MiB left to record deletions. End old transactions,"
                                + " delete fewer rows at once, drop or truncate a table, or add disk space")
                        .formatted(limit.memberDescription(), limit.sizeBytes() >> 20));
    }

    /** See {@link WriteLimits#refusal}. */
    void setRefusal(@Nullable String message) {
        refusal = message;
    }

    /** One thread calls it, several times a second. */
    void setLimit(Limit newLimit) {
        long nowNanos = ticker.read();
        synchronized (this) {
            limit = newLimit;
            if (nowNanos - intervalStartNanos >= RESERVATION_INTERVAL_NANOS) {
                intervalStartNanos = nowNanos;
                previousReservedBytes = reservedBytes;
                reservedBytes = 0;
            }
        }
        for (Request request : requests) {
            boolean isReserved = tryReserveSpace(request.transactionBytes(), request.statementBytes());
            if (isReserved || nowNanos - request.startNanos() >= request.timeoutNanos()) {
                request.result().complete(isReserved);
            }
        }
        requests.removeIf(request -> request.result().isDone());
    }

    private synchronized boolean tryReserveSpace(long transactionBytes, long statementBytes) {
        if (DISK_COPY_COUNT * (transactionBytes + reservedBytes + previousReservedBytes) > limit.sizeBytes()) {
            return false;
        }
        reservedBytes += statementBytes;
        return true;
    }
}
