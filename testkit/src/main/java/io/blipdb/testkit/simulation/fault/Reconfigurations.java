package io.blipdb.testkit.simulation.fault;

import io.blipdb.group.Member;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** An operator who adds, removes, replaces and reweights members while other faults are active. */
final class Reconfigurations {
    private static final int MIN_MEMBER_COUNT = 2;

    private final SimulatedCluster cluster;
    private final FailureBudget budget;
    private final Scheduler scheduler;
    private final Runnable onChangeInForce;
    private final List<SimulatedNode> absentNodes = new ArrayList<>();

    Reconfigurations(SimulatedCluster cluster, FailureBudget budget, Runnable onChangeInForce) {
        this.onChangeInForce = onChangeInForce;
        this.cluster = cluster;
        this.budget = budget;
        this.scheduler = cluster.getContext().scheduler();
    }

    List<Fault> listFaults() {
        return List.of(
                createFault("member added", (members, _) -> addMember(members)),
                createFault("members added", (members, _) -> {
                    addMember(members);
                    addMember(members);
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
            if (absentNodes.isEmpty() && scheduler.drawChance(0.5)) {
                absentNodes.add(target);
                target.kill();
            }
            List<SimulatedNode> primaryNodes =
                    cluster.getNodes().stream().filter(SimulatedNode::isPrimary).toList();
            if (!primaryNodes.isEmpty()) {
                List<Member> members = new ArrayList<>(cluster.findConfiguredMembers());
                edit.accept(members, target);
                if (budget.tryAddConfiguration(members)) {
                    cluster.changeMembers(scheduler.drawElement(primaryNodes), members)
                            .thenRun(onChangeInForce);
                }
            }
            return Fault.NO_REPAIR;
        });
    }

    private void addMember(List<Member> members) {
        if (cluster.getNodes().size() < cluster.getContext().profile().getMaxNodeCount()) {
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
