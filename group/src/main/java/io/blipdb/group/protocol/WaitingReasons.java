package io.blipdb.group.protocol;

import io.blipdb.group.format.Membership;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Peers;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Explains to an operator why a member cannot serve or commit. */
final class WaitingReasons {
    private final Components components;
    private final NodeContext context;
    private final Peers peers;

    WaitingReasons(Components components) {
        this.components = components;
        this.context = components.context;
        this.peers = context.peers();
    }

    /** Returns the most fundamental obstacle, or an empty string if there is none. */
    String describeObstacle() {
        if (components.departure.isLeaving()) {
            return "shutting down";
        }
        if (components.deliverer.isSuspended() || !context.replica().isMembershipKnown()) {
            return "waiting for a snapshot, because no reachable log holds the entries after seqno "
                    + components.deliverer.getAppliedSeqno();
        }
        if (!peers.canElect(Peer::isInContact) && context.findSequencer() == null) {
            return describeMissingQuorum();
        }
        if (components.primaryTracker.isPrimary()) {
            return peers.isQuorum(Peer::isInContact) ? "" : describeMissingQuorum();
        }
        return describeJoin();
    }

    private String describeJoin() {
        if (!context.replica().getMembership().isConfigured(context.config().localId())) {
            return "waiting to be added, because the log does not list this member";
        }
        if (!peers.isVoter(peers.getLocal())) {
            return "waiting for a vote, because the disk is new, restored or damaged and must catch up first";
        }
        if (!peers.canElect(Peer::isInContact)) {
            return describeMissingQuorum();
        }
        if (components.primaryTracker.isStalled()) {
            return "waiting for a disk or the applier, because nothing was applied after seqno "
                    + components.deliverer.getAppliedSeqno();
        }
        return "joining the view and catching up";
    }

    private String describeMissingQuorum() {
        String absent = listNames(peer -> !isPresent(peer));
        if (context.replica().getMembership().clusterId() == Membership.NO_CLUSTER) {
            if (absent.isEmpty()) {
                return "waiting for the cluster to form; every member is present";
            }
            return "waiting for %s, because this member's disk is empty: it needs a running cluster, or every member to form a new one"
                    .formatted(absent);
        }
        String nonVoting = listNames(peer -> isPresent(peer) && !peers.isVoter(peer));
        return "waiting for %s, because the reachable voters are not a majority of both members and weight%s"
                .formatted(
                        absent,
                        nonVoting.isEmpty() ? "" : "; a new, restored or damaged disk has no vote: " + nonVoting);
    }

    /** A member with an empty disk echoes nothing until it has learned the cluster id. */
    private boolean isPresent(Peer peer) {
        return peer.isInContact() || (peer.isHeard() && !peers.isVoter(peer));
    }

    private String listNames(Predicate<Peer> condition) {
        return Stream.concat(peers.getRemotes().stream(), Stream.of(peers.getLocal()))
                .filter(condition)
                .map(peer -> peers.getName(peer.getId()))
                .collect(Collectors.joining(", "));
    }
}
