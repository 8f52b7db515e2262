package io.blipdb.testkit.simulation.fault;

import io.blipdb.group.Member;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Voter;
import io.blipdb.group.format.VoterSet;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.invariant.DiskLedger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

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
        Predicate<Voter> survives = voter -> isIntact(voter) && !nodeIds.contains(voter.memberId());
        List<VoterSet> sets =
                new ArrayList<>(cluster.getContext().invariants().ledger().getVoterSets());
        sets.addAll(requestedSets);
        return sets.stream().allMatch(set -> DiskLedger.isQuorum(set, survives));
    }

    /**
     * Returns whether {@code node} is a newcomer that may get its vote at any moment. If it stops just then, the new
     * voters may have no quorum, which is outside the fault model.
     */
    public boolean isAwaitingVote(SimulatedNode node) {
        return cluster.getContext().invariants().ledger().getVoterSets().stream()
                .allMatch(set -> set.findVoter(node.getId()) == null);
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
