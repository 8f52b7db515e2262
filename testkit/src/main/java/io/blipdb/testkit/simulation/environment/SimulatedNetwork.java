package io.blipdb.testkit.simulation.environment;

import io.blipdb.group.transport.TrafficClass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** A full mesh of links. A packet reaches whichever process runs on its destination when it arrives. */
public final class SimulatedNetwork {
    /** The network endpoint of a process. */
    public interface Receiver {
        void onPacket(int senderId, TrafficClass trafficClass, byte[] packet);
    }

    private final SimulatedLink[][] links;
    private final Receiver[] receivers;

    public SimulatedNetwork(Scheduler scheduler, NetworkProfile profile, int nodeCount) {
        links = new SimulatedLink[nodeCount][nodeCount];
        for (SimulatedLink[] row : links) {
            Arrays.setAll(row, _ -> new SimulatedLink(scheduler, profile));
        }
        receivers = new Receiver[nodeCount];
        Arrays.fill(receivers, (Receiver) (_, _, _) -> {});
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
        for (int senderId = 0; senderId < links.length; senderId++) {
            for (int receiverId = 0; receiverId < links.length; receiverId++) {
                if (selector.test(senderId, receiverId)) {
                    repairs.add(fault.apply(links[senderId][receiverId]));
                }
            }
        }
        return () -> repairs.forEach(Runnable::run);
    }
}
