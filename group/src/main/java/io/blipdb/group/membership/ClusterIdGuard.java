package io.blipdb.group.membership;

import io.blipdb.group.GroupEvent;
import io.blipdb.group.VersionRange;
import io.blipdb.group.format.ClusterIds;
import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.Frame;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Voter;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Replica;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Keeps members of different clusters apart, and lets a member with an empty disk learn which cluster it is in. */
public final class ClusterIdGuard {
    private final NodeContext context;
    private final Replica replica;
    /** The cluster id that each peer has reported while the local one is unknown. */
    private final Map<Integer, Long> reportedIds = new HashMap<>();

    /** The peers whose last heartbeat has shown the election of another promotion. */
    private final Set<Integer> otherPromotionPeerIds = new HashSet<>();

    public ClusterIdGuard(NodeContext context) {
        this.context = context;
        this.replica = context.replica();
    }

    /** Returns whether {@code frame} may be processed. */
    public boolean admitFrame(int senderId, Frame frame) {
        if (replica.getClusterId() == Membership.NO_CLUSTER) {
            reportedIds.put(senderId, frame.clusterId());
            if (frame.clusterId() != Membership.NO_CLUSTER && provesCluster(frame)) {
                replica.assignClusterId(frame.clusterId());
            }
        }
        if (provesFinalId(frame)) {
            replica.assignClusterId(frame.clusterId());
        }
        if (isFromOtherPromotion(senderId, frame)) {
            return false;
        }
        long localId = replica.getClusterId();
        if (frame.clusterId() == localId
                || frame.clusterId() == Membership.NO_CLUSTER
                || isFromProvisionalVoter(senderId, frame)) {
            return true;
        }
        if (localId != Membership.NO_CLUSTER && frame.message() instanceof Message.Heartbeat) {
            context.events()
                    .emit(
                            GroupEvent.Kind.WARNING,
                            "ignoring %s: its data directory belongs to cluster %x, and the local one to cluster %x"
                                    .formatted(context.peers().getName(senderId), frame.clusterId(), localId));
        }
        return false;
    }

    /** One peer with another cluster's data directory must not be able to recruit this member. */
    private boolean provesCluster(Frame frame) {
        return frame.message() instanceof Message.Heartbeat heartbeat
                && (heartbeat.status().role().claimsEpoch()
                        || isKnownVoter(heartbeat.echo())
                        || isUndisputed(frame.clusterId()));
    }

    /**
     * Returns whether the sender has committed the election that ends this promotion. A directory of another promotion knows no
     * local incarnation. A disk that was refilled meanwhile has none in that election, and follows a sequencer like an empty one.
     */
    private boolean provesFinalId(Frame frame) {
        return frame.clusterId() != replica.getClusterId()
                && replica.hasProvisionalClusterId()
                && ClusterIds.haveSameLineage(frame.clusterId(), replica.getClusterId())
                && frame.message() instanceof Message.Heartbeat heartbeat
                && (isKnownVoter(heartbeat.echo())
                        || (replica.isRefilled() && heartbeat.status().role().claimsEpoch()));
    }

    /**
     * Two promotions of the same standbys share the provisional id. The election that ends a promotion is unanimous, so a log that
     * holds one without the incarnation which the local promotion has created belongs to another.
     */
    private boolean isFromOtherPromotion(int senderId, Frame frame) {
        if (!replica.hasProvisionalClusterId() || frame.clusterId() != replica.getClusterId()) {
            return false;
        }
        if (frame.message() instanceof Message.Heartbeat heartbeat) {
            otherPromotionPeerIds.remove(senderId);
            if (holdsElectionWithoutLocalVote(heartbeat)) {
                otherPromotionPeerIds.add(senderId);
                context.events()
                        .emit(
                                GroupEvent.Kind.WARNING,
                                "ignoring %s: its data directory holds the election of a promotion without this member; empty the directory that is from an earlier promotion"
                                        .formatted(context.peers().getName(senderId)));
            }
        }
        return otherPromotionPeerIds.contains(senderId);
    }

    private boolean holdsElectionWithoutLocalVote(Message.Heartbeat heartbeat) {
        boolean hasPromotedIncarnation =
                !replica.isRefilled() && (replica.getIncarnation() & Voter.COPIED_LOG_BIT) == 0;
        return hasPromotedIncarnation
                && replica.getMembership().clusterVersion() >= VersionRange.VERSION_6
                && Epochs.followsSamePromotion(heartbeat.status().last().epoch(), replica.getPromisedEpoch())
                && heartbeat.echo().incarnation() == replica.getIncarnation()
                && !heartbeat.echo().voting();
    }

    /** Returns whether the sender has taken part in the election of this promoted cluster, and has yet to learn its id. */
    private boolean isFromProvisionalVoter(int senderId, Frame frame) {
        Membership membership = replica.getMembership();
        return ClusterIds.isProvisionalId(frame.clusterId(), context.config().promotionId())
                && membership.clusterId() == replica.getClusterId()
                && membership.isVoter(senderId, frame.incarnation());
    }

    private boolean isKnownVoter(Message.Echo echo) {
        return echo.voting() && echo.incarnation() == replica.getIncarnation();
    }

    /** The file may list members that never run, so a majority of its other members can stand for all. */
    private boolean isUndisputed(long clusterId) {
        List<Peer> remotes = context.peers().getRemotes();
        List<Long> ids = remotes.stream()
                .map(peer -> reportedIds.get(peer.getId()))
                .filter(Objects::nonNull)
                .toList();
        return ids.stream().allMatch(id -> id == clusterId || id == Membership.NO_CLUSTER)
                && (ids.size() == remotes.size() || 2 * Collections.frequency(ids, clusterId) > remotes.size());
    }
}
