package io.blipdb.testkit.fault;

import io.blipdb.bench.client.Target;
import io.blipdb.testkit.fault.host.TestHosts;
import java.io.IOException;
import java.util.List;

/**
 * A running MySQL-protocol cluster with Galera's status variables.
 *
 * @param processIds the server process of each endpoint of {@code target}
 */
public record ClusterUnderTest(Target target, List<Long> processIds) {
    /** Starts one server per host and registers its shutdown with the hosts. */
    @FunctionalInterface
    public interface Launcher {
        /** With {@code separateVolumes}, each data directory is on a volume from {@link TestHosts#mountVolume}. */
        ClusterUnderTest startCluster(TestHosts hosts, boolean separateVolumes)
                throws IOException, InterruptedException;
    }
}
