package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockWait;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.replication.upgrade.ConvertedHolder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The explicit locks of all nodes' transactions, with their queues and deadlock detection. It is a function of the log,
 * so every node reaches the same grants without a message, and a change of the sequencer loses nothing. Not thread-safe.
 */
final class LockTable {
    /** With a few thousand locks, 3% of the searches for an unlocked key reach a bucket. */
    static final int DEFAULT_BUCKET_COUNT = 1 << 17;

    /** Receives the events of every node's transactions. It must not change the table. */
    interface Listener {
        void onEvent(int memberId, LockEvent event);
    }

    private final Listener listener;
    private final HolderMap holders = new HolderMap();

    /** The latest attempt of each transaction that can move between nodes. */
    private final HolderMap holdersByOwnerId = new HolderMap();

    private final LockQueues queues;
    private final TableLockWaits tableLockWaits;

    /** The awaited locks behind those that the current change has removed. */
    private final NavigableSet<Lock> grantCandidates = new TreeSet<>(Lock.QUEUE_ORDER);

    private final LockCapacity capacity = new LockCapacity();
    private final ReservationIndex reservations = new ReservationIndex();
    private long arrivalCount;
    private long seqno;

    LockTable(int bucketCount, Listener listener) {
        this.queues = new LockQueues(bucketCount);
        this.tableLockWaits = new TableLockWaits(queues);
        this.listener = listener;
    }

    boolean isEmpty() {
        return holders.isEmpty();
    }

    /** See {@link LockCapacity#hasRoomForOptionalLocks}. */
    boolean hasRoomForOptionalLocks(long transactionId, List<Access> addedLocks) {
        return capacity.hasRoomForOptionalLocks(holders.findHolder(transactionId), addedLocks);
    }

    Collection<LockHolder> getHolders() {
        return holders.getHolders();
    }

    @Nullable
    LockHolder findHolder(long transactionId) {
        return holders.findHolder(transactionId);
    }

    @Nullable
    LockHolder findLatestAttempt(OwnerIdentity identity) {
        return identity.ownerId() == 0 ? null : holdersByOwnerId.findHolder(identity.ownerId());
    }

    /** Returns whether one lock of the transaction covers {@code access}, and no {@link LockUpgrades upgrade} has passed it. */
    boolean isHeld(long transactionId, Access access) {
        return queues.hasLock(getFirstKey(access), lock -> isCoveringLock(lock, transactionId, access))
                && !(LockUpgrades.isPassable(access) && hasConflict(transactionId, access, false));
    }

    private static Access getFirstKey(Access access) {
        return access.end() == null ? access : Access.ofKey(access.kind(), access.key(), access.columnMask());
    }

    /** {@code lock} contains the first key of {@code access}. */
    private static boolean isCoveringLock(Lock lock, long transactionId, Access access) {
        return lock.holder.transactionId == transactionId && lock.isGranted && LockSets.covers(lock.access, access);
    }

    ReservationIndex getReservations() {
        return reservations;
    }

    /** Returns the index of the locks, to test and prepare a search. */
    LockQueues getQueues() {
        return queues;
    }

    /** Returns whether another transaction holds a conflicting lock, or with {@code countsWaiters} awaits one. */
    boolean hasConflict(long transactionId, Access access, boolean countsWaiters) {
        RowLockMode mode = RowLockMode.of(access);
        return queues.hasLock(
                access,
                lock -> lock.holder.transactionId != transactionId
                        && (lock.isGranted || countsWaiters)
                        && !lock.mode.isCompatibleWith(mode));
    }

    /**
     * Like {@link #hasConflict} with waiters, for a request that cannot wait. A scan that awaits its
     * range counts only up to the first lock that blocks it, where InnoDB would have stopped. Preemptible locks do not count,
     * nor do table locks; see {@link TableLockWaits}.
     */
    boolean isUnavailable(long transactionId, Access access) {
        RowLockMode mode = RowLockMode.of(access);
        return queues.hasLock(
                access,
                lock -> lock.holder.transactionId != transactionId
                        && !lock.mode.isCompatibleWith(mode)
                        && !PreemptibleLocks.isPreemptible(lock.access)
                        && (lock.isGranted || !isScanBlockedBefore(lock, access.key()))
                        && !tableLockWaits.isTableLockOrItsWaiter(lock));
    }

    private boolean isScanBlockedBefore(Lock awaited, byte[] key) {
        return Arrays.compareUnsigned(awaited.access.key(), key) < 0
                && queues.hasLock(
                        awaited.mode.createLock(awaited.access.key(), key),
                        lock -> lock.isGranted && awaited.waitsFor(lock));
    }

    /** Like {@link #hasConflict} without waiters. It traverses all locks if the search for a range is not prepared. */
    boolean hasConflictingHolder(long transactionId, Access access) {
        if (!queues.needsPreparation(access)) {
            return hasConflict(transactionId, access, false);
        }
        return !listConflictingKeyLocks(transactionId, access).isEmpty();
    }

    /** See {@link LockManager#listKeyLocks}. */
    Set<Lock> listConflictingKeyLocks(long transactionId, Access range) {
        RowLockMode mode = RowLockMode.of(range);
        return listKeyLocks(
                List.of(range),
                lock -> lock.holder.transactionId != transactionId && !lock.mode.isCompatibleWith(mode));
    }

    /**
     * Returns the granted locks on single keys of {@code accesses} that match {@code predicate}. It changes nothing, so it
     * traverses all locks once if the search for a range is not prepared.
     */
    Set<Lock> listKeyLocks(List<Access> accesses, Predicate<Lock> predicate) {
        return listGrantedLocks(accesses, lock -> lock.access.end() == null && predicate.test(lock));
    }

    /** Like {@link #listKeyLocks}, with the locks on ranges. The search is prepared wherever there is one. */
    Set<Lock> listGrantedLocks(List<Access> accesses, Predicate<Lock> predicate) {
        Predicate<Lock> isMatch = lock -> lock.isGranted && predicate.test(lock);
        Set<Lock> matches = new LinkedHashSet<>();
        RangeSet<RowKey> unpreparedRanges = TreeRangeSet.create();
        for (Access access : accesses) {
            if (queues.needsPreparation(access)) {
                unpreparedRanges.add(Range.closedOpen(new RowKey(access.key()), new RowKey(access.getExclusiveEnd())));
            } else {
                queues.forEachLock(access, lock -> {
                    if (isMatch.test(lock)) {
                        matches.add(lock);
                    }
                });
            }
        }
        if (!unpreparedRanges.isEmpty()) {
            getHolders().stream()
                    .flatMap(holder -> holder.grantedLocks.stream())
                    .filter(lock -> isMatch.test(lock) && unpreparedRanges.contains(new RowKey(lock.access.key())))
                    .forEach(matches::add);
        }
        return matches;
    }

    /** Returns a lock of {@code holder} for which a transaction of another member waits, or null. */
    @Nullable
    Access findBlockingLock(LockHolder holder) {
        for (Lock granted : holder.grantedLocks) {
            if (queues.hasWaiter(granted, lock -> lock.holder.memberId != holder.memberId && lock.waitsFor(granted))) {
                return granted.access;
            }
        }
        return null;
    }

    /** {@code changedSince} tells whether a commit after a seqno conflicts with an access. */
    void applyCommand(LockCommand command, int memberId, long commandSeqno, BiPredicate<Access, Long> changedSince) {
        seqno = commandSeqno;
        LockHolder holder = holders.findHolder(command.transactionId());
        switch (command) {
            case LockCommand.Acquire request ->
                acquireLocks(holder != null ? holder : addHolder(request, memberId, request.identity()), request);
            case LockCommand.TryAcquire request ->
                takeAvailableLocks(
                        holder != null ? holder : addHolder(request, memberId, request.identity()),
                        request,
                        changedSince);
            case LockCommand.TakeOver request -> {
                boolean isTaken = tryTakeOverLocks(request.transactionId(), memberId, request.identity());
                listener.onEvent(
                        memberId, new LockEvent.Answered(request.transactionId(), request.requestId(), isTaken));
            }
            case LockCommand.Release request -> {
                if (holder != null) {
                    removeHolder(holder);
                }
                listener.onEvent(memberId, new LockEvent.Answered(request.transactionId(), request.requestId(), true));
            }
            case LockCommand.ReplaceKeyspaces request -> {
                getHolders().forEach(other -> replaceKeyspaces(other, request.newIdsByOldId()));
                listener.onEvent(memberId, new LockEvent.Answered(request.transactionId(), request.requestId(), true));
            }
            case LockCommand.CancelWait _ -> {
                if (holder != null) {
                    cancelWait(holder);
                }
            }
            case LockCommand.Expire expiry -> {
                if (holder != null && holder.grantSeqno == expiry.grantSeqno()) {
                    removeHolder(holder);
                    listener.onEvent(holder.memberId, new LockEvent.LocksLost(holder.transactionId, null));
                }
            }
            case LockCommand.Revoke revocation -> {
                if (holder != null && holder.grantSeqno == revocation.grantSeqno()) {
                    revokeLocks(holder, revocation.takesLocks() ? findRevocableLock(holder) : null);
                }
            }
        }
        grantWaiters();
    }

    void releaseCommitted(long transactionId, long commitSeqno) {
        LockHolder holder = holders.findHolder(transactionId);
        if (holder != null) {
            seqno = commitSeqno;
            removeHolder(holder);
            grantWaiters();
        }
    }

    /**
     * Ends the transactions of the members that are not in the view of {@code memberIds}. A member that shuts down leaves
     * at once, so the locks of a routed one remain until a takeover or a {@link LockCommand.Expire}.
     */
    void retainMembers(List<Integer> memberIds, long viewSeqno) {
        seqno = viewSeqno;
        for (LockHolder holder : List.copyOf(holders.getHolders())) {
            if (!memberIds.contains(holder.memberId)) {
                if (holder.hasMovableLocks()) {
                    cancelWait(holder);
                } else {
                    removeHolder(holder);
                }
                listener.onEvent(holder.memberId, new LockEvent.LocksLost(holder.transactionId, null));
            }
        }
        grantWaiters();
    }

    byte[] encode() {
        var writer = new BinaryWriter(64);
        writer.writeVarint(arrivalCount).writeList(holders.getHolders(), holder -> {
            holder.writeTo(writer);
            writer.writeBoolean(holder.equals(holdersByOwnerId.findHolder(holder.identity.ownerId())));
        });
        return writer.toByteArray();
    }

    /** An empty {@code encodedTable} stands for an empty table. */
    static LockTable decode(byte[] encodedTable, int bucketCount, Listener listener) {
        var table = new LockTable(bucketCount, listener);
        if (encodedTable.length == 0) {
            return table;
        }
        var reader = new BinaryReader(encodedTable);
        table.arrivalCount = reader.readVarint();
        for (int remainingCount = reader.readVarintAsInt(); remainingCount > 0; remainingCount--) {
            LockHolder holder = LockHolder.readFrom(reader);
            if (reader.readBoolean()) {
                table.holdersByOwnerId.putHolder(holder.identity.ownerId(), holder);
            }
            table.holders.putHolder(holder.transactionId, holder);
            holder.getLocks().forEach(table::addLock);
            holder.remainingLocks.forEach(table.capacity::addLock);
        }
        return table;
    }

    /** Adds a holder of cluster version 4, before any command. */
    void addConvertedHolder(ConvertedHolder converted) {
        var identity = new OwnerIdentity(converted.ownerId(), converted.attempt());
        var holder = new LockHolder(converted.transactionId(), converted.memberId(), identity);
        holder.isRevoked = converted.isRevoked();
        holder.firstGrantSeqno = converted.firstGrantSeqno();
        holder.grantSeqno = converted.grantSeqno();
        holders.putHolder(holder.transactionId, holder);
        if (converted.isLatestAttempt()) {
            holdersByOwnerId.putHolder(identity.ownerId(), holder);
        }
        for (ConvertedHolder.GrantedLock granted : converted.locks()) {
            var lock = new Lock(holder, granted.access(), Lock.FIRST_RANK, granted.arrivalNumber());
            lock.isGranted = true;
            holder.grantedLocks.add(lock);
            addLock(lock);
            arrivalCount = Math.max(arrivalCount, lock.arrivalNumber);
        }
    }

    private void replaceKeyspaces(LockHolder holder, Map<Integer, Integer> newIdsByOldId) {
        for (int index = 0; index < holder.grantedLocks.size(); index++) {
            Lock lock = holder.grantedLocks.get(index);
            Integer newId = newIdsByOldId.get(Keys.getKeyspaceId(lock.access.key()));
            if (newId != null) {
                var replacement = new Lock(holder, lock.access.withKeyspaceId(newId), lock.rank, lock.arrivalNumber);
                replacement.isGranted = true;
                removeLock(lock);
                addLock(replacement);
                holder.grantedLocks.set(index, replacement);
            }
        }
    }

    private LockHolder addHolder(LockCommand request, int memberId, OwnerIdentity identity) {
        var holder = new LockHolder(request.transactionId(), memberId, identity);
        LockHolder latest = findLatestAttempt(identity);
        if (latest != null && tryTakeOverLocks(request.transactionId(), memberId, identity)) {
            return latest;
        }
        if (identity.ownerId() != 0 && (latest == null || !identity.precedes(latest.identity))) {
            holdersByOwnerId.putHolder(identity.ownerId(), holder);
        }
        holders.putHolder(holder.transactionId, holder);
        return holder;
    }

    private void acquireLocks(LockHolder holder, LockCommand.Acquire request) {
        cancelWait(holder);
        holder.requestId = request.requestId();
        holder.isInstant = request.isInstant() && holder.grantedLocks.isEmpty();
        List<Access> locks = prependDeferralWait(holder, fitToCapacity(holder, request.locks()));
        acquireEach(holder, locks, request.provisionalLocks());
    }

    /** Without capacity, a transaction takes whole keyspaces instead of further keys. */
    private List<Access> fitToCapacity(LockHolder holder, List<Access> requestedLocks) {
        boolean omitsInserts = !capacity.hasRoomForOptionalLocks(holder, requestedLocks)
                && requestedLocks.stream().filter(InsertLocks::isInsertLock).count() > InsertLocks.MAX_GUARANTEED_COUNT;
        List<Access> locks = omitsInserts ? omitLocks(requestedLocks, InsertLocks::isInsertLock) : requestedLocks;
        return capacity.hasRoom(holder, locks)
                ? locks
                : LockSets.coverKeyspaces(omitLocks(
                        locks, lock -> InsertLocks.isWaitOnlyLock(lock) || ReferenceLocks.isReferenceLock(lock)));
    }

    private static List<Access> omitLocks(List<Access> locks, Predicate<Access> isOmitted) {
        return locks.stream().filter(isOmitted.negate()).toList();
    }

    private void acquireEach(LockHolder holder, List<Access> locks, List<Access> provisionalLocks) {
        for (int index = 0; index < locks.size(); index++) {
            if (!tryAcquireLock(holder, locks.get(index), false) && !enqueueLock(holder, locks.get(index))) {
                setRemainingLocks(holder, locks.subList(index + 1, locks.size()));
                releaseProvisionalLocks(holder, provisionalLocks, locks.subList(0, index));
                releasePreemptibleLock(holder);
                if (isDeadlocked(holder) && !tryBreakCycleAtTableLocks(holder)) {
                    failDeadlockedRequest(holder);
                } else {
                    LockUpgrades.collectPassingLocks(holder, queues, grantCandidates);
                    listener.onEvent(
                            holder.memberId,
                            new LockEvent.Queued(holder.transactionId, locks.get(index), holder.isInstant));
                }
                return;
            }
        }
        setRemainingLocks(holder, List.of());
        releaseProvisionalLocks(holder, provisionalLocks, locks);
        holder.grantSeqno = seqno;
        if (holder.isInstant) {
            removeHolder(holder);
        }
        listener.onEvent(holder.memberId, new LockEvent.Answered(holder.transactionId, holder.requestId, true));
    }

    private void failDeadlockedRequest(LockHolder holder) {
        Access awaited = requireNonNull(holder.awaitedLock).access;
        cancelWait(holder);
        listener.onEvent(holder.memberId, new LockEvent.Deadlocked(holder.transactionId, holder.requestId, awaited));
    }

    /**
     * A statement that awaits table locks fails no other transaction. For {@link TableReadLocks} it keeps its position in the
     * awaited queue, and requests its granted tables again afterwards. If the cycle remains, its request fails, and the
     * statement repeats it.
     */
    private boolean tryBreakCycleAtTableLocks(LockHolder start) {
        List<LockHolder> requesters = listTransitiveWaiters(start).stream()
                .filter(holder -> TableLockWaits.isWaitingRequester(holder) && isDeadlocked(holder))
                .sorted(Comparator.comparingLong(holder -> holder.transactionId))
                .toList();
        requesters.stream().filter(TableReadLocks::isWaitingReader).forEach(this::deferTableLocks);
        if (isDeadlocked(start) && !requesters.contains(start)) {
            requesters.forEach(this::failDeadlockedRequest);
        }
        return !isDeadlocked(start);
    }

    private void deferTableLocks(LockHolder reader) {
        List<Lock> deferredLocks = reader.grantedLocks.stream()
                .filter(TableReadLocks::isTableReadLock)
                .toList();
        Set<Access> tableMarkers = deferredLocks.stream()
                .map(lock -> TableReadLocks.createTableMarker(lock.access))
                .collect(Collectors.toSet());
        // SKIP LOCKED and NOWAIT wait for the table marker, so a cycle through it would outlast the table lock.
        Predicate<Lock> isDeferred = lock -> TableReadLocks.isTableReadLock(lock) || tableMarkers.contains(lock.access);
        reader.grantedLocks.stream().filter(isDeferred).forEach(this::removeLock);
        reader.grantedLocks.removeIf(isDeferred);
        List<Access> remainingLocks = new ArrayList<>(reader.remainingLocks);
        for (Lock lock : deferredLocks) {
            remainingLocks.add(TableReadLocks.createTableMarker(lock.access));
            remainingLocks.add(lock.access);
            Access marker = TableReadLocks.createDeferralMarker(lock.access);
            if (!isHeld(reader.transactionId, marker)) {
                addGrantedLock(reader, marker);
            }
        }
        setRemainingLocks(reader, remainingLocks);
    }

    private List<Access> prependDeferralWait(LockHolder holder, List<Access> locks) {
        Access wait = tableLockWaits.findDeferralWait(holder, locks);
        return wait == null
                ? locks
                : Stream.concat(Stream.of(wait), locks.stream()).toList();
    }

    /** A transaction requests such a lock only as its first. */
    private void releasePreemptibleLock(LockHolder holder) {
        if (!holder.grantedLocks.isEmpty() && PreemptibleLocks.isPreemptible(holder.grantedLocks.getFirst().access)) {
            removeLock(holder.grantedLocks.removeFirst());
        }
    }

    /** Releases the preemptible locks of other transactions on {@code access}, unless it is unavailable anyway. */
    private void preemptLocks(LockHolder holder, Access access) {
        if (queues.mayHaveLock(access) && !isUnavailable(holder.transactionId, access)) {
            listKeyLocks(
                            List.of(access),
                            lock -> !lock.holder.equals(holder) && PreemptibleLocks.isPreemptible(lock.access))
                    .forEach(lock -> releasePreemptibleLock(lock.holder));
        }
    }

    /** Releases those of {@code provisionalLocks} that cover none of {@code keptLocks}. */
    private void releaseProvisionalLocks(LockHolder holder, List<Access> provisionalLocks, List<Access> keptLocks) {
        if (provisionalLocks.isEmpty()) {
            return;
        }
        Set<Access> releasedLocks = new HashSet<>(provisionalLocks);
        for (Access kept : keptLocks) {
            queues.forEachLock(getFirstKey(kept), lock -> {
                if (isCoveringLock(lock, holder.transactionId, kept)) {
                    releasedLocks.remove(lock.access);
                }
            });
        }
        Predicate<Lock> isReleased = lock -> releasedLocks.contains(lock.access);
        holder.grantedLocks.stream().filter(isReleased).forEach(this::removeLock);
        holder.grantedLocks.removeIf(isReleased);
    }

    List<LockWait> listWaits(int maxCount, IntFunction<String> memberNames) {
        List<LockWait> waits = new ArrayList<>();
        for (LockHolder holder : getHolders()) {
            Lock awaited = holder.awaitedLock;
            LockHolder blocker = awaited == null || waits.size() >= maxCount ? null : findFirstBlocker(awaited);
            if (awaited != null && blocker != null) {
                waits.add(new LockWait(
                        new LockWait.Participant(holder.transactionId, memberNames.apply(holder.memberId)),
                        new LockWait.Participant(blocker.transactionId, memberNames.apply(blocker.memberId)),
                        Keys.getKeyspaceId(awaited.access.key())));
            }
        }
        return waits;
    }

    /** Prefers a holder to an earlier waiter, since the holder is the one that an operator has to find. */
    private @Nullable LockHolder findFirstBlocker(Lock awaited) {
        Lock[] blocker = new Lock[1];
        Predicate<Lock> isBlocker = lock -> {
            blocker[0] = lock;
            return awaited.waitsFor(lock);
        };
        return queues.hasLock(awaited.access, lock -> lock.isGranted && isBlocker.test(lock))
                        || queues.hasLock(awaited.access, isBlocker)
                ? blocker[0].holder
                : null;
    }

    private boolean tryAcquireLock(LockHolder holder, Access access, boolean passesScans) {
        queues.prepareSearch(access);
        if (queues.mayHaveLock(access)) {
            if (!holder.grantedLocks.isEmpty() && isHeld(holder.transactionId, access)) {
                return true;
            }
            if (passesScans
                    ? isUnavailable(holder.transactionId, access)
                    : hasConflict(holder.transactionId, access, true)) {
                return false;
            }
        }
        if (!InsertLocks.isWaitOnlyLock(access)) {
            addGrantedLock(holder, access);
        }
        return true;
    }

    private void addGrantedLock(LockHolder holder, Access access) {
        var lock = new Lock(holder, access, Lock.FIRST_RANK, ++arrivalCount);
        grantLock(lock);
        addLock(lock);
    }

    /** Makes {@code access} the awaited lock of {@code holder}, and returns true if it is granted at once. */
    private boolean enqueueLock(LockHolder holder, Access access) {
        var lock = new Lock(holder, access, chooseRank(holder.memberId, access), ++arrivalCount);
        addLock(lock);
        holder.awaitedLock = lock;
        lock.passesWaiters = isDeadlocked(holder);
        if (isBlocked(lock)) {
            return false;
        }
        grantAwaitedLock(lock);
        return true;
    }

    /**
     * With arrival order alone, the backlog of a node that returns from a blip would stop the other nodes. Only a waiter
     * for a single key passes others, and only those for the same key that hold no lock: passing a holder
     * could close a cycle that {@link #isDeadlocked} does not look for.
     */
    private long chooseRank(int memberId, Access access) {
        long rank = Lock.FIRST_RANK + 1;
        List<Lock> overlapping = new ArrayList<>();
        queues.forEachLock(access, overlapping::add);
        overlapping.sort(Lock.QUEUE_ORDER);
        boolean isFirstWaiter = true;
        for (Lock lock : overlapping) {
            if (lock.holder.memberId == memberId) {
                rank = Math.max(rank, lock.rank + 1);
            } else if (isFirstWaiter
                    || !lock.holder.grantedLocks.isEmpty()
                    || access.end() != null
                    || lock.access.end() != null) {
                rank = Math.max(rank, lock.rank);
            }
            isFirstWaiter &= lock.isGranted;
        }
        return rank;
    }

    private void takeAvailableLocks(
            LockHolder holder, LockCommand.TryAcquire request, BiPredicate<Access, Long> changedSince) {
        int grantedCount = 0;
        boolean lacksCapacity = false;
        // A waiter that passed a scan could close a cycle that nobody looks for.
        boolean passesScans = holder.awaitedLock == null;
        for (int index = 0; index < request.locks().size() && grantedCount < request.maxCount(); index++) {
            Access access = request.locks().get(index);
            queues.prepareSearch(access);
            Access markerWait = tableLockWaits.findMarkerWait(holder, access);
            if (markerWait != null && !isUnavailable(holder.transactionId, access)) {
                listener.onEvent(
                        holder.memberId,
                        new LockEvent.TableLocked(holder.transactionId, request.requestId(), markerWait));
                return;
            }
            if (passesScans) {
                preemptLocks(holder, access);
            }
            if (hasConflict(holder.transactionId, access, false) || changedSince.test(access, request.sinceSeqno())) {
                continue;
            }
            if (!capacity.hasRoom(holder, List.of(access))) {
                lacksCapacity |= !isHeld(holder.transactionId, access);
            } else if (tryAcquireLock(holder, access, passesScans)) {
                grantedCount++;
            }
        }
        listener.onEvent(
                holder.memberId,
                lacksCapacity && grantedCount < request.maxCount()
                        ? new LockEvent.TableFull(holder.transactionId, request.requestId())
                        : new LockEvent.Answered(holder.transactionId, request.requestId(), true));
    }

    @CanIgnoreReturnValue
    private boolean tryTakeOverLocks(long transactionId, int memberId, OwnerIdentity identity) {
        LockHolder holder = holdersByOwnerId.findHolder(identity.ownerId());
        if (holder == null
                || holder.isRevoked
                || !holder.identity.precedes(identity)
                || holders.findHolder(transactionId) != null) {
            return false;
        }
        var predecessor = new LockHolder(holder.transactionId, holder.memberId, holder.identity);
        predecessor.isRevoked = true;
        holders.putHolder(predecessor.transactionId, predecessor);
        cancelWait(holder);
        holder.transactionId = transactionId;
        holder.memberId = memberId;
        holder.identity = identity;
        holder.grantSeqno = seqno;
        holders.putHolder(transactionId, holder);
        listener.onEvent(predecessor.memberId, new LockEvent.LocksLost(predecessor.transactionId, null));
        return true;
    }

    /** A single statement needs no queued waiter; see {@link SingleStatementWaits}. */
    private @Nullable Access findRevocableLock(LockHolder holder) {
        boolean needsNoWaiter = holder.identity.isSingleStatement() && !holder.grantedLocks.isEmpty();
        return needsNoWaiter ? holder.grantedLocks.getFirst().access : findBlockingLock(holder);
    }

    private void revokeLocks(LockHolder holder, @Nullable Access blockingLock) {
        if (blockingLock != null) {
            removeLocks(holder);
            holder.isRevoked = true;
            listener.onEvent(holder.memberId, new LockEvent.LocksLost(holder.transactionId, blockingLock));
        } else if (holder.awaitedLock != null) {
            cancelWait(holder);
            listener.onEvent(holder.memberId, new LockEvent.WaitRevoked(holder.transactionId));
        }
    }

    private void removeHolder(LockHolder holder) {
        holders.removeHolder(holder.transactionId);
        if (holder.equals(findLatestAttempt(holder.identity))) {
            holdersByOwnerId.removeHolder(holder.identity.ownerId());
        }
        removeLocks(holder);
    }

    private void removeLocks(LockHolder holder) {
        cancelWait(holder);
        for (Lock lock : holder.grantedLocks) {
            removeLock(lock);
        }
        holder.grantedLocks.clear();
    }

    private void cancelWait(LockHolder holder) {
        if (holder.awaitedLock != null) {
            removeLock(holder.awaitedLock);
            holder.awaitedLock = null;
            setRemainingLocks(holder, List.of());
        }
    }

    /** Copies {@code locks}, since a view would retain the whole request. */
    private void setRemainingLocks(LockHolder holder, List<Access> locks) {
        holder.remainingLocks.forEach(capacity::removeLock);
        holder.remainingLocks = List.copyOf(locks);
        locks.forEach(capacity::addLock);
    }

    private void addLock(Lock lock) {
        queues.addLock(lock);
        capacity.addLock(lock.access);
        reservations.addLock(lock);
    }

    private void removeLock(Lock lock) {
        queues.removeLock(lock, grantCandidates);
        capacity.removeLock(lock.access);
        reservations.removeLock(lock);
    }

    private void grantAwaitedLock(Lock lock) {
        lock.holder.awaitedLock = null;
        if (InsertLocks.isWaitOnlyLock(lock.access)) {
            removeLock(lock);
        } else {
            queues.removeWaiter(lock);
            grantLock(lock);
        }
    }

    private void grantLock(Lock lock) {
        if (lock.holder.grantedLocks.isEmpty()) {
            lock.holder.firstGrantSeqno = seqno;
        }
        lock.isGranted = true;
        lock.holder.grantedLocks.add(lock);
        lock.holder.grantSeqno = seqno;
    }

    private void grantWaiters() {
        for (Lock lock = grantCandidates.pollFirst(); lock != null; lock = grantCandidates.pollFirst()) {
            if (lock.equals(lock.holder.awaitedLock) && !isBlocked(lock)) {
                grantAwaitedLock(lock);
                acquireEach(lock.holder, lock.holder.remainingLocks, List.of());
            }
        }
    }

    private boolean isBlocked(Lock lock) {
        return queues.hasLock(lock.access, lock::waitsFor);
    }

    /** Returns whether the awaited lock of {@code start} closes a cycle. */
    private boolean isDeadlocked(LockHolder start) {
        // Without granted locks, whoever waits behind its request waits for the same holders, so no cycle depends on
        // it.
        return !start.grantedLocks.isEmpty() && listTransitiveWaiters(start).contains(start);
    }

    /** Follows the edges of the wait-for graph backwards. */
    private Set<LockHolder> listTransitiveWaiters(LockHolder start) {
        Set<LockHolder> visited = new LinkedHashSet<>();
        Deque<LockHolder> pending = new ArrayDeque<>(List.of(start));
        while (!pending.isEmpty()) {
            for (Lock lock : pending.remove().getLocks()) {
                var _ = queues.hasWaiter(lock, waiter -> {
                    if (waiter.waitsFor(lock) && visited.add(waiter.holder)) {
                        pending.add(waiter.holder);
                    }
                    return false;
                });
            }
        }
        return visited;
    }
}
