package io.blipdb.group.state;

import io.blipdb.group.Channel;
import io.blipdb.group.Member;
import io.blipdb.group.format.Frame;
import io.blipdb.group.format.FrameEncoder;
import io.blipdb.group.format.LearnerMessage;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Role;
import io.blipdb.group.transport.LearnerLinks;
import io.blipdb.group.transport.TrafficClass;
import io.blipdb.group.transport.Transport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Encodes and sends messages. Those for the local member wait in a queue that the core drains. */
public final class Messenger {
    private final Transport transport;
    private final Replica replica;
    private final Peers peers;
    private final LearnerPeers learners;
    private final ReleaseFilter releaseFilter;
    private final Deque<Message> localMessages = new ArrayDeque<>();
    private boolean isIsolated;

    Messenger(Transport transport, Replica replica, Peers peers, LearnerPeers learners) {
        this.learners = learners;
        this.transport = transport;
        this.replica = replica;
        this.peers = peers;
        this.releaseFilter = new ReleaseFilter(replica);
    }

    public ReleaseFilter getReleaseFilter() {
        return releaseFilter;
    }

    /** See {@link io.blipdb.group.Group#setIsolated}. */
    public void setIsolated(boolean isIsolated) {
        this.isIsolated = isIsolated;
    }

    public boolean isIsolated() {
        return isIsolated;
    }

    /** Returns whether {@code message} may be sent to another member, or received from one. */
    public boolean passesIsolation(Message message) {
        return !isIsolated || (message instanceof Message.Direct direct && direct.channel() == Channel.RESOURCES);
    }

    public void sendMessage(int memberId, Message message) {
        if (Member.isLearnerId(memberId)) {
            sendToLearner(new LearnerMessage.Relayed(peers.getLocal().getId(), memberId, message), true);
        } else if (peers.getPeer(memberId).isLocal()) {
            localMessages.add(message);
        } else if (releaseFilter.isAdmitted(memberId) && passesIsolation(message)) {
            transport.send(memberId, classifyMessage(message), encodeMessage(message));
        }
    }

    /** Sends {@code relayed} through the upstream of its destination if it {@code mayTakeMemberHop}, or else directly. */
    public void sendToLearner(LearnerMessage.Relayed relayed, boolean mayTakeMemberHop) {
        LearnerPeer learner = learners.findPeer(relayed.destinationId());
        if (learner == null) {
            return;
        }
        int upstreamId = learner.getUpstreamId();
        LearnerLinks.Downlink link = learner.getLink();
        if (mayTakeMemberHop
                && upstreamId != LearnerMessage.NO_NODE
                && upstreamId != peers.getLocal().getId()) {
            sendMessage(upstreamId, relayed);
        } else if (link != null) {
            link.sendFrame(encodeMessage(relayed));
        }
    }

    public void sendToRemotes(Message message, Predicate<Peer> filter) {
        long memberMask = 0;
        for (Peer peer : peers.getRemotes()) {
            memberMask |= filter.test(peer) ? 1L << peer.getId() : 0;
        }
        if (passesIsolation(message)) {
            transport.multicast(
                    releaseFilter.filterMembers(memberMask), classifyMessage(message), encodeMessage(message));
        }
    }

    public byte[] encodeMessage(Message message) {
        // A starting member does not know the releases of its peers yet. They take its role for "unconfirmed".
        boolean confirmed =
                replica.isConfirmed() || (replica.getRole() == Role.STARTING && message instanceof Message.Heartbeat);
        return FrameEncoder.encode(
                new Frame(replica.getClusterId(), replica.getDurability().getIncarnation(), confirmed, message));
    }

    public void sendBulkFrame(long memberMask, byte[] frame) {
        if (!isIsolated) {
            transport.multicast(releaseFilter.filterMembers(memberMask), TrafficClass.BULK, frame);
        }
    }

    public boolean isWritable(int memberId) {
        return peers.getPeer(memberId).isLocal() || transport.isWritable(memberId);
    }

    public boolean isReachable(int memberId) {
        return Member.isLearnerId(memberId) || transport.isReachable(memberId);
    }

    public long getStallToleranceNanos(int memberId) {
        return transport.getStallToleranceNanos(memberId);
    }

    public boolean isDirect(int memberId) {
        return transport.isDirect(memberId);
    }

    public boolean isCentral() {
        return transport.isCentral();
    }

    public int countDirectLinks() {
        return transport.countDirectLinks(peers.getLocal().getId());
    }

    public @Nullable Message pollLocalMessage() {
        return localMessages.poll();
    }

    private static TrafficClass classifyMessage(Message message) {
        if (message instanceof LearnerMessage.Relayed relayed) {
            return classifyMessage(relayed.message());
        }
        boolean bulk = message instanceof Message.Submission
                || message instanceof Message.PayloadReply
                || message instanceof Message.Entries
                || (message instanceof Message.Direct direct
                        && (direct.channel() == Channel.FULL_COPY
                                || direct.channel() == Channel.FULL_COPY_CHUNKS
                                || direct.channel() == Channel.ARCHIVE));
        return bulk ? TrafficClass.BULK : TrafficClass.CONTROL;
    }
}
