package io.blipdb.group;

import java.util.List;

/**
 * What one member knows about the group.
 *
 * @param clusterId 0 until the cluster has formed
 * @param clusterVersion the version of the last delivered entry; see {@link VersionRange}
 * @param waitingReason why the member is non-primary or cannot commit, for the operator; empty otherwise
 * @param epoch increases by one with each sequencer election
 * @param sequencerId -1 while no sequencer is known
 * @param committedSeqno the highest seqno known to be committed anywhere
 * @param pendingBytes the size of the local broadcasts that are not yet delivered
 * @param throttled whether admission control is slowing broadcasts because a quorum applies too slowly
 */
public record GroupStatus(
        long clusterId,
        int clusterVersion,
        boolean primary,
        String waitingReason,
        View view,
        long epoch,
        int sequencerId,
        long committedSeqno,
        long appliedSeqno,
        long pendingBytes,
        boolean throttled,
        List<MemberStatus> members) {
    /**
     * One configured member, which may be the local one.
     *
     * @param voting false for a newcomer, or a member with a replaced disk, until it has caught up
     * @param reachable whether it was heard recently by any route
     */
    public record MemberStatus(
            Member member,
            boolean voting,
            boolean reachable,
            long durableSeqno,
            long appliedSeqno,
            VersionRange supportedVersions) {}
}
