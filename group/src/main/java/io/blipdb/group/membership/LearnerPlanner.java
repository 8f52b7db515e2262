package io.blipdb.group.membership;

import io.blipdb.group.Learner;
import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.format.LearnerMessage;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Role;
import io.blipdb.group.format.Session;
import io.blipdb.group.state.LearnerPeer;
import io.blipdb.group.state.NodeContext;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Computes the roster and the replicas' sessions that the sequencer should move to. */
public final class LearnerPlanner {
    private final NodeContext context;
    private final BooleanSupplier isSilenceCredible;
    private final Set<LearnerIdentity> requestedRemovals = new LinkedHashSet<>();

    /** See {@link FailureDetector#isCredible} for {@code isSilenceCredible}. */
    public LearnerPlanner(NodeContext context, BooleanSupplier isSilenceCredible) {
        this.context = context;
        this.isSilenceCredible = isSilenceCredible;
    }

    /** The operator's member repeats the request until it is committed. */
    public void requestRemoval(LearnerIdentity identity) {
        if (context.replica().getRole() == Role.SEQUENCER) {
            requestedRemovals.add(identity);
        }
    }

    /** Returns {@code membership} with the requested removals and registrations. */
    Membership planRoster(Membership membership) {
        Membership next = membership;
        for (LearnerIdentity identity : requestedRemovals) {
            next = next.roster().isRegistered(identity)
                    ? next.withRoster(next.roster().withRevocation(identity))
                    : next;
        }
        requestedRemovals.clear();
        for (LearnerPeer peer : context.learners().getAll()) {
            LearnerMessage.Report report = peer.findCurrentReport();
            if (report != null
                    && !report.learner()
                            .equals(next.roster().findLearner(report.learner().getId()))
                    && next.findLearnerConflict(peer.getIdentity()) == null
                    && !(next.roster().succeedsReplica(peer.getIdentity()) && peer.mayOverlapPredecessor())) {
                next = next.withRoster(next.roster().withLearner(report.learner()));
            }
        }
        return next;
    }

    /** Returns the id of the session that {@code learner} should have in the next view. */
    long planSessionId(Learner learner, long currentSessionId) {
        LearnerPeer peer = context.learners().resolvePeer(learner.identity());
        if (!learner.hasRole(LearnerRole.REPLICA)
                || (peer.isSilentFor(context.timeouts().evictionNanos()) && isSilenceCredible.getAsBoolean())) {
            return Session.NONE;
        }
        if (peer.findCurrentReport() == null || peer.getSessionId() == currentSessionId) {
            return currentSessionId;
        }
        // A replica that was paused does not know yet how far behind it is.
        return peer.isCaughtUp() ? peer.getSessionId() : Session.NONE;
    }
}
