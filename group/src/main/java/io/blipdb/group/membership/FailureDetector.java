package io.blipdb.group.membership;

import io.blipdb.group.GroupEvent;
import io.blipdb.group.Member;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.ProtocolClock;
import io.blipdb.group.state.Timeouts;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Tracks two-way contact with each member and with a quorum, over the time scale of an eviction. */
public final class FailureDetector {
    private final NodeContext context;
    private final ProtocolClock clock;
    private final Timeouts timeouts;
    /** Unlike {@link Peer}, it survives a change of incarnation, and starts when the member is first listed. */
    private final long[] contactNanos = new long[Member.ID_LIMIT];

    private final ConditionTimer quorumTimer;
    private long quorumContactNanos;
    private long unreachableMask;
    private long accusedMask;
    private long everReachedMask;
    private boolean credible;

    public FailureDetector(NodeContext context) {
        this.context = context;
        this.clock = context.clock();
        this.timeouts = context.timeouts();
        this.quorumTimer = new ConditionTimer(clock);
        Arrays.fill(contactNanos, ProtocolClock.NEVER);
    }

    /** Returns the members that this one accuses, one bit per id. */
    public long getUnreachableMask() {
        return unreachableMask | accusedMask;
    }

    /** See {@link io.blipdb.group.Group#accuseMembers}. */
    public void setAccusedMask(long memberMask) {
        accusedMask = memberMask;
    }

    /** Returns whether this member has had a quorum for long enough that a silence is the silent node's fault. */
    public boolean isCredible() {
        return credible;
    }

    boolean hasLostQuorum() {
        return clock.hasElapsed(quorumContactNanos, timeouts.evictionNanos());
    }

    public void onTick() {
        quorumContactNanos = Math.max(quorumContactNanos, context.peers().findQuorumValue(Peer::getContactNanos));
        // A member that was itself cut off accuses nobody until its other links have had time to return.
        credible = quorumTimer.hasHeld(
                !clock.hasElapsed(quorumContactNanos, timeouts.contactNanos()), timeouts.contactNanos());
        unreachableMask = 0;
        for (Peer peer : context.peers().getRemotes()) {
            recordContact(peer);
            if (credible && clock.hasElapsed(contactNanos[peer.getId()], timeouts.evictionNanos())) {
                unreachableMask |= 1L << peer.getId();
            }
        }
    }

    private void recordContact(Peer peer) {
        int id = peer.getId();
        if (contactNanos[id] == ProtocolClock.NEVER) {
            contactNanos[id] = clock.getNowNanos();
        }
        long gapNanos = peer.getContactNanos() - contactNanos[id];
        if (gapNanos <= 0) {
            return;
        }
        if (gapNanos >= timeouts.settleNanos() && (everReachedMask & (1L << id)) != 0) {
            long lag = context.replica().getLast().seqno()
                    - peer.getStatus().last().seqno();
            context.events()
                    .emit(
                            GroupEvent.Kind.BLIP,
                            "%s was unreachable for %d ms and is %d entries %s"
                                    .formatted(
                                            context.peers().getName(id),
                                            TimeUnit.NANOSECONDS.toMillis(gapNanos),
                                            Math.abs(lag),
                                            lag >= 0 ? "behind" : "ahead"));
        }
        contactNanos[id] = peer.getContactNanos();
        everReachedMask |= 1L << id;
    }
}
