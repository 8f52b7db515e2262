package io.blipdb.testkit.fault;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The command-line option that sets the distance between the nodes of a local cluster. */
public final class RoundTripOption {
    @Option(
            names = "--round-trip",
            paramLabel = "MILLISECONDS",
            description = "Added to each round trip between two nodes, such as 1.5 for zones (default: 0).")
    private double millis;

    public Duration getRoundTrip() {
        checkArgument(millis >= 0 && millis <= 1000, "--round-trip must be from 0 to 1000, but is %s", millis);
        return Duration.ofNanos(Math.round(millis * 1e6));
    }

    /** Returns {@code launcher} with this round trip between its nodes. */
    public ClusterUnderTest.Launcher applyTo(ClusterUnderTest.Launcher launcher) {
        Duration roundTrip = getRoundTrip();
        return (hosts, separateVolumes) -> {
            hosts.getNetwork().addRoundTrip(roundTrip);
            return launcher.startCluster(hosts, separateVolumes);
        };
    }
}
