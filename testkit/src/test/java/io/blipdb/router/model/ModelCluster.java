package io.blipdb.router.model;

import com.google.common.math.Quantiles;
import io.blipdb.router.core.RouterCore;
import io.blipdb.router.core.RouterCounter;
import io.blipdb.router.core.RouterStatus;
import io.blipdb.router.protocol.NodeAddress;
import io.blipdb.router.protocol.NodeDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Five members in zones of two, two and one, their replicas, and routers in all zones, under the on-sale. */
final class ModelCluster {
    private static final int MEMBER_COUNT = 5;
    private static final int LOOPS_PER_NODE = 6;

    /** One node. Its loops take new channels in turn. */
    record Node(ModelHost host, ModelLog.Member member, List<ModelLoop> loops) {}

    private record WriteSample(long arrivalNanos, long latencyNanos) {}

    private final VirtualClock clock;
    private final ModelLoad load;
    private final ModelLog log;
    private final List<Node> nodes = new ArrayList<>();
    private final List<RouterCore> routers = new ArrayList<>();
    private final List<WriteSample> samples = new ArrayList<>();

    ModelCluster(long seed, int writesPerSecond) {
        this(seed, 0, ModelLoad.createOnSale(writesPerSecond));
    }

    /** The replicas are in the default pool, and have the indexes after the members. */
    ModelCluster(long seed, int replicaCount, ModelLoad load) {
        this.load = load;
        clock = new VirtualClock(seed);
        log = new ModelLog(clock, load.scale());
        for (int index = 0; index < MEMBER_COUNT + replicaCount; index++) {
            var host = new ModelHost(clock);
            ModelLog.Member member = index < MEMBER_COUNT ? log.addMember(host) : log.addReplica(host);
            List<ModelLoop> loops = new ArrayList<>();
            IntStream.range(0, LOOPS_PER_NODE).forEach(_ -> loops.add(new ModelLoop(host, member, load.scale())));
            nodes.add(new Node(host, member, loops));
        }
        IntStream.range(0, load.routerThreadCount()).forEach(index -> startRouter("zone" + index % 3));
        clock.runFor(Duration.ofSeconds(6));
        List<ModelApplication> applications = new ArrayList<>();
        for (RouterCore router : routers) {
            applications.add(new ModelApplication(clock, router, load, this::recordWrite));
        }
        clock.runFor(ModelApplication.LOGIN_DURATION);
        applications.forEach(ModelApplication::startArrivals);
    }

    Node getNode(int index) {
        return nodes.get(index);
    }

    void runFor(Duration duration) {
        clock.runFor(duration);
    }

    ModelLog getLog() {
        return log;
    }

    long sumCounter(RouterCounter counter) {
        return routers.stream()
                .mapToLong(router -> router.getStatus().counters().get(counter))
                .sum();
    }

    /** Runs for {@code duration} and one more second, and returns the p99 of the writes that arrived in the former. */
    double measureP99Millis(Duration duration) {
        long startNanos = clock.read();
        clock.runFor(duration.plusSeconds(1));
        return Quantiles.percentiles()
                .index(99)
                .computeInPlace(samples.stream()
                        .filter(sample -> sample.arrivalNanos() >= startNanos
                                && sample.arrivalNanos() < startNanos + duration.toNanos())
                        .mapToDouble(sample -> sample.latencyNanos() / 1e6)
                        .toArray());
    }

    /** Runs for {@code duration}, and returns the requests a second. */
    double measureRequestRate(Duration duration) {
        long requestCount = sumCounter(RouterCounter.REQUESTS);
        clock.runFor(duration);
        return (sumCounter(RouterCounter.REQUESTS) - requestCount) * load.scale() * 1e9 / duration.toNanos();
    }

    int countSessions(int nodeIndex) {
        return routers.stream()
                .flatMap(router -> router.getStatus().channels().stream())
                .filter(channel -> channel.nodeName().equals("node" + nodeIndex))
                .mapToInt(RouterStatus.ChannelStatus::sessionCount)
                .sum();
    }

    private void recordWrite(long arrivalNanos) {
        samples.add(new WriteSample(arrivalNanos, clock.read() - arrivalNanos));
    }

    private void startRouter(String zone) {
        List<NodeAddress> addresses = IntStream.range(0, nodes.size())
                .mapToObj(index -> new NodeAddress("node" + index, "zone" + index % MEMBER_COUNT / 2, "host", index))
                .toList();
        var directory = new NodeDirectory(
                addresses.subList(0, MEMBER_COUNT),
                addresses.stream()
                        .skip(MEMBER_COUNT)
                        .map(address -> new NodeDirectory.PooledNode(address, NodeDirectory.DEFAULT_POOL))
                        .toList());
        var router = new RouterCore(
                new RouterCore.Options(
                        zone, directory.members(), 1, load.connectionCount(), 1L << 30, NodeDirectory.DEFAULT_POOL),
                (address, listener) -> {
                    List<ModelLoop> loops = nodes.get(address.port()).loops();
                    loops.add(loops.removeFirst());
                    return new ModelLink(
                            clock,
                            new ModelEndpoint(clock, loops.getLast(), new ModelLink(clock, listener), directory));
                },
                clock,
                clock.getRandom().split());
        routers.add(router);
        long tickNanos = RouterCore.TICK_INTERVAL.toNanos();
        clock.scheduleAction(
                clock.getRandom().nextLong(tickNanos), () -> clock.repeatAction(() -> tickNanos, router::onTick));
    }
}
