package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.lock.LockMessage.Acquire;
import io.blipdb.replication.lock.LockMessage.Outcome;
import io.blipdb.replication.lock.LockMessage.TryAcquire;
import io.blipdb.replication.snapshot.AppliedState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The cluster-wide lock table. Every node has one, and clients use that of the sequencer. Its state is soft: a new
 * sequencer starts empty, and an owner whose lease is not renewed is dropped. One thread uses it.
 */
final class LockServer {
    static final long LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    private static final long MAX_CLIENT_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The consecutive exclusive grants of a key to one node, while another node waits for it. */
    private static final int MAX_RUN_LENGTH = 8;

    private record SeqnoSample(long timeNanos, long seqno) {}

    private static final class RemoteOwner extends LockTable.Owner<RemoteOwner> {
        final int memberId;
        final long id;
        long renewalNanos;
        long requestId;
        int runLength;
        boolean hasChosenSuccessor;
        Outcome grantOutcome = Outcome.ANSWERED;

        @Nullable
        RowKey requestedKey;

        RemoteOwner(int memberId, long id) {
            this.memberId = memberId;
            this.id = id;
        }
    }

    private final LockTable<RemoteOwner> table = new LockTable<>();
    private final Map<Long, RemoteOwner> owners = new LinkedHashMap<>();
    private final Queue<SeqnoSample> appliedSamples = new ArrayDeque<>();
    private final LockOutbox outbox;
    private final AppliedState appliedState;
    private long minClientSeqno;
    private long lastReleasedSeqno;
    private long lastTickNanos;

    LockServer(LockOutbox outbox, AppliedState appliedState) {
        this.outbox = outbox;
        this.appliedState = appliedState;
    }

    /** A lagging node is not served: it would hold a hot lock, against everyone, until it has caught up. */
    boolean isLagging(long clientAppliedSeqno) {
        return clientAppliedSeqno < minClientSeqno;
    }

    void handleRequest(int memberId, LockMessage.Request request, long nowNanos) {
        RemoteOwner owner = owners.computeIfAbsent(request.ownerId(), id -> new RemoteOwner(memberId, id));
        owner.renewalNanos = nowNanos;
        if (request.requestId() < owner.requestId || (request.requestId() == owner.requestId && owner.isQueued())) {
            return;
        }
        table.cancelWait(owner, this::sendGrant);
        if (request.requestId() > owner.requestId) {
            owner.runLength = 1;
            owner.hasChosenSuccessor = false;
        }
        owner.requestId = request.requestId();
        switch (request) {
            case Acquire acquire -> queueForKey(owner, acquire);
            case TryAcquire attempt -> sendReply(owner, Outcome.ANSWERED, takeAvailableKeys(owner, attempt));
        }
    }

    void handleRelease(LockMessage.Release release) {
        lastReleasedSeqno = Math.max(lastReleasedSeqno, release.commitSeqno());
        RemoteOwner owner = owners.remove(release.ownerId());
        if (owner != null) {
            table.releaseAll(owner, this::sendGrant);
        }
    }

    void renewLeases(int memberId, List<Long> ownerIds, long nowNanos) {
        for (long ownerId : ownerIds) {
            RemoteOwner owner = owners.get(ownerId);
            if (owner != null) {
                owner.renewalNanos = nowNanos;
            }
        }
        outbox.sendMessage(memberId, new LockMessage.LeasesRenewed());
    }

    void onTick(long nowNanos) {
        appliedSamples.add(new SeqnoSample(nowNanos, appliedState.getAppliedSeqno()));
        while (nowNanos - appliedSamples.element().timeNanos() > MAX_CLIENT_LAG_NANOS) {
            minClientSeqno = appliedSamples.remove().seqno();
        }
        if (nowNanos - lastTickNanos > LEASE_NANOS / 2) {
            // This node was paused, and has not yet read the renewals that arrived meanwhile.
            owners.values().forEach(owner -> owner.renewalNanos = nowNanos);
        }
        lastTickNanos = nowNanos;
        List<RemoteOwner> expired = owners.values().stream()
                .filter(owner -> nowNanos - owner.renewalNanos > LEASE_NANOS)
                .toList();
        for (RemoteOwner owner : expired) {
            owners.remove(owner.id);
            table.releaseAll(owner, this::sendGrant);
        }
    }

    private void queueForKey(RemoteOwner owner, Acquire request) {
        owner.grantOutcome = Outcome.ANSWERED;
        owner.requestedKey = request.key();
        switch (table.acquireLock(owner, request.key(), request.mode())) {
            case GRANTED -> sendGrant(owner);
            case DEADLOCK -> sendReply(owner, Outcome.DEADLOCK, List.of());
            case QUEUED -> {
                Iterable<RemoteOwner> queue =
                        Iterables.concat(table.getHolders(request.key()), table.getWaiters(request.key()));
                if (Iterables.any(queue, other -> other.memberId != owner.memberId)) {
                    owner.grantOutcome = Outcome.GRANTED_AFTER_REMOTE_WAIT;
                }
                if (table.getWaiters(request.key()).size() == 1) {
                    sendConditionalGrant(request.key());
                }
            }
        }
    }

    private List<Integer> takeAvailableKeys(RemoteOwner owner, TryAcquire request) {
        List<Integer> grantedIndexes = new ArrayList<>();
        for (int index = 0; index < request.keys().size() && grantedIndexes.size() < request.rowCount(); index++) {
            RowKey key = request.keys().get(index);
            Access access = request.mode().createAccess(key.bytes());
            if (!appliedState.getWindow().hasConflict(access, request.sinceSeqno())
                    && table.tryAcquireLock(owner, key, request.mode())) {
                grantedIndexes.add(index);
            }
        }
        return grantedIndexes;
    }

    private void sendGrant(RemoteOwner owner) {
        sendReply(owner, owner.grantOutcome, List.of(0));
        RowKey key = requireNonNull(owner.requestedKey);
        if (!owner.hasChosenSuccessor && table.isHeld(owner, key, RowLockMode.EXCLUSIVE)) {
            chooseSuccessor(owner, key);
        }
        sendConditionalGrant(key);
    }

    /**
     * Passes a lock within a node for a run, which finds that node's threads awake, and then to the first waiter of
     * another node, so that the backlog of a node that returns from a blip does not stop the others.
     */
    private void chooseSuccessor(RemoteOwner holder, RowKey key) {
        holder.hasChosenSuccessor = true;
        boolean continuesRun = holder.runLength < MAX_RUN_LENGTH;
        RemoteOwner successor =
                table.promoteWaiter(key, waiter -> (waiter.memberId == holder.memberId) == continuesRun);
        if (successor != null && continuesRun) {
            successor.runLength = holder.runLength + 1;
        }
    }

    /** Tells the first waiter for {@code key} whom it follows, if that is a single holder. */
    private void sendConditionalGrant(RowKey key) {
        List<RemoteOwner> holders = table.getHolders(key);
        if (holders.size() == 1 && !table.getWaiters(key).isEmpty()) {
            RemoteOwner successor = table.getWaiters(key).getFirst();
            LockMessage.Reply grant = createReply(successor, successor.grantOutcome, List.of(0));
            outbox.sendMessage(successor.memberId, new LockMessage.ConditionalGrant(holders.getFirst().id, grant));
        }
    }

    private void sendReply(RemoteOwner owner, Outcome outcome, List<Integer> grantedIndexes) {
        outbox.sendMessage(owner.memberId, createReply(owner, outcome, grantedIndexes));
    }

    private LockMessage.Reply createReply(RemoteOwner owner, Outcome outcome, List<Integer> grantedIndexes) {
        return new LockMessage.Reply(owner.id, owner.requestId, outcome, lastReleasedSeqno, grantedIndexes);
    }
}
