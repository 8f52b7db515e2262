package io.blipdb.group.state;

import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.format.Membership;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The learners that are registered or ask to be. They are kept apart from {@link Peers}, so no quorum can count one. */
public final class LearnerPeers {
    private final ProtocolClock clock;
    private final Timeouts timeouts;
    private final Map<Integer, LearnerPeer> peersById = new TreeMap<>();

    LearnerPeers(ProtocolClock clock, Timeouts timeouts) {
        this.clock = clock;
        this.timeouts = timeouts;
    }

    public Collection<LearnerPeer> getAll() {
        return peersById.values();
    }

    public @Nullable LearnerPeer findPeer(int learnerId) {
        return peersById.get(learnerId);
    }

    /** Returns the state of {@code identity}, and forgets that of any other learner with its id. */
    public LearnerPeer resolvePeer(LearnerIdentity identity) {
        return peersById.compute(
                identity.id(),
                (_, known) -> known != null && known.getIdentity().equals(identity)
                        ? known
                        : new LearnerPeer(identity, clock, timeouts));
    }

    /** Follows the roster of {@code membership}, and measures each learner's lag behind {@code committedSeqno}. */
    public void refreshPeers(Membership membership, long committedSeqno) {
        peersById
                .values()
                .removeIf(peer -> !membership.roster().isRegistered(peer.getIdentity())
                        && (peer.isSilentFor(timeouts.contactNanos())
                                || membership.findLearnerConflict(peer.getIdentity()) != null));
        membership
                .roster()
                .learners()
                .forEach(learner -> resolvePeer(learner.identity()).measureLag(committedSeqno));
    }
}
