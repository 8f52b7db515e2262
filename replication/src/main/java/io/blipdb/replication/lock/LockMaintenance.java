package io.blipdb.replication.lock;

import io.blipdb.group.Group;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.CompletionBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Ends the locks that no transaction of this node will: those of failed holders, of sessions that nobody has taken over, and of
 * an earlier process. The monitor of the {@link LockManager} guards it, apart from {@link #keepLocksForTakeover}.
 */
final class LockMaintenance {
    private final int memberId;
    private final LockTableReader table;
    private final LockRequests requests;
    private final TakeoverTimer takeoverTimer;
    private final HolderMonitor monitor;
    private final RevocationFilter revocationFilter = new RevocationFilter();

    /** The transactions that have ended here and keep their locks for a takeover, with the time of their end. */
    private final Map<LockOwner, Long> movingOwners = new LinkedHashMap<>();

    /** The next tick adds them to {@code movingOwners}. */
    private final Queue<LockOwner> newMovingOwners = new ConcurrentLinkedQueue<>();

    private long nextOrphanSearchNanos;

    LockMaintenance(Group group, LockTableReader table, LockRequests requests, long nowNanos) {
        this.memberId = group.getLocalMemberId();
        this.table = table;
        this.requests = requests;
        takeoverTimer = new TakeoverTimer(group.getEvictionTimeout(), nowNanos);
        monitor = new HolderMonitor(group, takeoverTimer, nowNanos);
        nextOrphanSearchNanos = nowNanos;
    }

    HolderMonitor getMonitor() {
        return monitor;
    }

    void keepLocksForTakeover(LockOwner owner) {
        newMovingOwners.add(owner);
    }

    /** Runs while the node is in the primary component. For {@code awaitsStatements}, see {@link SingleStatementWaits}. */
    void onTick(
            long nowNanos,
            AppliedState appliedState,
            boolean hasQueuedOwner,
            boolean awaitsStatements,
            CompletionBatch completions) {
        for (LockOwner owner; (owner = newMovingOwners.poll()) != null; ) {
            movingOwners.putIfAbsent(owner, takeoverTimer.getTimeNanos());
        }
        takeoverTimer.advanceClock(nowNanos);
        revocationFilter.recordTick(nowNanos);
        // The sessions of an evicted member cannot move here before this node's cluster version starts.
        monitor.recordProgress(
                nowNanos, appliedState.getAppliedSeqno(), !table.isEmpty() && appliedState.hasCurrentVersion());
        releaseUnmovedLocks(completions);
        sendMaintenanceCommands(hasQueuedOwner, awaitsStatements, nowNanos);
    }

    /** A request that follows the takeover in the log gets locks for the earlier attempt, which nobody takes over. */
    private void releaseUnmovedLocks(CompletionBatch completions) {
        for (var entries = movingOwners.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<LockOwner, Long> entry = entries.next();
            if (!takeoverTimer.hasExpired(entry.getValue()) && !table.isSuperseded(entry.getKey().id)) {
                continue;
            }
            synchronized (entry.getKey()) {
                requests.endTransaction(entry.getKey(), true, completions);
            }
            entries.remove();
        }
    }

    /** Revokes the locks of failed holders, and releases those that an earlier process or a lost command has left. */
    private void sendMaintenanceCommands(boolean hasQueuedOwner, boolean awaitsStatements, long nowNanos) {
        if (requests.hasPendingMaintenance()) {
            return;
        }
        List<LockCommand> revocations = (hasQueuedOwner || awaitsStatements) && monitor.suspectsMember(nowNanos)
                ? table.readTable(current -> monitor.listRevocations(current, awaitsStatements, nowNanos))
                : List.of();
        revocationFilter.selectDueRevocations(revocations).forEach(requests::sendMaintenanceCommand);
        if (nowNanos - nextOrphanSearchNanos >= 0) {
            nextOrphanSearchNanos = nowNanos + HolderMonitor.TIMEOUT_NANOS;
            // Under load a traversal takes milliseconds, for which the applier would wait.
            if (table.mayHaveHolder(this::isOrphan)) {
                table.readTable(this::listOrphanCommands).forEach(requests::sendMaintenanceCommand);
            }
        }
    }

    private boolean isOrphan(LockHolder holder) {
        return holder.memberId == memberId
                ? requests.findOwner(holder.transactionId) == null
                : monitor.hasExpired(holder.memberId);
    }

    private List<LockCommand> listOrphanCommands(LockTable current) {
        List<LockCommand> commands = new ArrayList<>();
        for (LockHolder holder : current.getHolders()) {
            if (!isOrphan(holder)) {
                continue;
            }
            if (holder.memberId != memberId) {
                commands.add(new LockCommand.Revoke(
                        holder.transactionId, holder.grantSeqno, LockCommand.Revoke.Scope.HOLDER));
            } else if (!holder.hasMovableLocks() || takeoverTimer.hasExpired(0)) {
                commands.add(new LockCommand.Release(holder.transactionId, 0));
            } else if (holder.queuedRequest != null) {
                // A routed session of the earlier process may still be moving, so its locks stay.
                commands.add(new LockCommand.CancelWait(holder.transactionId));
            }
        }
        return commands;
    }
}
