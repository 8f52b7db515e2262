package io.blipdb.group.format;

import io.blipdb.group.Learner;
import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.group.View;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration and the view, as one log entry. Voters take effect when it is appended, the view when it is
 * delivered.
 *
 * @param clusterVersion the formats and rules of all later entries; see {@link VersionRange}
 * @param configurationVersion increases whenever {@code members} is replaced
 * @param removedMembers members that are no longer configured but still hold a vote
 * @param formerMembers the ids that were once configured; recorded from {@link VersionRange#VERSION_4} on
 * @param voterSets one set, or the old and the new one during a change, when a quorum needs both
 * @param sessions those of members, and then those of replicas
 * @param roster empty below {@link VersionRange#VERSION_5}
 */
public record Membership(
        int clusterVersion,
        long clusterId,
        long configurationVersion,
        List<Member> members,
        List<Member> removedMembers,
        List<FormerMember> formerMembers,
        List<VoterSet> voterSets,
        long viewId,
        List<Session> sessions,
        RollbackEvidence evidence,
        LearnerRoster roster) {
    /** The cluster id before the cluster has formed. */
    public static final long NO_CLUSTER = 0;

    /** Returns a membership in which nobody votes, so that only a unanimous election can follow it. */
    public static Membership createUnformed(long clusterId, List<Member> members, long viewId) {
        return new Membership(
                VersionRange.SUPPORTED.newest(),
                clusterId,
                0,
                members,
                List.of(),
                List.of(),
                List.of(VoterSet.createUnassigned(members)),
                viewId,
                List.of(),
                RollbackEvidence.EMPTY,
                LearnerRoster.EMPTY);
    }

    /** See {@link #createUnformed}. */
    public boolean isUnformed() {
        return isUnanimous(voter -> voter.incarnation() == Voter.UNASSIGNED_INCARNATION);
    }

    public boolean isJoint() {
        return voterSets.size() > 1;
    }

    /** See {@link VoterSet#isQuorum(Predicate, Predicate)}. */
    public boolean isQuorum(Predicate<Voter> condition, Predicate<Voter> isConfirmed) {
        return voterSets.getFirst().isQuorum(condition, isConfirmed)
                && (!isJoint() || voterSets.getLast().isQuorum(condition, isConfirmed));
    }

    public boolean isUnanimous(Predicate<Voter> condition) {
        return voterSets.stream().allMatch(set -> set.voters().stream().allMatch(condition));
    }

    public long findQuorumValue(ToLongFunction<Voter> valueFunction, Predicate<Voter> isConfirmed) {
        long value = voterSets.getFirst().findQuorumValue(valueFunction, isConfirmed);
        return isJoint() ? Math.min(value, voterSets.getLast().findQuorumValue(valueFunction, isConfirmed)) : value;
    }

    /** Returns whether every quorum includes a quorum of the configured members with their configured weights, from now on. */
    public boolean isInForce() {
        return voterSets.getLast().hasSameWeights(VoterSet.createUnassigned(members)) && isChangeDecided();
    }

    /** Returns false for a joint membership that may still return to its old voters. */
    public boolean isChangeDecided() {
        return !isGrowthLimited() || getVoterHistory().coversChange(voterSets.getFirst(), voterSets.getLast());
    }

    /** Returns whether all later changes of voters obey the {@link VoterHistory}. */
    public boolean isGrowthLimited() {
        return RollbackEvidence.hasVoterHistory(clusterVersion);
    }

    public VoterHistory getVoterHistory() {
        return evidence.voterHistory();
    }

    /** Returns whether {@code next} may replace the first voter set if the members in {@code holderMask} log that. */
    public boolean permitsVoters(VoterSet next, long holderMask) {
        return !isGrowthLimited() || getVoterHistory().permitsChange(voterSets.getFirst(), next, holderMask);
    }

    public boolean isVoter(int memberId, long incarnation) {
        for (VoterSet set : voterSets) {
            Voter voter = set.findVoter(memberId);
            if (voter != null && voter.incarnation() == incarnation) {
                return true;
            }
        }
        return false;
    }

    /** Returns the members with a vote in any voter set, one bit per id. */
    public long getVoterMask() {
        long mask = 0;
        for (VoterSet set : voterSets) {
            for (Voter voter : set.voters()) {
                mask |= 1L << voter.memberId();
            }
        }
        return mask;
    }

    public boolean isConfigured(int memberId) {
        for (Member member : members) {
            if (member.id() == memberId) {
                return true;
            }
        }
        return false;
    }

    /** Below {@link VersionRange#VERSION_4} the only evidence of a removal is that ids are issued in ascending order. */
    public boolean isFormerMember(int memberId) {
        if (clusterVersion >= VersionRange.VERSION_4) {
            return formerMembers.stream().anyMatch(member -> member.id() == memberId);
        }
        return configurationVersion > 0
                && !isConfigured(memberId)
                && listAllMembers().stream().anyMatch(member -> member.id() > memberId);
    }

    /** Returns whether {@link #isFormerMember} may be false for a member that was removed. */
    public boolean mayHaveUnrecordedRemovals() {
        return clusterVersion < VersionRange.VERSION_4 && configurationVersion > 0;
    }

    /** Returns whether {@link #listAllMembers} contains {@code memberId}. */
    public boolean isListed(int memberId) {
        return isConfigured(memberId) || removedMembers.stream().anyMatch(member -> member.id() == memberId);
    }

    /** Returns the member's session, whose ids are {@link Session#NONE} if it is outside the view. */
    public Session getSession(int memberId) {
        for (Session session : sessions) {
            if (session.memberId() == memberId) {
                return session;
            }
        }
        return new Session(memberId, Session.NONE, Session.NONE);
    }

    public View getView() {
        return new View(viewId, sessions.stream().map(Session::memberId).toList());
    }

    public List<Member> listAllMembers() {
        return Stream.concat(members.stream(), removedMembers.stream()).toList();
    }

    public Membership withClusterVersion(int newVersion) {
        Membership changed = new Membership(
                newVersion,
                clusterId,
                configurationVersion,
                members,
                removedMembers,
                formerMembers,
                voterSets,
                viewId,
                sessions,
                evidence,
                roster);
        boolean hasUnrecordedChanges = changed.isGrowthLimited() && !isGrowthLimited() && configurationVersion > 0;
        return hasUnrecordedChanges ? changed.withVoterHistory(VoterHistory.UNRECORDED) : changed;
    }

    public Membership withClusterId(long newClusterId) {
        return new Membership(
                clusterVersion,
                newClusterId,
                configurationVersion,
                members,
                removedMembers,
                formerMembers,
                voterSets,
                viewId,
                sessions,
                evidence,
                roster);
    }

    public Membership withMembers(List<Member> newMembers) {
        List<Member> removed = listAllMembers().stream()
                .filter(member -> newMembers.stream().noneMatch(other -> other.id() == member.id()))
                .toList();
        return new Membership(
                        clusterVersion,
                        clusterId,
                        configurationVersion + 1,
                        newMembers,
                        removed,
                        formerMembers,
                        voterSets,
                        viewId,
                        sessions,
                        evidence,
                        roster)
                .withVoterSets(voterSets)
                .withFormerMembers(removed.stream().map(member -> new FormerMember(member.id(), member.name())));
    }

    /**
     * Records the members that were removed below {@link VersionRange#VERSION_4}, as far as they can be inferred: those
     * that only {@code listedMembers} of a configuration file has, and the gaps among the ids.
     */
    public Membership withInferredFormerMembers(List<Member> listedMembers) {
        if (configurationVersion == 0) {
            return this;
        }
        return withFormerMembers(Stream.concat(
                Stream.concat(removedMembers.stream(), listedMembers.stream())
                        .map(member -> new FormerMember(member.id(), member.name())),
                IntStream.range(0, Member.ID_LIMIT)
                        .filter(this::isFormerMember)
                        .mapToObj(id -> new FormerMember(id, FormerMember.UNKNOWN_NAME))));
    }

    /** Adds the first of {@code candidates} for each id, and drops the ids that are configured. */
    private Membership withFormerMembers(Stream<FormerMember> candidates) {
        Map<Integer, FormerMember> membersById = new TreeMap<>();
        Stream.concat(formerMembers.stream(), candidates)
                .filter(member -> !isConfigured(member.id()))
                .forEach(member -> membersById.putIfAbsent(member.id(), member));
        return new Membership(
                clusterVersion,
                clusterId,
                configurationVersion,
                members,
                removedMembers,
                List.copyOf(membersById.values()),
                voterSets,
                viewId,
                sessions,
                evidence,
                roster);
    }

    public Membership withVoterSets(List<VoterSet> newSets) {
        List<Member> stillVoting = removedMembers.stream()
                .filter(member -> newSets.stream().anyMatch(set -> set.findVoter(member.id()) != null))
                .toList();
        return new Membership(
                clusterVersion,
                clusterId,
                configurationVersion,
                members,
                stillVoting,
                formerMembers,
                newSets,
                viewId,
                sessions,
                evidence,
                roster);
    }

    public Membership withNextView(List<Session> newSessions) {
        return new Membership(
                clusterVersion,
                clusterId,
                configurationVersion,
                members,
                removedMembers,
                formerMembers,
                voterSets,
                viewId + 1,
                newSessions,
                evidence,
                roster);
    }

    public Membership withVoterHistory(VoterHistory history) {
        return withEvidence(new RollbackEvidence(
                evidence.generations(), evidence.epochStarts(), history, evidence.supersededMask()));
    }

    /** Below cluster version 5 every statement has a barrier, and nothing is recorded. */
    public Membership withSupersededMask(long memberMask) {
        return withEvidence(new RollbackEvidence(
                evidence.generations(),
                evidence.epochStarts(),
                evidence.voterHistory(),
                clusterVersion >= VersionRange.VERSION_5 ? memberMask : 0));
    }

    /** Starts the waiver of the growth limit, or ends it. Below cluster version 5 there is no limit to waive. */
    public Membership withWaiver(boolean excludesEarlierSnapshots) {
        return withVoterHistory(getVoterHistory().withWaiver(excludesEarlierSnapshots && isGrowthLimited()));
    }

    public Membership withEvidence(RollbackEvidence newEvidence) {
        return new Membership(
                clusterVersion,
                clusterId,
                configurationVersion,
                members,
                removedMembers,
                formerMembers,
                voterSets,
                viewId,
                sessions,
                newEvidence,
                roster);
    }

    public Membership withRoster(LearnerRoster newRoster) {
        return new Membership(
                clusterVersion,
                clusterId,
                configurationVersion,
                members,
                removedMembers,
                formerMembers,
                voterSets,
                viewId,
                sessions,
                evidence,
                newRoster);
    }

    /** Returns the membership with which {@code newMembers} continue this log as another cluster. */
    public Membership createSuccessor(long newClusterId, List<Member> newMembers) {
        return createUnformed(newClusterId, newMembers, viewId + 1)
                .withClusterVersion(clusterVersion)
                .withRoster(roster.withoutLearners());
    }

    /** Returns why the learner with {@code identity} must not follow this cluster, or null. */
    public @Nullable String findLearnerConflict(LearnerIdentity identity) {
        if (roster.isRegistered(identity)) {
            return null;
        }
        if (roster.isRevoked(identity)) {
            return "%s %s was removed, which revoked its certificate; generate a new directory with `blipdb config add-%s`"
                    .formatted(identity.role(), identity.name(), identity.role());
        }
        if (clusterVersion < VersionRange.VERSION_5) {
            return "a %s cannot join at cluster version %d; finish the upgrade first"
                    .formatted(identity.role(), clusterVersion);
        }
        return Stream.concat(
                        listAllMembers().stream(), roster.learners().stream().map(Learner::toMember))
                .filter(node -> node.id() == identity.id() || node.name().equals(identity.name()))
                .findFirst()
                .map(node ->
                        "the name or the id %d of %s %s is in use by the node %s with id %d; remove that with `blipdb member remove`"
                                .formatted(identity.id(), identity.role(), identity.name(), node.name(), node.id()))
                .orElse(null);
    }
}
