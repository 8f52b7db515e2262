package io.blipdb.replication.resource;

import com.google.common.base.Ticker;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.resource.WriteLimits.Limit;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps this node's statements within one kind of disk space that the members report. Thread-safe. */
public final class SpaceAdmission {
    /** A reservation lasts for one to two intervals. By then the members' reports include its writes. */
    private static final long RESERVATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** How much longer than its timeout a request waits for a member that is freeing space. */
    private static final long RECLAMATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    private record Request(
            long transactionBytes,
            long statementBytes,
            long startNanos,
            long timeoutNanos,
            CompletableFuture<@Nullable Void> result) {}

    private final Queue<Request> requests = new ConcurrentLinkedQueue<>();
    private final int diskCopyCount;
    private final Function<Limit, TransactionException> errorFactory;
    private final Ticker ticker;
    private volatile @Nullable String refusal;
    private Limit limit;
    private long intervalStartNanos;
    private long lastReclaimingNanos;
    private long reservedBytes;
    private long previousReservedBytes;

    /** Each byte of a writeset takes {@code diskCopyCount} bytes of {@code limit}. */
    SpaceAdmission(int diskCopyCount, Function<Limit, TransactionException> errorFactory, Limit limit, Ticker ticker) {
        this.diskCopyCount = diskCopyCount;
        this.errorFactory = errorFactory;
        this.limit = limit;
        this.ticker = ticker;
        intervalStartNanos = ticker.read();
        lastReclaimingNanos = intervalStartNanos;
    }

    /**
     * Reserves space for {@code statementBytes} once {@code transactionBytes}, which include them, fit. The result fails with
     * DISK_FULL once the member that lacks the space has freed none for {@code timeoutNanos}.
     */
    public CompletableFuture<@Nullable Void> reserveSpace(
            long transactionBytes, long statementBytes, long timeoutNanos) {
        var result = new CompletableFuture<@Nullable Void>();
        String message = refusal;
        if (message != null) {
            result.completeExceptionally(new TransactionException(TransactionException.Reason.DISK_FULL, message));
        } else if (tryReserveSpace(transactionBytes, statementBytes)) {
            result.complete(null);
        } else {
            requests.add(new Request(transactionBytes, statementBytes, ticker.read(), timeoutNanos, result));
        }
        return result;
    }

    /** Returns the space that the largest waiting request needs, or 0. */
    long getAwaitedBytes() {
        return requests.stream()
                .mapToLong(request -> diskCopyCount * request.transactionBytes() + 1)
                .max()
                .orElse(0);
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
        if (newLimit.isReclaiming()) {
            lastReclaimingNanos = nowNanos;
        }
        for (Request request : requests) {
            if (tryReserveSpace(request.transactionBytes(), request.statementBytes())) {
                request.result().complete(null);
            } else if (hasTimedOut(request, newLimit, nowNanos)) {
                request.result().completeExceptionally(errorFactory.apply(newLimit));
            }
        }
        requests.removeIf(request -> request.result().isDone());
    }

    /** A request that fits by itself waits only for other reservations, which end without the member's help. */
    private boolean hasTimedOut(Request request, Limit currentLimit, long nowNanos) {
        long waitedNanos = nowNanos - request.startNanos();
        boolean fitsAlone = diskCopyCount * request.transactionBytes() < currentLimit.sizeBytes();
        return waitedNanos - RECLAMATION_TIMEOUT_NANOS > request.timeoutNanos()
                || (!fitsAlone && Math.min(waitedNanos, nowNanos - lastReclaimingNanos) > request.timeoutNanos());
    }

    private synchronized boolean tryReserveSpace(long transactionBytes, long statementBytes) {
        if (diskCopyCount * (transactionBytes + reservedBytes + previousReservedBytes) >= limit.sizeBytes()) {
            return false;
        }
        reservedBytes += statementBytes;
        return true;
    }
}
