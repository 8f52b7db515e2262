package io.blipdb.server.monitor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.blipdb.group.GroupStatus;
import io.blipdb.group.GroupStatus.LearnerStatus;
import io.blipdb.group.GroupStatus.MemberStatus;
import io.blipdb.group.Learner;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.group.transport.LinkState;
import io.blipdb.group.transport.Topology;
import io.blipdb.replication.ReplicationStatus;
import io.blipdb.server.monitor.NodeStatus.LearnerState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The state of a node's layers at one moment. */
public record Observation(
        Member local,
        @Nullable Learner learner,
        GroupStatus group,
        ReplicationStatus replication,
        Topology topology,
        long logSizeBytes,
        boolean isArchiveEnabled,
        long archivedSeqno,
        long archiveGapSeqno,
        boolean isDraining) {

    boolean isReady() {
        return replication.isReady() && !isDraining;
    }

    /** Returns whether the node refuses clients because of an operator's procedure, which is no blip. */
    boolean isInMaintenance() {
        return isDraining || isStandby() || replication.state() == ReplicationStatus.State.AWAITING_UPGRADE;
    }

    boolean isStandby() {
        return learner != null && learner.hasRole(LearnerRole.STANDBY);
    }

    String getRole() {
        return learner == null ? "member" : learner.identity().role().toString();
    }

    String getPool() {
        return learner == null ? Learner.DEFAULT_POOL : learner.pool();
    }

    long getCounter(String name) {
        return replication.counters().getOrDefault(name, 0L);
    }

    /** Returns an empty string while no sequencer is known or reachable. */
    String getSequencerName() {
        return group.members().stream()
                .filter(status -> status.member().id() == group.sequencerId() && isReachable(status))
                .map(status -> status.member().name())
                .findFirst()
                .orElse("");
    }

    NodeStatus toStatus() {
        return new NodeStatus(
                local.name(),
                isReady(),
                describeObstacle(),
                group.clusterVersion(),
                group.view().id(),
                group.epoch(),
                // Without a quorum, the others may have elected another one.
                group.primary() && group.waitingReason().isEmpty() ? getSequencerName() : "",
                group.committedSeqno(),
                group.members().stream().map(this::describeMember).toList(),
                getRole(),
                group.learners().stream().map(this::describeLearner).toList());
    }

    private String describeObstacle() {
        if (isDraining) {
            return "shutting down";
        }
        if (isStandby() && group.waitingReason().isEmpty()) {
            return NodeStatus.FOLLOWING_STANDBY;
        }
        return switch (replication.state()) {
            case RECEIVING_FULL_COPY ->
                "receiving a full copy: %d of %d MiB"
                        .formatted(
                                getCounter("snapshot_received_bytes") >> 20, getCounter("snapshot_total_bytes") >> 20);
            case CATCHING_UP -> group.waitingReason().isEmpty() ? "catching up" : group.waitingReason();
            case AWAITING_UPGRADE -> describeUpgrade();
            case STOPPED -> "stopped";
            case NON_PRIMARY, SYNCED -> group.waitingReason();
        };
    }

    private String describeUpgrade() {
        String names = group.listAllMembers().stream()
                .filter(status ->
                        group.view().memberIds().contains(status.member().id())
                                && status.supportedVersions().newest() < VersionRange.CURRENT_VERSION)
                .map(status -> status.member().name())
                .collect(Collectors.joining(", "));
        return "upgraded and caught up at cluster version %d; serves clients at version %d, which starts %s"
                .formatted(
                        group.clusterVersion(),
                        VersionRange.CURRENT_VERSION,
                        names.isEmpty() ? "now" : "once these members of an earlier release are stopped: " + names);
    }

    /** A learner is outside the members' topology, and knows whom its upstream hears. */
    private boolean isReachable(MemberStatus status) {
        return learner == null ? topology.isReachable(status.member().id()) : status.reachable();
    }

    private LearnerState describeLearner(LearnerStatus status) {
        Learner node = status.learner();
        return new LearnerState(
                node.toMember(),
                node.identity().role().toString(),
                node.pool(),
                group.view().memberIds().contains(node.getId()),
                status.reachable(),
                status.appliedSeqno(),
                NANOSECONDS.toMillis(status.lagNanos()));
    }

    private NodeStatus.MemberState describeMember(MemberStatus status) {
        Member member = status.member();
        boolean isReachable = isReachable(status);
        Map<String, LinkState> incomingLinks = new LinkedHashMap<>();
        for (MemberStatus sender : group.members()) {
            if (isReachable && learner == null && sender.member().id() != member.id()) {
                incomingLinks.put(
                        sender.member().name(),
                        topology.getLinkState(sender.member().id(), member.id()));
            }
        }
        return new NodeStatus.MemberState(
                member,
                group.view().memberIds().contains(member.id()),
                status.voting(),
                isReachable,
                status.durableSeqno(),
                status.appliedSeqno(),
                status.supportedVersions(),
                incomingLinks);
    }
}
