package io.blipdb.replication.transaction;

import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockPrefetch;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.replication.lock.LockOwner;
import io.blipdb.replication.lock.LockSets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Collects the locks that the statements of a dry run would request, and takes them for another transaction. */
final class PredictedLocks implements LockPrefetch {
    private final TransactionStatements target;
    private final TransactionData data;
    private final LockManager manager;
    private final LockOwner owner;
    private final ReplicatedTransaction dryRun;

    /** In the order of the statements. The transaction held none of them. */
    private final Set<Lock> locks = new LinkedHashSet<>();

    /** For each statement that has added a lock, the size of {@link #locks} before it. */
    private final List<Integer> startIndexes = new ArrayList<>();

    /** The keys that executed statements have planned to lock. An ignored duplicate keeps its lock with only a plain read. */
    private final Set<RowKey> usedKeys = new HashSet<>();

    PredictedLocks(TransactionStatements target, IsolationLevel isolationLevel) {
        this.target = target;
        data = target.getData();
        manager = data.getServices().locks();
        owner = data.getSettings().getLockOwner();
        dryRun = ReplicatedTransaction.beginLocalRead(data.getServices(), isolationLevel);
        inheritEarlierLocks();
    }

    @Override
    public Transaction getDryRun() {
        return dryRun;
    }

    @Override
    public boolean tryAddStatement() {
        TransactionData predicted = dryRun.getStatements().getData();
        PendingLocks pending = predicted.getStatementLocks().getPending();
        if (pending.hasUndoneWrites) {
            predicted.removeUndoneInsertFlags();
        }
        LockPlan plan = LockPlanner.planLocks(pending, predicted.getPolicy(), null, data.getSettings());
        boolean needsOtherRequest = pending.reservation != null || !pending.immediateLocks.isEmpty();
        predicted.endStatement();
        predicted.beginStatement(false);
        List<Lock> newLocks = manager.getTable().listNewLocks(owner, plan.request());
        List<Lock> request = SharedLists.concat(List.copyOf(locks), newLocks);
        if (needsOtherRequest
                || !manager.getTable().listBlocked(owner, newLocks).isEmpty()
                || !LockSets.fitsRequest(request)
                || !data.getSettings().hasRoom(request)) {
            return false;
        }
        int startIndex = locks.size();
        if (locks.addAll(newLocks)) {
            startIndexes.add(startIndex);
        }
        inheritEarlierLocks();
        return true;
    }

    @Override
    public @Nullable CompletableFuture<@Nullable Void> requestLocks() {
        if (startIndexes.size() < 2) {
            locks.clear();
            return null;
        }
        List<Lock> request = List.copyOf(locks);
        CompletableFuture<@Nullable Void> answer = manager.requestAvailablePrefix(owner, request);
        if (answer.isCompletedExceptionally()) {
            // A refusal, as on a full disk, belongs to the first statement that needs a new lock.
            locks.clear();
            return null;
        }
        data.setPredictedLocks(this);
        return data.getSnapshot()
                .continueAfter(data.getStatementLocks().getRestarts().recordBarrier(answer), () -> {
                    releaseLocksBehindDenial(request);
                    return ReplicatedTransaction.COMPLETED;
                });
    }

    void recordUse(LockPlan plan) {
        for (Lock lock : SharedLists.concat(plan.request(), plan.neededLocks())) {
            usedKeys.add(new RowKey(lock.key()));
        }
    }

    /** Precedes the request of a statement whose inserts were undone against the prediction. It locks their keys as absent. */
    void releaseUndoneInserts(PendingLocks pending) {
        TransactionTable table = data.getTable();
        List<Lock> undoneLocks = new ArrayList<>();
        for (Lock lock : SharedLists.concat(pending.writtenKeys, pending.writtenEntries)) {
            Lock insert = Lock.ofInsert(lock.key());
            if (table.findWrite(table.getEntry(lock.key())) == null && locks.remove(insert)) {
                undoneLocks.add(insert);
            }
        }
        manager.releaseUnusedLocks(owner, undoneLocks);
    }

    @Override
    public void releaseUnusedLocks() {
        data.setPredictedLocks(null);
        if (!target.hasEnded()) {
            manager.releaseUnusedLocks(
                    owner, locks.stream().filter(lock -> !isUsed(lock)).toList());
        }
        locks.clear();
    }

    /** The denied statement will wait, and with later locks the transaction could then close a cycle. */
    private void releaseLocksBehindDenial(List<Lock> request) {
        List<Lock> denied = manager.getTable().listDenied(owner, request, request.size());
        if (denied.isEmpty()) {
            return;
        }
        int deniedIndex = request.indexOf(denied.getFirst());
        int startIndex = startIndexes.reversed().stream()
                .filter(index -> index <= deniedIndex)
                .findFirst()
                .orElseThrow();
        List<Lock> releasedLocks = request.subList(startIndex, request.size());
        releasedLocks.forEach(locks::remove);
        manager.releaseUnusedLocks(owner, releasedLocks);
    }

    /** A statement may rely on a range that covers its own locks. */
    private boolean isUsed(Lock lock) {
        if (usedKeys.contains(new RowKey(lock.key()))) {
            return true;
        }
        if (lock.end() == null) {
            return data.getTable().needsLock(lock);
        }
        return usedKeys.stream().anyMatch(key -> lock.containsKey(key.bytes()))
                || data.getTable().getAccesses().stream()
                        .anyMatch(access -> access.kind() != AccessKind.READ
                                && access.kind() != AccessKind.SNAPSHOT_READ
                                && lock.containsKey(access.key()));
    }

    private void inheritEarlierLocks() {
        if (data.getSettings().holdsAcknowledgedLocks() || !locks.isEmpty()) {
            dryRun.getStatements().getData().getStatementLocks().assumeEarlierLocks();
        }
    }
}
