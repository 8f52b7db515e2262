package io.blipdb.replication.lock;

import com.google.common.base.Ticker;
import io.blipdb.group.BroadcastFailure;
import io.blipdb.group.Delivery;
import io.blipdb.group.Group;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.Keys;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.ConflictWindow;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.replication.lock.LockOwner.Wait;
import io.blipdb.replication.metrics.Counter;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.snapshot.Waiter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One node's locks: its copy of the {@link LockTable}, which the applier drives, and the requests of its transactions.
 * A future of a request completes once the snapshot with its answer is published, so it also serves as a read barrier.
 *
 * <p>Before cluster version 3 the log cannot carry lock commands. They then go straight to the table, which holds this
 * node's locks alone and has no effect on verdicts. Thread-safe.
 */
public final class LockManager {
    /** A transaction that has only read a key, and may never write it, keeps it from the writers for this long. */
    private static final long MAX_UPDATE_LOCK_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Whether a transaction can lock a key without a wait, as far as this node knows. */
    public enum Availability {
        HELD,
        UNAVAILABLE,
        UNKNOWN
    }

    private final Group group;
    private final ContentionTracker contention;
    private final Counters counters;
    private final Ticker ticker;
    private final LockOutbox outbox;
    private final HolderMonitor monitor;
    private final ImplicitLocks implicitLocks = new ImplicitLocks();
    private final Events events = new Events();

    /** The transactions that have sent a command, by id, until they have ended and their commands are applied. */
    private final Map<Long, LockOwner> owners = new LinkedHashMap<>();

    private final List<LockOwner> answeredOwners = new ArrayList<>();
    private final Queue<LockCommand> localCommands = new ArrayDeque<>();
    private LockTable table = new LockTable(events);
    private volatile boolean isReplicated;

    /** Lets the applier pass over the table without the monitor. Only the applier adds to a replicated table. */
    private volatile boolean hasReplicatedLocks;

    private long lastRequestId;
    private long lastTickNanos;
    private long nextOrphanSearchNanos;

    /** The commands in flight that belong to none of {@code owners}. Ticks send none meanwhile, or they would repeat. */
    private int pendingMaintenanceCount;

    public LockManager(Group group, ContentionTracker contention, Counters counters, Ticker ticker) {
        this.group = group;
        this.contention = contention;
        this.counters = counters;
        this.ticker = ticker;
        this.outbox = new LockOutbox(group, ticker);
        this.lastTickNanos = ticker.read();
        this.nextOrphanSearchNanos = lastTickNanos;
        this.monitor = new HolderMonitor(group, lastTickNanos);
    }

    /** Returns whether locks exclude across nodes, and a granted request serves as a read barrier. */
    public boolean isReplicated() {
        return isReplicated;
    }

    /**
     * Returns false if another transaction holds or awaits a lock on one of {@code keys} or {@code otherAccesses}.
     * Otherwise, with {@code locksKeys}, it locks {@code keys} against the other transactions of this node.
     */
    public boolean tryLockImplicitly(
            LockOwner owner, List<Access> keys, List<Access> otherAccesses, boolean locksKeys) {
        List<RowKey> rowKeys = new ArrayList<>(keys.size());
        keys.forEach(key -> rowKeys.add(new RowKey(key.key())));
        synchronized (this) {
            for (int index = 0; index < keys.size(); index++) {
                Access key = keys.get(index);
                if (isBlocked(owner, key)
                        || (implicitLocks.hasConflict(owner, rowKeys.get(index), RowLockMode.of(key))
                                && !isHeld(owner, key))) {
                    return false;
                }
            }
            for (Access access : otherAccesses) {
                if (isBlocked(owner, access)) {
                    return false;
                }
            }
            for (int index = 0; locksKeys && index < keys.size(); index++) {
                RowLockMode mode = RowLockMode.of(keys.get(index));
                if (owner.implicitLocks.size() < LockSets.MAX_LOCK_COUNT
                        && !implicitLocks.hasConflict(owner, rowKeys.get(index), mode)) {
                    implicitLocks.addLock(owner, rowKeys.get(index), mode);
                }
            }
            return true;
        }
    }

    /** Returns those of {@code accesses} on which another transaction holds or awaits an explicit lock. */
    public synchronized List<Access> listBlocked(LockOwner owner, List<Access> accesses) {
        return accesses.stream().filter(access -> isBlocked(owner, access)).toList();
    }

    /**
     * Queues for {@code locks}, and for the holders of implicit locks on {@code keys}, which they cover. Returns null if
     * {@code owner} already holds them.
     */
    public @Nullable CompletableFuture<@Nullable Void> acquireLocks(
            LockOwner owner, List<Access> locks, List<Access> keys, LockPurpose purpose, long timeoutNanos) {
        try (var completions = new CompletionBatch()) {
            synchronized (this) {
                if (owner.hasSentCommand && locks.stream().allMatch(lock -> isHeld(owner, lock))) {
                    recordGrant(owner, purpose);
                    return null;
                }
                convertImplicitLocks(owner, keys);
                boolean isInstant = purpose == LockPurpose.INSTANT;
                return sendRequest(
                        owner,
                        id -> new LockCommand.Acquire(owner.id, id, owner.identity, isInstant, locks),
                        purpose,
                        timeoutNanos,
                        completions);
            }
        }
    }

    /** See {@link LockCommand.TryAcquire}. {@link #listDenied} tells the result afterwards. */
    public CompletableFuture<@Nullable Void> requestAvailableLocks(
            LockOwner owner, List<Access> locks, int maxCount, long sinceSeqno) {
        try (var completions = new CompletionBatch()) {
            synchronized (this) {
                convertImplicitLocks(owner, locks);
                return sendRequest(
                        owner,
                        id -> new LockCommand.TryAcquire(owner.id, id, owner.identity, maxCount, sinceSeqno, locks),
                        LockPurpose.PROGRESS,
                        Long.MAX_VALUE,
                        completions);
            }
        }
    }

    /** Returns the locks that were refused. The table stops at the last one that it grants, so later ones were not. */
    public synchronized List<Access> listDenied(LockOwner owner, List<Access> locks, int maxCount) {
        List<Access> denied = new ArrayList<>();
        for (int index = 0; index < locks.size() && index - denied.size() < maxCount; index++) {
            if (!isHeld(owner, locks.get(index))) {
                denied.add(locks.get(index));
            }
        }
        return denied;
    }

    public synchronized Availability getAvailability(LockOwner owner, Access lock) {
        if (isHeld(owner, lock)) {
            return Availability.HELD;
        }
        boolean isLocked = table.hasConflict(owner.id, lock, true)
                || (lock.end() == null
                        && implicitLocks.hasConflict(owner, new RowKey(lock.key()), RowLockMode.of(lock)));
        return isLocked ? Availability.UNAVAILABLE : Availability.UNKNOWN;
    }

    public CompletableFuture<@Nullable Void> takeOverLocks(LockOwner owner) {
        try (var completions = new CompletionBatch()) {
            synchronized (this) {
                return sendRequest(
                        owner,
                        id -> new LockCommand.TakeOver(owner.id, id, owner.identity),
                        LockPurpose.EXCLUSION,
                        Long.MAX_VALUE,
                        completions);
            }
        }
    }

    public boolean hasExplicitLocks(LockOwner owner) {
        if (!owner.hasSentCommand) {
            return false;
        }
        synchronized (this) {
            return owner.holdsPromisedLocks || table.findHolder(owner.id) != null;
        }
    }

    /** The future fails if the locks were revoked before. The caller then calls {@link #endTransaction}. */
    public CompletableFuture<@Nullable Void> releaseLocks(LockOwner owner) {
        try (var completions = new CompletionBatch()) {
            synchronized (this) {
                implicitLocks.releaseAll(owner);
                return sendRequest(
                        owner,
                        id -> new LockCommand.Release(owner.id, id),
                        LockPurpose.INSTANT,
                        Long.MAX_VALUE,
                        completions);
            }
        }
    }

    /** Cancels the wait of a statement that was abandoned, if there is one. */
    public void cancelWait(LockOwner owner) {
        if (owner.hasSentCommand) {
            try (var completions = new CompletionBatch()) {
                synchronized (this) {
                    failWait(owner, createTimeoutException("The lock wait was cancelled"), completions);
                }
            }
        }
    }

    /** Releases whatever {@code owner} still holds, without a wait. A committed writeset has released its locks. */
    public synchronized void endTransaction(LockOwner owner, CompletionBatch completions) {
        implicitLocks.releaseAll(owner);
        if (owner.hasSentCommand && !owner.isEnded) {
            endWait(owner, createTimeoutException("The transaction was closed during a lock wait"), completions);
            if (owner.pendingCommandCount > 0 || table.findHolder(owner.id) != null) {
                sendCommand(owner, new LockCommand.Release(owner.id, 0));
            }
            owner.isEnded = true;
            owner.updateLockNanos = null;
            if (owner.pendingCommandCount == 0) {
                owners.remove(owner.id);
            }
            applyLocalCommands(completions);
        }
    }

    /** Applies a message for which {@link LockEntryFormat#isLockEntry} is true. */
    public void applyEntry(Delivery.Message message, ConflictWindow window) {
        LockOutbox.Entry entry = (LockOutbox.Entry) message.context();
        List<LockCommand> commands = entry == null ? LockEntryFormat.decodeEntry(message.payload()) : entry.commands;
        BiPredicate<Access, Long> changedSince = window::hasConflict;
        synchronized (this) {
            for (LockCommand command : commands) {
                if (entry != null) {
                    recordCommandEnd(command);
                }
                table.applyCommand(command, message.originId(), message.seqno(), changedSince);
            }
            hasReplicatedLocks = !table.getHolders().isEmpty();
            if (entry != null) {
                outbox.onEntryEnded();
            }
        }
    }

    /** Returns an access for which {@code writeset} must be rejected, or null. */
    public @Nullable Access findLockedAccess(Writeset writeset) {
        if (!hasReplicatedLocks) {
            return null;
        }
        synchronized (this) {
            List<Access> spans = writeset.findSpans();
            boolean mayBeLocked = spans == null || table.findLockedAccess(writeset.withAccesses(spans)) != null;
            return mayBeLocked ? table.findLockedAccess(writeset) : null;
        }
    }

    public void releaseCommitted(long transactionId, long seqno) {
        if (hasReplicatedLocks) {
            synchronized (this) {
                table.releaseCommitted(transactionId, seqno);
                hasReplicatedLocks = !table.getHolders().isEmpty();
            }
        }
    }

    public synchronized void applyView(List<Integer> memberIds, long seqno) {
        if (isReplicated) {
            table.retainMembers(memberIds, seqno);
        }
    }

    /** Tells the transactions the answers that the applied entries hold, after their snapshot is published. */
    public synchronized void dispatchAnswers(CompletionBatch completions) {
        for (LockOwner owner : answeredOwners) {
            Wait wait = owner.wait;
            if (wait != null && wait.isAnswered && mayBeRevoked(owner, wait)) {
                // Either the revocation precedes the repeated request, or that makes it void.
                wait.isRepeated = true;
                sendAwaitedRequest(owner, wait);
            } else if (wait != null && wait.isAnswered) {
                if (wait.failure == null) {
                    recordGrant(owner, wait.purpose);
                }
                endWait(owner, wait.failure, completions);
            }
        }
        answeredOwners.clear();
        outbox.flushCommands();
    }

    /** Returns the state that belongs to the applier's position; empty before cluster version 3. */
    public synchronized byte[] encodeTable() {
        var writer = new BinaryWriter(64);
        if (isReplicated) {
            table.writeTo(writer);
        }
        return writer.toByteArray();
    }

    /**
     * Replaces the table at a start, a full copy or a change of the cluster version. The open transactions lose their
     * explicit locks, except for those that are carried from the local table into the log.
     */
    public synchronized void installTable(byte[] encodedTable, int clusterVersion) {
        boolean replicated = clusterVersion >= VersionRange.VERSION_3;
        List<LockHolder> carriedHolders = isReplicated ? List.of() : List.copyOf(table.getHolders());
        boolean losesLocks = isReplicated;
        if (!isReplicated && !replicated) {
            return;
        }
        table = encodedTable.length == 0
                ? new LockTable(events)
                : LockTable.readFrom(new BinaryReader(encodedTable), events);
        isReplicated = replicated;
        hasReplicatedLocks = !table.getHolders().isEmpty();
        for (LockHolder holder : carriedHolders) {
            LockOwner owner = owners.get(holder.transactionId);
            if (owner != null) {
                publishLocks(
                        owner,
                        holder.grantedLocks.stream().map(lock -> lock.access).toList());
            }
        }
        for (long id : List.copyOf(owners.keySet())) {
            if (losesLocks) {
                events.onLocksLost(id, null);
            } else {
                events.onWaitRevoked(id);
            }
        }
    }

    /** The commands of {@code entry} may or may not be in the log. A tick releases what that leaves behind. */
    public void onBroadcastFailed(LockOutbox.Entry entry, BroadcastFailure failure) {
        try (var completions = new CompletionBatch()) {
            synchronized (this) {
                if (failure == BroadcastFailure.QUEUE_FULL) {
                    outbox.onEntryDeferred(entry);
                    return;
                }
                outbox.onEntryEnded();
                for (LockCommand command : entry.commands) {
                    recordCommandEnd(command);
                    LockOwner owner = owners.get(command.transactionId());
                    if (owner != null && command instanceof LockCommand.Request) {
                        endWait(owner, AppliedState.createNotPrimaryException(), completions);
                    }
                }
            }
        }
    }

    public synchronized void handleHeartbeat(int senderId, byte[] payload) {
        monitor.handleHeartbeat(senderId, payload, ticker.read());
    }

    public void onTick(AppliedState appliedState) {
        long nowNanos = ticker.read();
        contention.onTick(nowNanos);
        try (var completions = new CompletionBatch()) {
            synchronized (this) {
                boolean hasQueuedOwner = false;
                for (LockOwner owner : List.copyOf(owners.values())) {
                    hasQueuedOwner |= checkOwner(owner, appliedState.isPrimary(), nowNanos, completions);
                }
                lastTickNanos = nowNanos;
                if (isReplicated && appliedState.isPrimary()) {
                    monitor.onTick(nowNanos, appliedState.getAppliedSeqno(), hasReplicatedLocks);
                    sendMaintenanceCommands(hasQueuedOwner, nowNanos);
                    outbox.flushCommands();
                }
                applyLocalCommands(completions);
            }
        }
    }

    /** Applies the timeouts of {@code owner}, and returns whether it is in a queue. */
    private boolean checkOwner(LockOwner owner, boolean isPrimary, long nowNanos, CompletionBatch completions) {
        Wait wait = owner.wait;
        if (!isPrimary) {
            // The node may be removed from the view, and serve clients again before it has applied that.
            if (owner.holdsPromisedLocks && isReplicated && owner.lockLoss == null) {
                owner.lockLoss = createLockLostException(null);
            }
            failWait(owner, AppliedState.createNotPrimaryException(), completions);
        } else if (wait == null) {
            if (owner.updateLockNanos != null && nowNanos - owner.updateLockNanos > MAX_UPDATE_LOCK_HOLD_NANOS) {
                owner.updateLockNanos = null;
                sendCommand(owner, new LockCommand.Release(owner.id, 0));
            }
        } else if (!wait.isAnswered && owner.pendingCommandCount == 0) {
            // The time in transit does not count, since a blip must not cause an error.
            wait.remainingNanos -= nowNanos - lastTickNanos;
            if (wait.remainingNanos <= 0) {
                failWait(owner, createTimeoutException("Lock wait timeout exceeded"), completions);
            }
            return true;
        }
        return false;
    }

    /** Revokes the locks of failed holders, and releases those that an earlier process or a lost command has left. */
    private void sendMaintenanceCommands(boolean hasQueuedOwner, long nowNanos) {
        if (pendingMaintenanceCount > 0) {
            return;
        }
        List<LockCommand> commands =
                new ArrayList<>(hasQueuedOwner ? monitor.listRevocations(table, nowNanos) : List.of());
        if (nowNanos - nextOrphanSearchNanos >= 0) {
            nextOrphanSearchNanos = nowNanos + HolderMonitor.TIMEOUT_NANOS;
            for (LockHolder holder : table.getHolders()) {
                if (holder.memberId == group.getLocalMemberId() && !owners.containsKey(holder.transactionId)) {
                    commands.add(new LockCommand.Release(holder.transactionId, 0));
                }
            }
        }
        pendingMaintenanceCount = commands.size();
        commands.forEach(outbox::sendCommand);
    }

    private boolean mayBeRevoked(LockOwner owner, Wait wait) {
        LockHolder holder = table.findHolder(owner.id);
        return isReplicated
                && wait.failure == null
                && !wait.isRepeated
                && !owner.holdsPromisedLocks
                && holder != null
                && monitor.isLate(holder.firstGrantSeqno)
                && wait.requestFactory.apply(wait.requestId) instanceof LockCommand.Acquire;
    }

    private boolean isHeld(LockOwner owner, Access access) {
        return owner.hasSentCommand && owner.pendingReleaseCount == 0 && table.isHeld(owner.id, access);
    }

    private boolean isBlocked(LockOwner owner, Access access) {
        return table.hasConflict(owner.id, access, true) && !isHeld(owner, access);
    }

    private void convertImplicitLocks(LockOwner requester, List<Access> keys) {
        for (Access key : keys) {
            implicitLocks.convertConflicting(requester, key, (holder, lock) -> {
                // The writeset of a committing holder precedes the request in the log.
                if (!holder.isCommitting || !isReplicated) {
                    publishLocks(holder, List.of(lock));
                }
            });
        }
    }

    private void publishLocks(LockOwner owner, List<Access> locks) {
        owner.updateLockNanos = null;
        sendCommand(
                owner, new LockCommand.TryAcquire(owner.id, 0, owner.identity, locks.size(), Long.MAX_VALUE, locks));
    }

    private CompletableFuture<@Nullable Void> sendRequest(
            LockOwner owner,
            LongFunction<LockCommand.Request> requestFactory,
            LockPurpose purpose,
            long timeoutNanos,
            CompletionBatch completions) {
        var wait = new Wait(requestFactory, new Waiter(owner.executor), purpose, timeoutNanos);
        if (owner.lockLoss != null) {
            completions.addCompletion(wait.waiter, owner.lockLoss);
        } else {
            counters.increment(Counter.CLUSTER_LOCK_REQUESTS);
            owner.wait = wait;
            sendAwaitedRequest(owner, wait);
        }
        applyLocalCommands(completions);
        return wait.waiter.future();
    }

    private void sendAwaitedRequest(LockOwner owner, Wait wait) {
        wait.requestId = ++lastRequestId;
        wait.isAnswered = false;
        wait.failure = null;
        sendCommand(owner, wait.requestFactory.apply(wait.requestId));
    }

    private void sendCommand(LockOwner owner, LockCommand command) {
        if (!owner.hasSentCommand) {
            owner.hasSentCommand = true;
            owners.put(owner.id, owner);
        }
        owner.pendingCommandCount++;
        owner.pendingReleaseCount += command instanceof LockCommand.Release ? 1 : 0;
        if (isReplicated) {
            outbox.sendCommand(command);
        } else {
            localCommands.add(command);
        }
    }

    private void applyLocalCommands(CompletionBatch completions) {
        if (!isReplicated) {
            for (LockCommand command = localCommands.poll(); command != null; command = localCommands.poll()) {
                recordCommandEnd(command);
                table.applyCommand(command, group.getLocalMemberId(), 0, (_, _) -> false);
            }
            dispatchAnswers(completions);
        }
    }

    private void recordCommandEnd(LockCommand command) {
        LockOwner owner = owners.get(command.transactionId());
        if (owner == null) {
            pendingMaintenanceCount--;
            return;
        }
        owner.pendingReleaseCount -= command instanceof LockCommand.Release ? 1 : 0;
        if (--owner.pendingCommandCount == 0 && owner.isEnded) {
            owners.remove(owner.id);
        }
    }

    private void recordGrant(LockOwner owner, LockPurpose purpose) {
        owner.updateLockNanos = purpose == LockPurpose.UPDATE_LOCK ? ticker.read() : null;
        if (purpose == LockPurpose.EXCLUSION) {
            owner.holdsPromisedLocks = true;
        }
    }

    private void failWait(LockOwner owner, TransactionException failure, CompletionBatch completions) {
        if (owner.wait != null) {
            endWait(owner, failure, completions);
            sendCommand(owner, new LockCommand.CancelWait(owner.id));
            applyLocalCommands(completions);
        }
    }

    private static void endWait(LockOwner owner, @Nullable TransactionException failure, CompletionBatch completions) {
        if (owner.wait != null) {
            completions.addCompletion(owner.wait.waiter, failure);
            owner.wait = null;
        }
    }

    private static TransactionException createLockLostException(@Nullable Access lock) {
        return new TransactionException(
                Reason.LOCK_LOST,
                "A row lock of the transaction was revoked while its node was unreachable",
                lock == null ? TransactionException.UNKNOWN_KEYSPACE_ID : Keys.getKeyspaceId(lock.key()));
    }

    private static TransactionException createTimeoutException(String message) {
        return new TransactionException(Reason.LOCK_WAIT_TIMEOUT, message);
    }

    private final class Events implements LockTable.Listener {
        @Override
        public void onQueued(LockHolder holder, Access lock) {
            if (!holder.isInstant) {
                contention.recordConflict(lock.getContentionKey());
            }
            if (owners.containsKey(holder.transactionId)) {
                counters.increment(Counter.ROW_LOCK_WAITS);
            }
        }

        @Override
        public void onAnswered(long transactionId, long requestId, boolean isGranted) {
            answerRequest(transactionId, requestId, isGranted ? null : createLockLostException(null));
        }

        @Override
        public void onDeadlock(long transactionId, long requestId, Access lock) {
            if (owners.containsKey(transactionId)) {
                counters.increment(Counter.DEADLOCKS);
                answerRequest(
                        transactionId,
                        requestId,
                        new TransactionException(
                                Reason.DEADLOCK,
                                "Waiting for the row lock would deadlock",
                                Keys.getKeyspaceId(lock.key())));
            }
        }

        @Override
        public void onWaitRevoked(long transactionId) {
            LockOwner owner = owners.get(transactionId);
            if (owner != null && owner.wait != null) {
                sendAwaitedRequest(owner, owner.wait);
            }
        }

        /** A transaction whose client was promised nothing asks again. */
        @Override
        public void onLocksLost(long transactionId, @Nullable Access awaitedLock) {
            LockOwner owner = owners.get(transactionId);
            if (owner == null || owner.isEnded) {
                return;
            }
            counters.increment(Counter.REVOKED_LOCK_HOLDERS);
            if (!owner.holdsPromisedLocks) {
                sendCommand(owner, new LockCommand.Release(owner.id, 0));
                onWaitRevoked(transactionId);
                return;
            }
            owner.lockLoss = createLockLostException(awaitedLock);
            if (owner.wait != null) {
                recordAnswer(owner, owner.wait, owner.lockLoss);
            }
        }

        private void answerRequest(long transactionId, long requestId, @Nullable TransactionException failure) {
            LockOwner owner = owners.get(transactionId);
            if (owner != null && owner.wait != null && owner.wait.requestId == requestId && !owner.wait.isAnswered) {
                recordAnswer(owner, owner.wait, failure);
            }
        }

        private void recordAnswer(LockOwner owner, Wait wait, @Nullable TransactionException failure) {
            wait.isAnswered = true;
            wait.failure = failure;
            answeredOwners.add(owner);
        }
    }
}
