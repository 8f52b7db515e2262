package io.blipdb.testkit.simulation.fault;

import io.blipdb.group.Learner;
import io.blipdb.group.LearnerIdentity;
import io.blipdb.storage.memory.MemoryStore;
import io.blipdb.testkit.simulation.cluster.NodeStorage;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Faults of replicas and standbys. No budget limits them, since the cluster depends on no learner. */
final class LearnerFaults {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final NetworkFaults network;
    private final ProcessFaults process;

    LearnerFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.getContext().scheduler();
        this.random = scheduler.getRandom();
        this.network = new NetworkFaults(cluster);
        this.process = new ProcessFaults(cluster);
    }

    /** Returns faults whose target is a learner. Those of {@link ProcessFaults} apply too. */
    List<Fault> listFaults() {
        List<Fault> faults = new ArrayList<>(process.listFaults());
        faults.addAll(List.of(
                new Fault("isolation", network::isolateNode),
                new Fault("outbound cut", node -> network.cutLinks((senderId, _) -> senderId == node.getId())),
                new Fault("inbound cut", node -> network.cutLinks((_, receiverId) -> receiverId == node.getId())),
                new Fault(
                        "cut from some members",
                        node -> network.cutLinks((senderId, receiverId) ->
                                (senderId == node.getId() || receiverId == node.getId()) && scheduler.drawChance(0.5))),
                new Fault(
                        "partition with one member",
                        node -> network.partitionNodes(Set.of(
                                node.getId(),
                                scheduler.drawElement(cluster.getNodes()).getId()))),
                new Fault(
                        "packet loss",
                        node -> cluster.getContext()
                                .network()
                                .impairLinks(
                                        (senderId, receiverId) ->
                                                senderId == node.getId() || receiverId == node.getId(),
                                        link -> link.dropPackets(30))),
                new Fault("empty disk", node -> replaceStorage(node, NodeStorage.createEmpty(random))),
                new Fault(
                        "empty log",
                        node -> replaceStorage(
                                node,
                                new NodeStorage(
                                        new SimulatedDisk(random.nextLong()),
                                        node.getStorage().store()))),
                new Fault(
                        "empty store",
                        node -> replaceStorage(
                                node, new NodeStorage(node.getStorage().disk(), new MemoryStore()))),
                new Fault("corruption", this::corruptLog),
                new Fault("rolled-back volume", this::rollBackLater),
                new Fault("kill of all", _ -> killAll()),
                new Fault("replacement", this::replaceLearner)));
        return faults.stream()
                .map(fault -> new Fault("learner " + fault.name(), fault.injector()))
                .toList();
    }

    private Runnable replaceStorage(SimulatedNode node, NodeStorage storage) {
        node.replaceStorage(storage);
        return () -> cluster.startNode(node);
    }

    private Runnable corruptLog(SimulatedNode node) {
        node.kill();
        node.getStorage().disk().corruptFiles(random);
        return () -> cluster.startNode(node);
    }

    private Runnable rollBackLater(SimulatedNode node) {
        NodeStorage snapshot = node.getStorage().snapshotVolume();
        return () -> replaceStorage(node, snapshot).run();
    }

    private Runnable killAll() {
        cluster.getLearnerNodes().forEach(SimulatedNode::kill);
        return () -> cluster.getLearnerNodes().forEach(cluster::startNode);
    }

    /** A removal may be committed although it is reported as failed, so the learner is replaced once any member shows it. */
    private Runnable replaceLearner(SimulatedNode node) {
        Learner learner = cluster.getLearner(node);
        cluster.findSequencer()
                .ifPresent(member -> member.getProcess().getGroup().removeLearner(learner.getName()));
        replaceOnceRevoked(node, learner.identity());
        return Fault.NO_REPAIR;
    }

    private void replaceOnceRevoked(SimulatedNode node, LearnerIdentity identity) {
        scheduler.scheduleAfter(scheduler.drawNanos(50, 500), () -> {
            if (!cluster.getLearner(node).identity().equals(identity)) {
                return;
            }
            if (cluster.getContext().invariants().ledger().isRevoked(identity)) {
                cluster.getContext().trace().recordEvent("learner replaced", node);
                cluster.replaceLearner(node);
                cluster.startNode(node);
            } else {
                replaceOnceRevoked(node, identity);
            }
        });
    }
}
