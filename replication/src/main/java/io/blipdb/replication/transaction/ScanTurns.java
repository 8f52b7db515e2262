package io.blipdb.replication.transaction;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Keys;
import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.ConflictWindow;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.replication.lock.LockManager.Availability;
import io.blipdb.replication.lock.LockOwner;
import io.blipdb.replication.lock.ScanQueues;
import io.blipdb.replication.lock.ScanQueues.Ticket;
import io.blipdb.replication.lock.ScanQueues.Turn;
import io.blipdb.replication.lock.SharedScan;
import io.blipdb.replication.metrics.Counter;
import io.blipdb.replication.snapshot.Waiter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The turns in the {@link ScanQueues} of one statement, over all its executions. A read that has a turn at once scans, requests
 * its rows, and scans again on a fresh snapshot. One that waits passes a read barrier first. A shared scan then follows the
 * barriers of all its reads, so none has to scan again.
 */
final class ScanTurns {
    /** Reads with equal keys find the same candidates, and need the same locks on them. */
    record QueryKey(Object query, int keyspaceId, AccessKind kind, boolean excludesReferences) {}

    /**
     * The rows that a shared scan of the snapshot at {@code seqno} has locked for this statement.
     *
     * @param isExhaustive whether no further row was available
     */
    record Grant(QueryKey query, List<Lock> locks, List<Object> rows, long seqno, boolean isExhaustive) {}

    private final TransactionServices services;
    private final TransactionSettings settings;
    private final TransactionSnapshot snapshot;
    private final TransactionData data;
    private final ImmediateLocks locks;
    private final LockManager manager;

    /** A turn that this statement leads, and for which it has not finished its scan. */
    private @Nullable Turn turn;

    private @Nullable QueryKey turnQuery;
    private @Nullable Grant grant;
    private int deniedCount;
    private boolean hasBarrier;
    private boolean hasRequested;

    /** A statement waits once for each request, since it may have any number of scans. */
    private boolean hasWaited;

    /** Whether the statement holds rows or has met a table lock. It then finishes by itself, and without a turn. */
    private boolean needsOwnScan;

    ScanTurns(TransactionData data, ImmediateLocks locks) {
        this.services = data.getServices();
        this.settings = data.getSettings();
        this.snapshot = data.getSnapshot();
        this.data = data;
        this.locks = locks;
        this.manager = services.locks();
    }

    QueryKey createKey(Object query, int keyspaceId, AccessKind kind) {
        return new QueryKey(query, keyspaceId, kind, settings.getPolicy().children() != null);
    }

    /** Returns the grant of {@code query}, if its rows are still locked and unchanged. */
    @Nullable
    Grant findGrant(QueryKey query) {
        Grant found = grant;
        if (found == null || !found.query().equals(query)) {
            return null;
        }
        ConflictWindow window = services.appliedState().getWindow();
        for (Lock lock : found.locks()) {
            if (locks.getAvailability(lock) != Availability.HELD
                    || window.hasConflict(lock.toAccess(), found.seqno())
                    || !window.coversAccess(lock.toAccess(), found.seqno())) {
                return null;
            }
        }
        return found;
    }

    RestartStatementException restartWithoutGrant() {
        grant = null;
        return new RestartStatementException(ReplicatedTransaction.COMPLETED);
    }

    /** Returns null if the statement scans without a turn. Throws {@link RestartStatementException} if it has to wait. */
    @Nullable
    Turn beginScan(byte[] startKey, @Nullable QueryKey query, int rowCount) {
        if (turn != null && turn.tryBeginScan()) {
            return turn;
        }
        turnQuery = null;
        if (needsOwnScan || hasWaited || settings.getPolicy().isReplay()) {
            return null;
        }
        turn = services.contention().getScanQueues().tryTakeTurn(startKey, rowCount);
        if (turn != null && turn.tryBeginScan()) {
            return turn;
        }
        QueryKey sharedQuery = query != null && canShare(query) ? query : null;
        CompletableFuture<@Nullable Void> barrier =
                sharedQuery == null || hasBarrier ? ReplicatedTransaction.COMPLETED : snapshot.requestBarrier();
        throw new RestartStatementException(
                snapshot.continueAfter(barrier, () -> awaitTurn(startKey, sharedQuery, rowCount)));
    }

    /** Returns whether the scan of {@code query} serves all reads of the turn. */
    boolean leadsSharedScan(@Nullable QueryKey query) {
        return query != null && query.equals(turnQuery);
    }

    /** Returns whether no read can have {@code lock} on its row in the snapshot at {@code seqno}. */
    boolean isUnavailable(Lock lock, long seqno) {
        return manager.getAvailability(settings.getLockOwner(), lock) == Availability.UNAVAILABLE
                || services.appliedState().getWindow().hasConflict(lock.toAccess(), seqno);
    }

    /** The replay of a move skips every row that it does not hold. Its original may commit, and release them, at any time. */
    boolean isMoveWithoutRows(int keyspaceId) {
        return settings.getPolicy().replay() == LockPolicy.Replay.MOVE
                && !manager.getTable()
                        .hasAttemptWithLock(settings.getLockOwner(), lock -> lock.keyspaceId() == keyspaceId);
    }

    void recordSkippedRows(int rowCount) {
        services.counters().add(Counter.SKIPPED_LOCKED_ROWS, rowCount);
    }

    int getSpareCount() {
        return ScanQueues.computeSpareCount(deniedCount);
    }

    /** Requests the first {@code rowCount} available {@code candidates} of a scan that is not shared. */
    RestartStatementException requestOwnRows(
            @Nullable Turn scanTurn, List<Lock> candidates, int rowCount, int skippedCount) {
        LockOwner owner = settings.getLockOwner();
        CompletableFuture<@Nullable Void> answer = locks.requestAvailableKeys(candidates, rowCount);
        recordRequest();
        services.counters().add(Counter.SKIP_LOCKED_CANDIDATES, candidates.size());
        if (scanTurn != null) {
            scanTurn.endScan(candidates.size(), skippedCount, null);
        }
        return new RestartStatementException(answer.whenComplete((_, _) -> {
            deniedCount =
                    manager.getTable().listDenied(owner, candidates, rowCount).size();
            int lockCount = Math.min(rowCount, candidates.size() - deniedCount);
            needsOwnScan |= lockCount > 0;
            if (scanTurn != null) {
                scanTurn.endRequest(deniedCount + lockCount, lockCount);
            }
        }));
    }

    /** Passes {@code scan} to the followers of {@code scanTurn}, and requests the {@code rowCount} rows of its leader. */
    RestartStatementException shareScan(Turn scanTurn, SharedScan scan, int rowCount, int skippedCount) {
        services.counters().add(Counter.SKIP_LOCKED_CANDIDATES, scan.getLocks().size());
        scanTurn.endScan(scan.getLocks().size(), skippedCount, scan);
        return new RestartStatementException(requestSharedRows(scanTurn, scan, requireNonNull(turnQuery), rowCount));
    }

    /** The rows that a transaction has written or locked are available to it alone. Shared locks would go to all reads. */
    private boolean canShare(QueryKey query) {
        return query.kind() == AccessKind.EXCLUSIVE
                && !manager.holdsLockInKeyspace(settings.getLockOwner(), query.keyspaceId())
                && data.getTable().getEarlierAccesses().stream()
                        .noneMatch(access -> Keys.getKeyspaceId(access.key()) == query.keyspaceId()
                                && access.kind() != AccessKind.READ
                                && access.kind() != AccessKind.SNAPSHOT_READ);
    }

    private CompletableFuture<@Nullable Void> awaitTurn(byte[] startKey, @Nullable QueryKey query, int rowCount) {
        hasBarrier |= query != null;
        hasWaited = true;
        var waiter = new Waiter(snapshot.getExecutor());
        var ticket = new Ticket(query, rowCount, waiter);
        services.contention().getScanQueues().addTicket(startKey, ticket, hasRequested);
        return snapshot.continueAfter(waiter.future(), () -> ReplicatedTransaction.COMPLETED)
                .whenComplete((_, abandonment) -> {
                    if (abandonment != null) {
                        leaveTurn(requireNonNull(ticket.findTurn()));
                    }
                })
                .<@Nullable Void>thenCompose(_ -> joinTurn(requireNonNull(ticket.findTurn()), query, rowCount));
    }

    private static void leaveTurn(Turn grantedTurn) {
        if (grantedTurn.findScan() == null) {
            grantedTurn.abandonScan();
        } else {
            grantedTurn.endRequest(0, 0);
        }
    }

    private CompletableFuture<@Nullable Void> joinTurn(Turn grantedTurn, @Nullable QueryKey query, int rowCount) {
        SharedScan scan = grantedTurn.findScan();
        if (scan != null) {
            return requestSharedRows(grantedTurn, scan, requireNonNull(query), rowCount);
        }
        turn = grantedTurn;
        turnQuery = query;
        grantedTurn.suspendScan();
        return ReplicatedTransaction.COMPLETED;
    }

    private CompletableFuture<@Nullable Void> requestSharedRows(
            Turn scanTurn, SharedScan scan, QueryKey query, int rowCount) {
        recordRequest();
        LockOwner owner = settings.getLockOwner();
        CompletableFuture<@Nullable Void> answer = scan.getLocks().isEmpty()
                ? ReplicatedTransaction.COMPLETED
                : manager.requestAvailableLocks(owner, scan.getLocks(), List.of(), rowCount, scan.getSeqno());
        return snapshot.continueAfter(answer, () -> ReplicatedTransaction.COMPLETED)
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        recordGrant(scanTurn, scan, query, rowCount);
                    } else {
                        scanTurn.endRequest(0, 0);
                    }
                });
    }

    private void recordGrant(Turn scanTurn, SharedScan scan, QueryKey query, int rowCount) {
        LockOwner owner = settings.getLockOwner();
        List<Lock> heldLocks = manager.getTable().listHeldLocks(owner).stream()
                .filter(lock -> lock.keyspaceId() == query.keyspaceId())
                .toList();
        List<Integer> indexes = heldLocks.stream()
                .map(scan::findIndex)
                .filter(index -> index >= 0)
                .sorted()
                .toList();
        List<Lock> grantedLocks = indexes.stream().map(scan.getLocks()::get).toList();
        boolean isSatisfied = indexes.size() >= rowCount;
        scanTurn.endRequest(
                isSatisfied ? indexes.getLast() + 1 : scan.getLocks().size(), indexes.size());
        locks.recordSkippingLocks(grantedLocks);
        // The request may have taken over the rows of the transaction's attempt on another node.
        boolean isAnswered = indexes.size() == heldLocks.size() && owner.findTableWait() == null;
        needsOwnScan = !isAnswered || !indexes.isEmpty();
        grant = isAnswered && (isSatisfied || scan.isExhaustive())
                ? new Grant(
                        query, grantedLocks, indexes.stream().map(scan::getRow).toList(), scan.getSeqno(), !isSatisfied)
                : null;
    }

    private void recordRequest() {
        turn = null;
        hasWaited = false;
        hasRequested = true;
    }
}
