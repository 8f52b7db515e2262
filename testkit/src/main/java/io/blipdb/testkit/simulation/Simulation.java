package io.blipdb.testkit.simulation;

import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.cluster.SimulationContext;
import io.blipdb.testkit.simulation.cluster.Variant;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.invariant.Progress;
import io.blipdb.testkit.simulation.workload.EventSchema;
import io.blipdb.testkit.simulation.workload.Workload;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A cluster with clients, and the steps that both random and scripted simulations consist of. */
public final class Simulation implements AutoCloseable {
    private final Scheduler scheduler;
    private final SimulatedCluster cluster;
    private final Workload workload;

    public Simulation(Scheduler scheduler, ClusterProfile profile, Variant variant, Trace trace) {
        this.scheduler = scheduler;
        this.cluster =
                new SimulatedCluster(new SimulationContext(scheduler, profile, variant, trace, new EventSchema()));
        this.workload = new Workload(cluster);
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public SimulatedCluster getCluster() {
        return cluster;
    }

    public Workload getWorkload() {
        return workload;
    }

    public void startAllNodes() {
        cluster.getNodesAndLearners().forEach(cluster::startNode);
    }

    public void awaitCondition(String description, BooleanSupplier condition) {
        Progress.awaitCondition(scheduler, description, condition, cluster);
    }

    /** Waits until the workload has committed a new write on every running node. */
    public void awaitCommits() {
        awaitCommitsExcept(_ -> false);
    }

    /** Like {@link #awaitCommits}, without the members that satisfy {@code isExempt}. */
    void awaitCommitsExcept(Predicate<SimulatedNode> isExempt) {
        long startNanos = scheduler.getNowNanos();
        awaitCondition(
                "every running node commits",
                () -> findRunningNodes().stream()
                        .allMatch(node -> workload.hasCommittedSince(node, startNanos)
                                || isStandby(node)
                                || isExempt.test(node)));
    }

    /** Stops the workload, lets the running nodes converge, and checks the history against their stores. */
    public void verifyHistory() {
        workload.stop();
        Progress.awaitAnswers(scheduler, workload::findUnanswered, cluster);
        awaitCondition(
                "every running node has applied everything",
                () -> findRunningNodes().stream()
                        .allMatch(node -> node.getStatus().appliedSeqno()
                                == cluster.getContext().invariants().oneOrder().getHighestSeqno()));
        workload.verifyHistory(findRunningNodes());
    }

    @Override
    public void close() {
        cluster.close();
    }

    private List<SimulatedNode> findRunningNodes() {
        return Stream.concat(cluster.findConfiguredNodes().stream(), cluster.getLearnerNodes().stream())
                .filter(SimulatedNode::isRunning)
                .toList();
    }

    private boolean isStandby(SimulatedNode node) {
        return Member.isLearnerId(node.getId()) && cluster.getLearner(node).hasRole(LearnerRole.STANDBY);
    }
}
