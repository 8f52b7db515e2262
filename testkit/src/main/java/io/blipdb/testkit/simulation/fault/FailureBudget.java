package io.blipdb.testkit.simulation.fault;

import io.blipdb.group.Member;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Voter;
import io.blipdb.group.format.VoterSet;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.invariant.DiskLedger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Decides which failures stay within the fault model, conservatively over every configuration so far. */
public final class FailureBudget {
    private final SimulatedCluster cluster;
    private final List<VoterSet> requestedSets = new ArrayList<>();

    FailureBudget(SimulatedCluster cluster) {
        this.cluster = cluster;
        requestedSets.add(createVoterSet(cluster.findConfiguredMembers()));
    }

    /** Returns whether the intact disks outside {@code nodeIds} are a quorum. */
    public boolean toleratesLossOf(Set<Integer> nodeIds) {
        return Stream.concat(requestedSets.stream(), cluster.getContext().invariants().ledger().getVoterSets().stream())
                .allMatch(set ->
                        DiskLedger.isQuorum(set, voter -> isIntact(voter) && !nodeIds.contains(voter.memberId())));
    }

    /** Registers {@code members} as a possible configuration, unless its intact disks are no quorum. */
    boolean tryAddConfiguration(List<Member> members) {
        VoterSet set = createVoterSet(members);
        return DiskLedger.isQuorum(set, this::isIntact) && requestedSets.add(set);
    }

    private boolean isIntact(Voter voter) {
        return cluster.getNode(voter.memberId()).isDiskIntact();
    }

    private static VoterSet createVoterSet(List<Member> members) {
        return Membership.createUnformed(Membership.NO_CLUSTER, members, 0)
                .voterSets()
                .getFirst();
    }
}
