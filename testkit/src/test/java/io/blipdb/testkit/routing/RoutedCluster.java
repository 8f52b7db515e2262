package io.blipdb.testkit.routing;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.sql.executor.write.delta.RowDeltaEvaluator;
import io.blipdb.testkit.routing.SimulatedChannel.Route;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.cluster.SimulationContext;
import io.blipdb.testkit.simulation.cluster.ThreadSafeBroadcasts;
import io.blipdb.testkit.simulation.environment.Gate;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Simulated nodes that serve routers. The worker threads of the SQL layer are all that the seed does not determine. */
final class RoutedCluster implements AutoCloseable {
    private static final Duration STEP = Duration.ofMillis(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(45);

    /** After this long, a wait gives real time to the SQL layer's own threads. */
    private static final Duration UNTHROTTLED_WAIT = Duration.ofSeconds(2);

    private static final long THROTTLE_NANOS = 50_000;

    private final Scheduler scheduler;
    private final SimulatedCluster nodes;
    private final List<SqlProcess> processes = new ArrayList<>();
    private final List<Route> routes = new ArrayList<>();

    private int nodesPerZone = Integer.MAX_VALUE;

    RoutedCluster(Scheduler scheduler, ClusterProfile profile, Trace trace) {
        this.scheduler = scheduler;
        nodes = new SimulatedCluster(new SimulationContext(
                scheduler, profile, new ThreadSafeBroadcasts(scheduler), trace, new RowDeltaEvaluator()));
        for (SimulatedNode node : nodes.getNodes()) {
            nodes.startNode(node);
            processes.add(new SqlProcess(node, scheduler));
            routes.add(new Route(node.getId(), new Gate(), new Gate()));
        }
        waitUntil(nodes::areAllPrimary, () -> "the cluster has formed");
    }

    /** Sets the zones that later routers see. Routers are in the zone of node 0. */
    void setNodesPerZone(int nodeCount) {
        nodesPerZone = nodeCount;
    }

    String getZone(int nodeId) {
        return "zone" + nodeId / nodesPerZone;
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    Trace getTrace() {
        return nodes.getContext().trace();
    }

    SimulatedCluster getNodes() {
        return nodes;
    }

    /** Returns the latest process of a node, which may have ended. */
    SqlProcess getProcess(int nodeId) {
        return processes.get(nodeId);
    }

    Route getRoute(int nodeId) {
        return routes.get(nodeId);
    }

    int countConnections() {
        return processes.stream().mapToInt(SqlProcess::getConnectionCount).sum();
    }

    void runFor(Duration duration) {
        for (long index = duration.dividedBy(STEP); index > 0; index--) {
            runStep();
        }
    }

    void waitUntil(BooleanSupplier condition, Supplier<String> description) {
        for (Duration waited = Duration.ZERO; !condition.getAsBoolean(); waited = waited.plus(STEP)) {
            if (waited.compareTo(UNTHROTTLED_WAIT) > 0) {
                checkState(waited.compareTo(TIMEOUT) < 0, "timed out waiting until %s: %s", description.get(), nodes);
                LockSupport.parkNanos(THROTTLE_NANOS);
            }
            runStep();
        }
    }

    @Override
    public void close() {
        processes.forEach(SqlProcess::closeEngine);
        nodes.close();
    }

    private void runStep() {
        scheduler.runFor(STEP);
        for (int nodeId = 0; nodeId < processes.size(); nodeId++) {
            SqlProcess process = processes.get(nodeId);
            if (process.isRunning()) {
                process.waitForWorkers();
            } else if (nodes.getNode(nodeId).isRunning()) {
                process.closeEngine();
                processes.set(nodeId, new SqlProcess(nodes.getNode(nodeId), scheduler));
            }
        }
    }
}
