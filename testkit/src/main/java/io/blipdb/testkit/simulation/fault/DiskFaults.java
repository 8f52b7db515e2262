package io.blipdb.testkit.simulation.fault;

import io.blipdb.storage.memory.MemoryStore;
import io.blipdb.testkit.simulation.cluster.NodeStorage;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.SimulatedDisk;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Losses of synced data. They are injected only while the intact disks remain a quorum, as the promises assume. */
final class DiskFaults {
    private final SimulatedCluster cluster;
    private final FailureBudget budget;
    private final RandomGenerator random;

    DiskFaults(SimulatedCluster cluster, FailureBudget budget) {
        this.cluster = cluster;
        this.budget = budget;
        this.random = cluster.getContext().scheduler().getRandom();
    }

    List<Fault> listFaults() {
        return List.of(
                new Fault("empty disk", node -> damageStorage(node, _ -> NodeStorage.createEmpty(random))),
                new Fault(
                        "empty log",
                        node -> damageStorage(
                                node, old -> new NodeStorage(new SimulatedDisk(random.nextLong()), old.store()))),
                new Fault(
                        "empty store",
                        node -> damageStorage(node, old -> new NodeStorage(old.disk(), new MemoryStore()))),
                new Fault("corruption", node -> damageStorage(node, this::corruptLog)),
                new Fault("restored copy", this::restoreCopyLater),
                new Fault("all directories moved", _ -> moveAllDirectories()));
    }

    private Runnable damageStorage(SimulatedNode node, UnaryOperator<NodeStorage> damage) {
        if (!budget.toleratesLossOf(Set.of(node.getId()))) {
            return Fault.NO_REPAIR;
        }
        cluster.getContext().trace().recordEvent("synced data lost", node);
        node.replaceStorage(damage.apply(node.getStorage()));
        return () -> cluster.startNode(node);
    }

    private NodeStorage corruptLog(NodeStorage storage) {
        storage.disk().corruptFiles(random);
        return storage;
    }

    private Runnable restoreCopyLater(SimulatedNode node) {
        NodeStorage backup = node.getStorage().copyFiles(random);
        return () -> damageStorage(node, _ -> backup).run();
    }

    private Runnable moveAllDirectories() {
        List<SimulatedNode> nodes = cluster.getNodes();
        nodes.forEach(node -> node.replaceStorage(node.getStorage().copyFiles(random)));
        return () -> nodes.forEach(cluster::startNode);
    }
}
