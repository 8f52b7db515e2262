package io.blipdb.group.protocol;

import io.blipdb.group.BarrierCallback;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Role;
import io.blipdb.group.state.IntervalTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.transport.LearnerLinks;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Drives the components in a fixed order. Work that benefits from batching is done in {@link #flushOutput}. */
final class ProtocolCore implements GroupCore {
    /** Each hint costs one fsync, and a reboot forgets which entries were committed since the last one. */
    private static final long COMMIT_HINT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Components components;
    private final NodeContext context;
    private final MessageDispatcher dispatcher;
    private final HeartbeatSender heartbeats;
    private final StatusPublisher statusPublisher;
    private final BatchingPolicy batchingPolicy;
    private final IntervalTimer housekeepingTimer;
    private final IntervalTimer commitHintTimer;

    ProtocolCore(Components components, Consumer<GroupStatus> statusConsumer) {
        this.components = components;
        this.context = components.context;
        this.heartbeats = new HeartbeatSender(components);
        this.dispatcher = new MessageDispatcher(components, heartbeats);
        this.statusPublisher = new StatusPublisher(
                components.commonParts, new MemberStatusSource(components), components.listener, statusConsumer);
        this.batchingPolicy = new BatchingPolicy(readTotals());
        this.commitHintTimer = new IntervalTimer(context.clock(), COMMIT_HINT_INTERVAL_NANOS);
        this.housekeepingTimer =
                new IntervalTimer(context.clock(), context.timeouts().heartbeatNanos());
    }

    Components getComponents() {
        return components;
    }

    @Override
    public CommonParts getCommonParts() {
        return components.commonParts;
    }

    @Override
    public void requestBarrier(BarrierCallback callback) {
        if (components.primaryTracker.isPrimary()) {
            components.barrier.addRequest(callback);
        } else {
            callback.onNonPrimary();
        }
    }

    @Override
    public void sendDirect(int nodeId, Message.Direct message) {
        if (components.isIncarnationDurable()) {
            context.messenger().sendMessage(nodeId, message);
        }
    }

    @Override
    public CompletableFuture<Void> startLeaving() {
        return components.departure.startLeaving();
    }

    @Override
    public void onLearnerFrame(LearnerLinks.Downlink link, ByteBuffer frame) {
        if (components.isIncarnationDurable()) {
            components.upstream.onLearnerFrame(link, frame);
        }
    }

    @Override
    public void onFrame(int senderId, ByteBuffer frame) {
        dispatcher.onFrame(senderId, frame);
    }

    @Override
    public void onPathChanged(int memberId) {
        heartbeats.requestHeartbeat();
        components.outbox.onPathChanged(memberId);
        components.catchUp.onPathChanged(memberId);
        components.resolver.onPathChanged(memberId);
        components.barrier.onPathChanged();
    }

    @Override
    public void onTick(long nowNanos) {
        context.advanceClock(nowNanos);
        components.upstream.requestFeeds();
        if (!housekeepingTimer.tryAcquire()) {
            return;
        }
        batchingPolicy.updateInterval(readTotals(), context.peers().getRemotes().size());
        components.rollbackGuard.onTick();
        components.failureDetector.onTick();
        components.outbox.onTick();
        // The session must close in the same step that suspends delivery, because a full copy skips local messages.
        components.fullCopies.onTick();
        components.diskConfirmation.onTick();
        components.primaryTracker.onTick();
        statusPublisher.publishChanges();
        components.upstream.onTick();
        components.planner.onTick();
        components.reconfigurer.onTick();
        components.departure.onTick();
        components.retention.releaseAppliedEntries(components.deliverer.getAppliedSeqno());
        if (commitHintTimer.tryAcquire()) {
            context.replica().writeCommitHint();
        }
    }

    @Override
    public void flushOutput() {
        context.peers().refreshMembers();
        if (components.isIncarnationDurable()) {
            advanceProtocol();
        }
        context.replica().syncMutations();
    }

    @Override
    public long getBatchingIntervalNanos() {
        // A handover is a dozen serial steps with nothing to batch.
        boolean isHandover = components.election.isSuspecting() || context.findSequencer() == null;
        return isHandover ? 0 : batchingPolicy.getIntervalNanos();
    }

    private BatchingPolicy.Totals readTotals() {
        return new BatchingPolicy.Totals(
                context.clock().getNowNanos(),
                context.replica().getCommitted().seqno(),
                components.outbox.getDeliveredCount(),
                components.outbox.getLatencySumNanos());
    }

    /** Each step can use what the earlier ones produced, so nothing waits for another iteration of the event loop. */
    private void advanceProtocol() {
        if (context.replica().getRole() != Role.STARTING) {
            components.resolver.advanceState();
            components.catchUp.advanceState();
            components.election.advanceState();
        }
        components.commitTracker.advanceState();
        components.barrier.advanceState(getBatchingIntervalNanos() > 0);
        components.deliverer.deliverCommitted();
        heartbeats.flushOutput();
        components.outbox.flushOutput();
        dispatcher.dispatchLocalMessages();
        components.streamer.flushOutput();
        components.upstream.flushOutput();
        components.fetchServer.flushOutput();
        statusPublisher.publishChanges();
    }
}
