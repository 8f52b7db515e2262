package io.blipdb.server.monitor;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.group.transport.LinkState;
import java.util.List;
import java.util.Map;

/**
 * The body of {@code /status}: the cluster as one node sees it.
 *
 * @param sequencer empty unless this node can commit through it
 * @param obstacle why the node cannot serve or commit; empty if it can
 * @param role "member", "replica" or "standby"
 */
public record NodeStatus(
        String name,
        boolean ready,
        String obstacle,
        int clusterVersion,
        long viewId,
        long epoch,
        String sequencer,
        long committedSeqno,
        List<MemberState> members,
        String role,
        List<LearnerState> learners) {
    /** The obstacle of a standby that works. */
    public static final String FOLLOWING_STANDBY = "standby: follows the members, and serves no clients";

    /** The status of a node of release 0.3.0 lacks the last two. */
    public NodeStatus {
        role = requireNonNullElse(role, "member");
        learners = requireNonNullElse(learners, List.of());
    }

    /** A replica or standby. The {@code pool} of a standby is empty. */
    public record LearnerState(
            Member node,
            String role,
            String pool,
            boolean inView,
            boolean reachable,
            long appliedSeqno,
            long lagMillis) {}

    /** {@code incomingLinks} is keyed by the sender's name, and empty if the member is not reachable. */
    public record MemberState(
            Member member,
            boolean inView,
            boolean voting,
            boolean reachable,
            long durableSeqno,
            long appliedSeqno,
            VersionRange supportedVersions,
            Map<String, LinkState> incomingLinks) {}

    /** Counts this node too. */
    long countReachableMembers() {
        return members.stream().filter(MemberState::reachable).count();
    }
}
