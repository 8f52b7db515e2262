package io.blipdb.testkit.onsale;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import io.blipdb.bench.client.Target;
import io.blipdb.bench.contention.HotSale;
import io.blipdb.bench.contention.SalePattern;
import io.blipdb.bench.load.LoadGenerator;
import io.blipdb.bench.load.LoadOptions;
import io.blipdb.bench.load.Workload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** A login waits for a read barrier, so a client that logs in serially needs minutes on a busy cluster. */
class ConcurrentLoginTest {
    private static final int CONNECTION_COUNT = Target.MAX_PENDING_LOGINS_PER_NODE;

    /** Below the drivers' login timeouts, after which a serial client would open its next connection. */
    private static final int ACCEPT_TIMEOUT_MILLIS = 25_000;

    private interface Client {
        Callable<?> createTask(Target target);
    }

    @Test
    void loadGeneratorConnectsBeforeTheFirstGreeting() throws IOException {
        Workload unusedWorkload = Reflection.newProxy(Workload.class, (_, method, _) -> {
            throw new UnsupportedOperationException(method.getName());
        });

        assertConnectsConcurrently(target -> () -> {
            try (var generator = new LoadGenerator()) {
                generator.openConnections(
                        target, new LoadOptions(1, 0, false, CONNECTION_COUNT, 1, 1), List.of(unusedWorkload));
                return generator;
            }
        });
    }

    @Test
    void hotSaleConnectsBeforeTheFirstGreeting() throws IOException {
        assertConnectsConcurrently(target -> () -> new HotSale(target, SalePattern.GENERAL_ADMISSION, 1, null)
                .runSale(CONNECTION_COUNT, Duration.ZERO, Duration.ofSeconds(1)));
    }

    /** Accepts the connections of {@code client} without a greeting, and then fails its logins. */
    private static void assertConnectsConcurrently(Client client) throws IOException {
        FutureTask<?> task;
        try (Closer closer = Closer.create()) {
            ServerSocket listener =
                    closer.register(new ServerSocket(0, 2 * CONNECTION_COUNT, InetAddress.getLoopbackAddress()));
            listener.setSoTimeout(ACCEPT_TIMEOUT_MILLIS);
            var endpoint = HostAndPort.fromParts(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
            task = new FutureTask<>(client.createTask(new Target(List.of(endpoint), "root", "", "onsale", null)));
            Thread.startVirtualThread(task);

            for (int index = 0; index < CONNECTION_COUNT; index++) {
                closer.register(listener.accept());
            }
        }
        assertThat(task).failsWithin(Duration.ofMinutes(2)).withThrowableThat().withCauseInstanceOf(Exception.class);
    }
}
