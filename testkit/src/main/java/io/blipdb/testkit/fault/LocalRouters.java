package io.blipdb.testkit.fault;

import com.google.common.net.HostAndPort;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalRouter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The routers between the clients of a test and a {@link LocalCluster}. */
public final class LocalRouters implements Closeable {
    private static final Pattern COUNTER_LINE = Pattern.compile("(?m)^blipdb_router_(\\w+)_total (\\S+)$");

    private final LocalCluster cluster;
    private final List<LocalRouter> routers = new ArrayList<>();

    /** Generates {@code routerCount} routers, which may be 0. Starts nothing. */
    public LocalRouters(LocalCluster cluster, int routerCount) throws IOException {
        this.cluster = cluster;
        Path directory = cluster.getNodes()
                .getFirst()
                .getConfig()
                .file()
                .resolveSibling("..")
                .normalize();
        for (int index = 0; index < routerCount; index++) {
            routers.add(LocalRouter.create(directory, "router" + (index + 1)));
        }
    }

    public List<LocalRouter> getRouters() {
        return List.copyOf(routers);
    }

    /** Starts the routers that are not running, and waits until each reaches the primary component. */
    public void start() throws IOException {
        for (LocalRouter router : routers) {
            router.start();
        }
        for (LocalRouter router : routers) {
            router.awaitReady(LocalCluster.READY_TIMEOUT);
        }
    }

    /** Returns one address per node, for the clients that would connect to that node if there were no routers. */
    public List<HostAndPort> listClientEndpoints() {
        return IntStream.range(0, cluster.getServingNodes().size())
                .mapToObj(index -> routers.isEmpty()
                        ? cluster.getServingNodes().get(index).getMember().getSqlAddress()
                        : routers.get(index % routers.size()).getConfig().listenAddress())
                .toList();
    }

    /** Sums each counter over all routers, by its name without prefix and suffix. */
    public Map<String, Long> sumCounters() throws IOException {
        Map<String, Long> sums = new TreeMap<>();
        for (LocalRouter router : routers) {
            COUNTER_LINE
                    .matcher(router.getAdminClient().fetchText("/metrics"))
                    .results()
                    .forEach(line -> sums.merge(line.group(1), (long) Double.parseDouble(line.group(2)), Long::sum));
        }
        return sums;
    }

    /** Kills the routers and keeps their files. */
    @Override
    public void close() throws IOException {
        for (LocalRouter router : routers) {
            router.kill();
        }
    }
}
