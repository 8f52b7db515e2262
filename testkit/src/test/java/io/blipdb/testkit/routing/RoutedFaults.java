package io.blipdb.testkit.routing;

import com.google.common.util.concurrent.Runnables;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Gate;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.fault.NetworkFaults;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Independent sequences of faults on nodes, on routes and on routers, so that a failover meets another one. */
final class RoutedFaults {
    static final String ROUTER_KILL_EVENT = "fault: router kill";

    private static final Runnable NO_REPAIR = Runnables.doNothing();

    /** Time for the routers to reconnect to a node that has returned. */
    private static final long RECONNECT_NANOS = 300_000_000;

    /** {@code injector} returns the action that ends the fault. */
    private record Fault(String name, Supplier<Runnable> injector) {}

    private final RoutedCluster cluster;
    private final Severity severity;
    private final SimulatedCluster nodes;
    private final Scheduler scheduler;
    private final Gate gate = new Gate();
    private final List<Runnable> repairs = new ArrayList<>();

    RoutedFaults(RoutedCluster cluster, List<SimulatedRouter> routers, IntConsumer routerRestart, Severity severity) {
        this.cluster = cluster;
        this.severity = severity;
        boolean keepsQuorum = severity != Severity.OUTAGES;
        nodes = cluster.getNodes();
        scheduler = cluster.getScheduler();
        startSequence(listNodeFaults(), 2000, keepsQuorum ? nodes::areAllPrimary : () -> true);
        startSequence(listRouteFaults(routers), 600, () -> true);
        List<Fault> routerFaults = new ArrayList<>();
        routerFaults.add(
                new Fault("router pause", () -> scheduler.drawElement(routers).pause()));
        if (scheduler.drawChance(0.3)) {
            routerFaults.add(new Fault("router kill", () -> {
                routerRestart.accept(scheduler.getRandom().nextInt(routers.size()));
                return NO_REPAIR;
            }));
        }
        startSequence(routerFaults, 600, () -> scheduler.drawChance(0.3));
        if (!keepsQuorum) {
            List<Fault> outages = new ArrayList<>(listNodeFaults());
            outages.add(new Fault("all links cut", () -> new NetworkFaults(nodes).cutLinks((_, _) -> true)));
            outages.add(
                    new Fault("power loss everywhere", () -> stopNodes(nodes.getNodes(), SimulatedNode::losePower)));
            outages.add(new Fault("kill everywhere", () -> stopNodes(nodes.getNodes(), SimulatedNode::kill)));
            startSequence(outages, 2000, () -> true);
            startSequence(listRouteFaults(routers), 1500, () -> true);
        }
    }

    /** Ends all faults and injects no more. */
    void stop() {
        gate.terminate();
        repairs.forEach(Runnable::run);
    }

    private List<Fault> listNodeFaults() {
        NetworkFaults network = new NetworkFaults(nodes);
        List<Fault> faults = new ArrayList<>(List.of(
                new Fault("pause", () -> ProcessFaults.pauseNode(chooseNode())),
                new Fault("isolation", () -> network.isolateNode(chooseNode())),
                new Fault("outbound cut", () -> {
                    int nodeId = chooseNode().getId();
                    return network.cutLinks((senderId, _) -> senderId == nodeId);
                }),
                new Fault(
                        "log stall",
                        () -> ProcessFaults.stallDevice(chooseNode().getLogDevice())),
                new Fault(
                        "store stall",
                        () -> ProcessFaults.stallDevice(chooseNode().getStoreDevice()))));
        if (severity != Severity.BLIPS) {
            faults.add(new Fault("kill", () -> stopNodes(List.of(chooseNode()), SimulatedNode::kill)));
            faults.add(new Fault("power loss", () -> stopNodes(List.of(chooseNode()), SimulatedNode::losePower)));
        }
        return faults;
    }

    /** The node stays healthy, so each suspicion is false. */
    private List<Fault> listRouteFaults(List<SimulatedRouter> routers) {
        return List.of(
                new Fault(
                        "requests delayed",
                        () -> ProcessFaults.stallDevice(
                                cluster.getRoute(chooseNode().getId()).requests())),
                new Fault(
                        "responses delayed",
                        () -> ProcessFaults.stallDevice(
                                cluster.getRoute(chooseNode().getId()).responses())),
                new Fault("channel reset", () -> {
                    scheduler.drawElement(routers).getChannels().stream()
                            .filter(channel -> severity != Severity.BLIPS && !channel.isClosedAtRouter())
                            .findFirst()
                            .ifPresent(SimulatedChannel::resetAtRouter);
                    return NO_REPAIR;
                }));
    }

    private Runnable stopNodes(List<SimulatedNode> targets, Consumer<SimulatedNode> stopAction) {
        targets.forEach(stopAction);
        return () -> targets.forEach(nodes::startNode);
    }

    private SimulatedNode chooseNode() {
        SimulatedNode node = scheduler.drawElement(nodes.getNodes());
        cluster.getTrace().recordEvent("target", node);
        return node;
    }

    /** A fault starts once {@code isAllowed} has held before and after {@link #RECONNECT_NANOS}. */
    private void startSequence(List<Fault> faults, double maxDurationMillis, BooleanSupplier isAllowed) {
        boolean wasAllowed = isAllowed.getAsBoolean();
        Runnable restart = () -> startSequence(faults, maxDurationMillis, isAllowed);
        scheduleWhileActive(scheduler.getRandom().nextLong(RECONNECT_NANOS / 2, RECONNECT_NANOS), () -> {
            if (!wasAllowed || !isAllowed.getAsBoolean()) {
                restart.run();
                return;
            }
            Fault fault = scheduler.drawElement(faults);
            long durationNanos = scheduler.drawNanos(50, maxDurationMillis);
            cluster.getTrace().recordEvent("fault: " + fault.name(), durationNanos);
            Runnable repair = fault.injector().get();
            repairs.add(repair);
            scheduleWhileActive(durationNanos, () -> {
                repairs.remove(repair);
                repair.run();
                restart.run();
            });
        });
    }

    private void scheduleWhileActive(long delayNanos, Runnable action) {
        scheduler.scheduleAfter(delayNanos, () -> gate.runWhenOpen(action));
    }
}
