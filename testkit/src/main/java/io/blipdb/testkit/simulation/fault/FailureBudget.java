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
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides which failures stay within the fault model, over the configuration in force and all that may follow. */
public final class FailureBudget {
    private final SimulatedCluster cluster;
    private final List<VoterSet> requestedSets = new ArrayList<>();

    /** The members that may get their votes regardless of the growth limit. */
    private final Set<Integer> unlimitedNewcomerIds = new TreeSet<>();

    /** The operator has confirmed this many times that no earlier snapshots exist. */
    private int waiverCount;

    FailureBudget(SimulatedCluster cluster) {
        this.cluster = cluster;
        requestedSets.add(VoterSet.createUnassigned(cluster.findConfiguredMembers()));
    }

    /** Returns whether the intact disks outside {@code nodeIds} are a quorum. */
    public boolean toleratesLossOf(Set<Integer> nodeIds) {
        return listPossibleSets().stream().allMatch(set -> DiskLedger.isQuorum(set, selectSurvivors(nodeIds)));
    }

    int getWaiverCount() {
        return waiverCount;
    }

    void recordWaiver(List<Member> members) {
        waiverCount++;
        members.stream()
                .map(Member::id)
                .filter(id -> isAwaitingVote(cluster.getNode(id)))
                .forEach(unlimitedNewcomerIds::add);
    }

    /**
     * Returns whether the node may return to a copy that was made at {@code copyWaiverCount}. The growth limit must protect
     * every copy whose existence the operator has not denied.
     */
    boolean toleratesOldCopyOf(int nodeId, int copyWaiverCount) {
        return copyWaiverCount == waiverCount ? toleratesLossOf(Set.of(nodeId)) : toleratesInEveryConfiguration(nodeId);
    }

    /** Like {@link #toleratesLossOf}, also for past configurations, to which an old copy of a disk can return. */
    boolean toleratesInEveryConfiguration(int nodeId) {
        return toleratesLossOf(Set.of(nodeId))
                && getLedger().getVoterSets().stream()
                        .allMatch(set -> DiskLedger.isQuorum(set, selectSurvivors(Set.of(nodeId))));
    }

    /**
     * Returns whether the intact disks outside {@code nodeIds} must resume without an operator: whichever minority of
     * the rebooted ones was rolled back, the others hold every commit. All members together always do.
     */
    public boolean canProveCommitsWithout(Set<Integer> nodeIds) {
        if (nodeIds.isEmpty()
                && cluster.getNodes().stream().allMatch(SimulatedNode::isRunning)
                && toleratesLossOf(nodeIds)) {
            return true;
        }
        Predicate<Voter> isLost = selectSurvivors(nodeIds).negate();
        if (mayHideUnlimitedVote(nodeIds, isLost)) {
            return false;
        }
        return listPossibleSets().stream()
                .allMatch(set -> listPossibleRollbacks(set)
                        .noneMatch(rolledBack -> DiskLedger.isQuorum(set, isLost.or(rolledBack::contains))));
    }

    /** A snapshot from after the operator's confirmation may still predate the vote of the stopped newcomer. */
    private boolean mayHideUnlimitedVote(Set<Integer> stoppedIds, Predicate<Voter> isLost) {
        return Sets.intersection(stoppedIds, unlimitedNewcomerIds).stream()
                        .map(cluster::getNode)
                        .anyMatch(this::isAwaitingVote)
                && listPossibleSets().stream().anyMatch(set -> DiskLedger.isQuorum(set, isLost.or(this::wasRebooted)));
    }

    private boolean wasRebooted(Voter voter) {
        return cluster.getNode(voter.memberId()).wasRebooted();
    }

    private Stream<Set<Voter>> listPossibleRollbacks(VoterSet set) {
        Set<Voter> rebooted = set.voters().stream().filter(this::wasRebooted).collect(Collectors.toSet());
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
