package io.blipdb.replication.commit;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.metrics.Stage;
import io.blipdb.replication.metrics.TimedBroadcast;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.snapshot.SharedSnapshot;
import io.blipdb.replication.snapshot.Waiter;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A commit from its request to its outcome, and the context of its broadcasts. One thread at a time owns it. */
public final class PendingCommit implements TimedBroadcast {
    private final CommitRequest request;
    private final Waiter waiter;
    private final long startNanos;
    private final long initialPrimaryLossCount;

    /** Kept until the outcome, because a TOO_OLD verdict needs a validation from the same snapshot. */
    private final SharedSnapshot snapshot;

    private CommitRequest.@Nullable Encoded encoded;
    private @Nullable CompletableFuture<byte[]> trailer;
    private long rejectedBytes;
    private long broadcastNanos;

    PendingCommit(
            CommitRequest request,
            SharedSnapshot snapshot,
            Waiter waiter,
            long startNanos,
            long initialPrimaryLossCount) {
        this.request = request;
        this.snapshot = snapshot;
        this.waiter = waiter;
        this.startNanos = startNanos;
        this.initialPrimaryLossCount = initialPrimaryLossCount;
    }

    @Override
    public Stage getOrderStage() {
        return Stage.COMMIT_ORDER;
    }

    @Override
    public long getBroadcastNanos() {
        return broadcastNanos;
    }

    void setBroadcastNanos(long broadcastNanos) {
        this.broadcastNanos = broadcastNanos;
    }

    long getInitialPrimaryLossCount() {
        return initialPrimaryLossCount;
    }

    CommitRequest getRequest() {
        return request;
    }

    long getStartNanos() {
        return startNanos;
    }

    SharedSnapshot getSnapshot() {
        return snapshot;
    }

    AccessSet getAccesses() {
        return requireNonNull(encoded).accesses();
    }

    /** Returns a payload that the group has not seen, so that its header may be changed. */
    CommitRequest.Encoded prepareWriteset() {
        encoded = encoded == null
                ? request.encodeWriteset()
                : new CommitRequest.Encoded(encoded.payload().clone(), encoded.accesses());
        return encoded;
    }

    /** Returns the trailer for the next broadcast. */
    CompletableFuture<byte[]> createTrailer() {
        trailer = new CompletableFuture<>();
        return trailer;
    }

    CompletableFuture<byte[]> getTrailer() {
        return requireNonNull(trailer);
    }

    /** Counts a TOO_OLD verdict, and returns the total size of the broadcasts that have received one. */
    long recordTooOldVerdict() {
        rejectedBytes += requireNonNull(encoded).payload().length;
        return rejectedBytes;
    }

    void finish(long commitSeqno, @Nullable Throwable failure, CompletionBatch completions) {
        snapshot.close();
        request.releaseResources(commitSeqno, completions);
        completions.addCompletion(waiter, failure);
    }
}
