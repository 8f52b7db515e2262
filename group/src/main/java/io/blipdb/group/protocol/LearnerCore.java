package io.blipdb.group.protocol;

import io.blipdb.group.BarrierCallback;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.GroupListener;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.format.LearnerMessage.LearnerProgress;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Message;
import io.blipdb.group.learner.LearnerClient;
import io.blipdb.group.learner.LearnerServer;
import io.blipdb.group.learner.UpstreamTransport;
import io.blipdb.group.order.Deliverer;
import io.blipdb.group.order.FullCopyCoordinator;
import io.blipdb.group.order.LogRetention;
import io.blipdb.group.order.Outbox;
import io.blipdb.group.state.IntervalTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.transport.LearnerLinks;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Drives the components of a replica or standby in a fixed order. */
final class LearnerCore implements GroupCore, StatusPublisher.Source {
    private final NodeContext context;
    private final CommonParts parts;
    private final LearnerClient client;
    private final LearnerServer server;
    private final StatusPublisher statusPublisher;
    private final IntervalTimer housekeepingTimer;

    LearnerCore(
            NodeContext context,
            UpstreamTransport transport,
            GroupListener listener,
            DeliveryPosition storePosition,
            Consumer<GroupStatus> statusConsumer) {
        this.context = context;
        var outbox = new Outbox(context, listener);
        var deliverer = new Deliverer(context, listener, outbox, storePosition);
        client = new LearnerClient(context, listener, transport, outbox, deliverer);
        server = new LearnerServer(context, client);
        parts = new CommonParts(
                context,
                outbox,
                deliverer,
                new LogRetention(context, storePosition),
                new FullCopyCoordinator(context, listener, deliverer, client.getLogSources()));
        statusPublisher = new StatusPublisher(parts, this, listener, statusConsumer);
        housekeepingTimer =
                new IntervalTimer(context.clock(), context.timeouts().heartbeatNanos());
    }

    @Override
    public CommonParts getCommonParts() {
        return parts;
    }

    @Override
    public void requestBarrier(BarrierCallback callback) {
        if (client.isPrimary()) {
            client.requestBarrier(callback);
        } else {
            callback.onNonPrimary();
        }
    }

    @Override
    public void sendDirect(int nodeId, Message.Direct message) {
        client.sendDirect(nodeId, message);
    }

    @Override
    public CompletableFuture<Void> startLeaving() {
        return client.startLeaving();
    }

    /** No member dials a learner. */
    @Override
    public void onFrame(int senderId, ByteBuffer frame) {}

    @Override
    public void onPathChanged(int memberId) {}

    @Override
    public void onSourceFrame(int nodeId, ByteBuffer frame) {
        client.onFrame(nodeId, frame);
    }

    @Override
    public void onLearnerFrame(LearnerLinks.Downlink link, ByteBuffer frame) {
        server.onFrame(link, frame);
    }

    @Override
    public void onTick(long nowNanos) {
        context.advanceClock(nowNanos);
        client.selectSources();
        if (housekeepingTimer.tryAcquire()) {
            parts.outbox().onTick();
            // The session must close in the same step that suspends delivery, because a full copy skips local messages.
            parts.fullCopies().onTick();
            client.onTick();
            statusPublisher.publishChanges();
            server.onTick();
            parts.retention().releaseAppliedEntries(parts.deliverer().getAppliedSeqno());
        }
    }

    @Override
    public void flushOutput() {
        context.peers().refreshMembers();
        parts.deliverer().deliverCommitted();
        client.flushOutput();
        parts.outbox().flushOutput();
        server.sendEntries(_ -> true);
        statusPublisher.publishChanges();
        context.replica().syncMutations();
    }

    @Override
    public boolean isPrimary() {
        return client.isPrimary();
    }

    @Override
    public String describeObstacle() {
        return client.describeObstacle();
    }

    @Override
    public Membership getMembership() {
        return client.getMembership();
    }

    @Override
    public long findCommittedSeqno() {
        return client.findCommittedSeqno();
    }

    @Override
    public List<LearnerProgress> listLearnerProgress() {
        return client.getLearnerProgress();
    }
}
