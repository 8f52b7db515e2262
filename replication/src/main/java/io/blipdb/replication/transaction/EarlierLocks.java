package io.blipdb.replication.transaction;

import static io.blipdb.replication.transaction.SharedLists.concat;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;

import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockFlag;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.replication.lock.LockOwner;
import io.blipdb.replication.lock.LockPurpose;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.RowLockMode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Acquires the locks that an autocommit statement has needed so far, explicitly and ahead of its {@link LockAcquisition}. A request restarts it. */
final class EarlierLocks {
    private EarlierLocks() {}

    /**
     * Follows the first execution of a statement that has lost a deadlock. The usual steps would wait for the holders of its
     * parents and rows one after another, and keep the references meanwhile.
     */
    static void acquireLocksOfRetry(TransactionData data) {
        LockPolicy policy = data.getPolicy();
        if (policy.order() == LockPolicy.Order.ACCESSES
                && policy.kind().isSingleStatement()
                && !data.getSettings().getLockOwner().hasSentCommand()
                && data.getStatementLocks().getRestarts().isAllowed()) {
            PendingLocks pending = data.getStatementLocks().getPending();
            ForeignKeyOrder.omitLockedParents(pending);
            if (!pending.locksTables && pending.immediateLocks.isEmpty()) {
                acquireLocks(data, true);
            }
        }
    }

    /** Precedes a NOWAIT or SKIP LOCKED read. The holder of an earlier lock would otherwise find the rows of that read locked. */
    static void acquireLocksBeforeRead(TransactionData data) {
        data.getStatementLocks().getPending().immediateReadCount++;
        acquireLocks(data, false);
    }

    private static void acquireLocks(TransactionData data, boolean isRetry) {
        PendingLocks pending = data.getStatementLocks().getPending();
        TransactionSettings settings = data.getSettings();
        LockManager manager = data.getServices().locks();
        LockOwner owner = settings.getLockOwner();
        Set<RowKey> immediateKeys = pending.immediateLocks.stream()
                .map(lock -> new RowKey(lock.key()))
                .collect(toSet());
        Map<Boolean, List<Lock>> keysByExclusion = concat(pending.readKeys, pending.writtenKeys).stream()
                .filter(lock -> !immediateKeys.contains(new RowKey(lock.key())))
                .collect(partitioningBy(EarlierLocks::isExclusion));
        List<Lock> keys = concat(
                requireNonNull(keysByExclusion.get(true)),
                manager.getTable()
                        .listBlocked(
                                owner,
                                concat(
                                        requireNonNull(keysByExclusion.get(false)),
                                        isRetry ? List.of() : pending.writtenEntries)));
        List<Lock> locks =
                LockSets.coverLocks(manager.getTable().listNewLocks(owner, concat(keys, pending.readRanges)));
        List<Lock> scannedRows = manager.getTable().listNewLocks(owner, pending.listScannedRows(LockWaitPolicy.WAIT));
        if (!scannedRows.isEmpty() && LockSets.fitsRequest(concat(locks, scannedRows))) {
            locks = LockSets.coverLocks(concat(locks, scannedRows));
        }
        if (isRetry
                || !manager.getTable().listBlocked(owner, pending.references).isEmpty()) {
            locks = LockPlanner.addReferences(locks, pending, settings);
        }
        if (locks.isEmpty() || (!isRetry && !data.getStatementLocks().tryCountEarlierRequest())) {
            return;
        }
        if (!pending.immediateLocks.isEmpty()) {
            // An earlier NOWAIT read has to fail instead of this wait, and may cover these keys.
            data.getStatementLocks().getImmediateLocks().acquireRequiredLocks();
        }
        LockPolicy policy = settings.getPolicy();
        List<Lock> request = policy.order() == LockPolicy.Order.ACCESSES
                ? LockSets.sortByAccesses(locks, data.getTable().getStatementAccesses())
                : ForeignKeyOrder.sortLocks(locks, policy.children());
        CompletableFuture<@Nullable Void> wait =
                manager.acquireLocks(owner, request, keys, LockPurpose.PROGRESS, settings.getLockWaitTimeoutNanos());
        if (wait != null) {
            StatementRestarts restarts = data.getStatementLocks().getRestarts();
            restarts.awaitOrRestart(restarts.recordBarrier(wait));
        }
    }

    /** Inserts and deltas rarely wait, and are worth a round only if this node knows that they will. */
    private static boolean isExclusion(Lock lock) {
        return lock.flag() != LockFlag.INSERTED && lock.mode() != RowLockMode.INCREMENT;
    }
}
