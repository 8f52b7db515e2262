package io.blipdb.group.membership;

import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Session;
import io.blipdb.group.order.Outbox;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Replica;
import java.util.concurrent.CompletableFuture;

/** A graceful leave: hand over the sequencer role, let pending broadcasts finish, then withdraw from the view. */
public final class Departure {
    /**
     * A member that cannot complete these steps, as when it has no quorum, gives up after this many contact periods.
     */
    private static final int TIMEOUT_CONTACT_PERIODS = 2;

    private final NodeContext context;
    private final Outbox outbox;
    private final PrimaryTracker primaryTracker;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private boolean leaving;
    private long startNanos;

    public Departure(NodeContext context, Outbox outbox, PrimaryTracker primaryTracker) {
        this.context = context;
        this.outbox = outbox;
        this.primaryTracker = primaryTracker;
    }

    public boolean isLeaving() {
        return leaving;
    }

    public CompletableFuture<Void> startLeaving() {
        if (!leaving) {
            leaving = true;
            startNanos = context.clock().getNowNanos();
        }
        return completion;
    }

    public void onTick() {
        if (!leaving) {
            return;
        }
        boolean timedOut = context.clock()
                .hasElapsed(
                        startNanos, TIMEOUT_CONTACT_PERIODS * context.timeouts().contactNanos());
        if (timedOut || outbox.getPendingBytes() == 0) {
            primaryTracker.withdraw();
        }
        if (!primaryTracker.isPrimary() && (timedOut || hasLeft())) {
            completion.complete(null);
        }
    }

    private boolean hasLeft() {
        Replica replica = context.replica();
        Membership membership = replica.getMembership();
        return replica.isMembershipCommitted()
                && membership.getSession(context.config().localId()).sessionId() == Session.NONE
                && (!replica.getRole().claimsEpoch()
                        || membership.getView().listIdsWithoutReplicas().isEmpty());
    }
}
