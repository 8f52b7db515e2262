package io.blipdb.sql.session;

import io.blipdb.sql.parser.RequestText;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request that is probably a plain query, and that has not reached its session. */
public final class BatchedQuery {
    private final RequestText text;
    private final long arrivalNanos;
    private final CompletableFuture<@Nullable Void> barrier;
    private @Nullable ExecutionControl blockedControl;

    /** {@code barrier} is a read barrier that was requested after {@code text} had arrived. */
    public BatchedQuery(RequestText text, long arrivalNanos, CompletableFuture<@Nullable Void> barrier) {
        this.text = text;
        this.arrivalNanos = arrivalNanos;
        this.barrier = barrier;
    }

    public long getArrivalNanos() {
        return arrivalNanos;
    }

    RequestText getText() {
        return text;
    }

    CompletableFuture<@Nullable Void> getBarrier() {
        return barrier;
    }

    /** Returns the control of an execution in a {@link QueryBatch} that would have blocked, or null. */
    @Nullable
    ExecutionControl findBlockedControl() {
        return blockedControl;
    }

    void setBlockedControl(ExecutionControl control) {
        blockedControl = control;
    }
}
