package io.blipdb.replication.lock;

import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.snapshot.Waiter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The lock state of one transaction of this node. Its own monitor guards it, and no thread holds those of two owners. */
public final class LockOwner {
    /** A request, from when it is sent until its transaction is told the result. */
    static final class Wait {
        final LongFunction<LockCommand.Request> requestFactory;
        final Waiter waiter;
        final LockPurpose purpose;
        long requestId;
        long sentNanos;
        long remainingNanos;
        boolean isAnswered;

        /** Whether a late grant is requested again. */
        boolean isRepeatable;

        /** See {@link LockManager#restartWaitWhen}. */
        volatile BooleanSupplier restartCondition = () -> false;

        @Nullable
        TransactionException failure;

        Wait(LongFunction<LockCommand.Request> requestFactory, Waiter waiter, LockPurpose purpose, long timeoutNanos) {
            this.requestFactory = requestFactory;
            this.waiter = waiter;
            this.purpose = purpose;
            this.remainingNanos = timeoutNanos;
        }
    }

    final long id;
    final Executor executor;

    /** The monitor of the {@link ImplicitLocks} guards it. */
    final List<ImplicitLocks.Entry> implicitLocks = new ArrayList<>();

    /** Whether {@link #implicitLocks} has ever had an entry. */
    volatile boolean hasLockedImplicitly;

    final WeakLocks weakLocks = new WeakLocks();

    OwnerIdentity identity = OwnerIdentity.NONE;

    volatile @Nullable Wait wait;

    /** The table's writer replaces it after each entry with a command of this transaction. */
    volatile @Nullable HolderSnapshot holderSnapshot;

    /** The commands that were sent and are not yet applied. */
    int pendingCommandCount;

    /** Of those, the releases, before which the table shows locks that the transaction no longer has. */
    final AtomicInteger pendingReleaseCount = new AtomicInteger();

    /** When its update lock was granted, while that is its only explicit lock; otherwise null. */
    @Nullable
    Long updateLockNanos;

    boolean isEnded;
    volatile boolean hasSentCommand;
    volatile boolean hasQueued;
    volatile boolean isCommitting;
    volatile boolean isMoving;
    volatile boolean isCopy;
    volatile boolean holdsAcknowledgedLocks;
    volatile @Nullable TransactionException lockLoss;
    volatile @Nullable Lock tableWait;

    public LockOwner(long id, Executor executor) {
        this.id = id;
        this.executor = executor;
    }

    public long getId() {
        return id;
    }

    public void setIdentity(long ownerId, int attempt) {
        identity = new OwnerIdentity(ownerId, attempt);
    }

    public void setStream(long channelId, int streamId) {
        identity = identity.withStream(channelId, streamId);
    }

    /** Tells whether the transaction ends with its current statement, and then in which {@code order} it locks. Its first lock command fixes that. */
    public void setSingleStatement(boolean isSingleStatement, LockPolicy.Order order) {
        if (!hasSentCommand && !identity.isMovable()) {
            OwnerIdentity chosen = !isSingleStatement
                    ? OwnerIdentity.NONE
                    : switch (order) {
                        case KEYS -> OwnerIdentity.SINGLE_STATEMENT;
                        case YIELDING_KEYS -> OwnerIdentity.YIELDING_STATEMENT;
                        case ACCESSES -> OwnerIdentity.REPEATED_STATEMENT;
                    };
            identity = identity.hasStream() ? chosen.withStream(identity.channelId(), identity.streamId()) : chosen;
        }
    }

    /** See {@link io.blipdb.replication.LockOwnership#setCopy}. */
    public void setCopy(boolean copy) {
        isCopy = copy;
    }

    public boolean isCopy() {
        return isCopy;
    }

    public void setCommitting(boolean committing) {
        isCommitting = committing;
    }

    /** Makes the end of the transaction keep its explicit locks until another node has had the time to take them over. */
    public void prepareMove() {
        isMoving = true;
    }

    public boolean isMoving() {
        return isMoving;
    }

    /** Returns whether it has requested an explicit lock, or another transaction has made one of its locks explicit. */
    public boolean hasSentCommand() {
        return hasSentCommand;
    }

    /** Returns whether it was granted a lock for {@link LockPurpose#EXCLUSION}. */
    public boolean holdsAcknowledgedLocks() {
        return holdsAcknowledgedLocks;
    }

    /** Returns whether a statement was answered with a weak lock that the table has yet to grant. */
    public boolean hasUngrantedWeakLocks() {
        return !weakLocks.isEmpty();
    }

    /** Returns the lock that waits for the table lock which has ended its latest request, or null. */
    public @Nullable Lock findTableWait() {
        return tableWait;
    }

    /** Returns the failure of a transaction from which such a lock was taken, or null. */
    public @Nullable TransactionException findLockLoss() {
        return lockLoss;
    }
}
