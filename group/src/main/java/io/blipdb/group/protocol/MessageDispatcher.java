package io.blipdb.group.protocol;

import io.blipdb.group.format.Frame;
import io.blipdb.group.format.LearnerMessage;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Role;
import io.blipdb.group.membership.LaterMemberGuard;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import java.nio.ByteBuffer;

/** Decodes and checks incoming frames, and routes each message to the component that handles it. */
final class MessageDispatcher {
    private final Components components;
    private final NodeContext context;
    private final HeartbeatSender heartbeats;
    private final LaterMemberGuard laterMemberGuard;

    MessageDispatcher(Components components, HeartbeatSender heartbeats) {
        this.components = components;
        this.context = components.context;
        this.heartbeats = heartbeats;
        this.laterMemberGuard = new LaterMemberGuard(context);
    }

    void onFrame(int senderId, ByteBuffer encoded) {
        Frame frame = context.decodeFrame(senderId, encoded);
        if (frame == null
                || senderId == context.config().localId()
                || !components.isIncarnationDurable()
                || !context.messenger().passesIsolation(frame.message())
                || !context.messenger().getReleaseFilter().admitMessage(senderId, frame.message())
                || !components.clusterIdGuard.admitFrame(senderId, frame)) {
            return;
        }
        if (context.replica().getRole() != Role.STARTING || frame.message() instanceof Message.Heartbeat) {
            Peer sender = context.peers().resolvePeer(senderId, frame.incarnation());
            if (!laterMemberGuard.admitMessage(sender, frame.message())) {
                return;
            }
            boolean confirmed = frame.confirmed()
                    && !(frame.message() instanceof Message.Heartbeat heartbeat
                            && heartbeat.status().role() == Role.STARTING);
            if (!confirmed) {
                sender.markUnconfirmed();
            }
            dispatchMessage(sender, frame.message(), confirmed);
        }
    }

    void dispatchLocalMessages() {
        for (Message message; (message = context.messenger().pollLocalMessage()) != null; ) {
            dispatchMessage(context.peers().getLocal(), message, true);
        }
    }

    private void dispatchMessage(Peer sender, Message message, boolean confirmed) {
        switch (message) {
            case Message.Acknowledgement acknowledgement -> sender.recordAcknowledgement(acknowledgement.position());
            case Message.BarrierRequest request -> components.barrier.onRequest(sender, request);
            case Message.BarrierReply reply -> components.barrier.onReply(sender, reply);
            case Message.Entries entries -> components.resolver.onEntries(sender, entries);
            case Message.Submission submission -> {
                components.resolver.onSubmission(submission);
                components.sequencer.onSubmission(sender, submission);
            }
            case Message.Direct direct ->
                components.listener.onDirectMessage(sender.getId(), direct.channel(), direct.payload());
            case Message.Heartbeat heartbeat -> onHeartbeat(sender, heartbeat, confirmed);
            case LearnerMessage learnerMessage -> components.upstream.onMemberMessage(sender, learnerMessage);
            case Message.SubmissionReply reply -> components.outbox.onSubmissionReply(reply);
            case Message.Fetch fetch -> components.fetchServer.onFetch(sender, fetch);
            case Message.PayloadRequest request -> components.fetchServer.onPayloadRequest(sender, request);
            case Message.PayloadReply reply -> components.resolver.onPayloadReply(reply);
            case Message.PreVote preVote -> components.election.onPreVote(sender, preVote);
            case Message.PreVoteGrant grant -> components.election.onPreVoteGrant(sender, grant);
            case Message.Reconfiguration request -> components.planner.onReconfiguration(request);
        }
    }

    private void onHeartbeat(Peer sender, Message.Heartbeat heartbeat, boolean confirmed) {
        if (!sender.isHeardWithin(2 * context.timeouts().heartbeatNanos())) {
            // After a reroute the sender is close to its timeout and needs an echo now.
            heartbeats.requestHeartbeat();
        }
        sender.recordHeartbeat(heartbeat, confirmed);
        context.peers().includeIfAhead(sender);
        components.rollbackGuard.onEcho(sender, heartbeat.echo());
        components.rollbackGuard.onReport(heartbeat.rollbackReport());
        components.rollbackGuard.onStatus(sender);
        components.election.onStatus(sender);
        components.commitTracker.onStatus(sender);
    }
}
