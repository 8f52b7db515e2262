package io.blipdb.group.protocol;

import io.blipdb.group.VersionRange;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Status;
import io.blipdb.group.membership.PrimaryTracker;
import io.blipdb.group.order.LocalFitness;
import io.blipdb.group.state.IntervalTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Replica;

/** Sends the local status periodically, and at once when a field changes that a peer is waiting for. */
final class HeartbeatSender {
    private final Components components;
    private final NodeContext context;
    private final Replica replica;
    private final IntervalTimer timer;
    private final LocalFitness fitness;
    private final long processId;
    private long sequenceNumber;

    HeartbeatSender(Components components) {
        this.components = components;
        this.context = components.context;
        this.replica = context.replica();
        this.timer = new IntervalTimer(context.clock(), context.timeouts().heartbeatNanos());
        this.fitness = new LocalFitness(context);
        this.processId = context.generateId();
    }

    void requestHeartbeat() {
        timer.expire();
    }

    void flushOutput() {
        if (!timer.tryAcquire() && !hasUrgentChange(context.peers().getLocal().getStatus())) {
            return;
        }
        Status status = createStatus();
        context.peers().getLocal().recordStatus(status);
        sequenceNumber++;
        long timestamp = context.clock().createTimestamp();
        for (Peer peer : context.peers().getRemotes()) {
            Message.Echo echo = peer.createEcho(replica.getMembership());
            context.messenger()
                    .sendMessage(
                            peer.getId(),
                            new Message.Heartbeat(
                                    processId, sequenceNumber, timestamp, status, echo, createRollbackReport(peer)));
        }
    }

    private Message.RollbackReport createRollbackReport(Peer receiver) {
        Membership membership = replica.getMembership();
        if (membership.clusterId() == Membership.NO_CLUSTER || membership.clusterVersion() < VersionRange.VERSION_4) {
            return Message.RollbackReport.NONE;
        }
        return new Message.RollbackReport(
                replica.getGeneration(),
                membership.evidence().findContradiction(receiver.getStatus().committed()),
                receiver.hasEchoedLocalVote() ? 0 : membership.getVoterMask());
    }

    private boolean hasUrgentChange(Status sent) {
        return sent.role() != replica.getRole()
                || sent.acceptingStream() != components.catchUp.isAcceptingStream()
                || sent.suspecting() != components.election.isSuspecting()
                || sent.promisedEpoch() != replica.getPromisedEpoch()
                || sent.durablePromisedEpoch() != replica.getDurability().getPromisedEpoch();
    }

    private Status createStatus() {
        PrimaryTracker primaryTracker = components.primaryTracker;
        return new Status(
                replica.getRole(),
                fitness.computeFitness(
                        primaryTracker.isPrimary(), components.catchUp.isCaughtUp(), components.departure.isLeaving()),
                components.election.isSuspecting(),
                components.catchUp.isAcceptingStream(),
                replica.getPromisedEpoch(),
                replica.getDurability().getPromisedEpoch(),
                replica.getLog().getFirstSeqno(),
                replica.getLast(),
                replica.getDurability().getAcknowledged(),
                replica.getCommitted(),
                components.deliverer.getAppliedSeqno(),
                primaryTracker.getSessionId(),
                components.failureDetector.getUnreachableMask(),
                components.context.config().versions());
    }
}
