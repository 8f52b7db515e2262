package io.blipdb.group.learner;

import io.blipdb.group.Learner;
import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.format.LearnerMessage.AgedReport;
import io.blipdb.group.format.LearnerMessage.Gossip;
import io.blipdb.group.format.LearnerMessage.Report;
import io.blipdb.group.membership.LearnerPlanner;
import io.blipdb.group.order.Deliverer;
import io.blipdb.group.state.LearnerPeer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.transport.LearnerLinks;
import io.blipdb.group.transport.PeerAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Spreads the learners' reports and the operator's removals among the members, so that any sequencer can act on them. */
public final class LearnerGossip {
    private record Removal(LearnerIdentity identity, CompletableFuture<Void> result, long startNanos) {}

    private final NodeContext context;
    private final LearnerPlanner planner;
    private final Deliverer deliverer;
    private final LearnerLinks links;
    private final List<Removal> removals = new ArrayList<>();
    private List<Learner> announcedLearners;

    public LearnerGossip(NodeContext context, LearnerPlanner planner, Deliverer deliverer, LearnerLinks links) {
        this.context = context;
        this.planner = planner;
        this.deliverer = deliverer;
        this.links = links;
        this.announcedLearners = List.of();
    }

    /** Completes {@code result} once the revocation of the learner {@code name} is committed. */
    public void removeLearner(String name, CompletableFuture<Void> result) {
        context.replica().getMembership().roster().learners().stream()
                .filter(learner -> learner.getName().equals(name))
                .findFirst()
                .ifPresentOrElse(
                        learner -> removals.add(new Removal(
                                learner.identity(), result, context.clock().getNowNanos())),
                        () -> result.completeExceptionally(
                                new IllegalStateException("no replica or standby is named " + name)));
    }

    void onGossip(Peer sender, Gossip gossip) {
        // What was delayed for longer may describe a process that has ended.
        if (!sender.isInContact()) {
            return;
        }
        gossip.removals().forEach(planner::requestRemoval);
        for (AgedReport aged : gossip.reports()) {
            LearnerIdentity identity = aged.report().learner().identity();
            if (context.replica().getMembership().findLearnerConflict(identity) == null) {
                context.learners()
                        .resolvePeer(identity)
                        .recordReport(aged.report(), context.clock().getNowNanos() - aged.ageNanos());
            }
        }
    }

    void onTick() {
        List<Learner> learners = context.replica().getMembership().roster().learners();
        if (!learners.equals(announcedLearners)) {
            announcedLearners = learners;
            links.setTransferPeers(learners.stream()
                    .map(Learner::toMember)
                    .map(node -> PeerAddress.of(node, List.of()))
                    .toList());
        }
        removals.removeIf(this::tryCompleteRemoval);
        removals.forEach(removal -> planner.requestRemoval(removal.identity()));
        List<AgedReport> reports = new ArrayList<>();
        for (LearnerPeer peer : context.learners().getAll()) {
            Report report = peer.findCurrentReport();
            if (report != null && report.upstreamId() == context.config().localId()) {
                reports.add(new AgedReport(report, context.clock().getNowNanos() - peer.getContactNanos()));
            }
        }
        if (!reports.isEmpty() || !removals.isEmpty()) {
            context.messenger()
                    .sendToRemotes(
                            new Gossip(
                                    reports,
                                    removals.stream().map(Removal::identity).toList()),
                            Peer::isHeard);
        }
    }

    private boolean tryCompleteRemoval(Removal removal) {
        if (deliverer.getMembership().roster().isRevoked(removal.identity())) {
            removal.result().complete(null);
        } else if (context.clock()
                .hasElapsed(removal.startNanos(), context.timeouts().evictionNanos())) {
            removal.result()
                    .completeExceptionally(new IllegalStateException(
                            "no quorum has committed the removal of %s; list the members before retrying"
                                    .formatted(removal.identity().name())));
        }
        return removal.result().isDone();
    }
}
