package io.blipdb.group.learner;

import static java.util.Objects.requireNonNull;

import io.blipdb.group.BarrierCallback;
import io.blipdb.group.GroupListener;
import io.blipdb.group.Learner;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.Frame;
import io.blipdb.group.format.LearnerMessage.Digest;
import io.blipdb.group.format.LearnerMessage.LearnerProgress;
import io.blipdb.group.format.LearnerMessage.MemberState;
import io.blipdb.group.format.LearnerMessage.Refusal;
import io.blipdb.group.format.LearnerMessage.Relayed;
import io.blipdb.group.format.LearnerMessage.Report;
import io.blipdb.group.format.LearnerMessage.SourceStatus;
import io.blipdb.group.format.LearnerMessage.Subscription;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Role;
import io.blipdb.group.order.Deliverer;
import io.blipdb.group.order.LogSources;
import io.blipdb.group.order.Outbox;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.ProtocolClock;
import io.blipdb.group.state.Timeouts;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A learner's side of the protocol: it reports to its sources, and acts on their answers. */
public final class LearnerClient implements LearnerServer.Host {
    private final NodeContext context;
    private final Learner local;
    private final GroupListener listener;
    private final UpstreamTransport transport;
    private final Outbox outbox;
    private final Deliverer deliverer;
    private final Sources sources;
    private final UpstreamSelector selector;
    private final LogSubscriber subscriber;
    private final DelegatedBarrier barrier;
    private final LearnerSession session;
    private final long processId;
    private long sequenceNumber;
    private long digestCount;
    private List<LearnerProgress> learnerProgress = List.of();

    public LearnerClient(
            NodeContext context,
            GroupListener listener,
            UpstreamTransport transport,
            Outbox outbox,
            Deliverer deliverer) {
        this.context = context;
        this.local = requireNonNull(context.config().learner());
        this.listener = listener;
        this.transport = transport;
        this.outbox = outbox;
        this.deliverer = deliverer;
        sources = new Sources(context, transport.getLinks());
        selector = new UpstreamSelector(context, sources);
        subscriber = new LogSubscriber(context, sources);
        barrier = new DelegatedBarrier(context, this::sendToUpstream);
        session = new LearnerSession(context, sources, deliverer, outbox, barrier);
        processId = context.generateId();
    }

    public LogSources getLogSources() {
        return subscriber;
    }

    public boolean isPrimary() {
        return session.isPrimary();
    }

    public long findCommittedSeqno() {
        return sources.findCommittedSeqno();
    }

    /** Returns the progress of all learners according to the upstream, or of the local one alone if there is none. */
    public List<LearnerProgress> getLearnerProgress() {
        return selector.getUpstream() == null
                ? List.of(new LearnerProgress(
                        local.getId(),
                        true,
                        context.replica().getDurability().getHighestDurable().seqno(),
                        deliverer.getAppliedSeqno(),
                        session.getSilenceNanos()))
                : learnerProgress;
    }

    @Override
    public Membership getMembership() {
        return sources.getMembership();
    }

    @Override
    public SourceStatus describeSource() {
        return new SourceStatus(
                false,
                session.isCaughtUp() && !session.isLeaving(),
                false,
                0,
                context.replica().getLog().getFirstSeqno(),
                context.replica().getCommitted(),
                deliverer.getAppliedSeqno());
    }

    /** Returns why this node does not serve or follow, or an empty string if it does. */
    public String describeObstacle() {
        if (session.isLeaving()) {
            return "shutting down";
        }
        if (!session.hasQuorum()) {
            return sources.getAll().stream()
                    .filter(source -> source.refusal != null)
                    .map(source -> "refused by %s: %s"
                            .formatted(
                                    source.node.name(),
                                    requireNonNull(source.refusal).reason()))
                    .findFirst()
                    .orElse("waiting for a member of the primary component, because none of %s %s"
                            .formatted(
                                    sources.getAll().stream()
                                            .filter(Source::isMember)
                                            .map(source -> source.node.name())
                                            .toList(),
                                    selector.getUpstream() == null ? "is reachable" : "has a quorum"));
        }
        if (deliverer.isSuspended()) {
            return "waiting for a full copy, because no reachable log holds the entries after seqno "
                    + deliverer.getAppliedSeqno();
        }
        if (local.hasRole(LearnerRole.STANDBY)) {
            return session.isCaughtUp() ? "" : "catching up";
        }
        return isPrimary() ? "" : "joining the view and catching up";
    }

    public void requestBarrier(BarrierCallback callback) {
        barrier.addRequest(callback);
    }

    public CompletableFuture<Void> startLeaving() {
        return session.startLeaving();
    }

    public void sendDirect(int nodeId, Message.Direct message) {
        if (nodeId == local.getId()) {
            listener.onDirectMessage(nodeId, message.channel(), message.payload());
        } else {
            sendToUpstream(new Relayed(local.getId(), nodeId, message));
        }
    }

    public void onFrame(int sourceId, ByteBuffer encoded) {
        Source source = sources.findSource(sourceId);
        Frame frame = context.decodeFrame(sourceId, encoded);
        if (source == null || frame == null) {
            return;
        }
        long clusterId = context.replica().getClusterId();
        if (frame.message() instanceof Refusal refusal) {
            source.refusal = refusal;
        } else if (frame.message() instanceof Digest digest
                && (frame.clusterId() == clusterId || clusterId == Membership.NO_CLUSTER)) {
            onDigest(source, frame.clusterId(), digest);
        } else if (frame.clusterId() == clusterId) {
            onMessage(frame.message());
        }
    }

    /** Call it at each heartbeat, after any step that may suspend delivery. */
    public void onTick() {
        sources.refreshSources(subscriber.needsLearnerSources() || deliverer.isSuspended());
        session.onTick();
    }

    /** Call it at each tick of the event loop. */
    public void selectSources() {
        if (selector.selectUpstream()) {
            transport.setUpstreamId(selector.getUpstreamId());
            barrier.onUpstreamChanged();
            sources.getAll().forEach(source -> source.reportNanos = ProtocolClock.NEVER);
            outbox.onPathChanged(Epochs.getOwnerId(context.replica().getPromisedEpoch()));
        }
        subscriber.selectSource(selector.getUpstream());
    }

    public void flushOutput() {
        sendReports();
        barrier.flushOutput();
    }

    private void onDigest(Source source, long clusterId, Digest digest) {
        if (context.replica().getClusterId() == Membership.NO_CLUSTER) {
            if (!digest.source().isPrimary()) {
                return;
            }
            context.replica().assignClusterId(clusterId);
        }
        if (!source.recordDigest(digest)) {
            return;
        }
        sources.recordMembership(digest);
        subscriber.onDigest(source, digest);
        if (source.equals(selector.getUpstream()) && !digest.members().isEmpty()) {
            learnerProgress = digest.learners();
            digestCount++;
            digest.members().forEach(this::recordMemberState);
        }
    }

    /** The outbox finds the sequencer, and paces itself, by the members' heartbeats. */
    private void recordMemberState(MemberState state) {
        var heartbeat = new Message.Heartbeat(
                processId,
                digestCount,
                0,
                state.status(),
                new Message.Echo(0, 0, false, 0, LogPosition.ZERO),
                new Message.RollbackReport(state.generation(), LogPosition.ZERO, 0));
        context.peers()
                .resolvePeer(state.memberId(), state.incarnation())
                .recordHeartbeat(heartbeat, state.isConfirmed());
        // A candidate's epoch may be above that of every later sequencer.
        if (state.status().role() == Role.SEQUENCER) {
            context.replica().promiseEpoch(state.status().promisedEpoch());
        }
    }

    private void onMessage(Message message) {
        if (message instanceof Message.Entries entries) {
            subscriber.onEntries(entries);
        } else if (message instanceof Message.BarrierReply reply) {
            barrier.onReply(reply);
        } else if (message instanceof Relayed relayed && relayed.message() instanceof Message.Direct direct) {
            listener.onDirectMessage(relayed.originId(), direct.channel(), direct.payload());
        } else if (message instanceof Relayed relayed && relayed.message() instanceof Message.SubmissionReply reply) {
            outbox.onSubmissionReply(reply);
        }
    }

    /** The members that are neither upstream nor source only need to know that this node is alive. */
    private void sendReports() {
        Timeouts timeouts = context.timeouts();
        boolean isSourceDue = subscriber.isReportDue();
        boolean isSuspecting = selector.isSuspecting();
        Subscription subscription = null;
        for (Source source : sources.getAll()) {
            boolean isSource = source.node.id() == subscriber.getSourceId();
            boolean isFrequent =
                    source.refusal == null && (isSource || source.equals(selector.getUpstream()) || isSuspecting);
            if ((isSource && isSourceDue)
                    || context.clock()
                            .hasElapsed(
                                    source.reportNanos,
                                    isFrequent ? timeouts.heartbeatNanos() : timeouts.handoverNanos())) {
                if (subscription == null) {
                    subscription = subscriber.takeSubscription();
                    sequenceNumber++;
                }
                source.reportNanos = context.clock().getNowNanos();
                transport
                        .getLinks()
                        .sendToSource(
                                source.node.id(),
                                context.messenger().encodeMessage(createReport(source, subscription)));
            }
        }
    }

    private Report createReport(Source receiver, Subscription subscription) {
        return new Report(
                local,
                processId,
                sequenceNumber,
                context.clock().createTimestamp(),
                receiver.timestamp,
                session.getSessionId(),
                selector.getUpstreamId(),
                subscription,
                context.replica().getDurability().getHighestDurable().seqno(),
                deliverer.getAppliedSeqno(),
                sources.getMembershipSeqno(),
                context.timeouts().evictionNanos());
    }

    private void sendToUpstream(Message message) {
        transport.sendFrame(context.messenger().encodeMessage(message));
    }
}
