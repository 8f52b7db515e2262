package io.blipdb.replication.lock;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.certification.Access;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Grants, queues and releases the locks of a {@link LockTable}, and breaks the cycles among its waiters. */
final class LockScheduler {
    /**
     * The cycles of one wait that are broken singly. The search for one cycle usually ends early, but may visit all waiters. A {@link
     * BulkCycleSearch} always visits all that depend on the request, a few times.
     */
    private static final int MAX_SINGLE_CYCLE_COUNT = 8;

    /** Each check of a waiting request visits all locks that it awaits. */
    private static final int MAX_ROW_GROUP_SIZE = 256;

    private final LockRules rules;
    private final GrantedLocks granted;
    private final WaitQueues queues;
    private final LockCapacity capacity;
    private final LockTable.Listener listener;

    private final GrantCandidates grantCandidates = new GrantCandidates();

    /** Of the queued requests so far. */
    long arrivalCount;

    private long seqno;

    LockScheduler(LockRules rules, LockCapacity capacity, LockTable.Listener listener) {
        this.rules = rules;
        this.granted = rules.granted();
        this.queues = rules.queues();
        this.capacity = capacity;
        this.listener = listener;
    }

    /** Starts the change at {@code changeSeqno}, which {@link #grantWaiters} ends. */
    void beginChange(long changeSeqno) {
        seqno = changeSeqno;
    }

    void grantWaiters() {
        for (QueuedRequest request = grantCandidates.pollFirst();
                request != null;
                request = grantCandidates.pollFirst()) {
            if (!tryWatchBlocker(request)) {
                grantRequest(request);
                acquireEach(request.holder, request.remainingLocks, List.of(), null);
            }
        }
    }

    void acquireLocks(LockHolder holder, LockCommand.Acquire request) {
        Lock updateLock = holder.hasPreemptibleLock() ? holder.getLock(0) : findPreemptedLock(holder);
        cancelWait(holder);

        holder.requestId = request.requestId();
        holder.isInstant = request.isInstant() && !holder.hasLocks();
        acquireEach(
                holder,
                capacity.fitRequest(holder, omitRowsOfBlockedScan(holder, request.locks()), rules.version()),
                request.releasedLocks(),
                updateLock);
    }

    /**
     * A scan that has to wait for its range takes its rejected rows afterwards. The waiters of a busy range would otherwise fill the
     * table, and one with those rows would deadlock with a holder that had no room for them. Only version 6 has such rows.
     */
    private List<Lock> omitRowsOfBlockedScan(LockHolder holder, List<Lock> locks) {
        boolean hasScannedRow = false;
        for (int index = 0; index < locks.size() && !hasScannedRow; index++) {
            hasScannedRow = locks.get(index).flag() == LockFlag.OPTIONAL;
        }
        return hasScannedRow
                        && locks.stream()
                                .anyMatch(lock ->
                                        lock.end() != null && rules.hasConflictingHolder(holder.transactionId, lock))
                ? locks.stream()
                        .filter(lock -> lock.flag() != LockFlag.OPTIONAL)
                        .toList()
                : locks;
    }

    /** Returns the answer. {@code changedSince} tells whether a commit after a seqno conflicts with an access. */
    LockEvent takeAvailableLocks(
            LockHolder holder, LockCommand.TryAcquire request, BiPredicate<Access, Long> changedSince) {
        if (findPreemptedLock(holder) != null) {
            // With further locks, that wait could close a cycle.
            cancelWait(holder);
        }
        long id = holder.transactionId;
        if (holder.queuedRequest != null && holder.queuedRequest.awaitsRowGroup()) {
            // A lock could put it in a cycle. Certification protects the implicit lock that this request would publish.
            return new LockEvent.Answered(id, request.requestId(), true);
        }
        int grantedCount = 0;
        boolean lacksCapacity = false;
        // A waiter that passed a scan could close a cycle that nobody looks for.
        boolean passesScans = holder.queuedRequest == null;
        if (holder.queuedRequest != null) {
            // An increment lock can turn its wait into an upgrade.
            grantCandidates.addRequest(holder.queuedRequest);
        }
        Set<Lock> passedIntentions = new HashSet<>();
        for (int index = 0; index < request.locks().size() && grantedCount < request.maxCount(); index++) {
            if (request.stopsAtDenial() && grantedCount < index) {
                break;
            }
            Lock lock = request.locks().get(index);
            granted.prepareSearch(lock);
            Lock intention = rules.mayHaveTableLock(lock) ? lock.toIntention() : null;
            if (intention != null && !passedIntentions.contains(intention) && !rules.isUnavailable(id, lock)) {
                if (rules.needsTableWait(holder, intention)) {
                    return new LockEvent.TableLocked(id, request.requestId(), intention);
                }
                passedIntentions.add(intention);
            }

            boolean isAvailable = !rules.mayHaveLock(lock)
                    || (passesScans ? tryPreemptLocks(holder, lock, passedIntentions) : !rules.hasConflict(id, lock));
            boolean isHeld = rules.isHeld(id, lock);
            if ((!isAvailable && !isHeld)
                    || rules.hasConflictingHolder(id, lock)
                    || changedSince.test(lock.toAccess(), request.sinceSeqno())) {
                continue;
            }
            if (isHeld) {
                grantedCount++;
            } else if (capacity.hasRoom(holder, List.of(lock))) {
                grantLock(holder, lock);
                grantedCount++;
            } else {
                lacksCapacity = true;
            }
        }
        return lacksCapacity && grantedCount < request.maxCount()
                ? new LockEvent.TableFull(id, request.requestId())
                : new LockEvent.Answered(id, request.requestId(), true);
    }

    void removeHolder(LockHolder holder) {
        releaseAll(holder);
        rules.holders().removeHolder(holder);
    }

    void releaseAll(LockHolder holder) {
        cancelWait(holder);
        releaseIndexes(holder, _ -> true);
    }

    void releaseLocks(LockHolder holder, Predicate<Lock> isReleased) {
        List<Lock> locks = holder.getLocks();
        releaseIndexes(holder, index -> isReleased.test(locks.get(index)));
    }

    void cancelWait(LockHolder holder) {
        QueuedRequest request = holder.queuedRequest;
        if (request != null) {
            removeRequest(request);
        }
    }

    /** Adds a lock that was granted before, without a check for conflicts. */
    void addLock(LockHolder holder, Lock lock) {
        granted.addLock(holder, lock);
        queues.updateRequest(holder);
        capacity.changeUsage(1, lock.getKeyBytes());
    }

    /** Adds a request that waits, without a check for cycles. */
    void addRequest(QueuedRequest request) {
        queues.addRequest(request);
        retainRequest(request);
        grantCandidates.addRequest(request);
    }

    /** This takes as long as the holder has locks, so a request that passes its queue at once omits it. */
    private void retainRequest(QueuedRequest request) {
        // The copy keeps a view from retaining the whole command.
        request.remainingLocks = List.copyOf(request.remainingLocks);
        request.holder.waitingRequest = request;
        granted.getKeyLocks().updateStates(request.holder, null);
        capacity.changeUsage(request, 1);
    }

    /** Returns false if nothing blocks {@code request}. */
    private boolean tryWatchBlocker(QueuedRequest request) {
        QueuedRequest predecessor = queues.findPredecessor(request);
        if (predecessor != null) {
            grantCandidates.watchPredecessor(request, predecessor);
            return true;
        }
        for (Lock awaited : request.awaitedLocks) {
            granted.prepareSearch(awaited);
            if (granted.hasBlockingLock(request, awaited, (blocker, lock) -> {
                grantCandidates.watchLock(request, awaited, blocker, lock);
                return true;
            })) {
                granted.recordBlockedSearch(awaited);
                return true;
            }
        }
        return false;
    }

    private void acquireEach(LockHolder holder, List<Lock> locks, List<Lock> releasedLocks, @Nullable Lock updateLock) {
        var cycles = new CycleDetector(rules);
        for (int index = 0, endIndex; index < locks.size(); index = endIndex) {
            endIndex = findEndOfGroup(holder, locks, index);
            if (endIndex == index + 1 && tryAcquireLock(holder, locks.get(index))) {
                continue;
            }
            List<Lock> missingLocks = locks.subList(index, endIndex).stream()
                    .filter(lock -> !rules.isHeld(holder.transactionId, lock))
                    .toList();
            QueuedRequest request = enqueueRequest(
                    holder,
                    missingLocks,
                    locks.subList(endIndex, locks.size()),
                    precedesWaiters(holder, locks.get(index), updateLock)
                            ? chooseHeadRank(holder, locks.get(index))
                            : chooseRank(holder, missingLocks),
                    cycles);
            if (tryWatchBlocker(request)) {
                retainRequest(request);
                releaseUnneededLocks(holder, releasedLocks, locks.subList(0, index));
                beginWait(request);
                return;
            }
            grantRequest(request);
        }
        releaseUnneededLocks(holder, releasedLocks, locks);
        holder.grantSeqno = seqno;
        if (holder.isInstant) {
            removeHolder(holder);
        }
        listener.onEvent(holder.memberId, new LockEvent.Answered(holder.transactionId, holder.requestId, true));
    }

    /** An upgrade would otherwise close a cycle. A request for the key of {@code updateLock} takes over its position. */
    private static boolean precedesWaiters(LockHolder holder, Lock lock, @Nullable Lock updateLock) {
        return holder.isUpgrade(lock)
                || (updateLock != null && lock.end() == null && updateLock.containsKey(lock.key()));
    }

    private long chooseHeadRank(LockHolder holder, Lock lock) {
        return rules.version().isAtLeast(VersionRange.VERSION_6)
                        && holder.isUpgrade(lock)
                        && holder.holdsRowBeside(lock.key())
                ? QueuedRequest.FURTHER_ROWS_RANK
                : QueuedRequest.HEAD_RANK;
    }

    /**
     * Returns the end of the {@code locks} from {@code startIndex} that are granted together: table locks, or the first row locks of a
     * repeated statement. That holds nothing meanwhile, so it is no victim, and the holders for which it waits pass it.
     */
    private int findEndOfGroup(LockHolder holder, List<Lock> locks, int startIndex) {
        boolean groupsRows = holder.identity.isRepeated()
                && !holder.hasLocks()
                && rules.version().isAtLeast(VersionRange.VERSION_6)
                && isPlainRowLock(locks.get(startIndex));
        int endIndex = startIndex + 1;
        while (endIndex < locks.size()
                && (groupsRows
                        ? endIndex - startIndex < MAX_ROW_GROUP_SIZE && isPlainRowLock(locks.get(endIndex))
                        : locks.get(startIndex).isTableLock()
                                && locks.get(endIndex).isTableLock())) {
            endIndex++;
        }
        return endIndex;
    }

    private static boolean isPlainRowLock(Lock lock) {
        return !lock.isTableLock()
                && !lock.flag().endsAtGrant()
                && lock.flag() != LockFlag.PREEMPTIBLE
                && lock.escrow() == null;
    }

    private boolean tryAcquireLock(LockHolder holder, Lock lock) {
        granted.prepareSearch(lock);
        if (rules.mayHaveLock(lock)) {
            long id = holder.transactionId;
            if (rules.isHeld(id, lock)) {
                return true;
            }
            // An escrow excludes nobody whom the holder's increment lock does not.
            if (rules.hasConflict(id, lock)
                    && (lock.escrow() == null
                            || lock.flag().endsAtGrant()
                            || !rules.isHeld(id, lock.withEscrow(null)))) {
                return false;
            }
        }
        if (!lock.flag().endsAtGrant()) {
            grantLock(holder, lock);
        }
        return true;
    }

    private long chooseRank(LockHolder holder, List<Lock> awaitedLocks) {
        long rank = QueuedRequest.HEAD_RANK + 1;
        for (Lock lock : awaitedLocks) {
            // Nothing records which nodes have had the current turn, so every node queues for the next one.
            // The holders of increment and reference locks, of which there can be thousands, take no turns.
            Lock probe = lock.mode().includes(RowLockMode.INCREMENT) ? lock.withMode(RowLockMode.INCREMENT) : lock;
            granted.prepareSearch(probe);
            rank = rules.findRankAfterHolders(probe, Math.max(rank, queues.chooseRank(holder.memberId, lock)));
        }
        return rank;
    }

    private QueuedRequest enqueueRequest(
            LockHolder holder, List<Lock> awaitedLocks, List<Lock> remainingLocks, long rank, CycleDetector cycles) {
        var request = new QueuedRequest(rules.version(), holder, awaitedLocks, remainingLocks, rank, ++arrivalCount);
        queues.addRequest(request);
        if (queues.findPredecessor(request) != null && cycles.closesCycle(request)) {
            queues.passWaiters(request);
        }
        return request;
    }

    private void beginWait(QueuedRequest request) {
        LockHolder holder = request.holder;
        releasePreemptibleLock(holder);
        breakCycles(holder);
        if (holder.queuedRequest == null) {
            return;
        }
        grantCandidates.handleWait(holder);
        listener.onEvent(
                holder.memberId,
                new LockEvent.Queued(
                        holder.transactionId,
                        request.awaitedLocks.getFirst(),
                        holder.isInstant,
                        holder.identity.isSingleStatement()));
    }

    /** One request can close a cycle with each of thousands of statements, so this does not recurse. */
    private void breakCycles(LockHolder firstHolder) {
        Deque<LockHolder> holders = new ArrayDeque<>(List.of(firstHolder));
        int remainingCount =
                rules.version().isAtLeast(VersionRange.VERSION_6) ? MAX_SINGLE_CYCLE_COUNT : Integer.MAX_VALUE;
        while (!holders.isEmpty()) {
            QueuedRequest request = holders.element().queuedRequest;
            if (request == null || !new CycleDetector(rules).closesCycle(request)) {
                holders.pop();
                continue;
            }
            if (remainingCount == 0) {
                breakRemainingCycles(firstHolder, new HashSet<>(holders));
                return;
            }
            var graph = new WaitForGraph(queues, request);
            List<WaitForGraph.Edge> cycle = graph.findNextCycle();
            while (--remainingCount > 0 && graph.canResumeAfter(cycle)) {
                passWaiters(cycle.get(1).waiter());
                cycle = graph.findNextCycle();
            }
            if (cycle.isEmpty()) {
                holders.pop();
                continue;
            }
            LockHolder moved = breakCycle(cycle);
            if (moved != null) {
                holders.push(moved);
            }
        }
    }

    /**
     * Lets a request of {@code cycle} pass the waiters in its queue, or a waiting holder. Otherwise it fails the request of a
     * statement that locks tables or of one that yields, which repeat it, or else the request that has closed the cycle.
     * Returns the holder whose request it has moved, which may have closed further cycles.
     */
    private @Nullable LockHolder breakCycle(List<WaitForGraph.Edge> cycle) {
        WaitForGraph.Edge passedEdge = Iterables.tryFind(cycle, WaitForGraph.Edge::isSoft)
                .or(Iterables.tryFind(cycle, edge -> edge.waiter().waitsForPassableLock(edge.blocker())))
                .orNull();
        if (passedEdge != null) {
            passWaiters(passedEdge.waiter());
            return null;
        }
        List<QueuedRequest> waiters = Lists.transform(cycle, WaitForGraph.Edge::waiter);
        QueuedRequest victim = Collections.min(waiters, Comparator.comparing(VictimClass::of));
        LockHolder holder = victim.holder;
        failRequest(victim, waiters.stream().allMatch(request -> request.holder.identity.isSingleStatement()));
        if (!holder.identity.isYielding()) {
            return null;
        }
        // Otherwise each waiter ahead of it would get the victim's row, and then yield too.
        QueuedRequest waiter =
                Iterables.find(cycle, edge -> edge.blocker().equals(holder)).waiter();
        moveToHead(waiter);
        return waiter.holder;
    }

    /**
     * Breaks the cycles through the requests of {@code rootHolders} like {@link #breakCycle}, but all at once. Moving a request adds
     * only waits that can be passed, so every unavoidable cycle leads through {@code firstHolder}.
     */
    private void breakRemainingCycles(LockHolder firstHolder, Set<LockHolder> rootHolders) {
        var search = new BulkCycleSearch(queues);
        Set<LockHolder> movedHolders = new LinkedHashSet<>();
        for (VictimClass victimClass : List.of(VictimClass.values()).reversed()) {
            for (boolean isAmongStatements : List.of(true, false)) {
                QueuedRequest start = firstHolder.queuedRequest;
                if (start == null) {
                    break;
                }
                for (BulkCycleSearch.Victim victim : search.findVictims(start, victimClass, isAmongStatements)) {
                    failRequest(victim.request(), isAmongStatements);
                    if (victim.request().holder.identity.isYielding()) {
                        movedHolders.add(victim.waiter().holder);
                    }
                }
            }
        }
        for (QueuedRequest request : listRequests(movedHolders)) {
            removeRequest(request);
            addRequest(new QueuedRequest(
                    rules.version(),
                    request.holder,
                    request.awaitedLocks,
                    request.remainingLocks,
                    QueuedRequest.HEAD_RANK,
                    ++arrivalCount));
        }
        List<QueuedRequest> roots = listRequests(Sets.union(rootHolders, movedHolders));
        search.findQueuePassers(roots).forEach(this::passWaiters);
        search.findLockPassers(roots).forEach(this::passWaiters);
    }

    private static List<QueuedRequest> listRequests(Set<LockHolder> holders) {
        return holders.stream()
                .map(holder -> holder.queuedRequest)
                .filter(Objects::nonNull)
                .toList();
    }

    private void failRequest(QueuedRequest victim, boolean isAmongStatements) {
        LockHolder holder = victim.holder;
        cancelWait(holder);
        listener.onEvent(
                holder.memberId,
                new LockEvent.Deadlocked(
                        holder.transactionId, holder.requestId, victim.awaitedLocks.getFirst(), isAmongStatements));
    }

    private void passWaiters(QueuedRequest request) {
        queues.passWaiters(request);
        grantCandidates.addRequest(request);
    }

    private void moveToHead(QueuedRequest request) {
        cancelWait(request.holder);
        QueuedRequest moved = enqueueRequest(
                request.holder,
                request.awaitedLocks,
                request.remainingLocks,
                QueuedRequest.HEAD_RANK,
                new CycleDetector(rules));
        retainRequest(moved);
        grantCandidates.addRequest(moved);
    }

    /** Returns false if {@code lock} is unavailable, and otherwise ends the preemptible locks of others on it. */
    private boolean tryPreemptLocks(LockHolder requester, Lock lock, Set<Lock> passedIntentions) {
        if (rules.isUnavailable(requester.transactionId, lock)) {
            return false;
        }
        List<LockHolder> preempted = new ArrayList<>();
        var _ = granted.hasConflict(lock, requester, (other, _) -> !preempted.add(other));
        if (preempted.stream().anyMatch(holder -> holder.queuedRequest != null)) {
            // A table lock may have waited for the requester only through such a holder.
            passedIntentions.clear();
        }
        // The order of the search differs between nodes.
        preempted.sort(Comparator.comparingLong(holder -> holder.transactionId));
        preempted.forEach(this::preemptLock);
        return true;
    }

    /**
     * A holder without other locks gets the row back before its waiters. They would otherwise outdate its read, although the
     * preempting transaction may write nothing.
     */
    private void preemptLock(LockHolder holder) {
        Lock lock = holder.getLockCount() == 1 && holder.hasPreemptibleLock() && holder.queuedRequest == null
                ? holder.getLock(0)
                : null;
        releasePreemptibleLock(holder);
        if (lock != null) {
            var request = new QueuedRequest(
                    rules.version(), holder, List.of(lock), List.of(), QueuedRequest.HEAD_RANK, ++arrivalCount);
            addRequest(request);
        }
    }

    private static @Nullable Lock findPreemptedLock(LockHolder holder) {
        QueuedRequest request = holder.queuedRequest;
        return request != null && request.isPreempted() ? request.awaitedLocks.getFirst() : null;
    }

    void releasePreemptibleLock(LockHolder holder) {
        if (holder.hasPreemptibleLock()) {
            releaseIndexes(holder, index -> index == 0);
        }
    }

    /** Releases those of {@code releasedLocks} that cover none of {@code keptLocks}. */
    private void releaseUnneededLocks(LockHolder holder, List<Lock> releasedLocks, List<Lock> keptLocks) {
        if (releasedLocks.isEmpty()) {
            return;
        }
        Set<Lock> unneededLocks = new HashSet<>(releasedLocks);
        for (Lock kept : keptLocks) {
            var _ = holder.hasCoveringLock(kept, lock -> {
                unneededLocks.remove(lock);
                return false;
            });
        }
        releaseLocks(holder, unneededLocks::contains);
    }

    private void releaseIndexes(LockHolder holder, IntPredicate isReleased) {
        int oldCount = holder.getLockCount();
        long oldBytes = holder.getKeyBytes();
        granted.removeLocks(holder, isReleased);
        if (holder.getLockCount() < oldCount) {
            grantCandidates.handleRelease(holder);
            queues.handleRelease(holder);
        }
        capacity.changeUsage(holder.getLockCount() - oldCount, holder.getKeyBytes() - oldBytes);
    }

    private void grantRequest(QueuedRequest request) {
        LockHolder holder = request.holder;
        rules.holders().raiseGrantRank(holder, request.rank);
        for (Lock lock : request.awaitedLocks) {
            if (lock.flag().endsAtGrant()) {
                cancelWait(holder);
                return;
            }
            grantLock(holder, lock);
        }
        removeRequest(request);
    }

    private void removeRequest(QueuedRequest request) {
        queues.removeRequest(request);
        grantCandidates.removeRequest(request);
        if (request.holder.waitingRequest != null) {
            request.holder.waitingRequest = null;
            granted.getKeyLocks().updateStates(request.holder, request);
            capacity.changeUsage(request, -1);
        }
    }

    private void grantLock(LockHolder holder, Lock lock) {
        if (!holder.hasLocks()) {
            holder.firstGrantSeqno = seqno;
        }
        holder.grantSeqno = seqno;
        addLock(holder, lock);
    }
}
