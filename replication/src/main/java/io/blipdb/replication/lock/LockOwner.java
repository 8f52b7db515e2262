package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.snapshot.Waiter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The lock state of one transaction. The monitor of the {@link LockManager} guards it. */
public final class LockOwner extends LockTable.Owner<LockOwner> {
    static final int MAX_LOCK_COUNT = 10_000;

    private final long id;
    private final Executor executor;
    private final LongSupplier timeoutNanos;
    private @Nullable Waiter waiter;
    private long waitStartNanos;
    private long waitTimeoutNanos;
    private boolean holdsContendedLock;
    private boolean hasRequestedUpdateLock;

    /** {@code timeoutNanos} is read at the start of each wait, on the transaction's thread. */
    public LockOwner(long id, Executor executor, LongSupplier timeoutNanos) {
        this.id = id;
        this.executor = executor;
        this.timeoutNanos = timeoutNanos;
    }

    public long getId() {
        return id;
    }

    /** The limit bounds memory. Further rows of the transaction are protected by certification alone. */
    public boolean isAtLockLimit() {
        return getHeldLockCount() >= MAX_LOCK_COUNT;
    }

    /** Returns whether the transaction has locked a contended key exclusively. */
    boolean holdsContendedLock() {
        return holdsContendedLock;
    }

    boolean hasRequestedUpdateLock() {
        return hasRequestedUpdateLock;
    }

    void recordUpdateLockRequest() {
        hasRequestedUpdateLock = true;
    }

    void recordContendedLock() {
        holdsContendedLock = true;
    }

    CompletableFuture<@Nullable Void> startWait(long nowNanos) {
        waiter = new Waiter(executor);
        waitStartNanos = nowNanos;
        waitTimeoutNanos = timeoutNanos.getAsLong();
        return waiter.future();
    }

    /** Returns the waiter of the latest wait. */
    Waiter getWaiter() {
        return requireNonNull(waiter);
    }

    long getWaitNanos(long nowNanos) {
        return nowNanos - waitStartNanos;
    }

    boolean hasTimedOut(long nowNanos) {
        return getWaitNanos(nowNanos) >= waitTimeoutNanos;
    }
}
