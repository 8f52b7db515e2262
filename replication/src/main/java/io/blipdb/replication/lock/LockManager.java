package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ticker;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.blipdb.group.BroadcastFailure;
import io.blipdb.group.Delivery;
import io.blipdb.group.Group;
import io.blipdb.replication.LockWait;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.ConflictWindow;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.channel.ChannelRegistry;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.upgrade.ConvertedHolder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's locks: its copy of the {@link LockTable}, which the applier drives, and the requests of its transactions.
 * A future of a request completes once the snapshot with its answer is published, so it also serves as a read barrier.
 * The applier changes the table without this object's monitor, which is taken once when a batch is published.
 * Thread-safe.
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
    private final TakeoverTimer takeoverTimer;
    private final HolderMonitor monitor;
    private final LockRequests requests;
    private final ImplicitLocks implicitLocks = new ImplicitLocks();
    private final SharedLockTable sharedTable = new SharedLockTable(createTable());
    private final LockTableReader table = new LockTableReader(sharedTable);
    private final SingleStatementWaits statementWaits = new SingleStatementWaits(table);

    // What the table's writer has yet to tell this node's transactions.
    private final List<LockCommand> appliedCommands = new ArrayList<>();
    private final List<LockEvent> events = new ArrayList<>();

    /** The transactions that have ended here and keep their locks for a takeover, with the time of their end. */
    private final Map<LockOwner, Long> movingOwners = new LinkedHashMap<>();

    private long nextOrphanSearchNanos;

    public LockManager(Group group, ContentionTracker contention, Counters counters, Ticker ticker) {
        this.memberId = group.getLocalMemberId();
        this.contention = contention;
        this.ticker = ticker;
        this.outbox = new LockOutbox(group, ticker);
        this.requests = new LockRequests(outbox, counters, group.getEvictionTimeout(), ticker);
        this.nextOrphanSearchNanos = ticker.read();
        this.takeoverTimer = new TakeoverTimer(group.getEvictionTimeout(), ticker.read());
        this.monitor = new HolderMonitor(group, takeoverTimer, ticker.read());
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
            if (isBlocked(owner, lock)) {
                return false;
            }
        }
        List<Lock> missingKeys = new ArrayList<>(keys.size());
        for (Lock key : keys) {
            if (!isHeld(owner, key)) {
                if (table.hasConflict(owner.id, key)) {
                    return false;
                }
                missingKeys.add(key);
            }
        }
        return missingKeys.isEmpty() || implicitLocks.tryLockKeys(owner, missingKeys, locksKeys);
    }

    /** Returns those of {@code locks} on which another transaction holds or awaits an explicit lock. */
    public List<Lock> listBlocked(LockOwner owner, List<Lock> locks) {
        return locks.stream().filter(lock -> isBlocked(owner, lock)).toList();
    }

    /** Returns whether {@code locks} would leave half of the table to other transactions. */
    public boolean hasRoomForOptionalLocks(LockOwner owner, List<Lock> locks) {
        return table.hasRoomForOptionalLocks(owner.id, locks);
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
        if (owner.isCopy && (purpose != LockPurpose.EXCLUSION || areHeld(owner, locks))) {
            return null;
        }
        if (owner.hasSentCommand && (locks.isEmpty() || isHeld(owner, locks.getFirst()))) {
            synchronized (this) {
                if (areHeld(owner, locks)) {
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
            if (!isHeld(owner, lock)) {
                if (!isReplay && table.hasConflict(owner.id, lock)) {
                    return null;
                }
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
        if (!owner.hasUngrantedWeakLocks() && !isHeld(owner, claims.getFirst())) {
            return false;
        }
        // The monitor keeps an update lock from expiring meanwhile.
        synchronized (this) {
            boolean holdsClaim = false;
            for (Lock claim : claims) {
                if (isHeld(owner, claim)) {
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

    /**
     * Precedes the request of a statement for {@code locks}. A {@link LockFlag#TENTATIVE} lock of {@code owner} on a row that
     * they lock exclusively counts as granted from now on. A copy tells the table after its takeover.
     */
    public void settleTentativeLock(LockOwner owner, List<Lock> locks) {
        Lock tentative = owner.hasSentCommand || owner.isCopy ? findTentativeLock(owner) : null;
        if (tentative == null) {
            return;
        }
        Lock promoted = tentative.withFlag(LockFlag.NONE);
        boolean isNeeded = locks.stream()
                .anyMatch(lock -> promoted.covers(lock) && lock.mode().includes(RowLockMode.EXCLUSIVE));
        synchronized (this) {
            // Any command in flight has settled or released the lock.
            if (owner.pendingCommandCount > 0 || !tentative.equals(findTentativeLock(owner))) {
                return;
            }
            if (isNeeded) {
                owner.promotedLock = promoted;
            }
            if (!owner.isCopy) {
                requests.publishLocks(owner, isNeeded ? List.of(promoted) : List.of());
            }
        }
        outbox.flushCommands();
    }

    /** Requests {@code locks} without a wait. A copy does so after its takeover. */
    public void requestWeakLocks(LockOwner owner, List<Lock> locks, LockPurpose purpose) {
        if (!locks.isEmpty() || owner.hasUngrantedWeakLocks()) {
            synchronized (this) {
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
    public synchronized boolean dropWeakRequest(LockOwner owner) {
        requests.withdrawWeakRequest(owner);
        return owner.weakLocks.isBlocked() || owner.weakLocks.hasLock(lock -> isBlocked(owner, lock));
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

    /** Returns those of {@code locks} that {@code owner} lacks, whether or not a pending release takes effect. */
    public List<Lock> listNewLocks(LockOwner owner, List<Lock> locks) {
        if (!owner.hasSentCommand) {
            return locks;
        }
        List<Lock> newLocks = new ArrayList<>(locks.size());
        for (int index = 0; index < locks.size(); index++) {
            if (!table.isHeld(owner.id, locks.get(index))) {
                newLocks.add(locks.get(index));
            }
        }
        return newLocks;
    }

    /** The opposite of {@link #listNewLocks}, for one lock. */
    public boolean holdsLock(LockOwner owner, Lock lock) {
        return owner.hasSentCommand && table.isHeld(owner.id, lock);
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
        if (table.hasHolder(
                owner.id,
                holder -> holder.hasLocks() && holder.findLock(lock -> !releasedLocks.contains(lock)) == null)) {
            // A move finds no holder without locks, which must not count as their loss.
            owner.holdsAcknowledgedLocks = false;
        }
        List<Lock> heldLocks = locks.stream()
                .filter(lock -> mayGetGrant || table.isHeld(owner.id, lock))
                .toList();
        while (!heldLocks.isEmpty()) {
            var _ = releaseLocks(owner, heldLocks);
            heldLocks = heldLocks.subList(LockSets.countFittingLocks(heldLocks), heldLocks.size());
        }
    }

    /** Returns whether a weak request of {@code owner} may be in flight or in a queue of the table. */
    private boolean removeWeakLocks(LockOwner owner, Predicate<Lock> isUnused) {
        if (!owner.hasUngrantedWeakLocks()) {
            return false;
        }
        boolean mayGetGrant;
        synchronized (this) {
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
        synchronized (this) {
            locks = new ArrayList<>(owner.weakLocks.listLocks());
        }
        locks.addAll(table.listLocks(owner.id));
        locks.removeIf(lock -> !keyspaceIds.contains(lock.keyspaceId()));
        releaseUnusedLocks(owner, locks);
    }

    /** See {@link io.blipdb.replication.LockOwnership#tryReleaseWeakLocks}. */
    public boolean tryReleaseWeakLocks(LockOwner owner, Set<Integer> keyspaceIds) {
        List<Lock> locks;
        synchronized (this) {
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

    /** See {@link LockCommand.TryAcquire}. {@link #listDenied} tells the result afterwards. */
    public CompletableFuture<@Nullable Void> requestAvailableLocks(
            LockOwner owner, List<Lock> locks, int maxCount, long sinceSeqno) {
        CompletableFuture<@Nullable Void> failure = findRefusal();
        if (failure != null) {
            return failure;
        }
        return sendRequest(
                owner,
                locks,
                id -> new LockCommand.TryAcquire(owner.id, id, owner.identity, maxCount, sinceSeqno, locks),
                LockPurpose.PROGRESS,
                Long.MAX_VALUE);
    }

    /** Like {@link #requestAvailableLocks}. The scan has just skipped the rows with implicit locks, so none is converted. */
    public CompletableFuture<@Nullable Void> requestSharedCandidates(LockOwner owner, SharedScan scan, int maxCount) {
        CompletableFuture<@Nullable Void> failure = findRefusal();
        if (failure != null) {
            return failure;
        }
        return sendRequest(
                owner,
                List.of(),
                id -> new LockCommand.TryAcquire(
                        owner.id, id, owner.identity, maxCount, scan.getSeqno(), scan.getLocks()),
                LockPurpose.PROGRESS,
                Long.MAX_VALUE);
    }

    /** Returns whether {@code owner}, or the earlier attempt that it is to take over, holds a lock that matches. */
    public boolean hasAttemptWithLock(LockOwner owner, Predicate<Lock> predicate) {
        return table.hasAttempt(owner.id, owner.identity, holder -> holder.findLock(predicate) != null);
    }

    public List<Lock> listHeldLocks(LockOwner owner) {
        return table.listLocks(owner.id);
    }

    /** Returns the locks that were refused. The table stops at the last one that it grants, so later ones were not. */
    public List<Lock> listDenied(LockOwner owner, List<Lock> locks, int maxCount) {
        List<Lock> denied = new ArrayList<>();
        for (int index = 0; index < locks.size() && index - denied.size() < maxCount; index++) {
            if (!isHeld(owner, locks.get(index))) {
                denied.add(locks.get(index));
            }
        }
        return denied;
    }

    /** Returns the conflicting locks that other transactions hold on single keys of {@code range}. */
    public List<Lock> listKeyLocks(LockOwner owner, Lock range) {
        return table.listKeyLocks(owner.id, range);
    }

    /** Returns whether another transaction holds an explicit lock that conflicts with {@code lock}. */
    public boolean hasConflictingHolder(LockOwner owner, Lock lock) {
        return table.hasConflictingHolder(owner.id, lock);
    }

    /** Returns whether {@code owner} has a weak lock in {@code keyspaceId}, or an explicit one with no release pending. */
    public boolean holdsLockInKeyspace(LockOwner owner, int keyspaceId) {
        if (owner.hasUngrantedWeakLocks()) {
            synchronized (this) {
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

    /** See {@link io.blipdb.replication.TransactionManager#getLockHolderIdsByKeyspace}. */
    public SetMultimap<Integer, Long> getHolderIdsByKeyspace() {
        return table.readTable(current -> {
            SetMultimap<Integer, Long> holderIds = HashMultimap.create();
            for (LockHolder holder : current.getHolders()) {
                holder.getLocks().forEach(lock -> holderIds.put(lock.keyspaceId(), holder.transactionId));
            }
            return holderIds;
        });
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

    public boolean mayHaveReservations() {
        return sharedTable.mayHaveEscrow();
    }

    /** Returns one insert lock of each other transaction that has inserted a key of {@code reads}. */
    public List<Lock> listInsertLocks(LockOwner owner, List<Lock> reads) {
        return table.listInsertLocks(owner.id, reads);
    }

    /** Returns the locks with which other transactions may have changed an existing row of {@code reads}. */
    public List<Lock> listWriteLocks(LockOwner owner, List<Lock> reads) {
        return table.listWriteLocks(owner.id, reads);
    }

    /** Returns whether an open transaction has a reservation of {@code counterKey}; see {@link Escrow}. */
    public boolean hasReservations(byte[] counterKey) {
        return table.hasReservations(counterKey);
    }

    /** Returns the reservations of {@code counterKey} by all transactions. */
    public Multiset<RowKey> copyReservations(byte[] counterKey) {
        return table.copyReservations(counterKey);
    }

    /** Returns the reservation locks of other transactions, oldest first, up to {@code endLock} if that is granted. */
    public List<Lock> listOtherReservations(LockOwner owner, byte[] counterKey, @Nullable Lock endLock) {
        return table.listOtherReservations(owner.id, counterKey, endLock);
    }

    /** Returns the lock with which {@code owner} holds {@code reservation}, perhaps since before a move, or null. */
    public @Nullable Lock findHeldReservation(LockOwner owner, Lock reservation) {
        if (!owner.hasSentCommand || owner.pendingReleaseCount.get() > 0) {
            return null;
        }
        Escrow escrow = requireNonNull(reservation.escrow());
        return table.listLocks(owner.id).stream()
                .filter(lock -> escrow.isSameDelta(lock.escrow()) && lock.containsKey(reservation.key()))
                .findFirst()
                .orElse(null);
    }

    public Availability getAvailability(LockOwner owner, Lock lock) {
        if (isHeld(owner, lock)) {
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
            owner.promotedLock = null;
            requestWeakLocks(owner, List.of(), LockPurpose.PROGRESS);
            return null;
        }
        // A tentative lock has to expire on this node too.
        return sendTakeover(owner, findTentativeLock(owner) == null ? LockPurpose.PROGRESS : LockPurpose.UPDATE_LOCK)
                .exceptionallyCompose(failure ->
                        failure instanceof TransactionException exception && exception.getReason() == Reason.LOCK_LOST
                                ? CompletableFuture.<@Nullable Void>completedFuture(null)
                                : CompletableFuture.<@Nullable Void>failedFuture(failure));
    }

    /** See {@link io.blipdb.replication.LockOwnership#awaitSingleStatements}. */
    public synchronized @Nullable CompletableFuture<@Nullable Void> awaitSingleStatements(LockOwner owner) {
        return statementWaits.addWait(owner, ticker.read());
    }

    /** Returns whether an attempt of {@code ownerId} before {@code attempt} holds locks, as far as this node knows. */
    public boolean hasEarlierAttempt(long ownerId, int attempt) {
        return table.hasEarlierAttempt(new OwnerIdentity(ownerId, attempt));
    }

    public List<Long> listOwnerIds() {
        return table.readTable(current -> current.getHolders().stream()
                .filter(LockHolder::hasMovableLocks)
                .map(holder -> holder.identity.ownerId())
                .toList());
    }

    public List<LockWait> listWaits(int maxCount, IntFunction<String> memberNames) {
        return table.readTable(current -> current.getRules().listWaits(maxCount, memberNames));
    }

    /** Precedes the end of a transaction without a writeset. Returns whether it has to {@link #releaseAllLocks}. */
    public boolean prepareRelease(LockOwner owner) {
        boolean mayGetGrant = removeWeakLocks(owner, _ -> true);
        return mayGetGrant
                || owner.holdsAcknowledgedLocks
                || (owner.hasSentCommand && table.hasHolder(owner.id, _ -> true));
    }

    /** The future fails if the locks were revoked before. The caller then calls {@link #endTransaction}. */
    public CompletableFuture<@Nullable Void> releaseAllLocks(LockOwner owner) {
        implicitLocks.releaseAll(owner);
        return sendRequest(
                owner, List.of(), id -> new LockCommand.Release(owner.id, id), LockPurpose.INSTANT, Long.MAX_VALUE);
    }

    /**
     * Fails the current request of {@code owner} with a {@link RestartStatementException} if it is in a queue while {@code
     * condition} holds. Each tick tests that under the monitor.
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
            synchronized (this) {
                boolean isInTable = table.hasHolder(owner.id, _ -> true);
                if (owner.isMoving && (isInTable || owner.pendingCommandCount > 0) && !owner.isEnded) {
                    movingOwners.putIfAbsent(owner, takeoverTimer.getTimeNanos());
                } else if (!owner.isEnded) {
                    requests.endTransaction(owner, isInTable, completions);
                }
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
                window::hasConflict);
        if (entry != null) {
            appliedCommands.addAll(commands);
            outbox.onEntryEnded();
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
        Consumer<CompletionBatch> dispatch = takeEvents();
        return completions -> {
            synchronized (this) {
                dispatch.accept(completions);
            }
            outbox.flushCommands();
        };
    }

    /** Returns the encoder, for any thread, of the state that belongs to the applier's position. */
    public Supplier<byte[]> captureTable() {
        return table.readTable(LockTableFormat::captureTable);
    }

    /** Replaces the table at a start or after a full copy. The open transactions lose their explicit locks. */
    public synchronized void installTable(byte[] encodedTable) {
        LockTable restored = createTable();
        LockTableFormat.restoreTable(restored, encodedTable);
        sharedTable.replaceTable(restored);
        requests.handleNewTable();
    }

    /** Starts the table with the holders of the preceding cluster version, under which this node had no transactions. */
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
        monitor.handleHeartbeat(senderId, payload, ticker.read());
    }

    public void onTick(AppliedState appliedState) {
        long nowNanos = ticker.read();
        contention.onTick(nowNanos);
        boolean isPrimary = appliedState.isPrimary();
        changeRequests(completions -> {
            if (!isPrimary) {
                requests.failAll(completions);
            }
            boolean hasQueuedOwner = requests.expireWaits(nowNanos, completions);
            statementWaits.completeEndedWaits(nowNanos, completions);
            if (isPrimary) {
                takeoverTimer.advanceClock(nowNanos);
                monitor.recordProgress(nowNanos, appliedState.getAppliedSeqno(), !table.isEmpty());
                releaseUnmovedLocks(completions);
                sendMaintenanceCommands(hasQueuedOwner, nowNanos);
            }
        });
        if (isPrimary) {
            monitor.sendHeartbeats(nowNanos, appliedState.getAppliedSeqno(), !table.isEmpty());
        }
    }

    /** A request that follows the takeover in the log gets locks for the earlier attempt, which nobody takes over. */
    private void releaseUnmovedLocks(CompletionBatch completions) {
        for (var entries = movingOwners.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<LockOwner, Long> entry = entries.next();
            if (!takeoverTimer.hasExpired(entry.getValue()) && !table.isSuperseded(entry.getKey().id)) {
                continue;
            }
            if (!entry.getKey().isEnded) {
                requests.endTransaction(entry.getKey(), true, completions);
            }
            entries.remove();
        }
    }

    /** Revokes the locks of failed holders, and releases those that an earlier process or a lost command has left. */
    private void sendMaintenanceCommands(boolean hasQueuedOwner, long nowNanos) {
        if (requests.hasPendingMaintenance()) {
            return;
        }
        if ((hasQueuedOwner || statementWaits.hasWaits()) && monitor.suspectsMember(nowNanos)) {
            table.readTable(current -> monitor.listRevocations(current, statementWaits.hasWaits(), nowNanos))
                    .forEach(requests::sendMaintenanceCommand);
        }
        if (nowNanos - nextOrphanSearchNanos >= 0) {
            nextOrphanSearchNanos = nowNanos + HolderMonitor.TIMEOUT_NANOS;
            table.readTable(this::listOrphanCommands).forEach(requests::sendMaintenanceCommand);
        }
    }

    private List<LockCommand> listOrphanCommands(LockTable current) {
        List<LockCommand> commands = new ArrayList<>();
        for (LockHolder holder : current.getHolders()) {
            if (holder.memberId != memberId) {
                if (monitor.hasExpired(holder.memberId)) {
                    commands.add(new LockCommand.Revoke(
                            holder.transactionId, holder.grantSeqno, LockCommand.Revoke.Scope.HOLDER));
                }
            } else if (!requests.hasOwner(holder.transactionId)) {
                // A routed session of the earlier process may still be moving.
                if (!holder.hasMovableLocks() || takeoverTimer.hasExpired(0)) {
                    commands.add(new LockCommand.Release(holder.transactionId, 0));
                } else if (holder.queuedRequest != null) {
                    commands.add(new LockCommand.CancelWait(holder.transactionId));
                }
            }
        }
        return commands;
    }

    private boolean areHeld(LockOwner owner, List<Lock> locks) {
        for (int index = 0; index < locks.size(); index++) {
            if (!isHeld(owner, locks.get(index))) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether {@code owner} can rely on {@code lock}. A copy relies on the locks of its original. */
    public boolean isHeld(LockOwner owner, Lock lock) {
        Lock promotedLock = owner.promotedLock;
        if (promotedLock != null && promotedLock.covers(lock) && owner.pendingReleaseCount.get() == 0) {
            return true;
        }
        if (owner.isCopy) {
            return table.isHeldByEarlierAttempt(owner.identity, lock);
        }
        return owner.hasSentCommand && owner.pendingReleaseCount.get() == 0 && table.isHeld(owner.id, lock);
    }

    private boolean isBlocked(LockOwner owner, Lock lock) {
        return table.hasConflict(owner.id, lock) && !isHeld(owner, lock);
    }

    private @Nullable CompletableFuture<@Nullable Void> findRefusal() {
        String message = refusal;
        return message == null
                ? null
                : CompletableFuture.<@Nullable Void>failedFuture(new TransactionException(Reason.DISK_FULL, message));
    }

    private @Nullable Lock findTentativeLock(LockOwner owner) {
        return table.findTentativeLock(owner.id, owner.identity);
    }

    private CompletableFuture<@Nullable Void> sendTakeover(LockOwner owner, LockPurpose purpose) {
        CompletableFuture<@Nullable Void> takeover = sendRequest(
                owner,
                List.of(),
                id -> new LockCommand.TakeOver(owner.id, id, owner.identity),
                purpose,
                Long.MAX_VALUE);
        Lock promotedLock = owner.promotedLock;
        if (promotedLock != null) {
            changeRequests(_ -> requests.publishLocks(owner, List.of(promotedLock)));
        }
        return takeover;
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
        CompletableFuture<@Nullable Void> answer;
        synchronized (this) {
            implicitLocks.convertConflicting(owner, keys, (holder, lock) -> {
                // The writeset of a committing holder precedes the request in the log.
                if (!holder.isCommitting) {
                    requests.publishLocks(holder, List.of(lock));
                }
            });
            answer = requests.sendRequest(owner, requestFactory, purpose, timeoutNanos);
        }
        outbox.flushCommands();
        return answer;
    }

    private void changeRequests(Consumer<CompletionBatch> change) {
        try (var completions = new CompletionBatch()) {
            synchronized (this) {
                change.accept(completions);
            }
            outbox.flushCommands();
        }
    }

    private void collectEvent(int holderMemberId, LockEvent event) {
        if (event instanceof LockEvent.Queued queued && !queued.isInstant()) {
            contention.recordConflict(queued.lock().toAccess().getContentionKey());
        }
        if (holderMemberId == memberId) {
            events.add(event);
        }
    }

    /** The result runs under the monitor. */
    private Consumer<CompletionBatch> takeEvents() {
        List<LockCommand> endedCommands = List.copyOf(appliedCommands);
        List<LockEvent> takenEvents = List.copyOf(events);
        appliedCommands.clear();
        events.clear();
        return completions -> {
            endedCommands.forEach(requests::recordCommandEnd);
            takenEvents.forEach(requests::handleEvent);
            requests.dispatchAnswers(completions);
        };
    }
}
