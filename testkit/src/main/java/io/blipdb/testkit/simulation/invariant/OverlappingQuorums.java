package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Voter;
import io.blipdb.group.format.VoterSet;
import java.util.Set;

/** Members and weights change only through a joint membership, so the quorums before and after a change intersect. */
public final class OverlappingQuorums {
    private OverlappingQuorums() {}

    /** Must run before {@code ledger} records {@code membership}. */
    public static void checkMembership(DiskLedger ledger, Membership membership) {
        VoterSet outgoing = removeIncarnations(membership.voterSets().getFirst());
        Set<VoterSet> known = ledger.getVoterSets();
        checkInvariant(
                known.isEmpty()
                        || known.stream()
                                .map(OverlappingQuorums::removeIncarnations)
                                .anyMatch(outgoing::equals),
                OverlappingQuorums.class,
                "no joint membership has introduced %s",
                outgoing);
    }

    /** A unanimous election replaces incarnations in a single step. */
    private static VoterSet removeIncarnations(VoterSet set) {
        return set.mapVoters(voter -> voter.withIncarnation(Voter.UNASSIGNED_INCARNATION));
    }
}
