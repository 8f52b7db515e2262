package io.blipdb.group.state;

import com.google.common.collect.Sets;
import io.blipdb.group.GroupConfig;
import io.blipdb.group.Learner;
import io.blipdb.group.Member;
import io.blipdb.group.StartMode;
import io.blipdb.group.VersionRange;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Voter;
import io.blipdb.group.format.VoterSet;
import io.blipdb.group.transport.PeerAddress;
import io.blipdb.group.transport.Transport;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The known members, and quorum arithmetic over them in which only a voter's recorded incarnation counts. */
public final class Peers {
    private final GroupConfig config;
    private final Replica replica;
    private final Transport transport;
    private final ProtocolClock clock;
    private final Timeouts timeouts;
    private final Peer[] peersById = new Peer[Member.NODE_ID_LIMIT];
    /** Members of a configuration that the local log has not reached. */
    private final Set<Integer> unlistedIds = new TreeSet<>();

    private Map<Integer, Member> membersById = Map.of();
    private List<PeerAddress> announcedAddresses = List.of();
    private List<Peer> remotes = List.of();
    private @Nullable Membership connectedMembership;
    private boolean logCurrent;
    private boolean foundingPermitted;

    Peers(GroupConfig config, Replica replica, Transport transport, ProtocolClock clock, Timeouts timeouts) {
        this.config = config;
        this.replica = replica;
        this.transport = transport;
        this.clock = clock;
        this.timeouts = timeouts;
        this.foundingPermitted = config.startMode() == StartMode.FOUND;
        Arrays.setAll(peersById, id -> new Peer(id, 0, id == config.localId(), clock, timeouts));
    }

    public Peer getPeer(int memberId) {
        return peersById[memberId];
    }

    public Peer getLocal() {
        return peersById[config.localId()];
    }

    /** Returns the other members. */
    public List<Peer> getRemotes() {
        return remotes;
    }

    public String getName(int memberId) {
        Member member = membersById.get(memberId);
        Learner learner = replica.getMembership().roster().findLearner(memberId);
        if (learner != null) {
            return learner.getName();
        }
        return member == null ? "member " + memberId : member.name();
    }

    /** Returns the state of the given incarnation, and forgets that of any other one. */
    public Peer resolvePeer(int memberId, long incarnation) {
        if (peersById[memberId].getIncarnation() != incarnation) {
            peersById[memberId] = new Peer(memberId, incarnation, memberId == config.localId(), clock, timeouts);
            rebuildRemotes();
        }
        return peersById[memberId];
    }

    /**
     * Starts talking to an unlisted {@code sender} that has a better log. It may have been added while this member was
     * away, and be the only one left to say so.
     */
    public void includeIfAhead(Peer sender) {
        if (!membersById.containsKey(sender.getId())
                && sender.getStatus().last().isAfter(replica.getLast())
                && unlistedIds.add(sender.getId())) {
            rebuildRemotes();
        }
    }

    /** Returns the members that satisfy {@code condition}, the local one included, with one bit per id. */
    public long createMask(Predicate<Peer> condition) {
        long mask = condition.test(getLocal()) ? 1L << config.localId() : 0;
        for (Peer peer : remotes) {
            mask |= condition.test(peer) ? 1L << peer.getId() : 0;
        }
        return mask;
    }

    public boolean isVoter(Peer peer) {
        return replica.getMembership().isVoter(peer.getId(), peer.getIncarnation());
    }

    /** Returns false if the member's disk may have been rolled back. */
    public boolean isConfirmed(Peer peer) {
        return (peer.isLocal() ? replica.isConfirmed() : peer.hasReportedConfirmation()) && !isGenerationOutdated(peer);
    }

    public long getGeneration(Peer peer) {
        return peer.isLocal() ? replica.getGeneration() : peer.getReportedGeneration();
    }

    /** Returns whether the log proves that the member's disk was rolled back, whatever its witness says. */
    public boolean isGenerationOutdated(Peer peer) {
        long incarnation = peer.isLocal() ? replica.getIncarnation() : peer.getIncarnation();
        return getGeneration(peer) < replica.getMembership().evidence().getGeneration(peer.getId(), incarnation);
    }

    public boolean isQuorum(Predicate<Peer> condition) {
        return replica.isMembershipKnown()
                && replica.getMembership().isQuorum(voter -> satisfies(voter, condition), this::isConfirmed);
    }

    /** Returns whether the members that satisfy {@code condition} would be a quorum if all were confirmed. */
    public boolean isMajority(Predicate<Peer> condition) {
        return replica.getMembership().isQuorum(voter -> satisfies(voter, condition), _ -> true);
    }

    /** Returns {@link #isMajority} in {@code membership} over member ids as of now, for use on any thread. */
    public Predicate<Set<Integer>> createQuorumRule(Membership membership) {
        Set<Voter> currentVoters = membership.voterSets().stream()
                .flatMap(set -> set.voters().stream())
                .filter(this::isCurrent)
                .collect(Collectors.toUnmodifiableSet());
        return memberIds -> membership.isQuorum(
                voter -> currentVoters.contains(voter) && memberIds.contains(voter.memberId()), _ -> true);
    }

    /** Evaluates {@code voters} in place of the current ones. */
    public boolean isQuorum(VoterSet voters, Predicate<Peer> condition) {
        return voters.isQuorum(voter -> satisfies(voter, condition), this::isConfirmed);
    }

    /** Returns the highest value that a quorum has reached, or {@link ProtocolClock#NEVER} if there is no quorum. */
    public long findQuorumValue(ToLongFunction<Peer> valueFunction) {
        if (!replica.isMembershipKnown()) {
            return ProtocolClock.NEVER;
        }
        return replica.getMembership()
                .findQuorumValue(
                        voter -> isCurrent(voter)
                                ? valueFunction.applyAsLong(peersById[voter.memberId()])
                                : ProtocolClock.NEVER,
                        this::isConfirmed);
    }

    /** Returns whether the votes may be assigned anew, and {@code condition} holds for every member that has one. */
    public boolean isUnanimous(Predicate<Peer> condition) {
        Membership membership = replica.getMembership();
        return replica.isMembershipKnown()
                && membership.isUnanimous(voter -> condition.test(peersById[voter.memberId()]))
                && (mayAssignVotes(membership) ? includesFileMembers(condition) : mayReplaceFailedDisks(membership));
    }

    /** Members that only the file lists count unless they were removed, because a copied log may predate their addition. */
    private boolean includesFileMembers(Predicate<Peer> condition) {
        return remotes.stream()
                .allMatch(peer -> replica.getMembership().isConfigured(peer.getId()) || condition.test(peer));
    }

    /**
     * Some disk of every quorum has not failed, so the logs of all voters together hold every commit. The growth limit
     * extends that to the entry that replaces these voters.
     */
    private boolean mayReplaceFailedDisks(Membership membership) {
        return replica.isGrowthLimited()
                && isMajority(_ -> true)
                && !membership.isUnanimous(this::isCurrent)
                && remotes.stream().noneMatch(this::isAwaitedNewcomer);
    }

    /** Returns whether the members that satisfy {@code condition} can elect a sequencer. */
    public boolean canElect(Predicate<Peer> condition) {
        return (isQuorum(condition) && !mayPredateGrowth(condition)) || isUnanimous(condition);
    }

    /**
     * Returns whether a member without a vote in the local log may have got one without the knowledge of the confirmed
     * voters that satisfy {@code condition}. See {@link #mayHaveVote}.
     */
    private boolean mayPredateGrowth(Predicate<Peer> condition) {
        return mayHaveForgottenCommits(condition) && remotes.stream().anyMatch(this::isAwaitedNewcomer);
    }

    /** Like {@link #mayPredateGrowth}, for the members that only the local configuration file may list. */
    public boolean mayPredateFileMembers(Predicate<Peer> condition) {
        return mayHaveForgottenCommits(condition)
                && remotes.stream()
                        .anyMatch(peer -> !replica.getMembership().isListed(peer.getId()) && isAwaitedNewcomer(peer));
    }

    /** Returns whether some quorum contains no confirmed voter that satisfies {@code condition}. */
    public boolean mayHaveForgottenCommits(Predicate<Peer> condition) {
        return replica.getMembership().voterSets().stream()
                .anyMatch(set -> set.isQuorum(voter -> !(satisfies(voter, condition) && isConfirmed(voter))));
    }

    /** Returns whether the log or the configuration file lists {@code peer} without a vote, and its log may be better. */
    private boolean isAwaitedNewcomer(Peer peer) {
        return membersById.containsKey(peer.getId())
                && !hasLoggedVote(peer)
                && (peer.isHeard() ? peer.getStatus().last().isAfter(replica.getLast()) : mayHaveVote(peer));
    }

    /**
     * Returns whether {@code peer} has a vote in the local log, or may have got one that a rollback has hidden. Without the
     * growth limit, all voters of the local log may be a minority of the grown cluster.
     */
    public boolean mayHaveVote(Peer peer) {
        return hasLoggedVote(peer)
                || !replica.isGrowthLimited()
                || (replica.isGrowthLimitWaived() && replica.getMembership().isConfigured(peer.getId()));
    }

    private boolean hasLoggedVote(Peer peer) {
        return (replica.getMembership().getVoterMask() & (1L << peer.getId())) != 0;
    }

    public boolean mayFoundCluster() {
        return foundingPermitted && replica.getClusterId() == Membership.NO_CLUSTER;
    }

    public void permitFounding() {
        foundingPermitted = true;
    }

    /** Every founder has reported its versions with its promise, even if it has been silent since. */
    public int findFoundingVersion() {
        return replica.getMembership().listAllMembers().stream()
                .map(member -> peersById[member.id()])
                .filter(peer -> !peer.isLocal())
                .mapToInt(peer -> peer.getStatus().supportedVersions().newest())
                .filter(version -> version != VersionRange.UNKNOWN.newest())
                .reduce(config.versions().newest(), Math::min);
    }

    /** A higher seqno in an earlier epoch belongs to an abandoned history, and this log will never reach it. */
    public long findHighestCommittedSeqno() {
        LogPosition position = replica.getCommitted();
        for (Peer peer : remotes) {
            position = LogPosition.max(position, peer.getStatus().committed());
        }
        return Math.max(position.seqno(), replica.getCommitted().seqno());
    }

    /** Drops the peers that the log does not list, now that it is known to be current. */
    public void markLogCurrent() {
        logCurrent = true;
        unlistedIds.clear();
        rebuildRemotes();
        connectedMembership = null;
    }

    /** Tells the transport about a change of members. */
    @SuppressWarnings("ReferenceEquality") // Runs in every loop iteration, and a false mismatch is harmless.
    public void refreshMembers() {
        resolvePeer(config.localId(), replica.getIncarnation());
        Membership membership = replica.getMembership();
        if (membership == connectedMembership) {
            return;
        }
        connectedMembership = membership;
        transport.requireClusterVersion(
                Math.max(VersionRange.OLDEST_PEER_VERSION, ReleaseFilter.getRequiredVersion(membership)));
        Map<Integer, Member> merged = mergeMembers(membership);
        List<PeerAddress> addresses = merged.values().stream()
                .map(member -> PeerAddress.of(member, membership.roster().revocations()))
                .toList();
        if (!merged.equals(membersById) || !addresses.equals(announcedAddresses)) {
            membersById = merged;
            announcedAddresses = addresses;
            rebuildRemotes();
            transport.setPeers(addresses);
        }
    }

    /**
     * The log decides who is a member, and the file supplies addresses. Until the log is known to be current, members
     * that it has never had count too, because it may predate their addition.
     */
    private Map<Integer, Member> mergeMembers(Membership membership) {
        Map<Integer, Member> merged = new TreeMap<>();
        membership.listAllMembers().forEach(member -> merged.put(member.id(), member));
        boolean isFileNewer = !logCurrent && predatesFile(membership);
        for (Member listed : config.members()) {
            Member logged = merged.get(listed.id());
            boolean isAccepted = logged == null
                    ? !logCurrent && !membership.isFormerMember(listed.id())
                    : logged.name().equals(listed.name());
            if (isAccepted || isFileNewer) {
                merged.put(listed.id(), listed);
            }
        }
        return merged;
    }

    /**
     * A joiner may replay entries in which ids have other names: those before a restore or a forced recovery, and those
     * before a release up to 0.2.0 reused an id.
     */
    private boolean predatesFile(Membership membership) {
        long clusterId = replica.getClusterId();
        return (clusterId != Membership.NO_CLUSTER && clusterId != membership.clusterId())
                || config.members().stream()
                        .filter(listed -> listed.id() == config.localId())
                        .noneMatch(local -> membership.listAllMembers().stream()
                                .anyMatch(logged -> logged.id() == local.id()
                                        && logged.name().equals(local.name())));
    }

    private void rebuildRemotes() {
        remotes = Sets.union(membersById.keySet(), unlistedIds).stream()
                .map(this::getPeer)
                .filter(peer -> !peer.isLocal())
                .toList();
    }

    /**
     * The presence of all members proves nothing by itself, because their list may be outdated and an empty disk is no
     * evidence. It suffices to found a cluster, after a forced recovery, and if the whole cluster was moved. A refilled log
     * may end before votes that were assigned long ago, so only the disk that was recovered or promoted assigns the first ones.
     */
    private boolean mayAssignVotes(Membership membership) {
        if (membership.clusterId() == Membership.NO_CLUSTER) {
            return mayFoundCluster();
        }
        return membership.isUnanimous(voter -> voter.incarnation() == Voter.UNASSIGNED_INCARNATION
                ? !replica.isRefilled()
                : !isCurrent(voter) && (peersById[voter.memberId()].getIncarnation() & Voter.COPIED_LOG_BIT) != 0);
    }

    private boolean satisfies(Voter voter, Predicate<Peer> condition) {
        return isCurrent(voter) && condition.test(peersById[voter.memberId()]);
    }

    private boolean isConfirmed(Voter voter) {
        return isConfirmed(peersById[voter.memberId()]);
    }

    private boolean isCurrent(Voter voter) {
        return peersById[voter.memberId()].getIncarnation() == voter.incarnation();
    }
}
