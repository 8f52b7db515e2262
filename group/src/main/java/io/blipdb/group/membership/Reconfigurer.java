package io.blipdb.group.membership;

import io.blipdb.group.Member;
import io.blipdb.group.format.FormerMember;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.VoterSet;
import io.blipdb.group.order.Deliverer;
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
    private @Nullable Request pending;
    private boolean sent;

    public Reconfigurer(NodeContext context, Deliverer deliverer, PrimaryTracker primaryTracker) {
        this.context = context;
        this.deliverer = deliverer;
        this.primaryTracker = primaryTracker;
        this.resendTimer = new IntervalTimer(context.clock(), context.timeouts().handoverNanos());
    }

    public void addRequest(List<Member> members, CompletableFuture<Void> result) {
        Membership membership = deliverer.getMembership();
        String rejection = findRejection(membership, members);
        if (rejection != null) {
            result.completeExceptionally(new IllegalStateException(rejection));
            return;
        }
        failRequest("the change was replaced by a later one before it was in force");
        pending = new Request(
                new Message.Reconfiguration(membership.configurationVersion(), members),
                result,
                context.clock().getNowNanos());
        sent = false;
    }

    /** Rejects the request unless the delivered members are {@code expectedMembers}, from which it was derived. */
    public void addRequestIfUnchanged(
            List<Member> expectedMembers, List<Member> members, CompletableFuture<Void> result) {
        if (deliverer.getMembership().members().equals(expectedMembers)) {
            addRequest(members, result);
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
        }
    }

    private void sendRequest(Request request) {
        List<Member> members = request.message().members();
        sent = sent || VoterSet.createUnassigned(members).isQuorum(voter -> hasAnswered(voter.memberId(), request));
        Peer sequencer = context.findSequencer();
        if (!sent) {
            List<String> absentNames = members.stream()
                    .filter(member -> !hasAnswered(member.id(), request))
                    .map(Member::name)
                    .toList();
            failAfterTimeout(
                    request,
                    "nothing was changed, because the new members have no quorum without the unreachable %s"
                            .formatted(absentNames));
        } else if (sequencer != null && resendTimer.tryAcquire()) {
            context.messenger().sendMessage(sequencer.getId(), request.message());
        }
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
        for (Member existing : membership.listAllMembers()) {
            if (members.stream()
                    .anyMatch(member ->
                            member.id() == existing.id() && !member.name().equals(existing.name()))) {
                return "member id %d is still in use by %s".formatted(existing.id(), existing.name());
            }
        }
        for (FormerMember former : membership.formerMembers()) {
            if (!former.name().equals(FormerMember.UNKNOWN_NAME)
                    && members.stream()
                            .anyMatch(member ->
                                    member.id() == former.id() && !member.name().equals(former.name()))) {
                return ("member id %d was issued to %s, and ids are not reused; give the new member an unused id in its"
                                + " blipdb.toml, in members.toml and in --id")
                        .formatted(former.id(), former.name());
            }
        }
        return null;
    }
}
