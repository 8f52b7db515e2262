package io.blipdb.group.state;

import io.blipdb.group.format.Frame;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Metadata;
import io.blipdb.group.format.Status;

/** What this member knows about one incarnation of a member, which may be the local one. */
public final class Peer {
    private static final Message.BarrierReply NO_BARRIER_REPLY = new Message.BarrierReply(0, LogPosition.ZERO);

    private final int id;
    private final long incarnation;
    private final boolean local;
    private final ProtocolClock clock;
    private final Timeouts timeouts;
    private Status status = Status.UNKNOWN;
    private long processId;
    private long sequenceNumber;
    private long timestamp;
    private long highestPromisedEpoch;
    private LogPosition acknowledged = LogPosition.ZERO;
    private long heardNanos = ProtocolClock.NEVER;
    private long contactNanos = ProtocolClock.NEVER;
    private long echoNanos = ProtocolClock.NEVER;
    private boolean confirmed;
    private boolean localVoteEchoed;
    private long generation = Metadata.FIRST_GENERATION;
    private long grantedNonce;
    private Message.BarrierReply barrierReply = NO_BARRIER_REPLY;

    Peer(int id, long incarnation, boolean local, ProtocolClock clock, Timeouts timeouts) {
        this.id = id;
        this.incarnation = incarnation;
        this.local = local;
        this.clock = clock;
        this.timeouts = timeouts;
    }

    public int getId() {
        return id;
    }

    public long getIncarnation() {
        return incarnation;
    }

    public boolean isLocal() {
        return local;
    }

    public Status getStatus() {
        return status;
    }

    public LogPosition getAcknowledged() {
        return acknowledged;
    }

    /** Returns whether a heartbeat arrived within the handover timeout. */
    public boolean isHeard() {
        return isHeardWithin(timeouts.handoverNanos());
    }

    public boolean isHeardWithin(long durationNanos) {
        return local || !clock.hasElapsed(heardNanos, durationNanos);
    }

    /** Returns whether the peer recently answered a recent heartbeat, which a delayed frame cannot fake. */
    public boolean isInContact() {
        return !clock.hasElapsed(getContactNanos(), timeouts.contactNanos());
    }

    /** Returns whether the peer has recently reported that its log gives the local member a vote. */
    public boolean hasEchoedLocalVote() {
        return localVoteEchoed && isInContact();
    }

    /** Returns when the newest heartbeat that the peer has echoed was sent. */
    public long getContactNanos() {
        return local ? clock.getNowNanos() : contactNanos;
    }

    /** Returns when the newest echo arrived. Unlike the contact time, it does not depend on the round-trip time. */
    public long getEchoNanos() {
        return echoNanos;
    }

    /** Returns whether every promise, acknowledgement and reply recorded here came from a confirmed process. */
    boolean hasReportedConfirmation() {
        return confirmed;
    }

    long getReportedGeneration() {
        return generation;
    }

    /** Call it before recording anything from a frame that is not {@link Frame#confirmed}. */
    public void markUnconfirmed() {
        confirmed = false;
    }

    /** Records {@code heartbeat} unless a later one has overtaken it. */
    public void recordHeartbeat(Message.Heartbeat heartbeat, boolean senderConfirmed) {
        if (heartbeat.processId() == processId && heartbeat.sequenceNumber() <= sequenceNumber) {
            return;
        }
        processId = heartbeat.processId();
        sequenceNumber = heartbeat.sequenceNumber();
        timestamp = heartbeat.timestamp();
        generation = heartbeat.rollbackReport().generation();
        localVoteEchoed = heartbeat.echo().voting();
        heardNanos = clock.getNowNanos();
        long sentNanos = clock.resolveTimestamp(heartbeat.echo().timestamp());
        if (sentNanos > contactNanos) {
            contactNanos = sentNanos;
            echoNanos = heardNanos;
        }
        if (senderConfirmed && !confirmed) {
            // What the peer said before its confirmation must not gain weight afterwards.
            confirmed = true;
            acknowledged = LogPosition.ZERO;
            grantedNonce = 0;
            barrierReply = NO_BARRIER_REPLY;
        }
        recordStatus(heartbeat.status());
    }

    public void recordStatus(Status newStatus) {
        status = newStatus;
        highestPromisedEpoch = Math.max(highestPromisedEpoch, newStatus.durablePromisedEpoch());
        recordAcknowledgement(newStatus.acknowledged());
    }

    public void recordAcknowledgement(LogPosition position) {
        acknowledged = LogPosition.max(acknowledged, position);
    }

    public Message.Echo createEcho(Membership membership) {
        return new Message.Echo(
                timestamp, incarnation, membership.isVoter(id, incarnation), highestPromisedEpoch, acknowledged);
    }

    public void recordPreVoteGrant(long nonce) {
        grantedNonce = nonce;
    }

    public boolean hasGrantedPreVote(long nonce) {
        return grantedNonce == nonce;
    }

    public void recordBarrierReply(Message.BarrierReply reply) {
        if (reply.roundId() > barrierReply.roundId()) {
            barrierReply = reply;
        }
    }

    public Message.BarrierReply getBarrierReply() {
        return barrierReply;
    }
}
