package io.blipdb.mysql;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.router.core.RouterStatus.ChannelStatus;
import io.blipdb.router.net.RouterOptions;
import io.blipdb.router.net.RouterServer;
import io.blipdb.router.protocol.NodeAddress;
import io.blipdb.router.protocol.NodeDirectory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Starts routers inside the test's process. */
final class TestRouter {
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(1);

    private TestRouter() {}

    /** Returns once the router has a healthy channel to every node. */
    static RouterServer startRouter(TestCredentials credentials, Map<String, Integer> portByNodeName) throws Exception {
        RouterServer router = RouterServer.start(new RouterOptions(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                "zone",
                portByNodeName.entrySet().stream()
                        .map(node -> new NodeAddress(node.getKey(), "zone", "127.0.0.1", node.getValue()))
                        .toList(),
                1,
                1000,
                64 << 20,
                credentials.createClientFacingContext(),
                credentials.createRouterContext("router"),
                NodeDirectory.DEFAULT_POOL));
        waitUntil(() -> router.collectStatus().getFirst().channels().stream()
                        .filter(ChannelStatus::isHealthy)
                        .count()
                == 2L * portByNodeName.size());
        return router;
    }

    static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new AssertionError("The condition did not hold within " + WAIT_TIMEOUT);
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
        }
    }
}
