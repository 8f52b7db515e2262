package io.blipdb.testkit.simulation.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.group.state.Witness;
import io.blipdb.storage.memory.MemoryStore;
import io.blipdb.testkit.simulation.cluster.NodeStorage;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.SimulatedDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Losses of synced data. They are injected only while the intact disks remain a quorum, as the promises assume. */
final class DiskFaults {
    private static final long LATE_START_MILLIS = 800;

    private final SimulatedCluster cluster;
    private final FailureBudget budget;
    private final RandomGenerator random;
    private boolean hasMovedVolume;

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
                new Fault("rolled-back volume", node -> rollBackLater(List.of(node), () -> List.of(node))),
                new Fault("rolled-back volume in an outage", node -> rollBackLater(List.of(node), cluster::getNodes)),
                new Fault("rolled-back minority in an outage", _ -> rollBackMinorityLater()),
                new Fault("rolled-back volume with a stale witness", this::moveVolumeAndReturnLater),
                new Fault("empty disks in an outage", _ -> emptyDisksInOutage()),
                new Fault("all directories moved", _ -> moveAllDirectories()));
    }

    @CanIgnoreReturnValue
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
        int waiverCount = budget.getWaiverCount();
        return () -> {
            if (budget.toleratesOldCopyOf(node.getId(), waiverCount)) {
                damageStorage(node, _ -> backup).run();
            }
        };
    }

    /** The largest tolerated minority is down at the snapshots, and so lacks what the other nodes commit after them. */
    private Runnable rollBackMinorityLater() {
        List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
        Collections.shuffle(nodes, random);
        nodes.subList(0, (nodes.size() - 1) / 2).forEach(SimulatedNode::kill);
        Runnable rollback = rollBackLater(nodes.reversed(), cluster::getNodes);
        return () -> {
            rollback.run();
            nodes.subList(0, (nodes.size() - 1) / 2).forEach(cluster::startNode);
        };
    }

    /** Snapshots all volumes. The result rolls back the removed members and the oldest others, in an outage. */
    Runnable rollBackOldestMembersLater() {
        return rollBackLater(cluster.getNodes(), cluster::getNodes);
    }

    /**
     * Rolls back as many of {@code candidates} as are tolerated. Mostly their witnesses are lost, and in an outage no
     * peer remembers either.
     */
    private Runnable rollBackLater(List<SimulatedNode> candidates, Supplier<List<SimulatedNode>> outageSupplier) {
        Map<SimulatedNode, NodeStorage> snapshots =
                Maps.toMap(candidates, node -> node.getStorage().snapshotVolume());
        int waiverCount = budget.getWaiverCount();
        return () -> {
            if (candidates.stream().noneMatch(node -> budget.toleratesOldCopyOf(node.getId(), waiverCount))) {
                return;
            }
            List<SimulatedNode> stoppedNodes = outageSupplier.get();
            Set<SimulatedNode> holders = findHolders(stoppedNodes);
            stoppedNodes.forEach(SimulatedNode::kill);
            snapshots.forEach((node, snapshot) -> {
                if (budget.toleratesOldCopyOf(node.getId(), waiverCount)) {
                    holders.remove(node);
                    rollBackVolume(node, snapshot);
                }
            });
            startHoldersLast(stoppedNodes, holders);
        };
    }

    /** The volume runs on another machine, and returns to the first one in its earlier state. One is tolerated. */
    private Runnable moveVolumeAndReturnLater(SimulatedNode node) {
        if (hasMovedVolume) {
            return Fault.NO_REPAIR;
        }
        hasMovedVolume = true;
        node.kill();
        Witness firstWitness = node.getWitness();
        NodeStorage snapshot = node.getStorage().snapshotVolume();
        node.losePower();
        cluster.startNode(node);
        return () -> {
            if (budget.toleratesInEveryConfiguration(node.getId())) {
                Set<SimulatedNode> holders = findHolders(cluster.getNodes());
                holders.remove(node);
                cluster.getNodes().forEach(SimulatedNode::kill);
                cluster.getContext().trace().recordEvent("volume returned to a stale witness", node);
                node.replaceStorage(snapshot);
                node.replaceWitness(firstWitness);
                startHoldersLast(cluster.getNodes(), holders);
            }
        };
    }

    private void rollBackVolume(SimulatedNode node, NodeStorage snapshot) {
        if (random.nextInt(4) > 0) {
            node.losePower();
        }
        cluster.getContext().trace().recordEvent("volume rolled back", node);
        node.replaceStorage(snapshot);
    }

    /** Replaces as many current disks as the configuration in force tolerates, the oldest members' first. */
    private Runnable emptyDisksInOutage() {
        Set<SimulatedNode> holders = findHolders(cluster.getNodes());
        cluster.getNodes().forEach(SimulatedNode::kill);
        holders.forEach(node -> damageStorage(node, _ -> NodeStorage.createEmpty(random)));
        holders.removeIf(node -> !node.isDiskIntact());
        return () -> startHoldersLast(cluster.getNodes(), holders);
    }

    /** Returns the nodes that probably hold the latest commits. */
    private static Set<SimulatedNode> findHolders(List<SimulatedNode> nodes) {
        return nodes.stream().filter(SimulatedNode::isRunning).collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** The worst order: most holders start so late that the others have stopped waiting for them. */
    private void startHoldersLast(List<SimulatedNode> nodes, Set<SimulatedNode> holders) {
        Scheduler scheduler = cluster.getContext().scheduler();
        for (SimulatedNode node : nodes) {
            boolean isLate = holders.contains(node) && random.nextInt(5) > 0;
            scheduler.scheduleAfter(
                    isLate ? MILLISECONDS.toNanos(LATE_START_MILLIS) : 0, () -> cluster.startNode(node));
        }
    }

    private Runnable moveAllDirectories() {
        List<SimulatedNode> nodes = cluster.getNodes();
        // The copy of a disk that is still catching up is no evidence.
        if (!nodes.stream().allMatch(SimulatedNode::isDiskIntact)) {
            return Fault.NO_REPAIR;
        }
        nodes.forEach(node -> node.replaceStorage(node.getStorage().copyFiles(random)));
        return () -> nodes.forEach(cluster::startNode);
    }
}
