package io.blipdb.group.membership;

import io.blipdb.group.format.Membership;
import io.blipdb.group.format.VoterSet;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Replica;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link io.blipdb.group.format.VoterHistory} at the sequencer. Only the acknowledgements of a joint membership
 * show how many old voters hold it, so a second entry records them and decides the change, or returns to the old voters.
 */
final class GrowthLimiter {
    private final NodeContext context;
    private final Replica replica;
    private final ConditionTimer lateHolderTimer;

    /** It doubles with each return to the old voters, or a required holder with a slow disk would always be late. */
    private long lateHolderTimeoutNanos;

    GrowthLimiter(NodeContext context) {
        this.context = context;
        this.replica = context.replica();
        this.lateHolderTimer = new ConditionTimer(context.clock());
        this.lateHolderTimeoutNanos = context.timeouts().settleNanos();
    }

    /** Returns whether a change to {@code next} succeeds if the holders of the latest membership also log its entry. */
    boolean permitsChange(VoterSet next) {
        return replica.getMembership().permitsVoters(next, context.peers().createMask(this::isHolder));
    }

    /** Returns the entry after the committed {@code joint}, or null while old voters are about to acknowledge that. */
    @Nullable
    Membership planAfterJoint(Membership joint) {
        VoterSet next = joint.voterSets().getLast();
        if (joint.isChangeDecided()) {
            return joint.withVoterSets(List.of(next));
        }
        long holderMask = context.peers().createMask(this::isHolder);
        long lateMask = joint.getVoterMask() & context.peers().createMask(Peer::isHeard) & ~holderMask;
        if (lateMask != 0 && !lateHolderTimer.hasHeld(true, lateHolderTimeoutNanos)) {
            return null;
        }
        lateHolderTimer.reset();
        VoterSet current = joint.voterSets().getFirst();
        if (!joint.permitsVoters(next, holderMask)) {
            lateHolderTimeoutNanos =
                    Math.min(2 * lateHolderTimeoutNanos, context.timeouts().evictionNanos());
            return joint.withVoterSets(List.of(current));
        }
        lateHolderTimeoutNanos = context.timeouts().settleNanos();
        return joint.withVoterHistory(joint.getVoterHistory().withChange(current, next, holderMask));
    }

    void resetTimer() {
        lateHolderTimer.reset();
    }

    boolean isHolder(Peer peer) {
        return peer.isHeard()
                && peer.getAcknowledged().epoch() == replica.getPromisedEpoch()
                && peer.getAcknowledged().seqno() >= replica.getMembershipSeqno();
    }
}
