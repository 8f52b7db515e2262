package io.blipdb.testkit.simulation.fault;

import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.SimulatedLink;
import io.blipdb.testkit.simulation.environment.SimulatedNetwork;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/** Cuts and losses. Each method returns the action that ends its fault. */
public final class NetworkFaults {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedNetwork network;

    public NetworkFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.getContext().scheduler();
        this.network = cluster.getContext().network();
    }

    List<Fault> listFaults() {
        return List.of(
                new Fault("isolation", this::isolateNode),
                new Fault("partition", this::partitionRandomly),
                new Fault("bulk stall", this::stallBulkTraffic),
                new Fault(
                        "even split",
                        node -> partitionNodes(drawSide(node, cluster.getNodes().size() / 2))),
                new Fault("outbound cut", node -> cutLinks((senderId, _) -> senderId == node.getId())),
                new Fault("inbound cut", node -> cutLinks((_, receiverId) -> receiverId == node.getId())),
                new Fault("random cuts", _ -> cutLinks((_, _) -> scheduler.drawChance(0.3))),
                new Fault("star", this::reduceToStar),
                new Fault("chain", _ -> cutLinks((senderId, receiverId) -> Math.abs(senderId - receiverId) > 1)),
                new Fault("all links cut", _ -> cutLinks((_, _) -> true)),
                new Fault(
                        "packet loss",
                        node -> network.impairLinks(
                                (senderId, _) -> senderId == node.getId(), link -> link.dropPackets(30))));
    }

    public Runnable isolateNode(SimulatedNode node) {
        return partitionNodes(Set.of(node.getId()));
    }

    public Runnable partitionNodes(Set<Integer> sideIds) {
        return cutLinks((senderId, receiverId) -> sideIds.contains(senderId) != sideIds.contains(receiverId));
    }

    public Runnable reduceToStar(SimulatedNode center) {
        return cutLinks((senderId, receiverId) -> senderId != center.getId() && receiverId != center.getId());
    }

    /** The packets are either lost, as across a redial, or arrive late, as across a retransmission. */
    public Runnable cutLinks(BiPredicate<Integer, Integer> selector) {
        return network.impairLinks(
                selector, scheduler.drawChance(0.5) ? SimulatedLink::holdPackets : link -> link.dropPackets(100));
    }

    Runnable partitionRandomly(SimulatedNode node) {
        return partitionNodes(
                drawSide(node, scheduler.getRandom().nextInt(cluster.getNodes().size())));
    }

    Runnable stallBulkTraffic(SimulatedNode node) {
        return network.impairLinks(
                (senderId, _) -> senderId == node.getId() || scheduler.drawChance(0.5), SimulatedLink::holdBulkPackets);
    }

    private Set<Integer> drawSide(SimulatedNode member, int size) {
        Set<Integer> sideIds = new HashSet<>(Set.of(member.getId()));
        while (sideIds.size() < size) {
            sideIds.add(scheduler.drawElement(cluster.getNodes()).getId());
        }
        return sideIds;
    }
}
