package io.blipdb.group.protocol;

import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.GroupListener;
import io.blipdb.group.learner.LearnerGossip;
import io.blipdb.group.learner.Upstream;
import io.blipdb.group.membership.ClusterIdGuard;
import io.blipdb.group.membership.Departure;
import io.blipdb.group.membership.DiskConfirmation;
import io.blipdb.group.membership.FailureDetector;
import io.blipdb.group.membership.LearnerPlanner;
import io.blipdb.group.membership.MembershipPlanner;
import io.blipdb.group.membership.PrimaryTracker;
import io.blipdb.group.membership.Reconfigurer;
import io.blipdb.group.membership.RollbackGuard;
import io.blipdb.group.order.CatchUp;
import io.blipdb.group.order.CommitTracker;
import io.blipdb.group.order.Deliverer;
import io.blipdb.group.order.Election;
import io.blipdb.group.order.EntryStreamer;
import io.blipdb.group.order.FetchServer;
import io.blipdb.group.order.FullCopyCoordinator;
import io.blipdb.group.order.LogRetention;
import io.blipdb.group.order.Outbox;
import io.blipdb.group.order.PayloadCache;
import io.blipdb.group.order.PayloadResolver;
import io.blipdb.group.order.ReadBarrier;
import io.blipdb.group.order.Sequencer;
import io.blipdb.group.order.SequencerMonitor;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.transport.LearnerLinks;

/** Wires the parts of one member's protocol core together. */
final class Components {
    final NodeContext context;
    final GroupListener listener;
    final Outbox outbox;
    final EntryStreamer streamer;
    final Sequencer sequencer;
    final Election election;
    final CatchUp catchUp;
    final PayloadResolver resolver;
    final FetchServer fetchServer;
    final CommitTracker commitTracker;
    final Deliverer deliverer;
    final ReadBarrier barrier;
    final FullCopyCoordinator fullCopies;
    final LogRetention retention;
    final ClusterIdGuard clusterIdGuard;
    final RollbackGuard rollbackGuard;
    final FailureDetector failureDetector;
    final PrimaryTracker primaryTracker;
    final DiskConfirmation diskConfirmation;
    final MembershipPlanner planner;
    final Reconfigurer reconfigurer;
    final Departure departure;
    final LearnerGossip learnerGossip;
    final Upstream upstream;
    final GroupCore.CommonParts commonParts;

    Components(NodeContext context, LearnerLinks learnerLinks, GroupListener listener, DeliveryPosition storePosition) {
        this.context = context;
        this.listener = listener;
        outbox = new Outbox(context, listener);
        streamer = new EntryStreamer(context);
        PayloadCache payloadCache =
                new PayloadCache(context.config().bufferLimits().getPayloadCacheBytes());
        sequencer = new Sequencer(context, streamer, payloadCache);
        election = new Election(context, new SequencerMonitor(context, outbox), sequencer);
        catchUp = new CatchUp(context);
        resolver = new PayloadResolver(context, catchUp, payloadCache);
        fetchServer = new FetchServer(context);
        commitTracker = new CommitTracker(context);
        deliverer = new Deliverer(context, listener, outbox, storePosition);
        barrier = new ReadBarrier(context);
        fullCopies = new FullCopyCoordinator(context, listener, deliverer, catchUp);
        retention = new LogRetention(context, storePosition);
        clusterIdGuard = new ClusterIdGuard(context);
        rollbackGuard = new RollbackGuard(context);
        failureDetector = new FailureDetector(context);
        primaryTracker = new PrimaryTracker(context, failureDetector, deliverer, outbox, barrier);
        diskConfirmation = new DiskConfirmation(context, deliverer, primaryTracker);
        LearnerPlanner learnerPlanner = new LearnerPlanner(context, failureDetector::isCredible);
        planner = new MembershipPlanner(context, sequencer, learnerPlanner);
        reconfigurer = new Reconfigurer(context, deliverer, primaryTracker);
        departure = new Departure(context, outbox, primaryTracker);
        learnerGossip = new LearnerGossip(context, learnerPlanner, deliverer, learnerLinks);
        upstream = new Upstream(context, listener, barrier, primaryTracker, learnerGossip);
        commonParts = new GroupCore.CommonParts(context, outbox, deliverer, retention, fullCopies);
    }

    /** A member neither sends nor receives until its incarnation is on disk, or a crash could revive the old one. */
    boolean isIncarnationDurable() {
        return context.replica().getIncarnation()
                == context.replica().getDurability().getIncarnation();
    }
}
