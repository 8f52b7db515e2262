package io.blipdb.testkit.simulation.environment;

import io.blipdb.group.Member;
import io.blipdb.group.transport.TrafficClass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A full mesh of links. A packet reaches whichever process runs on its destination when it arrives. */
public final class SimulatedNetwork {
    /** The network endpoint of a process. */
    public interface Receiver {
        void onPacket(int senderId, TrafficClass trafficClass, byte[] packet);
    }

    private final Scheduler scheduler;
    private final NetworkProfile profile;
    private final SimulatedLink[][] links = new SimulatedLink[Member.NODE_ID_LIMIT][];
    private final Receiver[] receivers = new Receiver[Member.NODE_ID_LIMIT];
    private final Set<Integer> nodeIds = new TreeSet<>();

    public SimulatedNetwork(Scheduler scheduler, NetworkProfile profile, int nodeCount) {
        this.scheduler = scheduler;
        this.profile = profile;
        IntStream.range(0, nodeCount).forEach(this::addNode);
        Arrays.fill(receivers, (Receiver) (_, _, _) -> {});
    }

    /** Connects {@code nodeId} to all other nodes, unless it is connected. */
    public void addNode(int nodeId) {
        if (nodeIds.add(nodeId)) {
            links[nodeId] = new SimulatedLink[Member.NODE_ID_LIMIT];
            for (int otherId : nodeIds) {
                links[nodeId][otherId] = new SimulatedLink(scheduler, profile);
                links[otherId][nodeId] = new SimulatedLink(scheduler, profile);
            }
        }
    }

    public SimulatedLink getLink(int senderId, int receiverId) {
        return links[senderId][receiverId];
    }

    public void setReceiver(int nodeId, Receiver receiver) {
        receivers[nodeId] = receiver;
    }

    public void sendPacket(int senderId, int receiverId, TrafficClass trafficClass, byte[] packet) {
        links[senderId][receiverId].sendPacket(
                trafficClass, packet.length, () -> receivers[receiverId].onPacket(senderId, trafficClass, packet));
    }

    /** Applies {@code fault} to the links whose sender and receiver ids match, and returns the action that ends it. */
    public Runnable impairLinks(BiPredicate<Integer, Integer> selector, Function<SimulatedLink, Runnable> fault) {
        List<Runnable> repairs = new ArrayList<>();
        for (int senderId : nodeIds) {
            for (int receiverId : nodeIds) {
                if (selector.test(senderId, receiverId)) {
                    repairs.add(fault.apply(links[senderId][receiverId]));
                }
            }
        }
        return () -> repairs.forEach(Runnable::run);
    }
}
