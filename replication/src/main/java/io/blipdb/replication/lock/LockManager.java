package io.blipdb.replication.lock;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ticker;
import io.blipdb.group.BroadcastFailure;
import io.blipdb.group.Delivery;
import io.blipdb.group.Group;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.ConflictSearch;
import io.blipdb.replication.certification.ConflictWindow;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.channel.ChannelRegistry;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.replication.resource.BlipDetector;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.upgrade.ConvertedHolder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's locks: its copy of the {@link LockTable}, which the applier drives, and the requests of its transactions.
 * A future of a request completes once the snapshot with its answer is published, so it also serves as a read barrier.
 *
 * <p>Thread-safe. A statement takes only the monitor of its {@link LockOwner}, because a preempted holder of a shared one would
 * stop every event loop. This object's monitor guards the maintenance. It and that of the {@link ImplicitLocks} precede an owner's.
 */
public final class LockManager {
    /** Whether a transaction can lock a key without a wait, as far as this node knows. */
    public enum Availability {
        HELD,
        UNAVAILABLE,
        UNKNOWN
    }

    private final int memberId;
    private volatile @Nullable String refusal;
    private final ContentionTracker contention;
    private final Ticker ticker;
    private final LockOutbox outbox;
    private final LockRequests requests;
    private final LockMaintenance maintenance;
    private final BlipDetector blips;
    private final LockWaitTicker waitTicker;
    private final ImplicitLocks implicitLocks = new ImplicitLocks();
    private final SharedLockTable sharedTable = new SharedLockTable(createTable());
    private final LockTableReader table = new LockTableReader(sharedTable);
    private final SingleStatementWaits statementWaits = new SingleStatementWaits(table);

    // What the table's writer has yet to tell this node's transactions.
    private final List<LockCommand> appliedCommands = new ArrayList<>();
    private final List<LockEvent> events = new ArrayList<>();

    public LockManager(Group group, ContentionTracker contention, Counters counters, Ticker ticker) {
        this.memberId = group.getLocalMemberId();
        this.contention = contention;
        this.ticker = ticker;
        this.outbox = new LockOutbox(group, ticker);
        this.requests = new LockRequests(outbox, counters, group.getEvictionTimeout(), ticker);
        this.maintenance = new LockMaintenance(group, table, requests, ticker.read());
        this.blips = new BlipDetector(group, ticker);
        this.waitTicker = new LockWaitTicker(ticker, group.getEvictionTimeout());
    }

    /** See {@link LockWaitTicker}. */
    public Ticker getWaitTicker() {
        return waitTicker;
    }

    /** See {@link HolderMonitor#suspectsMember}. */
    public synchronized boolean hasImpairedNode() {
        return maintenance.getMonitor().suspectsMember(ticker.read());
    }

    public LockTableReader getTable() {
        return table;
    }

    /**
     * Returns false if another transaction holds or awaits a lock on one of {@code keys} or {@code otherLocks}.
     * Otherwise, with {@code locksKeys}, it locks {@code keys} against the other transactions of this node.
     */
    public boolean tryLockImplicitly(LockOwner owner, List<Lock> keys, List<Lock> otherLocks, boolean locksKeys) {
        if (owner.isCopy) {
            // The conversion of an implicit lock would take over the locks of the original.
            return true;
        }
        for (Lock lock : otherLocks) {
            if (table.isBlocked(owner, lock)) {
                return false;
            }
        }
        List<Lock> missingKeys = new ArrayList<>(keys.size());
        for (Lock key : keys) {
            if (!table.isHeld(owner, key)) {
                if (table.hasConflict(owner.id, key)) {
                    return false;
                }
                missingKeys.add(key);
            }
        }
        return missingKeys.isEmpty() || implicitLocks.tryLockKeys(owner, missingKeys, locksKeys);
    }

    /**
     * Queues for {@code locks}, and for the holders of implicit locks on {@code keys}, which they cover. Returns null if
     * {@code owner} already holds them.
     */
    public @Nullable CompletableFuture<@Nullable Void> acquireLocks(
            LockOwner owner, List<Lock> locks, List<Lock> keys, LockPurpose purpose, long timeoutNanos) {
        return acquireLocks(owner, locks, keys, List.of(), purpose, timeoutNanos);
    }

    /** See {@link LockCommand.Acquire} for {@code releasedLocks}. They stay if they do not fit in the request. */
    public @Nullable CompletableFuture<@Nullable Void> acquireLocks(
            LockOwner owner,
            List<Lock> locks,
            List<Lock> keys,
            List<Lock> releasedLocks,
            LockPurpose purpose,
            long timeoutNanos) {
        if (owner.isCopy && (purpose != LockPurpose.EXCLUSION || table.areHeld(owner, locks))) {
            return null;
        }
        if (owner.hasSentCommand && (locks.isEmpty() || table.isHeld(owner, locks.getFirst()))) {
            synchronized (owner) {
                if (table.areHeld(owner, locks)) {
                    requests.recordGrant(owner, purpose);
                    return null;
                }
            }
        }
        if (refusal != null && purpose == LockPurpose.UPDATE_LOCK) {
            return null;
        }
        CompletableFuture<@Nullable Void> failure = findRefusal();
        if (failure != null) {
            return failure;
        }
        boolean isInstant = purpose == LockPurpose.INSTANT;
        List<Lock> fittingLocks = releasedLocks.isEmpty()
                        || LockSets.fitsRequest(Stream.concat(locks.stream(), releasedLocks.stream())
                                .toList())
                ? releasedLocks
                : List.of();
        return sendRequest(
                owner,
                keys,
                id -> new LockCommand.Acquire(owner.id, id, owner.identity, isInstant, locks, fittingLocks),
                purpose,
                timeoutNanos);
    }

    /**
     * Returns those of {@code locks} that {@code owner} lacks, if its statement may be answered before their grant, and otherwise
     * null. It must hold its {@code claims}, which then count as granted for EXCLUSION. The weak insert lock of a generated key
     * serves as one.
     *
     * @param isReplay whether the client has its answer already, so that only the commit waits for another holder
     */
    public @Nullable List<Lock> findWeakLocks(LockOwner owner, List<Lock> claims, List<Lock> locks, boolean isReplay) {
        if (refusal != null || !holdsClaims(owner, claims)) {
            return null;
        }
        List<Lock> missingLocks = new ArrayList<>(locks.size());
        for (int index = 0; index < locks.size(); index++) {
            Lock lock = locks.get(index);
            if (!table.isHeld(owner, lock)) {
                if (!isReplay && table.hasConflict(owner.id, lock)) {
                    return null;
                }
                missingLocks.add(lock);
            } else if (owner.isCopy) {
                // Nothing requires the original to keep a weak lock until the takeover.
                missingLocks.add(lock);
            }
        }
        return owner.weakLocks.hasRoom(missingLocks) && (isReplay || !owner.weakLocks.isBlocked())
                ? missingLocks
                : null;
    }

    private boolean holdsClaims(LockOwner owner, List<Lock> claims) {
        if (claims.isEmpty()) {
            return true;
        }
        if (!owner.hasUngrantedWeakLocks() && !table.isHeld(owner, claims.getFirst())) {
            return false;
        }
        // The monitor keeps an update lock from expiring meanwhile.
        synchronized (owner) {
            boolean holdsClaim = false;
            for (Lock claim : claims) {
                if (table.isHeld(owner, claim)) {
                    holdsClaim = true;
                } else if (!owner.weakLocks.hasLock(
                        weakLock -> weakLock.flag() == LockFlag.INSERTED && weakLock.covers(claim))) {
                    return false;
                }
            }
            if (holdsClaim && !owner.isCopy) {
                requests.recordGrant(owner, LockPurpose.EXCLUSION);
            }
            return true;
        }
    }

    /** Requests {@code locks} without a wait. A copy does so after its takeover. */
    public void requestWeakLocks(LockOwner owner, List<Lock> locks, LockPurpose purpose) {
        if (!locks.isEmpty() || owner.hasUngrantedWeakLocks()) {
            synchronized (owner) {
                owner.weakLocks.addLocks(locks, purpose);
                requests.requestWeakLocks(owner, false);
            }
            outbox.flushCommands();
        }
    }

    /**
     * Precedes a commit, which makes an unsent weak request needless. Returns whether the commit has to wait, since another
     * transaction is known to hold or await one of the weak locks.
     */
    public boolean dropWeakRequest(LockOwner owner) {
        synchronized (owner) {
            requests.withdrawWeakRequest(owner);
            return owner.weakLocks.isBlocked() || owner.weakLocks.hasLock(lock -> table.isBlocked(owner, lock));
        }
    }

    /** Queues for the ungranted weak locks of {@code owner}. */
    public CompletableFuture<@Nullable Void> acquireWeakLocks(LockOwner owner, long timeoutNanos) {
        return sendRequest(
                owner,
                List.of(),
                id -> new LockCommand.Acquire(owner.id, id, owner.identity, false, List.of()),
                LockPurpose.PROGRESS,
                timeoutNanos);
    }

    /** Releases and returns the implicit locks of {@code owner}. It keeps those that were made explicit, or are about to be. */
    public List<Lock> releaseImplicitLocks(LockOwner owner) {
        if (!owner.hasLockedImplicitly) {
            return List.of();
        }
        List<Lock> locks = implicitLocks.listLocks(owner);
        implicitLocks.releaseAll(owner);
        return locks;
    }

    /** Returns whether {@code owner} has an implicit or explicit lock, or a request whose grant may precede its cancellation. */
    public boolean mayHoldAnyLock(LockOwner owner) {
        if (owner.hasSentCommand) {
            synchronized (owner) {
                if (owner.pendingCommandCount > 0) {
                    return true;
                }
            }
        }
        return !implicitLocks.listLocks(owner).isEmpty()
                || !table.listHeldLocks(owner).isEmpty();
    }

    /** Makes requests for new locks fail with {@code message}, as on a full disk, until it is null again. */
    public void setRefusal(@Nullable String message) {
        refusal = message;
    }

    /** See {@link #setRefusal}. */
    public void checkAdmission() {
        String message = refusal;
        if (message != null) {
            throw new TransactionException(Reason.DISK_FULL, message);
        }
    }

    /** Releases as many of {@code locks} as fit in a request. */
    public CompletableFuture<@Nullable Void> releaseLocks(LockOwner owner, List<Lock> locks) {
        List<Lock> fittingLocks = LockSets.takeRequest(locks);
        return sendRequest(
                owner,
                List.of(),
                id -> new LockCommand.Acquire(owner.id, id, owner.identity, false, List.of(), fittingLocks),
                LockPurpose.PROGRESS,
                Long.MAX_VALUE);
    }

    /** Releases those of {@code locks} that {@code owner} holds, explicitly or implicitly, without a wait. */
    public void releaseUnusedLocks(LockOwner owner, List<Lock> locks) {
        if (locks.isEmpty()) {
            return;
        }
        Set<Lock> releasedLocks = Set.copyOf(locks);
        boolean mayGetGrant = removeWeakLocks(owner, releasedLocks::contains);
        if (owner.isCopy) {
            return;
        }
        implicitLocks.releaseKeys(
                owner,
                locks.stream()
                        .filter(lock -> lock.mode().includes(RowLockMode.EXCLUSIVE))
                        .toList());
        if (!owner.hasSentCommand) {
            return;
        }
        recordRelease(owner, releasedLocks);
        List<Lock> heldLocks = locks.stream()
                .filter(lock -> mayGetGrant || table.isGranted(owner, lock))
                .toList();
        while (!heldLocks.isEmpty()) {
            var _ = releaseLocks(owner, heldLocks);
            heldLocks = heldLocks.subList(LockSets.countFittingLocks(heldLocks), heldLocks.size());
        }
    }

    /** Releases {@code locks}, for which a request may still be in flight, without a wait. */
    public void releaseUnconfirmedLocks(LockOwner owner, List<Lock> locks) {
        recordRelease(owner, Set.copyOf(locks));
        var _ = releaseLocks(owner, locks);
    }

    private void recordRelease(LockOwner owner, Set<Lock> releasedLocks) {
        if (table.hasHolder(
                owner.id,
                holder -> holder.hasLocks() && holder.findLock(lock -> !releasedLocks.contains(lock)) == null)) {
            // A move finds no holder without locks, which must not count as their loss.
            owner.holdsAcknowledgedLocks = false;
        }
    }

    /** Returns whether a weak request of {@code owner} may be in flight or in a queue of the table. */
    private boolean removeWeakLocks(LockOwner owner, Predicate<Lock> isUnused) {
        if (!owner.hasUngrantedWeakLocks()) {
            return false;
        }
        boolean mayGetGrant;
        synchronized (owner) {
            boolean isBlocked = owner.weakLocks.isBlocked();
            requests.removeWeakLocks(owner, isUnused);
            mayGetGrant = isBlocked || owner.pendingCommandCount > 0;
        }
        outbox.flushCommands();
        return mayGetGrant;
    }

    /** Releases the locks of {@code owner} in {@code keyspaceIds} without a wait. */
    public void releaseKeyspaceLocks(LockOwner owner, Collection<Integer> keyspaceIds) {
        List<Lock> locks;
        synchronized (owner) {
            locks = new ArrayList<>(owner.weakLocks.listLocks());
        }
        locks.addAll(table.listHeldLocks(owner));
        locks.removeIf(lock -> !keyspaceIds.contains(lock.keyspaceId()));
        releaseUnusedLocks(owner, locks);
    }

    /** See {@link io.blipdb.replication.LockOwnership#tryReleaseWeakLocks}. */
    public boolean tryReleaseWeakLocks(LockOwner owner, Set<Integer> keyspaceIds) {
        List<Lock> locks;
        synchronized (owner) {
            locks = new ArrayList<>(owner.weakLocks.listAllLocks());
        }
        locks.removeIf(lock -> !keyspaceIds.contains(lock.keyspaceId()));
        // The weak lock of a generated key stands for the implicit ones that have followed it.
        Set<Integer> weakKeyspaceIds = locks.stream().map(Lock::keyspaceId).collect(toSet());
        implicitLocks.listLocks(owner).stream()
                .filter(lock -> weakKeyspaceIds.contains(lock.keyspaceId()))
                .forEach(locks::add);
        releaseUnusedLocks(owner, locks);
        return implicitLocks.listLocks(owner).stream().noneMatch(lock -> keyspaceIds.contains(lock.keyspaceId()))
                && keyspaceIds.stream().noneMatch(id -> holdsLockInKeyspace(owner, id));
    }

    /** See {@link LockCommand.TryAcquire}. It converts the implicit locks on {@code keys}. {@link LockTableReader#listDenied} tells the result. */
    public CompletableFuture<@Nullable Void> requestAvailableLocks(
            LockOwner owner, List<Lock> locks, List<Lock> keys, int maxCount, long sinceSeqno) {
        return requestAvailableLocks(owner, locks, keys, false, maxCount, sinceSeqno);
    }

    /** Requests {@code locks} up to the first that needs a wait. Below cluster version 6 it also gets the free ones behind that. */
    public CompletableFuture<@Nullable Void> requestAvailablePrefix(LockOwner owner, List<Lock> locks) {
        boolean stopsAtDenial = sharedTable.readOptimistically(
                current -> current.getRules().version().isAtLeast(VersionRange.VERSION_6));
        return requestAvailableLocks(owner, locks, locks, stopsAtDenial, locks.size(), Long.MAX_VALUE);
    }

    private CompletableFuture<@Nullable Void> requestAvailableLocks(
            LockOwner owner, List<Lock> locks, List<Lock> keys, boolean stopsAtDenial, int maxCount, long sinceSeqno) {
        CompletableFuture<@Nullable Void> failure = findRefusal();
        if (failure != null) {
            return failure;
        }
        return sendRequest(
                owner,
                keys,
                id -> new LockCommand.TryAcquire(
                        owner.id, id, owner.identity, stopsAtDenial, maxCount, sinceSeqno, locks),
                LockPurpose.PROGRESS,
                Long.MAX_VALUE);
    }

    /** Returns whether {@code owner} has a weak lock in {@code keyspaceId}, or an explicit one with no release pending. */
    public boolean holdsLockInKeyspace(LockOwner owner, int keyspaceId) {
        if (owner.hasUngrantedWeakLocks()) {
            synchronized (owner) {
                if (owner.weakLocks.hasLock(lock -> lock.keyspaceId() == keyspaceId)) {
                    return true;
                }
            }
        }
        return owner.hasSentCommand
                && owner.pendingReleaseCount.get() == 0
                && table.hasHolder(
                        owner.id, holder -> holder.findLock(lock -> lock.keyspaceId() == keyspaceId) != null);
    }

    /** See {@link LockCommand.ReplaceKeyspaces}. */
    public CompletableFuture<@Nullable Void> replaceKeyspaces(LockOwner owner, Map<Integer, Integer> newIdsByOldId) {
        return sendRequest(
                owner,
                List.of(),
                id -> new LockCommand.ReplaceKeyspaces(owner.id, id, newIdsByOldId),
                LockPurpose.INSTANT,
                Long.MAX_VALUE);
    }

    public Availability getAvailability(LockOwner owner, Lock lock) {
        if (table.isHeld(owner, lock)) {
            return Availability.HELD;
        }
        boolean isLocked = table.isUnavailable(owner.id, lock)
                || (lock.end() == null && !implicitLocks.tryLockKeys(owner, List.of(lock), false));
        return isLocked ? Availability.UNAVAILABLE : Availability.UNKNOWN;
    }

    public CompletableFuture<@Nullable Void> takeOverLocks(LockOwner owner) {
        return sendTakeover(owner, LockPurpose.EXCLUSION);
    }

    /** See {@link io.blipdb.replication.LockOwnership#adoptLocks}. */
    public @Nullable CompletableFuture<@Nullable Void> adoptLocks(LockOwner owner) {
        if (!table.hasEarlierAttempt(owner.identity)) {

            requestWeakLocks(owner, List.of(), LockPurpose.PROGRESS);
            return null;
        }
        return sendTakeover(owner, LockPurpose.PROGRESS)
                .exceptionallyCompose(failure ->
                        failure instanceof TransactionException exception && exception.getReason() == Reason.LOCK_LOST
                                ? CompletableFuture.<@Nullable Void>completedFuture(null)
                                : CompletableFuture.<@Nullable Void>failedFuture(failure));
    }

    /** See {@link io.blipdb.replication.LockOwnership#awaitSingleStatements}. */
    public synchronized @Nullable CompletableFuture<@Nullable Void> awaitSingleStatements(LockOwner owner) {
        return statementWaits.addWait(owner, ticker.read());
    }

    /** Precedes the end of a transaction without a writeset. Returns whether it has to {@link #releaseAllLocks}. */
    public boolean prepareRelease(LockOwner owner) {
        boolean mayGetGrant = removeWeakLocks(owner, _ -> true);
        return mayGetGrant || owner.holdsAcknowledgedLocks || (owner.hasSentCommand && table.isHolder(owner));
    }

    /** The future fails if the locks were revoked before. The caller then calls {@link #endTransaction}. */
    public CompletableFuture<@Nullable Void> releaseAllLocks(LockOwner owner) {
        implicitLocks.releaseAll(owner);
        return sendRequest(
                owner, List.of(), id -> new LockCommand.Release(owner.id, id), LockPurpose.INSTANT, Long.MAX_VALUE);
    }

    /**
     * Fails the current request of {@code owner} with a {@link RestartStatementException} if it is in a queue while {@code
     * condition} holds. Each tick tests that under the monitor of {@code owner}.
     */
    public void restartWaitWhen(LockOwner owner, BooleanSupplier condition) {
        LockOwner.Wait wait = owner.wait;
        if (wait != null) {
            wait.restartCondition = condition;
        }
    }

    /** Cancels the wait of a statement that was abandoned, if there is one. */
    public void cancelWait(LockOwner owner) {
        if (owner.wait != null) {
            changeRequests(completions -> requests.cancelWait(owner, completions));
        }
    }

    /** Releases whatever {@code owner} still holds, without a wait. A committed writeset has released its locks. */
    public void endTransaction(LockOwner owner, CompletionBatch completions) {
        // Afterwards no other transaction can make a lock of this one explicit.
        implicitLocks.releaseAll(owner);
        if (owner.hasSentCommand) {
            boolean keepsLocks;
            synchronized (owner) {
                boolean isInTable = table.isHolder(owner);
                keepsLocks = owner.isMoving && (isInTable || owner.pendingCommandCount > 0) && !owner.isEnded;
                if (!keepsLocks) {
                    requests.endTransaction(owner, isInTable, completions);
                }
            }
            if (keepsLocks) {
                maintenance.keepLocksForTakeover(owner);
            }
            outbox.flushCommands();
        }
    }

    /** Applies a message for which {@link LockEntryFormat#isLockEntry} is true. */
    public void applyEntry(Delivery.Message message, ConflictWindow window, ChannelRegistry channels) {
        LockOutbox.Entry entry = (LockOutbox.Entry) message.context();
        List<LockCommand> commands = entry == null ? LockEntryFormat.decodeEntry(message.payload()) : entry.commands;
        sharedTable.applyCommands(
                rejectFencedRequests(commands, message.originId(), channels),
                message.originId(),
                message.seqno(),
                new ConflictSearch(window)::hasConflict);
        if (message.originId() == memberId) {
            commands.forEach(command -> replaceHolderSnapshot(command.transactionId()));
        }
        if (entry != null) {
            appliedCommands.addAll(commands);
            outbox.onEntryEnded();
        }
    }

    private void replaceHolderSnapshot(long transactionId) {
        LockOwner owner = requests.findOwner(transactionId);
        if (owner != null) {
            owner.holderSnapshot = sharedTable.createHolderSnapshot(transactionId);
        }
    }

    /** Returns the other commands. A session that has moved may have ended its transaction, and would leave the locks. */
    private List<LockCommand> rejectFencedRequests(List<LockCommand> commands, int originId, ChannelRegistry channels) {
        List<LockCommand> admitted = new ArrayList<>(commands.size());
        for (LockCommand command : commands) {
            OwnerIdentity identity = switch (command) {
                case LockCommand.Acquire request -> request.identity();
                case LockCommand.TryAcquire request -> request.identity();
                default -> OwnerIdentity.NONE;
            };
            if (command instanceof LockCommand.Request request
                    && identity.hasStream()
                    && !channels.admitsStream(identity.channelId(), identity.streamId())) {
                collectEvent(originId, new LockEvent.Fenced(request.transactionId(), request.requestId()));
            } else {
                admitted.add(command);
            }
        }
        return admitted;
    }

    /** Loads the locks of {@code writesets}, which the applier is about to certify, into the CPU cache. */
    public void prefetchCommits(List<Writeset> writesets) {
        sharedTable.prefetchCommits(writesets);
    }

    /** Returns an access for which {@code writeset} must be rejected, or null. */
    public @Nullable Access findLockedAccess(Writeset writeset) {
        return sharedTable.findLockedAccess(writeset);
    }

    public void releaseCommitted(long transactionId, long seqno) {
        sharedTable.releaseCommitted(transactionId, seqno);
    }

    public void applyView(List<Integer> memberIds, long seqno) {
        sharedTable.retainMembers(memberIds, seqno);
    }

    /**
     * Takes the answers that the entries applied since the last call hold. Once their snapshot is published, any thread
     * runs the result to tell the transactions, in the order of these calls.
     */
    public Consumer<CompletionBatch> takeAnswers() {
        if (appliedCommands.isEmpty() && events.isEmpty()) {
            return _ -> outbox.flushCommands();
        }
        List<LockCommand> endedCommands = List.copyOf(appliedCommands);
        List<LockEvent> takenEvents = List.copyOf(events);
        appliedCommands.clear();
        events.clear();
        return completions -> {
            requests.dispatchResults(endedCommands, takenEvents, completions);
            outbox.flushCommands();
        };
    }

    /** Returns the encoder, for any thread, of the state that belongs to the applier's position. */
    public Supplier<byte[]> captureTable() {
        return table.readTable(LockTableFormat::captureTable);
    }

    /** Replaces the table at a start or after a full copy. The open transactions lose their explicit locks. */
    public void installTable(byte[] encodedTable) {
        LockTable restored = createTable();
        LockTableFormat.restoreTable(restored, encodedTable);
        try (var completions = new CompletionBatch()) {
            synchronized (this) {
                sharedTable.replaceTable(restored);
                requests.handleNewTable(completions);
            }
        }
    }

    /** Selects the rules of the table. It follows each replacement of the table, and each change of the version. */
    public void setClusterVersion(int clusterVersion) {
        sharedTable.setClusterVersion(clusterVersion);
    }

    /** Starts the table with the holders of a cluster version below 5, under which this node had no transactions. */
    public void installHolders(List<ConvertedHolder> holders) {
        LockTable converted = createTable();
        ReleasedLockConversion.addHolders(converted, holders);
        sharedTable.replaceTable(converted);
    }

    private LockTable createTable() {
        return new LockTable(KeyLocks.DEFAULT_BUCKET_COUNT, this::collectEvent);
    }

    /** A tick releases what the commands of {@code entry} leave behind. */
    public void onBroadcastFailed(LockOutbox.Entry entry, BroadcastFailure failure) {
        if (failure == BroadcastFailure.QUEUE_FULL) {
            outbox.onEntryDeferred(entry);
            return;
        }
        outbox.onEntryEnded();
        changeRequests(completions -> entry.commands.forEach(command -> requests.failCommand(command, completions)));
    }

    public synchronized void handleHeartbeat(int senderId, byte[] payload) {
        maintenance.getMonitor().handleHeartbeat(senderId, payload, ticker.read());
    }

    public void onTick(AppliedState appliedState) {
        long nowNanos = ticker.read();
        contention.onTick(nowNanos);
        waitTicker.onTick(blips.listImpairedNodeIds());
        // A node that awaits its cluster version has no requests, but its peers need its heartbeats and its
        // maintenance.
        boolean isPrimary =
                appliedState.isInPrimaryComponent() && appliedState.getClusterVersion() >= VersionRange.VERSION_5;
        changeRequests(completions -> {
            synchronized (this) {
                if (!isPrimary) {
                    requests.failAll(completions);
                }
                boolean hasQueuedOwner = requests.expireWaits(nowNanos, completions);
                statementWaits.completeEndedWaits(nowNanos, completions);
                if (isPrimary) {
                    maintenance.onTick(nowNanos, appliedState, hasQueuedOwner, statementWaits.hasWaits(), completions);
                }
            }
        });
        if (isPrimary) {
            maintenance.getMonitor().sendHeartbeats(nowNanos, appliedState.getAppliedSeqno(), !table.isEmpty());
        }
    }

    private @Nullable CompletableFuture<@Nullable Void> findRefusal() {
        String message = refusal;
        return message == null
                ? null
                : CompletableFuture.<@Nullable Void>failedFuture(new TransactionException(Reason.DISK_FULL, message));
    }

    private CompletableFuture<@Nullable Void> sendTakeover(LockOwner owner, LockPurpose purpose) {
        return sendRequest(
                owner,
                List.of(),
                id -> new LockCommand.TakeOver(owner.id, id, owner.identity),
                purpose,
                Long.MAX_VALUE);
    }

    /** The request follows the conversion of the implicit locks on {@code keys}. */
    private CompletableFuture<@Nullable Void> sendRequest(
            LockOwner owner,
            List<Lock> keys,
            LongFunction<LockCommand.Request> requestFactory,
            LockPurpose purpose,
            long timeoutNanos) {
        if (owner.isCopy) {
            return CompletableFuture.<@Nullable Void>failedFuture(new TransactionException(
                    Reason.LOCK_LOST, "The copy of a transaction needs a lock that the original does not hold"));
        }
        implicitLocks.convertConflicting(owner, keys, requests::publishLock);
        CompletableFuture<@Nullable Void> answer = requests.sendRequest(owner, requestFactory, purpose, timeoutNanos);
        outbox.flushCommands();
        return answer;
    }

    private void changeRequests(Consumer<CompletionBatch> change) {
        try (var completions = new CompletionBatch()) {
            change.accept(completions);
            outbox.flushCommands();
        }
    }

    private void collectEvent(int holderMemberId, LockEvent event) {
        if (event instanceof LockEvent.Queued queued && !queued.isInstant()) {
            contention.recordConflict(queued.lock().toAccess().getContentionKey());
            if (queued.lock().mode() == RowLockMode.INCREMENT && !queued.isSingleStatement()) {
                // Its node has seen the counter's first use, so the others need not each sell a unit under the row
                // lock.
                contention.recordCounterUse(queued.lock().key());
            }
        }
        if (holderMemberId == memberId) {
            events.add(event);
        }
    }
}
