package io.blipdb.replication.lock;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * This node's side of the cluster-wide locks. If the server is silent, transactions proceed without them. The monitor
 * of the {@link LockManager} guards it.
 */
final class LockClient {
    private static final long RENEWAL_INTERVAL_NANOS = LockServer.LEASE_NANOS / 4;
    private static final long RESEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long SERVER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int NO_SERVER = -1;

    private final Map<Long, ClusterLease> leases = new LinkedHashMap<>();
    private final LockOutbox outbox;
    private int serverId = NO_SERVER;
    private long lastRequestId;
    private boolean serverSilent;
    private long lastContactNanos;
    private long lastRenewalNanos;
    private long lastResendNanos;
    private long lastTickNanos;

    LockClient(LockOutbox outbox) {
        this.outbox = outbox;
    }

    boolean isAvailable() {
        return serverId != NO_SERVER && !serverSilent && outbox.hasPeers();
    }

    @Nullable
    ClusterLease findLease(long ownerId) {
        return leases.isEmpty() ? null : leases.get(ownerId);
    }

    /** Sends the request that {@code requestFactory} creates from a new request id. */
    void sendRequest(LockOwner owner, LongFunction<LockMessage.Request> requestFactory, long nowNanos) {
        if (leases.isEmpty()) {
            lastContactNanos = nowNanos;
            lastRenewalNanos = nowNanos;
            lastResendNanos = nowNanos;
        }
        LockMessage.Request request = requestFactory.apply(++lastRequestId);
        leases.computeIfAbsent(owner.getId(), _ -> new ClusterLease(owner)).setPendingRequest(request);
        outbox.sendMessage(serverId, request);
    }

    /** Releases the cluster-wide locks of {@code owner} and abandons its request. */
    void releaseLease(LockOwner owner, long commitSeqno) {
        if (!leases.isEmpty() && leases.remove(owner.getId()) != null) {
            outbox.sendMessage(serverId, new LockMessage.Release(owner.getId(), commitSeqno));
        }
    }

    /** Releases the locks of {@code ownerId}, a transaction of any node whose writeset was decided at {@code seqno}. */
    void releasePredecessor(long ownerId, long seqno) {
        outbox.sendMessage(serverId, new LockMessage.Release(ownerId, seqno));
    }

    /** Returns the lease whose pending request {@code reply} answers, or null if the reply is outdated. */
    @Nullable
    ClusterLease findAwaitingLease(LockMessage.Reply reply) {
        ClusterLease lease = findLease(reply.ownerId());
        LockMessage.Request request = lease == null ? null : lease.getPendingRequest();
        return request != null && request.requestId() == reply.requestId() ? lease : null;
    }

    /** Returns whether {@code senderId} is the current server, and if so notes that it is alive. */
    boolean recordContact(int senderId, long nowNanos) {
        if (senderId == serverId) {
            lastContactNanos = nowNanos;
        }
        return senderId == serverId;
    }

    void changeServer(int newServerId, long nowNanos) {
        serverId = newServerId;
        serverSilent = false;
        lastContactNanos = nowNanos;
        resendRequests(nowNanos);
    }

    /** Renews leases and repeats requests. Returns the owners that must stop waiting for a silent server. */
    List<LockOwner> onTick(long nowNanos) {
        if (nowNanos - lastTickNanos > LockServer.LEASE_NANOS) {
            // This node was paused, which says nothing about the server.
            lastContactNanos = nowNanos;
        }
        lastTickNanos = nowNanos;
        if (nowNanos - lastContactNanos > SERVER_TIMEOUT_NANOS) {
            return abandonLeases(nowNanos);
        }
        for (ClusterLease lease : List.copyOf(leases.values())) {
            if (lease.isHeldTooLong(nowNanos)) {
                releaseLease(lease.getOwner(), 0);
            }
        }
        if (!leases.isEmpty() && nowNanos - lastRenewalNanos >= RENEWAL_INTERVAL_NANOS) {
            lastRenewalNanos = nowNanos;
            outbox.sendMessage(serverId, new LockMessage.RenewLeases(List.copyOf(leases.keySet())));
        }
        if (nowNanos - lastResendNanos >= RESEND_INTERVAL_NANOS) {
            resendRequests(nowNanos);
        }
        return List.of();
    }

    /** Bypasses the server for one timeout; the next call finds no leases and ends that period. */
    private List<LockOwner> abandonLeases(long nowNanos) {
        serverSilent = !leases.isEmpty();
        lastContactNanos = nowNanos;
        List<LockOwner> waitingOwners = leases.values().stream()
                .filter(lease -> lease.getPendingRequest() != null)
                .map(ClusterLease::getOwner)
                .toList();
        leases.clear();
        return waitingOwners;
    }

    private void resendRequests(long nowNanos) {
        lastResendNanos = nowNanos;
        for (ClusterLease lease : leases.values()) {
            LockMessage.Request request = lease.getPendingRequest();
            if (request != null) {
                outbox.sendMessage(serverId, request);
            }
        }
    }
}
