package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.group.Channel;
import io.blipdb.group.Group;
import io.blipdb.group.Member;
import io.blipdb.group.View;
import io.blipdb.replication.Keys;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.replication.lock.LockCommand.Revoke.Scope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Finds the lock holders that keep others waiting because their node is silent, or has not applied their first grant. It
 * revokes only what no client can have seen: their nodes' waits, preemptible locks, and the locks of single statements. Nodes
 * exchange heartbeats while locks are in use. The timers only decide when to propose a revocation; it takes effect in
 * the log, where the holder's node learns of it. The monitor of the {@link LockManager} guards it.
 *
 * <p>Heartbeats go only to members, which pass them on to each replica in one message. Between all replicas they
 * would grow with the square of their number.
 */
final class HolderMonitor {
    /** Short enough for the latency during a blip. */
    static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(150);

    private static final long HEARTBEAT_INTERVAL_NANOS = MILLISECONDS.toNanos(15);
    private static final long HEARTBEAT_LINGER_NANOS = MILLISECONDS.toNanos(1000);

    /** With this many intervals between them, the messages of any one member keep a replica current. */
    private static final int FORWARDING_PERIOD = 2;

    /** A member that has yet to apply the version change sends frames of format 2. */
    private static final int FORMAT_VERSION = 2;

    /** A seqno that a node had applied at a time of this node's clock. */
    private record Progress(long timeNanos, long seqno) {}

    /** A peer's latest progress, with this node's {@code overdueSeqno} and {@link TakeoverTimer} time when that arrived. */
    private record Heartbeat(Progress progress, long overdueSeqno, long timerNanos) {
        /** A heartbeat that is merely older than {@code seqno} proves nothing: its node may have applied that since. */
        boolean showsLagAt(long seqno) {
            return progress.seqno() < seqno && seqno <= overdueSeqno;
        }
    }

    private final Group group;
    private final TakeoverTimer takeoverTimer;
    private final Map<Integer, Heartbeat> heartbeats = new HashMap<>();
    private final Queue<Progress> localProgress = new ArrayDeque<>();
    private long overdueSeqno;
    private long forwardingCount;
    private long lastUseNanos;
    private long lastHeartbeatNanos;
    private long lastIsolationNanos;

    /** When this node last had no reason to expect heartbeats. */
    private long excusedTimerNanos;

    HolderMonitor(Group group, TakeoverTimer takeoverTimer, long nowNanos) {
        this.takeoverTimer = takeoverTimer;
        this.group = group;
        lastUseNanos = nowNanos - HEARTBEAT_LINGER_NANOS;
        lastHeartbeatNanos = lastUseNanos;
        lastIsolationNanos = nowNanos;
    }

    void handleHeartbeat(int senderId, byte[] payload, long nowNanos) {
        var reader = new BinaryReader(payload);
        if (reader.readByte() == FORMAT_VERSION) {
            recordHeartbeat(senderId, new Progress(nowNanos, reader.readVarint()));
            for (int count = Member.isLearnerId(group.getLocalMemberId()) ? reader.readLength() : 0;
                    count > 0;
                    count--) {
                int nodeId = reader.readByte();
                var progress = new Progress(nowNanos, reader.readVarint());
                // This replica's own is a round trip old, and would make it revoke its own holders.
                if (nodeId != group.getLocalMemberId()) {
                    recordHeartbeat(nodeId, progress);
                }
            }
        }
    }

    private void recordHeartbeat(int nodeId, Progress progress) {
        Heartbeat latest = heartbeats.get(nodeId);
        // One that a relay has overtaken would show a lag that its sender does not have.
        if (latest == null || progress.seqno() >= latest.progress().seqno()) {
            heartbeats.put(nodeId, new Heartbeat(progress, overdueSeqno, takeoverTimer.getTimeNanos()));
        }
    }

    /** The time for a takeover runs only while {@code areLocksMovable}. */
    void recordProgress(long nowNanos, long appliedSeqno, boolean areLocksMovable) {
        localProgress.add(new Progress(nowNanos, appliedSeqno));
        while (nowNanos - localProgress.element().timeNanos() >= TIMEOUT_NANOS) {
            overdueSeqno = localProgress.remove().seqno();
        }
        List<Integer> memberIds = group.getStatus().view().listIdsWithoutReplicas();
        long heardCount = memberIds.stream()
                .filter(id -> id == group.getLocalMemberId() || isHeardWithin(id, nowNanos, TIMEOUT_NANOS / 2))
                .count();
        if (heardCount * 2 <= memberIds.size()) {
            // This node may be the one that was paused or cut off, so the silence says nothing about the others.
            lastIsolationNanos = nowNanos;
        }
        if (!areLocksMovable) {
            excusedTimerNanos = takeoverTimer.getTimeNanos();
        }
    }

    /** Only the control executor calls it, and needs no monitor for that. */
    void sendHeartbeats(long nowNanos, long appliedSeqno, boolean hasLocks) {
        lastUseNanos = hasLocks ? nowNanos : lastUseNanos;
        if (nowNanos - lastUseNanos < HEARTBEAT_LINGER_NANOS
                && nowNanos - lastHeartbeatNanos >= HEARTBEAT_INTERVAL_NANOS) {
            lastHeartbeatNanos = nowNanos;
            View view = group.getStatus().view();
            List<Integer> memberIds = view.listIdsWithoutReplicas();
            byte[] payload = startHeartbeat(appliedSeqno).toByteArray();
            memberIds.stream()
                    .filter(id -> id != group.getLocalMemberId())
                    .forEach(id -> group.send(id, Channel.LOCKS, payload));
            if (memberIds.size() < view.memberIds().size() && memberIds.contains(group.getLocalMemberId())) {
                forwardHeartbeats(view, appliedSeqno, nowNanos);
            }
        }
    }

    private void forwardHeartbeats(View view, long appliedSeqno, long nowNanos) {
        List<Integer> heardIds = view.memberIds().stream()
                .filter(id -> isHeardWithin(id, nowNanos, 3 * HEARTBEAT_INTERVAL_NANOS))
                .toList();
        BinaryWriter writer = startHeartbeat(appliedSeqno);
        writer.writeList(
                heardIds,
                id -> writer.writeByte(id)
                        .writeVarint(
                                requireNonNull(heartbeats.get(id)).progress().seqno()));
        byte[] payload = writer.toByteArray();

        forwardingCount++;
        view.memberIds().stream()
                .filter(id -> Member.isLearnerId(id) && (id + forwardingCount) % FORWARDING_PERIOD == 0)
                .forEach(id -> group.send(id, Channel.LOCKS, payload));
    }

    private static BinaryWriter startHeartbeat(long appliedSeqno) {
        return new BinaryWriter(8).writeByte(FORMAT_VERSION).writeVarint(appliedSeqno);
    }

    /** Returns whether {@link #listRevocations} applies. */
    boolean suspectsMember(long nowNanos) {
        return nowNanos - lastIsolationNanos >= TIMEOUT_NANOS
                && group.getStatus().view().memberIds().stream().anyMatch(id -> mayHaveFailed(id, nowNanos));
    }

    /** Returns whether {@code memberId} has left the view, and its routed sessions have had the time to move. */
    boolean hasExpired(int memberId) {
        Heartbeat heartbeat = heartbeats.get(memberId);
        return !group.getStatus().view().memberIds().contains(memberId)
                && takeoverTimer.hasExpired(
                        Math.max(excusedTimerNanos, heartbeat == null ? 0 : heartbeat.timerNanos()));
    }

    /** Also cancels the waits of a failed holder's node, each of which would otherwise become another such holder. */
    List<LockCommand> listRevocations(LockTable table, boolean areStatementsAwaited, long nowNanos) {
        List<LockCommand> revocations = new ArrayList<>();
        Set<Integer> failedMemberIds = new HashSet<>();
        Collection<LockHolder> holders =
                areStatementsAwaited ? table.getHolders() : table.getRules().listContenders();
        for (LockHolder holder : holders) {
            boolean isSingleStatement = holder.identity.isSingleStatement();
            if (hasFailed(holder, nowNanos)
                    && ((isSingleStatement && areStatementsAwaited)
                            || table.getRules().findBlockingLock(holder) != null)) {
                failedMemberIds.add(holder.memberId);
                if (isSingleStatement) {
                    revocations.add(new LockCommand.Revoke(holder.transactionId, holder.grantSeqno, Scope.LOCKS));
                }
            }
        }
        for (LockHolder holder : holders) {
            boolean isFailed = failedMemberIds.contains(holder.memberId) || isSilent(holder.memberId, nowNanos);
            if (isFailed
                    && (hasRevocableWait(holder) || (holder.hasPreemptibleLock() && hasFailed(holder, nowNanos)))) {
                revocations.addFirst(new LockCommand.Revoke(holder.transactionId, holder.grantSeqno, Scope.WAIT));
            }
        }
        return revocations;
    }

    /**
     * A revoked wait is repeated at the end of its queue, so a node that is often silent would never lock a table. The queue of a
     * table delays only the statements that lock or change it, and a table lock waits for a silent node in any case.
     */
    private static boolean hasRevocableWait(LockHolder holder) {
        QueuedRequest request = holder.queuedRequest;
        if (request == null) {
            return false;
        }
        Lock lock = request.awaitedLocks.getFirst();
        return lock.keyspaceId() != Keys.TURN_KEYSPACE_ID || lock.key().length == Keys.KEYSPACE_ID_BYTES;
    }

    private boolean mayHaveFailed(int memberId, long nowNanos) {
        Heartbeat heartbeat = heartbeats.get(memberId);
        return isSilent(memberId, nowNanos) || (heartbeat != null && heartbeat.showsLagAt(heartbeat.overdueSeqno()));
    }

    /** Only an old grant counts, since a node need not have sent heartbeats before it had seen a lock. */
    private boolean hasFailed(LockHolder holder, long nowNanos) {
        Heartbeat heartbeat = heartbeats.get(holder.memberId);
        return (heartbeat != null && heartbeat.showsLagAt(holder.firstGrantSeqno))
                || (holder.firstGrantSeqno <= overdueSeqno && isSilent(holder.memberId, nowNanos));
    }

    private boolean isSilent(int memberId, long nowNanos) {
        return memberId != group.getLocalMemberId() && !isHeardWithin(memberId, nowNanos, TIMEOUT_NANOS);
    }

    private boolean isHeardWithin(int memberId, long nowNanos, long durationNanos) {
        Heartbeat heartbeat = heartbeats.get(memberId);
        return heartbeat != null && nowNanos - heartbeat.progress().timeNanos() < durationNanos;
    }
}
