package io.blipdb.testkit.simulation.fault;

import io.blipdb.group.Member;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.invariant.QuorumDurability;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides which failures stay within the fault model, conservatively over every configuration so far. */
public final class FailureBudget {
    private final SimulatedCluster cluster;
    private final List<Map<Integer, Integer>> requestedWeights = new ArrayList<>();

    FailureBudget(SimulatedCluster cluster) {
        this.cluster = cluster;
        requestedWeights.add(mapWeights(cluster.findConfiguredMembers()));
    }

    /** Returns whether the intact disks outside {@code nodeIds} are a quorum. */
    public boolean toleratesLossOf(Set<Integer> nodeIds) {
        return Stream.concat(
                        requestedWeights.stream(),
                        cluster.getContext().invariants().quorumDurability().getWeightConfigurations().stream())
                .allMatch(weights -> QuorumDurability.isQuorum(weights, id -> isIntact(id) && !nodeIds.contains(id)));
    }

    /** Registers {@code members} as a possible configuration, unless its intact disks are no quorum. */
    boolean tryAddConfiguration(List<Member> members) {
        Map<Integer, Integer> weights = mapWeights(members);
        return QuorumDurability.isQuorum(weights, this::isIntact) && requestedWeights.add(weights);
    }

    private boolean isIntact(int nodeId) {
        return cluster.getNode(nodeId).isDiskIntact();
    }

    private static Map<Integer, Integer> mapWeights(List<Member> members) {
        return members.stream().collect(Collectors.toMap(Member::id, Member::weight));
    }
}
