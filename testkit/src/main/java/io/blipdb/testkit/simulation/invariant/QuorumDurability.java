package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Voter;
import io.blipdb.group.format.VoterSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Nothing is delivered before a majority of members and of weight have completed an fsync that reaches it. */
public final class QuorumDurability {
    private final Map<Integer, LogPosition> durableByNodeId = new HashMap<>();
    private final Set<Map<Integer, Integer>> weightConfigurations = new HashSet<>();

    /** Returns the weights by node id of every voter set that any log has held. */
    public Set<Map<Integer, Integer>> getWeightConfigurations() {
        return weightConfigurations;
    }

    /** Restates the quorum rule, so that the check does not depend on the code under test. */
    public static boolean isQuorum(Map<Integer, Integer> weightsByNodeId, IntPredicate condition) {
        List<Integer> weights = weightsByNodeId.entrySet().stream()
                .filter(entry -> condition.test(entry.getKey()))
                .map(Map.Entry::getValue)
                .toList();
        return 2 * weights.size() > weightsByNodeId.size()
                && 2 * sumWeights(weights) > sumWeights(weightsByNodeId.values());
    }

    public void recordMembership(Membership membership) {
        for (VoterSet set : membership.voterSets()) {
            weightConfigurations.add(set.voters().stream().collect(Collectors.toMap(Voter::memberId, Voter::weight)));
        }
    }

    public void recordSync(int nodeId, LogPosition position) {
        durableByNodeId.merge(nodeId, position, LogPosition::max);
    }

    public void checkDelivered(LogPosition position) {
        IntPredicate durable = nodeId -> !position.isAfter(durableByNodeId.getOrDefault(nodeId, LogPosition.ZERO));
        checkInvariant(
                weightConfigurations.stream().anyMatch(weights -> isQuorum(weights, durable)),
                QuorumDurability.class,
                "%s is delivered while the synced positions are %s",
                position,
                durableByNodeId);
    }

    private static int sumWeights(Collection<Integer> weights) {
        return weights.stream().mapToInt(Integer::intValue).sum();
    }
}
