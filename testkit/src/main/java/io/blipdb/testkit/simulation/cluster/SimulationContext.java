package io.blipdb.testkit.simulation.cluster;

import io.blipdb.group.Delivery;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.SimulatedNetwork;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.invariant.GroupInvariants;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What all nodes of one simulation share.
 *
 * @param messageListeners see every delivery of a message on every node
 * @param protocolStepListeners are told when a node takes a step of a handover, a view change or a recovery
 */
public record SimulationContext(
        Scheduler scheduler,
        ClusterProfile profile,
        Variant variant,
        Trace trace,
        SimulatedNetwork network,
        GroupInvariants invariants,
        DeltaEvaluator deltaEvaluator,
        List<Consumer<Delivery.Message>> messageListeners,
        List<Consumer<SimulatedNode>> protocolStepListeners,
        Map<Integer, SimulatedLearnerLinks> learnerLinksByNodeId) {
    public SimulationContext(
            Scheduler scheduler, ClusterProfile profile, Variant variant, Trace trace, DeltaEvaluator deltaEvaluator) {
        this(
                scheduler,
                profile,
                variant,
                trace,
                new SimulatedNetwork(scheduler, profile.network(), profile.getMaxNodeCount()),
                new GroupInvariants(),
                deltaEvaluator,
                new ArrayList<>(),
                new ArrayList<>(),
                new HashMap<>());
    }
}
