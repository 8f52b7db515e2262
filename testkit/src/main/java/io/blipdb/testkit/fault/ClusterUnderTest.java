package io.blipdb.testkit.fault;

import io.blipdb.bench.client.Target;
import io.blipdb.testkit.fault.host.TestHosts;
import java.io.IOException;
import java.util.List;

/**
 * A running MySQL-protocol cluster with Galera's status variables.
 *
 * @param clientTarget where the load connects: {@code target}, or routers in front of it
 * @param processIds the server process of each endpoint of {@code target}
 */
public record ClusterUnderTest(Target target, Target clientTarget, List<Long> processIds) {
    public ClusterUnderTest(Target target, List<Long> processIds) {
        this(target, target, processIds);
    }

    public ClusterUnderTest withRouters(LocalRouters routers) {
        return new ClusterUnderTest(target, target.withEndpoints(routers.listClientEndpoints()), processIds);
    }

    public boolean isRouted() {
        return !clientTarget.equals(target);
    }

    /** Starts one server per host and registers its shutdown with the hosts. */
    @FunctionalInterface
    public interface Launcher {
        /** With {@code separateVolumes}, each data directory is on a volume from {@link TestHosts#mountVolume}. */
        ClusterUnderTest startCluster(TestHosts hosts, boolean separateVolumes)
                throws IOException, InterruptedException;
    }
}
