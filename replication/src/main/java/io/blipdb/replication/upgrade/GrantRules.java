package io.blipdb.replication.upgrade;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides which requests get their locks, which wait, and which end as deadlocks. */
final class GrantRules {
    private final LockStore store;
    private final boolean isVersion4;

    GrantRules(LockStore store, boolean isVersion4) {
        this.store = store;
        this.isVersion4 = isVersion4;
    }

    /** Queues for each of {@code requested} in turn. */
    void acquireLocks(Holder holder, List<LockTarget> requested, List<LockTarget> provisionalTargets) {
        List<LockTarget> targets = store.capacity.fitRequest(holder, requested, isVersion4);
        acquireEach(holder, prependDeferralWait(holder, targets), provisionalTargets);
    }

    /** Takes the first {@code maxCount} of {@code targets} that need no wait and do not match {@code isChanged}. */
    void takeAvailableLocks(Holder holder, List<LockTarget> targets, int maxCount, Predicate<LockTarget> isChanged) {
        int grantedCount = 0;
        boolean passesScans = holder.awaitedLock == null;
        for (int index = 0; index < targets.size() && grantedCount < maxCount; index++) {
            LockTarget target = targets.get(index);
            if (passesScans && !isUnavailable(holder, target)) {
                store.locks.listLocks(target).stream()
                        .filter(lock -> lock.isGranted && lock.target.isPreemptible() && !lock.holder.equals(holder))
                        .toList()
                        .forEach(lock -> store.releasePreemptibleLock(lock.holder));
            }
            if (!store.hasConflict(holder.transactionId, target, false)
                    && !isChanged.test(target)
                    && store.capacity.hasRoom(holder, List.of(target), isVersion4)
                    && tryAcquireLock(holder, target, passesScans)) {
                grantedCount++;
            }
        }
    }

    /** Ends every change of the table. */
    void grantWaiters() {
        while (!store.grantCandidates.isEmpty()) {
            QueuedLock lock = store.grantCandidates.removeFirst();
            if (lock.equals(lock.holder.awaitedLock) && !store.isBlocked(lock)) {
                store.grantAwaitedLock(lock);
                acquireEach(lock.holder, lock.holder.remainingTargets, List.of());
            }
        }
    }

    private void acquireEach(Holder holder, List<LockTarget> targets, List<LockTarget> provisionalTargets) {
        for (int index = 0; index < targets.size(); index++) {
            if (!tryAcquireLock(holder, targets.get(index), false) && !enqueueLock(holder, targets.get(index))) {
                store.setRemainingTargets(holder, targets.subList(index + 1, targets.size()));
                releaseProvisionalLocks(holder, provisionalTargets, targets.subList(0, index));
                store.releasePreemptibleLock(holder);
                if (store.isDeadlocked(holder) && !(isVersion4 && tryBreakCycleAtTableReaders(holder))) {
                    store.cancelWait(holder);
                }
                return;
            }
        }
        store.setRemainingTargets(holder, List.of());
        releaseProvisionalLocks(holder, provisionalTargets, targets);
        holder.grantSeqno = store.seqno;
        if (holder.isInstant) {
            store.removeHolder(holder);
        }
    }

    private boolean tryAcquireLock(Holder holder, LockTarget target, boolean passesScans) {
        if (store.isHeld(holder, target)) {
            return true;
        }
        if (passesScans ? isUnavailable(holder, target) : store.hasConflict(holder.transactionId, target, true)) {
            return false;
        }
        if (!target.isWaitOnly()) {
            store.addGrantedLock(holder, target);
        }
        return true;
    }

    /** Returns true if the lock is granted at once. */
    private boolean enqueueLock(Holder holder, LockTarget target) {
        QueuedLock lock = store.addAwaitedLock(holder, target);
        boolean isGranted = !store.isBlocked(lock);
        if (isGranted) {
            store.grantAwaitedLock(lock);
        }
        return isGranted;
    }

    private boolean isUnavailable(Holder holder, LockTarget target) {
        LockMode mode = target.getMode();
        return store.locks.hasLock(
                target,
                lock -> !lock.holder.equals(holder)
                        && !lock.mode.isCompatibleWith(mode)
                        && !lock.target.isPreemptible()
                        && (lock.isGranted || !isVersion4 || !passesWaiter(holder, target.key(), lock)));
    }

    /** A request that cannot wait passes a table lock that waits for its holder, and a scan that is blocked before {@code key}. */
    private boolean passesWaiter(Holder holder, byte[] key, QueuedLock awaited) {
        LockTarget target = awaited.target;
        if (target.isTableLock()) {
            return holder.grantedLocks.stream()
                    .anyMatch(held -> held.target.getKeyspaceId() == target.getKeyspaceId() && awaited.waitsFor(held));
        }
        return Arrays.compareUnsigned(target.key(), key) < 0
                && store.locks.hasLock(
                        LockTarget.create(awaited.mode, target.key(), key),
                        lock -> lock.isGranted && awaited.waitsFor(lock));
    }

    /** Releases those of {@code provisionalTargets} that cover none of {@code keptTargets}. */
    private void releaseProvisionalLocks(
            Holder holder, List<LockTarget> provisionalTargets, List<LockTarget> keptTargets) {
        if (!provisionalTargets.isEmpty()) {
            Set<LockTarget> released = new HashSet<>(provisionalTargets);
            for (LockTarget kept : keptTargets) {
                store.listCoveringLocks(holder, kept).forEach(lock -> released.remove(lock.target));
            }
            store.releaseLocks(holder, lock -> released.contains(lock.target));
        }
    }

    private boolean tryBreakCycleAtTableReaders(Holder start) {
        List<Holder> readers = store.listTransitiveWaiters(start).stream()
                .filter(Holder::isWaitingTableReader)
                .sorted(comparingLong(reader -> reader.transactionId))
                .toList();
        readers.forEach(this::deferTableLocks);
        if (store.isDeadlocked(start) && !readers.contains(start)) {
            readers.forEach(store::cancelWait);
        }
        return !store.isDeadlocked(start);
    }

    /** Moves the granted table locks of {@code reader} to the end of its request. */
    private void deferTableLocks(Holder reader) {
        List<LockTarget> tables = reader.grantedLocks.stream()
                .filter(QueuedLock::isTableReadLock)
                .map(lock -> lock.target)
                .toList();
        Set<LockTarget> markers =
                tables.stream().map(LockTarget::createTableMarker).collect(toSet());
        store.releaseLocks(reader, lock -> lock.isTableReadLock() || markers.contains(lock.target));
        List<LockTarget> remainingTargets = new ArrayList<>(reader.remainingTargets);
        for (LockTarget table : tables) {
            remainingTargets.add(table.createTableMarker());
            remainingTargets.add(table);
            if (!store.isHeld(reader, table.createDeferralMarker())) {
                store.addGrantedLock(reader, table.createDeferralMarker());
            }
        }
        store.setRemainingTargets(reader, remainingTargets);
    }

    /** The first request of a transaction waits for a reader that has deferred a lock on one of its tables. */
    private List<LockTarget> prependDeferralWait(Holder holder, List<LockTarget> targets) {
        if (!isVersion4 || !holder.grantedLocks.isEmpty()) {
            return targets;
        }
        Stream<LockTarget> waits = targets.stream()
                .filter(target -> !target.isTableLock()
                        && !target.getMode().isCompatibleWith(LockMode.SHARED)
                        && target.getKeyspaceId() >= LockTarget.FIRST_USER_KEYSPACE_ID)
                .map(LockTarget::createDeferralWait)
                .filter(wait -> store.hasConflict(holder.transactionId, wait, false));
        return Stream.concat(waits.limit(1), targets.stream()).toList();
    }
}
