package io.blipdb.replication.transaction;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.replication.LockOwnership;
import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockOwner;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The identity of a transaction and how it locks. A retry takes them over, and with them the locks. */
final class TransactionSettings implements LockOwnership, LockPlanner.HeldLocks {
    private final TransactionServices services;
    private final Executor executor;
    private @Nullable LockOwner lockOwner;
    private LockPolicy policy = LockPolicy.DEFAULT;

    TransactionSettings(TransactionServices services, Executor executor) {
        this.services = services;
        this.executor = executor;
    }

    LockPolicy getPolicy() {
        return policy;
    }

    void setPolicy(LockPolicy policy) {
        this.policy = policy;
        if (lockOwner != null) {
            applyPolicy(lockOwner);
        }
    }

    long getLockWaitTimeoutNanos() {
        return TimeUnit.NANOSECONDS.convert(policy.waitTimeout());
    }

    @Nullable
    LockOwner findLockOwner() {
        return lockOwner;
    }

    boolean hasLockOwner() {
        return lockOwner != null;
    }

    /** Created on demand, since a plain query needs no id. */
    LockOwner getLockOwner() {
        if (lockOwner == null) {
            lockOwner = new LockOwner(services.transactionIds().getAsLong(), executor);
            applyPolicy(lockOwner);
        }
        return lockOwner;
    }

    @Nullable
    TransactionException findLockLoss() {
        return lockOwner == null ? null : lockOwner.findLockLoss();
    }

    @Override
    public boolean isHeld(Lock lock) {
        return lockOwner != null && services.locks().getTable().isHeld(lockOwner, lock);
    }

    @Override
    public boolean hasRoom(List<Lock> locks) {
        return services.locks().getTable().hasRoomForOptionalLocks(getLockOwner(), locks);
    }

    @Override
    public long getLockId() {
        LockOwner owner = lockOwner;
        return owner == null ? 0 : owner.getId();
    }

    @Override
    public void setLockOwner(long ownerId, int attempt) {
        checkArgument(ownerId != 0 && attempt >= 0, "ownerId %s or attempt %s is invalid", ownerId, attempt);
        getLockOwner().setIdentity(ownerId, attempt);
    }

    @Override
    public void setLockStream(long channelId, int streamId) {
        getLockOwner().setStream(channelId, streamId);
    }

    @Override
    public boolean holdsAcknowledgedLocks() {
        return hasLockOwner() && getLockOwner().holdsAcknowledgedLocks();
    }

    @Override
    public boolean awaitsWeakLocks() {
        return hasLockOwner() && getLockOwner().hasUngrantedWeakLocks();
    }

    @Override
    public void prepareMove() {
        getLockOwner().prepareMove();
    }

    @Override
    public void setCopy(boolean isCopy) {
        getLockOwner().setCopy(isCopy);
    }

    @Override
    public CompletableFuture<@Nullable Void> takeOverLocks() {
        return services.locks().takeOverLocks(getLockOwner());
    }

    @Override
    public @Nullable CompletableFuture<@Nullable Void> adoptLocks() {
        return hasLockOwner() ? services.locks().adoptLocks(getLockOwner()) : null;
    }

    @Override
    public @Nullable CompletableFuture<@Nullable Void> awaitSingleStatements() {
        return services.locks().awaitSingleStatements(getLockOwner());
    }

    @Override
    public boolean tryReleaseWeakLocks(Set<Integer> keyspaceIds) {
        return services.locks().tryReleaseWeakLocks(getLockOwner(), keyspaceIds);
    }

    @Override
    public boolean holdsLockInKeyspace(int keyspaceId) {
        return hasLockOwner() && services.locks().holdsLockInKeyspace(getLockOwner(), keyspaceId);
    }

    @Override
    public CompletableFuture<@Nullable Void> replaceLockKeyspaces(Map<Integer, Integer> newIdsByOldId) {
        return services.locks().replaceKeyspaces(getLockOwner(), newIdsByOldId);
    }

    private void applyPolicy(LockOwner owner) {
        owner.setSingleStatement(policy.kind().isSingleStatement(), policy.order());
    }
}
