package io.blipdb.group.membership;

import io.blipdb.group.Member;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Message;
import io.blipdb.group.order.Deliverer;
import io.blipdb.group.state.IntervalTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Carries an operator's new member list to the sequencer, and reports when it is committed. */
public final class Reconfigurer {
    private record Request(Message.Reconfiguration message, CompletableFuture<Void> result) {}

    private final NodeContext context;
    private final Deliverer deliverer;
    private final PrimaryTracker primaryTracker;
    private final IntervalTimer resendTimer;
    private @Nullable Request pending;

    public Reconfigurer(NodeContext context, Deliverer deliverer, PrimaryTracker primaryTracker) {
        this.context = context;
        this.deliverer = deliverer;
        this.primaryTracker = primaryTracker;
        this.resendTimer = new IntervalTimer(context.clock(), context.timeouts().handoverNanos());
    }

    public void addRequest(List<Member> members, CompletableFuture<Void> result) {
        Membership membership = deliverer.getMembership();
        String rejection = findRejection(membership, members);
        if (rejection == null) {
            pending = new Request(new Message.Reconfiguration(membership.configurationVersion(), members), result);
        } else {
            result.completeExceptionally(new IllegalStateException(rejection));
        }
    }

    public void onTick() {
        Request request = pending;
        if (request == null) {
            return;
        }
        Membership membership = deliverer.getMembership();
        Peer sequencer = context.findSequencer();
        boolean superseded =
                membership.configurationVersion() != request.message().baseVersion();
        if (superseded && membership.members().equals(request.message().members())) {
            pending = null;
            request.result().complete(null);
        } else if (superseded || !primaryTracker.isPrimary()) {
            pending = null;
            request.result()
                    .completeExceptionally(new IllegalStateException((superseded
                                    ? "the members were changed concurrently"
                                    : "this member left the primary component")
                            + "; check the current members before retrying"));
        } else if (sequencer != null && resendTimer.tryAcquire()) {
            context.messenger().sendMessage(sequencer.getId(), request.message());
        }
    }

    private @Nullable String findRejection(Membership membership, List<Member> members) {
        if (pending != null) {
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
        return null;
    }
}
