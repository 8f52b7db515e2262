package io.blipdb.group.membership;

import io.blipdb.group.Member;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.RollbackEvidence;
import io.blipdb.group.format.Session;
import io.blipdb.group.format.Status;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import java.util.Arrays;

/**
 * Computes {@link RollbackEvidence#supersededMask}. Only a start with a matching witness proves that the member's previous
 * process has ended, and any other start changes the incarnation or the generation.
 */
final class SupersessionPlanner {
    private final NodeContext context;
    private final ConditionTimer[] expiryTimers = new ConditionTimer[Member.ID_LIMIT];

    SupersessionPlanner(NodeContext context) {
        this.context = context;
        Arrays.setAll(expiryTimers, _ -> new ConditionTimer(context.clock()));
    }

    void resetTimers() {
        Arrays.stream(expiryTimers).forEach(ConditionTimer::reset);
    }

    /** Must precede each entry that records the disk of a successor or ends the session of its predecessor. */
    long planMask(Membership membership) {
        long previousMask = membership.evidence().supersededMask();
        long mask = 0;
        for (int memberId = 0; memberId < Member.ID_LIMIT; memberId++) {
            Peer peer = context.peers().getPeer(memberId);
            long sessionId = membership.getSession(memberId).sessionId();
            boolean isSuperseded = (previousMask & (1L << memberId)) != 0
                    || (sessionId != Session.NONE && hasUnrecordedDisk(membership, peer));
            // A predecessor can renew its lease for as long as the view holds its session.
            boolean hasSessionEnded =
                    sessionId == Session.NONE || sessionId == peer.getStatus().sessionId();
            boolean hasExpired = expiryTimers[memberId].hasHeld(
                    isSuperseded && hasSessionEnded, context.timeouts().evictionNanos());
            mask |= isSuperseded && !hasExpired ? 1L << memberId : 0;
        }
        return mask;
    }

    /** A process whose session is in the view has no successor, even if it has changed its own incarnation. */
    private boolean hasUnrecordedDisk(Membership membership, Peer peer) {
        return !peer.getStatus().equals(Status.UNKNOWN)
                && peer.getStatus().sessionId()
                        != membership.getSession(peer.getId()).sessionId()
                && (!context.peers().isVoter(peer)
                        || context.peers().getGeneration(peer)
                                != membership.evidence().getGeneration(peer.getId(), peer.getIncarnation()));
    }
}
