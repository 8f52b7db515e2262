package io.blipdb.testkit.simulation.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.testkit.simulation.cluster.NodeProcess;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Gate;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.SimulatedDisk;
import java.util.List;
import java.util.function.Consumer;

/** Pauses, stalls and crashes, none of which loses synced data. Each method returns the action that ends its fault. */
public final class ProcessFaults {
    private static final long STARVED_PAUSE_NANOS = MILLISECONDS.toNanos(70);
    private static final long STARVED_RUN_NANOS = MILLISECONDS.toNanos(10);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;

    public ProcessFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.getContext().scheduler();
    }

    List<Fault> listFaults() {
        return List.of(
                new Fault("pause", ProcessFaults::pauseNode),
                new Fault("CPU starvation", this::starveNode),
                new Fault("log stall", node -> stallDevice(node.getLogDevice())),
                new Fault("store stall", node -> stallDevice(node.getStoreDevice())),
                new Fault("clock jump", this::shiftClock),
                new Fault("fast clocks", _ -> accelerateClocks()),
                new Fault("kill", node -> stopNodes(List.of(node), SimulatedNode::kill)),
                new Fault("power loss", this::cutPower),
                new Fault("power loss everywhere", _ -> stopNodes(cluster.getNodes(), SimulatedNode::losePower)),
                new Fault("failed write", this::failWrite),
                new Fault("power loss with the store ahead of the log", this::stallLogThenCutPower),
                new Fault("graceful restart", this::leaveGracefully));
    }

    public static Runnable pauseNode(SimulatedNode node) {
        return node.isRunning() ? node.getProcess().pause() : Fault.NO_REPAIR;
    }

    public static Runnable stallDevice(Gate device) {
        device.suspend();
        return device::resume;
    }

    /** Pauses the node repeatedly, each time for less than the handover timeout. */
    public Runnable starveNode(SimulatedNode node) {
        Gate starvation = new Gate();
        runStarvationCycle(node, starvation);
        return starvation::terminate;
    }

    Runnable cutPower(SimulatedNode node) {
        return stopNodes(List.of(node), SimulatedNode::losePower);
    }

    Runnable failWrite(SimulatedNode node) {
        SimulatedDisk disk = node.getStorage().disk();
        disk.failAfter(scheduler.getRandom().nextInt(8));
        return () -> {
            disk.cancelFailure();
            cluster.startNode(node);
        };
    }

    private void runStarvationCycle(SimulatedNode node, Gate starvation) {
        scheduler.scheduleAfter(STARVED_PAUSE_NANOS, pauseNode(node));
        scheduler.scheduleAfter(
                STARVED_PAUSE_NANOS + STARVED_RUN_NANOS,
                () -> starvation.runWhenOpen(() -> runStarvationCycle(node, starvation)));
    }

    private Runnable shiftClock(SimulatedNode node) {
        if (node.isRunning()) {
            node.getProcess().shiftClock(scheduler.drawNanos(10, 1e7) * (scheduler.drawChance(0.5) ? 1 : -1));
        }
        return Fault.NO_REPAIR;
    }

    /** Makes timeouts short relative to the network and the disks, which causes needless and concurrent elections. */
    private Runnable accelerateClocks() {
        List<NodeProcess> processes = cluster.getNodes().stream()
                .filter(SimulatedNode::isRunning)
                .map(SimulatedNode::getProcess)
                .toList();
        processes.forEach(process -> process.setClockRate(scheduler.drawElement(List.of(1, 4, 8))));
        return () -> processes.forEach(process -> process.setClockRate(1));
    }

    private Runnable stopNodes(List<SimulatedNode> nodes, Consumer<SimulatedNode> stopAction) {
        nodes.forEach(stopAction);
        return () -> nodes.forEach(
                node -> scheduler.scheduleAfter(scheduler.drawNanos(1, 400), () -> cluster.startNode(node)));
    }

    private Runnable stallLogThenCutPower(SimulatedNode node) {
        Runnable endStall = stallDevice(node.getLogDevice());
        return () -> {
            node.losePower();
            endStall.run();
            cluster.startNode(node);
        };
    }

    private Runnable leaveGracefully(SimulatedNode node) {
        if (!node.isRunning()) {
            return Fault.NO_REPAIR;
        }
        NodeProcess process = node.getProcess();
        process.getGroup().leave().thenRunAsync(node::kill, process.getClientThread());
        return () -> {
            node.kill();
            cluster.startNode(node);
        };
    }
}
