package io.blipdb.testkit.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.blipdb.testkit.fault.host.Link;
import io.blipdb.testkit.fault.host.SystemCommands;
import io.blipdb.testkit.fault.host.TestNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TestNetworkTest {
    @Test
    void packetsBetweenNodesAreDelayedAndCanStillBeDropped() throws IOException {
        assumeTrue(SystemCommands.isRoot(), "network namespaces need root");
        try (TestNetwork network = new TestNetwork(2)) {
            network.addRoundTrip(Duration.ofMillis(400));

            long startNanos = System.nanoTime();
            assertThatThrownBy(() -> connectToClosedPort(network, 30)).hasMessageContaining("refused");
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(400));

            network.dropPackets(List.of(new Link(1, 0)), 100);
            assertThatThrownBy(() -> connectToClosedPort(network, 1)).hasMessageContaining("status 124");
        }
    }

    private static void connectToClosedPort(TestNetwork network, int timeoutSeconds) throws IOException {
        SystemCommands.runCommand(Stream.concat(
                        network.getCommandPrefix(0).stream(),
                        Stream.of("timeout", timeoutSeconds, "bash", "-c", ": </dev/tcp/$0/1", network.getAddress(1)))
                .toArray());
    }
}
