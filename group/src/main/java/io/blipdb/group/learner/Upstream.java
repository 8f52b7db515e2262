package io.blipdb.group.learner;

import static java.util.Objects.requireNonNull;

import io.blipdb.group.BarrierCallback;
import io.blipdb.group.GroupListener;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.LearnerMessage;
import io.blipdb.group.format.LearnerMessage.Gossip;
import io.blipdb.group.format.LearnerMessage.Relayed;
import io.blipdb.group.format.LearnerMessage.SourceStatus;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.format.Role;
import io.blipdb.group.format.Status;
import io.blipdb.group.membership.PrimaryTracker;
import io.blipdb.group.order.Fitness;
import io.blipdb.group.order.ReadBarrier;
import io.blipdb.group.state.LearnerPeer;
import io.blipdb.group.state.Messenger;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.ProtocolClock;
import io.blipdb.group.state.Replica;
import io.blipdb.group.transport.LearnerLinks.Downlink;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A member's service to learners. For those that have chosen it, it runs barriers, forwards submissions and messages,
 * and tells the other members what they report. It keeps nothing that a learner would miss at another member.
 */
public final class Upstream implements LearnerServer.Host {
    private final NodeContext context;
    private final GroupListener listener;
    private final ReadBarrier barrier;
    private final PrimaryTracker primaryTracker;
    private final LearnerServer server;
    private final LearnerGossip gossip;
    private final Map<Integer, Demand> demandsByLearnerId = new TreeMap<>();
    private boolean isTickDue;

    public Upstream(
            NodeContext context,
            GroupListener listener,
            ReadBarrier barrier,
            PrimaryTracker primaryTracker,
            LearnerGossip gossip) {
        this.context = context;
        this.listener = listener;
        this.barrier = barrier;
        this.primaryTracker = primaryTracker;
        this.gossip = gossip;
        this.server = new LearnerServer(context, this);
    }

    public void onLearnerFrame(Downlink link, ByteBuffer frame) {
        server.onFrame(link, frame);
    }

    public void onMemberMessage(Peer sender, LearnerMessage message) {
        if (message instanceof Gossip received) {
            gossip.onGossip(sender, received);
        } else if (message instanceof Relayed relayed) {
            relayMessage(relayed, false);
        }
    }

    @Override
    public void onLearnerMessage(LearnerPeer sender, Message message) {
        int learnerId = sender.getIdentity().id();
        boolean isReplica = sender.getIdentity().role() == LearnerRole.REPLICA;
        if (message instanceof Message.BarrierRequest(long roundId) && isReplica) {
            getDemand(learnerId).startBarrier(sender, roundId);
        } else if (message instanceof Message.Submission submission
                && isReplica
                && submission.fragments().stream().allMatch(fragment -> Payloads.getOriginId(fragment) == learnerId)) {
            getDemand(learnerId).submissionNanos = context.clock().getNowNanos();
            forwardSubmission(submission);
        } else if (message instanceof Relayed relayed && relayed.originId() == learnerId) {
            relayMessage(relayed, true);
        }
    }

    /** Call it at each tick of the event loop. */
    public void requestFeeds() {
        isTickDue = true;
    }

    /** Call it at each heartbeat. */
    public void onTick() {
        server.onTick();
        gossip.onTick();
    }

    /** A learner that waits for nothing gets its entries once for each tick, which saves most of its system calls. */
    public void flushOutput() {
        if (context.learners().getAll().isEmpty()) {
            return;
        }
        server.sendEntries(learnerId -> isTickDue || getDemand(learnerId).isWaiting());
        demandsByLearnerId.values().forEach(Demand::sendBarrierReply);
        isTickDue = false;
    }

    @Override
    public Membership getMembership() {
        return context.replica().getMembership();
    }

    @Override
    public SourceStatus describeSource() {
        Replica replica = context.replica();
        long nowNanos = context.clock().getNowNanos();
        Status status = context.peers().getLocal().getStatus();
        Peer sequencer = context.findSequencer();
        return new SourceStatus(
                primaryTracker.isPrimary(),
                Fitness.isReliableSender(status.fitness())
                        && !Fitness.isLeaving(status.fitness())
                        && status.acceptingStream()
                        && sequencer != null
                        && sequencer.isHeard(),
                replica.getRole() == Role.SEQUENCER,
                nowNanos
                        - Math.max(
                                ProtocolClock.NEVER,
                                context.peers()
                                        .findQuorumValue(peer -> peer.isLocal()
                                                ? nowNanos
                                                : peer.isInContact() ? peer.getEchoNanos() : peer.getContactNanos())),
                replica.getLog().getFirstSeqno(),
                replica.getCommitted(),
                status.appliedSeqno());
    }

    /** Sends the data to all members, as for a local broadcast, so that the sequencer need not relay it. */
    private void forwardSubmission(Message.Submission received) {
        Messenger messenger = context.messenger();
        Peer local = context.peers().getLocal();
        int sequencerId = Epochs.getOwnerId(received.epoch());
        boolean multicast = sequencerId != local.getId()
                && !Payloads.isReference(received.fragments().getFirst())
                && Fitness.isReliableSender(local.getStatus().fitness())
                && messenger.countDirectLinks() > 0;
        var submission = new Message.Submission(
                received.epoch(), received.attempt(), received.baseCounter(), multicast, received.fragments());
        if (multicast) {
            messenger.sendToRemotes(
                    submission,
                    peer -> peer.getId() == sequencerId
                            || (peer.isHeard() && peer.getStatus().acceptingStream()));
        }
        messenger.sendMessage(multicast ? local.getId() : sequencerId, submission);
    }

    private void relayMessage(Relayed relayed, boolean mayTakeMemberHop) {
        if (Member.isLearnerId(relayed.destinationId())) {
            context.messenger().sendToLearner(relayed, mayTakeMemberHop);
        } else if (relayed.destinationId() != context.config().localId()) {
            if (mayTakeMemberHop) {
                context.messenger().sendMessage(relayed.destinationId(), relayed);
            }
        } else if (relayed.message() instanceof Message.Direct direct) {
            listener.onDirectMessage(relayed.originId(), direct.channel(), direct.payload());
        }
    }

    private Demand getDemand(int learnerId) {
        return demandsByLearnerId.computeIfAbsent(learnerId, _ -> new Demand());
    }

    /** What one replica waits for. */
    private final class Demand {
        private long submissionNanos = ProtocolClock.NEVER;
        private long pendingRoundId;
        private @Nullable Runnable replySender;

        /** The grant of a lock may follow its request much later, in another origin's entry. */
        boolean isWaiting() {
            return replySender != null
                    || !context.clock()
                            .hasElapsed(submissionNanos, context.timeouts().contactNanos());
        }

        void startBarrier(LearnerPeer learner, long roundId) {
            // A replica repeats its latest round while that waits for a quorum.
            if (roundId == pendingRoundId || !primaryTracker.isPrimary()) {
                return;
            }
            pendingRoundId = roundId;
            barrier.addRequest(new BarrierCallback() {
                @Override
                public void onBarrier(long seqno) {
                    onNonPrimary();
                    var reply = new Message.BarrierReply(roundId, new LogPosition(0, seqno));
                    replySender = () -> requireNonNull(learner.getLink())
                            .sendFrame(context.messenger().encodeMessage(reply));
                }

                @Override
                public void onNonPrimary() {
                    pendingRoundId = pendingRoundId == roundId ? 0 : pendingRoundId;
                }
            });
        }

        void sendBarrierReply() {
            if (replySender != null) {
                replySender.run();
                replySender = null;
            }
        }
    }
}
