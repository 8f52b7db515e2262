package io.blipdb.group.order;

import io.blipdb.group.GroupEvent;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.group.format.ClusterIds;
import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.MembershipCodec;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.format.Role;
import io.blipdb.group.format.Session;
import io.blipdb.group.format.Status;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Peers;
import io.blipdb.group.state.Replica;

/**
 * Hands the sequencer role over: a quorum suspects, the best-ranked member runs a pre-vote, announces its epoch, copies
 * the best log among those who promise, and starts the epoch. Announcements and promises are just statuses.
 */
public final class Election {
    private final NodeContext context;
    private final Replica replica;
    private final Peers peers;
    private final SequencerMonitor monitor;
    private final Sequencer sequencer;
    private final PreVoteRound preVote;
    private final ConditionTimer electionTimer;
    private Suspicion suspicion = Suspicion.NONE;
    private boolean coldStart = true;
    private boolean hasEpochOffset;
    private LogPosition candidateLast = LogPosition.ZERO;
    private Membership candidateMembership;
    private long candidateProgressNanos;

    public Election(NodeContext context, SequencerMonitor monitor, Sequencer sequencer) {
        this.context = context;
        this.replica = context.replica();
        this.peers = context.peers();
        this.monitor = monitor;
        this.sequencer = sequencer;
        this.preVote = new PreVoteRound(context);
        this.electionTimer = new ConditionTimer(context.clock());
        this.candidateMembership = replica.getMembership();
    }

    public boolean isSuspecting() {
        return suspicion != Suspicion.NONE;
    }

    public void onStatus(Peer sender) {
        if (replica.getRole() != Role.STARTING && sender.getStatus().role().claimsEpoch()) {
            replica.promiseEpoch(sender.getStatus().promisedEpoch());
        }
    }

    public void onPreVote(Peer sender, Message.PreVote request) {
        // The sender's configuration file may lack the members for which this member would wait as a candidate.
        if (peers.mayPredateFileMembers(peer -> peer.isLocal()
                || (peer.isHeard()
                        && !peer.getStatus().last().isAfter(sender.getStatus().last())))) {
            return;
        }
        long epoch = replica.getPromisedEpoch();
        if (monitor.evaluateSuspicion() != Suspicion.NONE || sender.getId() == Epochs.getOwnerId(epoch)) {
            context.messenger().sendMessage(sender.getId(), new Message.PreVoteGrant(request.nonce(), epoch));
        }
    }

    public void onPreVoteGrant(Peer sender, Message.PreVoteGrant grant) {
        preVote.onGrant(sender, grant);
    }

    public void advanceState() {
        boolean wasSuspecting = isSuspecting();
        suspicion = monitor.evaluateSuspicion();
        if (isSuspecting() && !wasSuspecting && replica.getRole() == Role.SEQUENCER) {
            context.events()
                    .emit(
                            GroupEvent.Kind.HANDOVER,
                            "resigning as the sequencer, because " + LocalFitness.describeImpairment(context));
        }
        coldStart = coldStart && context.findSequencer() == null;
        switch (replica.getRole()) {
            case STARTING -> {}
            case FOLLOWER -> advanceFollower();
            case CANDIDATE -> advanceCandidate();
            case SEQUENCER -> advanceSequencer();
        }
    }

    private void advanceFollower() {
        boolean requested = isSuspecting() && peers.canElect(Election::needsNewEpoch);
        campaignAfter(
                requested, requested ? computeRank() * 2L * context.timeouts().heartbeatNanos() : 0);
    }

    private void advanceSequencer() {
        // A member that promised a failed candidate cannot acknowledge in this epoch, so the sequencer moves above it.
        boolean higherPromiseExists = false;
        for (Peer peer : peers.getRemotes()) {
            higherPromiseExists |= peer.getStatus().promisedEpoch() > replica.getPromisedEpoch();
        }
        campaignAfter(higherPromiseExists && !isSuspecting(), monitor.getTimeoutNanos());
    }

    private void campaignAfter(boolean condition, long delayNanos) {
        if (!electionTimer.hasHeld(condition, delayNanos)) {
            preVote.cancel();
        } else if (preVote.collectGrants()) {
            context.events()
                    .emit(GroupEvent.Kind.HANDOVER, "starting an election, because " + suspicion.getElectionReason());
            announceEpoch(createEpoch());
        }
    }

    /**
     * Voters that were all rolled back would repeat an epoch of the lost history, and no position would then show the
     * conflict. One random offset suffices for a process, because its later epochs include it.
     */
    private long createEpoch() {
        long epoch = preVote.createEpoch();
        boolean mayRepeatEpoch = replica.getClusterId() != Membership.NO_CLUSTER
                && (coldStart || peers.mayHaveForgottenCommits(Peer::isHeard));
        if (hasEpochOffset || !mayRepeatEpoch) {
            return epoch;
        }
        hasEpochOffset = true;
        return Epochs.addRandomOffset(epoch, context.generateId());
    }

    private void announceEpoch(long epoch) {
        replica.promiseEpoch(epoch);
        replica.changeRole(Role.CANDIDATE);
        electionTimer.reset();
        suspicion = Suspicion.NONE;
        candidateMembership = replica.getMembership();
        candidateProgressNanos = context.clock().getNowNanos();
    }

    private void advanceCandidate() {
        LogPosition last = replica.getLast();
        if (!last.equals(candidateLast)) {
            candidateLast = last;
            candidateProgressNanos = context.clock().getNowNanos();
        }
        boolean ready = replica.getDurability().getPromisedEpoch() == replica.getPromisedEpoch() && !awaitsBetterLog();
        boolean elected = ready && peers.canElect(this::supportsCandidate);
        if (elected && !replica.getMembership().equals(candidateMembership)) {
            // A copied view may have confirmed a member whose promise for this epoch was lost with its disk.
            announceEpoch(Epochs.createNext(
                    replica.getPromisedEpoch(), context.config().localId()));
        } else if (elected) {
            startEpoch(
                    peers.isQuorum(this::supportsCandidate)
                            ? Payloads.createEpochStart()
                            : MembershipCodec.encode(adoptPresentIncarnations()));
        } else if (context.clock().hasElapsed(candidateProgressNanos, 2 * monitor.getTimeoutNanos())) {
            replica.changeRole(Role.FOLLOWER);
        }
    }

    /** After a cold start nobody remembers what a rolled-back disk had acknowledged, so every present log counts. */
    private boolean awaitsBetterLog() {
        return coldStart
                && peers.getRemotes().stream()
                        .anyMatch(peer ->
                                peer.isHeard() && peer.getStatus().last().isAfter(candidateLast));
    }

    private boolean supportsCandidate(Peer peer) {
        Status status = peer.getStatus();
        return peer.isLocal()
                || (status.durablePromisedEpoch() == replica.getPromisedEpoch()
                        && !status.last().isAfter(candidateLast));
    }

    /** Assigns the votes after a unanimous election; see {@link Peers#isUnanimous}. */
    private Membership adoptPresentIncarnations() {
        Membership membership = replica.getMembership();
        if (membership.clusterId() == Membership.NO_CLUSTER) {
            membership = membership.withClusterId(context.generateId()).withClusterVersion(peers.findFoundingVersion());
        } else if (replica.hasProvisionalClusterId()
                && membership.isUnformed()
                && membership.clusterVersion() >= VersionRange.VERSION_6) {
            membership = membership.withClusterId(
                    ClusterIds.createSuccessorId(membership.clusterId(), context.generateId()));
        }
        long supersededMask = peers.createMask(peer -> !peers.isVoter(peer)
                && replica.getMembership().getSession(peer.getId()).sessionId() != Session.NONE);
        return membership
                .withSupersededMask(membership.evidence().supersededMask() | supersededMask)
                .withVoterSets(membership.voterSets().stream()
                        .map(set -> set.mapVoters(voter -> voter.withIncarnation(
                                peers.getPeer(voter.memberId()).getIncarnation())))
                        .toList());
    }

    private void startEpoch(byte[] firstPayload) {
        replica.changeRole(Role.SEQUENCER);
        sequencer.startEpoch(firstPayload);
    }

    private int computeRank() {
        int localPriority = getPriority(peers.getLocal());
        int rank = 0;
        for (Peer peer : peers.getRemotes()) {
            if (needsNewEpoch(peer) && getPriority(peer) > localPriority) {
                rank++;
            }
        }
        return rank;
    }

    /** The owner of the failed epoch goes last. Ties go to the higher id, which also wins between concurrent epochs. */
    private int getPriority(Peer peer) {
        boolean failedOwner = peer.getId() == Epochs.getOwnerId(replica.getPromisedEpoch());
        return failedOwner ? -1 : Fitness.computeScore(peer.getStatus().fitness()) * Member.ID_LIMIT + peer.getId();
    }

    private static boolean needsNewEpoch(Peer peer) {
        return peer.isLocal() || (peer.isHeard() && peer.getStatus().suspecting());
    }
}
