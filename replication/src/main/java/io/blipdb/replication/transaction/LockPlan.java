package io.blipdb.replication.transaction;

import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockPurpose;
import io.blipdb.replication.lock.RowLockMode;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How one execution of a statement gets its locks.
 *
 * @param request the explicit locks, in the order in which they are granted. Only {@code scannedRows} can make it exceed one request.
 * @param scannedRows the locks of {@code request} that are omitted if the lock table has no room
 * @param neededLocks what {@code request} covers, apart from references
 * @param omitsHeldLocks whether {@code request} leaves some of those to locks that the transaction holds
 * @param claims null if {@code request} is awaited. Otherwise the rest of it is weak, provided that these are held.
 * @param optionalInserts further explicit locks, which are requested for as long as the lock table has room
 * @param implicitKeys the keys that are locked on this node, unless they are contended
 * @param implicitRanges like {@code implicitEntries}, they take no lock unless another transaction has one there
 */
record LockPlan(
        List<Lock> request,
        Set<Lock> scannedRows,
        LockPurpose purpose,
        List<Lock> neededLocks,
        boolean omitsHeldLocks,
        @Nullable List<Lock> claims,
        List<Lock> optionalInserts,
        List<Lock> implicitKeys,
        List<Lock> implicitRanges,
        List<Lock> implicitEntries) {
    /** Returns whether the client is told that it holds the explicit locks. */
    boolean excludes() {
        return purpose == LockPurpose.EXCLUSION;
    }

    int countReferences() {
        int referenceCount = 0;
        for (int index = 0; index < request.size(); index++) {
            referenceCount += request.get(index).mode() == RowLockMode.REFERENCE ? 1 : 0;
        }
        return referenceCount;
    }
}
