package io.blipdb.testkit.simulation.fault;

import com.google.common.collect.Sets;
import io.blipdb.group.Member;
import io.blipdb.group.format.Voter;
import io.blipdb.group.format.VoterSet;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.invariant.DiskLedger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides which failures stay within the fault model, over the configuration in force and all that may follow. */
public final class FailureBudget {
    private final SimulatedCluster cluster;
    private final List<VoterSet> requestedSets = new ArrayList<>();

    FailureBudget(SimulatedCluster cluster) {
        this.cluster = cluster;
        requestedSets.add(VoterSet.createUnassigned(cluster.findConfiguredMembers()));
    }

    /** Returns whether the intact disks outside {@code nodeIds} are a quorum. */
    public boolean toleratesLossOf(Set<Integer> nodeIds) {
        return listPossibleSets().stream().allMatch(set -> DiskLedger.isQuorum(set, selectSurvivors(nodeIds)));
    }

    /** Like {@link #toleratesLossOf}, also for past configurations, to which an old copy of a disk can return. */
    boolean toleratesOldCopyOf(int nodeId) {
        return toleratesLossOf(Set.of(nodeId))
                && getLedger().getVoterSets().stream()
                        .allMatch(set -> DiskLedger.isQuorum(set, selectSurvivors(Set.of(nodeId))));
    }

    /**
     * Returns whether the intact disks outside {@code nodeIds} must resume without an operator: whichever minority of
     * the rebooted ones was rolled back, the others hold every commit.
     */
    public boolean canProveCommitsWithout(Set<Integer> nodeIds) {
        Predicate<Voter> isLost = selectSurvivors(nodeIds).negate();
        return listPossibleSets().stream()
                .allMatch(set -> listPossibleRollbacks(set)
                        .noneMatch(rolledBack -> DiskLedger.isQuorum(set, isLost.or(rolledBack::contains))));
    }

    private Stream<Set<Voter>> listPossibleRollbacks(VoterSet set) {
        Set<Voter> rebooted = set.voters().stream()
                .filter(voter -> cluster.getNode(voter.memberId()).wasRebooted())
                .collect(Collectors.toSet());
        return Sets.powerSet(rebooted).stream()
                .filter(subset -> subset.size() == 1
                        || (!subset.isEmpty()
                                && 2 * subset.size() < set.voters().size()));
    }

    /**
     * Returns whether {@code node} is a newcomer that may get its vote at any moment. If it stops just then, the new
     * voters may have no quorum, which is outside the fault model.
     */
    public boolean isAwaitingVote(SimulatedNode node) {
        return getLedger().listCurrentVoterSets().stream().allMatch(set -> set.findVoter(node.getId()) == null);
    }

    /** Registers {@code members} as a possible configuration, unless its intact disks are no quorum. */
    boolean tryAddConfiguration(List<Member> members) {
        VoterSet set = VoterSet.createUnassigned(members);
        discardReplacedRequests();
        return DiskLedger.isQuorum(set, this::isIntact) && requestedSets.add(set);
    }

    private boolean isIntact(Voter voter) {
        return cluster.getNode(voter.memberId()).isDiskIntact();
    }

    private Predicate<Voter> selectSurvivors(Set<Integer> lostIds) {
        return voter -> isIntact(voter) && !lostIds.contains(voter.memberId());
    }

    private List<VoterSet> listPossibleSets() {
        discardReplacedRequests();
        List<VoterSet> sets = new ArrayList<>(getLedger().listCurrentVoterSets());
        sets.addAll(requestedSets);
        return sets;
    }

    private void discardReplacedRequests() {
        VoterSet reported = cluster.getContext().invariants().reportedMembers().getReportedVoters();
        if (reported != null) {
            requestedSets.clear();
            requestedSets.add(reported);
        }
    }

    private DiskLedger getLedger() {
        return cluster.getContext().invariants().ledger();
    }
}
