package io.blipdb.group.protocol;

import io.blipdb.group.format.Membership;
import io.blipdb.group.format.VoterSet;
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
        if (context.messenger().isIsolated()) {
            return "waiting for disk space, because the data has outgrown this member's disk";
        }
        if (components.deliverer.isSuspended() || !context.replica().isMembershipKnown()) {
            return "waiting for a full copy, because no reachable log holds the entries after seqno "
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
            Membership membership = context.replica().getMembership();
            long presentMask = peers.createMask(this::isPresent);
            if (!membership.permitsVoters(VoterSet.createUnassigned(membership.members()), presentMask)) {
                return "waiting for a vote, because the change exceeds the growth limit; start all members, or repeat"
                        + " `blipdb member add` with --confirm-no-earlier-snapshots";
            }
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
        Membership membership = context.replica().getMembership();
        String unlogged = listNames(peer -> !isPresent(peer) && !membership.isListed(peer.getId()));
        boolean mayBeRemoved = !unlogged.isEmpty() && membership.mayHaveUnrecordedRemovals();
        return describeAbsentMembers()
                + (mayBeRemoved
                        ? "; if %s was removed, delete its table from blipdb.toml and restart".formatted(unlogged)
                        : "");
    }

    private String describeAbsentMembers() {
        String absent = listNames(peer -> !isPresent(peer));
        Membership membership = context.replica().getMembership();
        if (membership.clusterId() == Membership.NO_CLUSTER) {
            return describeEmptyDisk(absent);
        }
        Predicate<Peer> isPresentVoter = peer -> isPresent(peer) && peers.isVoter(peer);
        String unconfirmed = listNames(isPresentVoter.and(peer -> !peers.isConfirmed(peer)));
        String awaited = absent.isEmpty() ? "an operator" : absent;
        if (!unconfirmed.isEmpty() && peers.isMajority(isPresentVoter)) {
            return ("waiting for %s, because a disk that was rolled back looks like a reboot; if the disks of %s were"
                            + " not restored, run `blipdb node confirm-disk` on each")
                    .formatted(awaited, unconfirmed);
        }
        String nonVoting = listNames(peer -> isPresent(peer) && !peers.isVoter(peer));
        return "waiting for %s, because the reachable voters are not a majority of both members and weight%s%s"
                .formatted(
                        awaited,
                        nonVoting.isEmpty() ? "" : "; a new, restored or damaged disk has no vote: " + nonVoting,
                        absent.isEmpty() ? describeRecovery() : "");
    }

    private String describeRecovery() {
        return context.replica().hasProvisionalClusterId()
                ? "; if this data directory is from an earlier promotion, such as a drill, empty it, and only otherwise see `blipdb node recover`"
                : "; see `blipdb node recover`";
    }

    private String describeEmptyDisk(String absent) {
        if (peers.mayFoundCluster()) {
            return absent.isEmpty()
                    ? "waiting for the cluster to form; every member is present"
                    : "waiting for %s, because this member's disk is empty: it needs a running cluster, or every member to form a new one"
                            .formatted(absent);
        }
        return ("waiting for %s, because this member's disk is empty and it has no founding permit; if this cluster"
                        + " has never run, run `blipdb node found-cluster`")
                .formatted(absent.isEmpty() ? "a running cluster" : absent);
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
