package io.blipdb.replication.lock;

import io.blipdb.replication.certification.Access;
import io.blipdb.replication.lock.LockCommand.TryAcquire;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets the requests of one entry that have the candidates of one {@link SharedScan} pass each taken row once. Such requests have
 * the same list instance on every node; see {@link LockEntryFormat}.
 */
final class CandidateCursors {
    private final LockRules rules;
    private final BiPredicate<Access, Long> changedSince;
    private @Nullable IdentityHashMap<List<Lock>, Integer> startIndexesByList;

    CandidateCursors(LockRules rules, BiPredicate<Access, Long> changedSince) {
        this.rules = rules;
        this.changedSince = changedSince;
    }

    /** Returns the entry's next {@code command}, without the first candidates that the table would refuse. */
    LockCommand omitTakenRows(LockCommand command) {
        if (!(command instanceof TryAcquire request)) {
            if (command.releasesLocks()) {
                startIndexesByList = null;
            }
            return command;
        }
        if (startIndexesByList == null) {
            startIndexesByList = new IdentityHashMap<>();
        }
        List<Lock> locks = request.locks();
        Integer previousIndex = startIndexesByList.putIfAbsent(locks, 0);
        if (previousIndex == null || request.stopsAtDenial()) {
            return request;
        }
        int index = previousIndex;
        while (index < locks.size() && isTaken(request, locks.get(index))) {
            index++;
        }
        startIndexesByList.put(locks, index);
        return new TryAcquire(
                request.transactionId(),
                request.requestId(),
                request.identity(),
                request.maxCount(),
                request.sinceSeqno(),
                locks.subList(index, locks.size()));
    }

    private boolean isTaken(TryAcquire request, Lock lock) {
        return lock.end() == null
                && (rules.isUnavailable(request.transactionId(), lock)
                        || changedSince.test(lock.toAccess(), request.sinceSeqno()));
    }
}
