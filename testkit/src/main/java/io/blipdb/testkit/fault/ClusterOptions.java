package io.blipdb.testkit.fault;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command-line options that describe a local cluster. */
public final class ClusterOptions {
    @Option(names = "--nodes", description = "Cluster size (default: ${DEFAULT-VALUE}).")
    private int nodeCount = 5;

    @Option(
            names = "--routers",
            paramLabel = "COUNT",
            description = "Routers for the clients, or 0 for direct connections (default: ${DEFAULT-VALUE}).")
    private int routerCount;

    @Mixin
    private RoundTripOption roundTrip = new RoundTripOption();

    public int getNodeCount() {
        checkArgument(nodeCount >= 3 && nodeCount <= 9, "--nodes must be from 3 to 9, but is %s", nodeCount);
        return nodeCount;
    }

    public int getRouterCount() {
        checkArgument(
                routerCount >= 0 && routerCount <= getNodeCount(),
                "--routers must be from 0 to %s, but is %s",
                nodeCount,
                routerCount);
        return routerCount;
    }

    public Duration getRoundTrip() {
        return roundTrip.getRoundTrip();
    }

    public ClusterUnderTest.Launcher createLauncher(Path logDirectory) {
        return roundTrip.applyTo(new BlipDbLauncher(logDirectory, getRouterCount()));
    }
}
