package io.blipdb.server.monitor;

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
        List<MemberState> members) {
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
