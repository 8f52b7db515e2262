package io.blipdb.testkit.routing;

import static io.blipdb.testkit.routing.SimulatedClient.COM_QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.routing.SimulatedClient.Response;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rate of each sale that reads its event's row, through a router, while one of five nodes pauses. All times are virtual. */
@Timeout(300)
class HotRowPauseTest {
    private static final int NODE_COUNT = 5;
    private static final int BUYER_COUNT = 30;
    private static final int WARM_UP_SALE_COUNT = 300;
    private static final int STOCK = 1_000_000;
    private static final String LOAD = "SELECT remaining FROM events WHERE id = 1";
    private static final String DECREMENT =
            "UPDATE events SET remaining = remaining - 1 WHERE id = 1 AND remaining >= 1";

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(NODE_COUNT), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);
    private final List<Response> failures = new ArrayList<>();
    private int saleCount;
    private boolean isOpen = true;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SERIALIZABLE    | " + LOAD + " FOR UPDATE; SELECT COUNT(*) FROM orders WHERE event_id = 1",
                "SERIALIZABLE    | " + DECREMENT + "; " + LOAD,
                "SERIALIZABLE    | " + LOAD + "; " + DECREMENT,
                "REPEATABLE-READ | " + LOAD + "; " + DECREMENT
            })
    void saleKeepsHalfOfItsRateInEachSecondOfAPause(String level, String script) {
        SimulatedClient administrator = router.openClient();
        router.executeRequest(administrator, """
                CREATE DATABASE shop; USE shop; CREATE TABLE events (id INT PRIMARY KEY, remaining INT NOT NULL);
                CREATE TABLE orders (id BIGINT AUTO_INCREMENT PRIMARY KEY, event_id INT,
                  FOREIGN KEY (event_id) REFERENCES events (id));
                INSERT INTO events VALUES (1, %d)""".formatted(STOCK));
        List<String> statements =
                List.of(("BEGIN; " + script + "; INSERT INTO orders (event_id) VALUES (1); COMMIT").split("; "));
        for (int index = 0; index < BUYER_COUNT; index++) {
            SimulatedClient buyer = router.openClient();
            router.executeRequest(buyer, "USE shop; SET transaction_isolation = '" + level + "'");
            runStatements(buyer, statements, 0);
        }
        // Planning and the first reservations of generated ids take real time, during which virtual time passes.
        cluster.waitUntil(() -> saleCount >= WARM_UP_SALE_COUNT, () -> WARM_UP_SALE_COUNT + " sales have committed");
        assertThat(failures).allMatch(failure -> failure.errorNumber() == 1213);
        failures.clear();
        int warmUpSaleCount = saleCount;
        int usualRate = countSalesOfSecond();

        List<Integer> rates = new ArrayList<>();
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            Runnable resume = ProcessFaults.pauseNode(cluster.getNodes().getNode(nodeId));
            rates.add(countSalesOfSecond());
            rates.add(countSalesOfSecond());
            resume.run();
            rates.add(countSalesOfSecond());
        }

        isOpen = false;
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(rates).allMatch(rate -> rate > usualRate / 2, "more than half of " + usualRate);
        assertThat(failures)
                .hasSizeLessThan((saleCount - warmUpSaleCount) / 100)
                .allMatch(failure -> failure.errorNumber() == 1213);
        assertThat(router.executeRequest(administrator, "SELECT COUNT(*) FROM orders"))
                .containsExactly(Integer.toString(saleCount));
        assertThat(router.executeRequest(administrator, LOAD))
                .containsExactly(Integer.toString(STOCK - (script.contains(DECREMENT) ? saleCount : 0)));
    }

    private int countSalesOfSecond() {
        int initialCount = saleCount;
        cluster.runFor(Duration.ofSeconds(1));
        return saleCount - initialCount;
    }

    /** The client takes up to 2 ms to send each statement. */
    private void runStatements(SimulatedClient buyer, List<String> statements, int index) {
        if (index == 0 && !isOpen) {
            return;
        }
        scheduler.scheduleAfter(scheduler.drawNanos(0, 2), () -> {
            var _ = ScriptedRouter.sendCommand(buyer, COM_QUERY, statements.get(index))
                    .thenAccept(response -> {
                        if (response.errorNumber() != 0) {
                            failures.add(response);
                        } else if (index == statements.size() - 1) {
                            saleCount++;
                        }
                        runStatements(
                                buyer, statements, response.errorNumber() != 0 ? 0 : (index + 1) % statements.size());
                    });
        });
    }
}
