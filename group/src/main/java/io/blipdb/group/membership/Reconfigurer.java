package io.blipdb.group.membership;

import io.blipdb.group.Member;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.VoterSet;
import io.blipdb.group.order.Deliverer;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.IntervalTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a quorum of an operator's new member list is reachable, carries the list to the sequencer, and reports
 * when the votes follow it.
 */
public final class Reconfigurer {
    private record Request(Message.Reconfiguration message, CompletableFuture<Void> result, long startNanos) {}

    private final NodeContext context;
    private final Deliverer deliverer;
    private final PrimaryTracker primaryTracker;
    private final IntervalTimer resendTimer;
    private final GrowthLimiter growthLimiter;
    private final ConditionTimer limitTimer;
    private @Nullable Request pending;
    private boolean sent;

    public Reconfigurer(NodeContext context, Deliverer deliverer, PrimaryTracker primaryTracker) {
        this.context = context;
        this.deliverer = deliverer;
        this.primaryTracker = primaryTracker;
        this.resendTimer = new IntervalTimer(context.clock(), context.timeouts().handoverNanos());
        this.growthLimiter = new GrowthLimiter(context);
        this.limitTimer = new ConditionTimer(context.clock());
    }

    public void addRequest(List<Member> members, boolean excludesEarlierSnapshots, CompletableFuture<Void> result) {
        Membership membership = deliverer.getMembership();
        String rejection = findRejection(membership.withWaiver(excludesEarlierSnapshots), members);
        if (rejection != null) {
            result.completeExceptionally(new IllegalStateException(rejection));
            return;
        }
        failRequest("the change was replaced by a later one before it was in force");
        pending = new Request(
                new Message.Reconfiguration(
                        membership.configurationVersion(),
                        members,
                        excludesEarlierSnapshots && membership.isGrowthLimited()),
                result,
                context.clock().getNowNanos());
        sent = false;
        limitTimer.reset();
    }

    /** Rejects the request unless the delivered members are {@code expectedMembers}, from which it was derived. */
    public void addRequestIfUnchanged(
            List<Member> expectedMembers,
            List<Member> members,
            boolean excludesEarlierSnapshots,
            CompletableFuture<Void> result) {
        if (deliverer.getMembership().members().equals(expectedMembers)) {
            addRequest(members, excludesEarlierSnapshots, result);
        } else {
            result.completeExceptionally(
                    new IllegalStateException("the members were changed concurrently; list them and retry"));
        }
    }

    public void onTick() {
        Request request = pending;
        if (request == null) {
            return;
        }
        Membership membership = deliverer.getMembership();
        boolean replaced =
                membership.configurationVersion() != request.message().baseVersion();
        boolean committed =
                replaced && membership.members().equals(request.message().members());
        boolean removed = committed && !membership.isConfigured(context.config().localId());
        // A removed member is not sent the entry that ends the joint membership.
        if (committed && membership.isInForce() && (removed || !membership.isJoint())) {
            pending = null;
            request.result().complete(null);
        } else if (replaced && !committed) {
            failRequest("the members were changed concurrently; check the current members before retrying");
        } else if (removed) {
            failAfterTimeout(request, "the removal of this member is committed; check on another that it is in force");
        } else if (!primaryTracker.isPrimary()) {
            failRequest("this member left the primary component; check the current members before retrying");
        } else if (!committed) {
            sendRequest(request);
        } else {
            failIfHolderIsMissing(membership);
        }
    }

    /** A voter that the growth limit requires may stop after the change was committed. */
    private void failIfHolderIsMissing(Membership membership) {
        boolean isLimited = !growthLimiter.permitsChange(VoterSet.createUnassigned(membership.members()));
        if (limitTimer.hasHeld(isLimited, context.timeouts().evictionNanos())) {
            List<String> missingNames = membership.voterSets().getFirst().voters().stream()
                    .map(voter -> context.peers().getPeer(voter.memberId()))
                    .filter(peer -> !growthLimiter.isHolder(peer))
                    .map(peer -> context.peers().getName(peer.getId()))
                    .toList();
            failRequest(("the change is NOT in force yet, because the growth limit requires the stopped or stalled %s."
                            + " It takes effect when they have caught up, or after `blipdb member reweight` with an"
                            + " unchanged weight and --confirm-no-earlier-snapshots. Keep removed members running until then")
                    .formatted(missingNames));
        }
    }

    private void sendRequest(Request request) {
        String obstacle = sent ? null : findObstacle(request);
        if (obstacle != null) {
            failAfterTimeout(request, "nothing was changed, because " + obstacle);
            return;
        }
        sent = true;
        Peer sequencer = context.findSequencer();
        if (sequencer != null && resendTimer.tryAcquire()) {
            context.messenger().sendMessage(sequencer.getId(), request.message());
        }
    }

    /** Returns why the request cannot be sent yet, or null. */
    private @Nullable String findObstacle(Request request) {
        Membership membership =
                deliverer.getMembership().withWaiver(request.message().excludesEarlierSnapshots());
        List<Member> members = request.message().members();
        VoterSet voters = VoterSet.createUnassigned(members);
        if (!voters.isQuorum(voter -> hasAnswered(voter.memberId(), request))) {
            return "the new members have no quorum without the unreachable " + listAbsentNames(members, request);
        }
        if (membership.isJoint()) {
            return "the previous change of voters is not complete";
        }
        // Rebooted voters wait for the newcomer of such a change, so it must exist.
        List<String> absentNewcomers = listAbsentNames(MemberChangeRules.listNewcomers(membership, members), request);
        if (membership.getVoterHistory().isWaived() && !absentNewcomers.isEmpty()) {
            return "--confirm-no-earlier-snapshots needs the new member to run; start " + absentNewcomers;
        }
        long answeredMask = context.peers().createMask(peer -> hasAnswered(peer.getId(), request));
        if (!membership.permitsVoters(voters, answeredMask)) {
            return "without the unreachable %s, %s"
                    .formatted(listAbsentNames(membership.members(), request), MemberChangeRules.GROWTH_LIMIT_REASON);
        }
        return null;
    }

    private List<String> listAbsentNames(List<Member> members, Request request) {
        return members.stream()
                .filter(member -> !hasAnswered(member.id(), request))
                .map(Member::name)
                .toList();
    }

    /** A newcomer gets no heartbeats that it could echo, but sends its own. */
    private boolean hasAnswered(int memberId, Request request) {
        Peer peer = context.peers().getPeer(memberId);
        return deliverer.getMembership().isConfigured(memberId)
                ? peer.isHeard() && peer.getContactNanos() >= request.startNanos()
                : peer.isHeard();
    }

    /** The timeout outlasts a blip, and the start of a newcomer's process. */
    private void failAfterTimeout(Request request, String reason) {
        if (context.clock().hasElapsed(request.startNanos(), context.timeouts().evictionNanos())) {
            failRequest(reason);
        }
    }

    private void failRequest(String reason) {
        Request request = pending;
        if (request != null) {
            pending = null;
            request.result().completeExceptionally(new IllegalStateException(reason));
        }
    }

    private @Nullable String findRejection(Membership membership, List<Member> members) {
        // A committed change that waits for a newcomer can be replaced, or a dead newcomer could not be removed.
        if (pending != null && pending.message().baseVersion() == membership.configurationVersion()) {
            return "another change of members is in progress";
        }
        if (!primaryTracker.isPrimary()) {
            return "this member is outside the primary component";
        }
        return MemberChangeRules.findViolation(membership, members);
    }
}
