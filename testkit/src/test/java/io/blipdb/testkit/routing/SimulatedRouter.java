package io.blipdb.testkit.routing;

import com.google.common.base.Ticker;
import io.blipdb.router.core.RouterCore;
import io.blipdb.router.protocol.FrameListener;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.NodeAddress;
import io.blipdb.router.protocol.NodeDirectory;
import io.blipdb.testkit.simulation.environment.Gate;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.SimulatedThread;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;

/** One run of a router: the production core on a simulated thread. */
final class SimulatedRouter {
    static final int MAX_CONNECTIONS = 100;
    static final long MEMORY_LIMIT_BYTES = 64 << 20;

    private final String name;
    private final RoutedCluster cluster;
    private final Scheduler scheduler;
    private final UnaryOperator<FrameSink> sinkDecorator;
    private final Gate gate = new Gate();
    private final Executor thread;
    private final RouterCore core;
    private final List<SimulatedChannel> channels = new ArrayList<>();
    private boolean isKilled;

    /** {@code sinkDecorator} lets a test alter the frames that the router sends. */
    SimulatedRouter(String name, RoutedCluster cluster, UnaryOperator<FrameSink> sinkDecorator) {
        this.name = name;
        this.cluster = cluster;
        this.sinkDecorator = sinkDecorator;
        scheduler = cluster.getScheduler();
        thread = new SimulatedThread(scheduler, gate, gate, () -> scheduler.drawNanos(0.01, 0.3), () -> {});
        List<NodeAddress> nodes = cluster.getNodes().getNodes().stream()
                .map(node ->
                        new NodeAddress(node.toString(), cluster.getZone(node.getId()), "simulated", node.getId() + 1))
                .toList();
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return scheduler.getNowNanos();
            }
        };
        core = new RouterCore(
                new RouterCore.Options(
                        cluster.getZone(0), nodes, 2, MAX_CONNECTIONS, MEMORY_LIMIT_BYTES, NodeDirectory.DEFAULT_POOL),
                this::dialNode,
                ticker,
                scheduler.getRandom());
        thread.execute(this::onTick);
    }

    RouterCore getCore() {
        return core;
    }

    Executor getThread() {
        return thread;
    }

    /** Returns all channels so far, including the closed ones. */
    List<SimulatedChannel> getChannels() {
        return channels;
    }

    boolean isKilled() {
        return isKilled;
    }

    Runnable pause() {
        gate.suspend();
        return gate::resume;
    }

    /** Without {@code closesSockets}, as in a power loss, the nodes hear nothing more. */
    void kill(boolean closesSockets) {
        isKilled = true;
        gate.terminate();
        if (closesSockets) {
            channels.forEach(SimulatedChannel::resetAtRouter);
        }
    }

    @Override
    public String toString() {
        return name;
    }

    private FrameSink dialNode(NodeAddress node, FrameListener listener) {
        int nodeId = node.port() - 1;
        var channel = new SimulatedChannel(
                this, listener, cluster.getProcess(nodeId), cluster.getRoute(nodeId), scheduler, cluster.getTrace());
        channels.add(channel);
        return sinkDecorator.apply(channel.getRouterSink());
    }

    private void onTick() {
        channels.forEach(SimulatedChannel::checkNode);
        core.onTick();
        scheduler.scheduleAfter(RouterCore.TICK_INTERVAL.toNanos(), () -> thread.execute(this::onTick));
    }
}
