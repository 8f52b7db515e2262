package io.blipdb.testkit.simulation.fault;

import io.blipdb.group.Member;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** An operator who adds, removes, replaces and reweights members while other faults are active. */
final class Reconfigurations {
    private static final int MIN_MEMBER_COUNT = 2;
    private static final double WAIVER_PROBABILITY = 0.2;

    private final SimulatedCluster cluster;
    private final FailureBudget budget;
    private final Scheduler scheduler;
    private final DiskFaults diskFaults;
    private final Consumer<Fault> followingFaultInjector;

    /** Each restores the snapshots that were taken before one request. */
    private final List<Runnable> rollbacks = new ArrayList<>();

    private final List<SimulatedNode> absentNodes = new ArrayList<>();

    Reconfigurations(
            SimulatedCluster cluster,
            FailureBudget budget,
            DiskFaults diskFaults,
            Consumer<Fault> followingFaultInjector) {
        this.diskFaults = diskFaults;
        this.followingFaultInjector = followingFaultInjector;
        this.cluster = cluster;
        this.budget = budget;
        this.scheduler = cluster.getContext().scheduler();
    }

    List<Fault> listFaults() {
        return List.of(
                createFault("member added", (members, _) -> addMember(members)),
                new Fault("members added", target -> {
                    stopAbsentNode(target);
                    addSpareNodes();
                    return Fault.NO_REPAIR;
                }),
                createFault("member removed", Reconfigurations::removeMember),
                createFault("member replaced", (members, node) -> {
                    addMember(members);
                    removeMember(members, node);
                }),
                createFault("members reweighted", (members, _) -> members.replaceAll(this::reweightMember)));
    }

    /** Starts the node that was stopped so that it misses the changes, unless another fault has started it. */
    void startAbsentNodes() {
        absentNodes.forEach(cluster::startNode);
    }

    private Fault createFault(String name, BiConsumer<List<Member>, SimulatedNode> edit) {
        return new Fault(name, target -> {
            stopAbsentNode(target);
            requestChange(members -> edit.accept(members, target), this::injectDiskFault);
            return Fault.NO_REPAIR;
        });
    }

    private void stopAbsentNode(SimulatedNode node) {
        if (absentNodes.isEmpty() && scheduler.drawChance(0.5)) {
            absentNodes.add(node);
            node.kill();
        }
    }

    /** Adds members one after another, until the growth limit refuses one or no spare node is left. */
    private void addSpareNodes() {
        requestChange(this::addMember, () -> {
            if (hasSpareNode()) {
                followingFaultInjector.accept(new Fault("next member added", _ -> {
                    addSpareNodes();
                    return Fault.NO_REPAIR;
                }));
            } else {
                injectDiskFault();
            }
        });
    }

    private void requestChange(Consumer<List<Member>> edit, Runnable onChangeInForce) {
        List<SimulatedNode> primaryNodes =
                cluster.getNodes().stream().filter(SimulatedNode::isPrimary).toList();
        if (primaryNodes.isEmpty()) {
            return;
        }
        List<Member> members = new ArrayList<>(cluster.findConfiguredMembers());
        edit.accept(members);
        if (!budget.tryAddConfiguration(members)) {
            return;
        }
        SimulatedNode node = scheduler.drawElement(primaryNodes);
        if (scheduler.drawChance(WAIVER_PROBABILITY)) {
            budget.recordWaiver(members);
            rollbacks.clear();
            cluster.changeMembersWithoutLimit(node, members).thenRun(onChangeInForce);
        } else {
            rollbacks.add(diskFaults.rollBackOldestMembersLater());
            cluster.changeMembers(node, members).thenRun(onChangeInForce);
        }
    }

    /** A change of members alters which disks may be lost, so a loss follows it at once. */
    private void injectDiskFault() {
        followingFaultInjector.accept(
                rollbacks.isEmpty() || scheduler.drawChance(0.5)
                        ? scheduler.drawElement(diskFaults.listFaults())
                        : new Fault("rollback to before a change of members", _ -> rollBackToEarlierMembers()));
    }

    private Runnable rollBackToEarlierMembers() {
        if (!rollbacks.isEmpty()) {
            rollbacks.remove(scheduler.getRandom().nextInt(rollbacks.size())).run();
        }
        return Fault.NO_REPAIR;
    }

    private boolean hasSpareNode() {
        return cluster.getNodes().size() < cluster.getContext().profile().getMaxNodeCount();
    }

    private void addMember(List<Member> members) {
        if (hasSpareNode()) {
            members.add(cluster.addNode(1));
            cluster.startNode(cluster.getNodes().getLast());
        }
    }

    private static void removeMember(List<Member> members, SimulatedNode node) {
        if (members.size() > MIN_MEMBER_COUNT) {
            members.removeIf(member -> member.id() == node.getId());
        }
    }

    private Member reweightMember(Member member) {
        return new Member(
                member.id(),
                member.name(),
                member.host(),
                member.port(),
                member.zone(),
                scheduler.getRandom().nextInt(4));
    }
}
