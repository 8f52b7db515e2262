package io.blipdb.group;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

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
 * @param removedMembers members that are no longer configured, but vote and serve until every newcomer has a vote
 * @param quorumRule whether the votes of a set of member ids are a majority of both the voters and their weight
 * @param supersededIds the members of which a process may serve whose progress is not the reported one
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
        List<MemberStatus> members,
        List<MemberStatus> removedMembers,
        Predicate<Set<Integer>> quorumRule,
        List<LearnerStatus> learners,
        Set<Integer> supersededIds) {

    /** Returns the members that may serve clients and apply commits. */
    public List<MemberStatus> listAllMembers() {
        return removedMembers.isEmpty()
                ? members
                : Stream.concat(members.stream(), removedMembers.stream()).toList();
    }
    /**
     * One member, which may be the local one.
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

    /** Returns {@link #listAllMembers}, and the learners in the same form. */
    public List<MemberStatus> listAllNodes() {
        return Stream.concat(listAllMembers().stream(), learners.stream().map(LearnerStatus::toMemberStatus))
                .toList();
    }

    /** Returns the ids of the nodes that may have clients: the members and the replicas. */
    public List<Integer> listServingNodeIds() {
        return Stream.concat(
                        listAllMembers().stream().map(status -> status.member().id()),
                        learners.stream()
                                .map(LearnerStatus::learner)
                                .filter(learner -> learner.hasRole(LearnerRole.REPLICA))
                                .map(Learner::getId))
                .toList();
    }

    /**
     * One replica or standby, which may be the local node.
     *
     * @param lagNanos about how long it takes to apply an entry after its commit; it keeps growing while it is unreachable
     */
    public record LearnerStatus(
            Learner learner, boolean reachable, long durableSeqno, long appliedSeqno, long lagNanos) {
        public MemberStatus toMemberStatus() {
            return new MemberStatus(
                    learner.toMember(), false, reachable, durableSeqno, appliedSeqno, VersionRange.SUPPORTED);
        }
    }
}
