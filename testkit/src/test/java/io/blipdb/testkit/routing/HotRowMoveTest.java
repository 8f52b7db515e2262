package io.blipdb.testkit.routing;

import static io.blipdb.testkit.routing.ScriptedRouter.BLIP_DURATION;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sale of one event through a router, while its nodes pause. All times are virtual. */
@Timeout(300)
class HotRowMoveTest {
    private static final int NODE_COUNT = 3;
    private static final int BUYER_COUNT = 12;
    private static final int STOCK = 1_000_000;

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(NODE_COUNT), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);
    private final SimulatedClient administrator = router.openClient();
    private final List<Integer> loadedValues = new ArrayList<>();
    private final List<String> violations = new ArrayList<>();
    private int conflictCount;
    private int holderCount;
    private boolean isOpen = true;

    HotRowMoveTest() {
        router.executeRequest(administrator, """
                CREATE DATABASE shop; USE shop; CREATE TABLE events (id INT PRIMARY KEY, remaining INT NOT NULL);
                CREATE TABLE orders (id BIGINT AUTO_INCREMENT PRIMARY KEY, event_id INT, FOREIGN KEY (event_id) REFERENCES events (id));
                INSERT INTO events VALUES (1, %d)""".formatted(STOCK));
    }

    /** Beside the buyers, two clients keep trying to lock the row with {@code lockOption}. */
    @ParameterizedTest
    @CsvSource({"SERIALIZABLE, NOWAIT", "REPEATABLE-READ, NOWAIT", "REPEATABLE-READ, SKIP LOCKED"})
    void buyersWhoLoadTheEventFirstExcludeEachOtherAndKeepSelling(String level, String lockOption) {
        for (int index = 0; index < BUYER_COUNT; index++) {
            buyUnits(openClient(level));
        }
        cluster.runFor(Duration.ofMillis(500));
        IntStream.range(0, 2).forEach(_ -> tryLocks(openClient(level), lockOption));
        int initialConflictCount = conflictCount;
        int expectedSaleCount = countSales(BLIP_DURATION) / 2;

        for (int pauseIndex = 0; pauseIndex < 2 * NODE_COUNT; pauseIndex++) {
            Runnable resume = ProcessFaults.pauseNode(cluster.getNodes().getNode(pauseIndex % NODE_COUNT));
            cluster.runFor(Duration.ofMillis(300));
            assertThat(countSales(BLIP_DURATION)).isGreaterThan(expectedSaleCount);
            resume.run();
            cluster.runFor(Duration.ofMillis(700).plusNanos(scheduler.drawNanos(0, 10)));
        }
        isOpen = false;
        cluster.runFor(BLIP_DURATION);

        assertThat(violations).isEmpty();
        assertThat(loadedValues).doesNotHaveDuplicates();
        assertThat(conflictCount - initialConflictCount).isLessThan(loadedValues.size() / 100);
        assertThat(router.executeRequest(administrator, "SELECT remaining FROM events"))
                .containsExactly(Integer.toString(STOCK - loadedValues.size()));
    }

    /** The probe of the move replays the read after the commit has released its seat. */
    @Test
    void replayOfSkipLockedEndsOnceItsTransactionHoldsNoRow() {
        router.executeRequest(administrator, """
                CREATE TABLE seats (id INT PRIMARY KEY, buyer INT); INSERT INTO seats
                WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 900) SELECT id, NULL FROM ids""");
        SimulatedClient buyer = openClient("SERIALIZABLE");
        int nodeId = router.findNode(buyer).getId();
        router.executeRequest(buyer, """
                BEGIN; SELECT id FROM seats WHERE buyer IS NULL LIMIT 1 FOR UPDATE SKIP LOCKED;
                UPDATE seats SET buyer = 7 WHERE id = 1""");
        var _ = ProcessFaults.stallDevice(cluster.getRoute(nodeId).responses());

        assertThat(router.tryRequest(buyer, "COMMIT").errorNumber()).isZero();

        long skippedCount = cluster.getNodes().getNodes().stream()
                .map(node -> node.getProcess().getTransactionManager().getStatus())
                .mapToLong(status -> status.counters().get("skipped_locked_rows"))
                .sum();
        assertThat(skippedCount).isBetween(1L, 10L);
    }

    private SimulatedClient openClient(String level) {
        SimulatedClient client = router.openClient();
        router.executeRequest(client, "USE shop; SET transaction_isolation = '" + level + "'");
        return client;
    }

    private int countSales(Duration duration) {
        int initialCount = loadedValues.size();
        cluster.runFor(duration);
        return loadedValues.size() - initialCount;
    }

    private void buyUnits(SimulatedClient buyer) {
        if (!isOpen) {
            return;
        }
        send(
                buyer,
                "BEGIN; SELECT remaining FROM events WHERE id = 1",
                event -> send(
                        buyer,
                        "UPDATE events SET remaining = remaining - 1 WHERE id = 1 AND remaining >= 1",
                        update -> {
                            if (update.errorNumber() != 0) {
                                recordFailure(buyer, update);
                                return;
                            }
                            // The first buyers increment a hot counter together.
                            boolean excludes = loadedValues.size() > 2 * BUYER_COUNT;
                            holdRow(
                                    excludes,
                                    () -> send(buyer, "INSERT INTO orders (event_id) VALUES (1); COMMIT", commit -> {
                                        if (commit.errorNumber() != 0) {
                                            recordFailure(buyer, commit);
                                            return;
                                        }
                                        loadedValues.add(
                                                Integer.valueOf(event.values().getFirst()));
                                        buyUnits(buyer);
                                    }));
                        }));
    }

    private void recordFailure(SimulatedClient buyer, Response response) {
        if (response.errorNumber() != 1213) {
            violations.add(response.toString());
        }
        conflictCount++;
        buyUnits(buyer);
    }

    private void tryLocks(SimulatedClient client, String lockOption) {
        Runnable end = () -> send(client, "ROLLBACK", _ -> tryLocks(client, lockOption));
        if (isOpen) {
            send(client, "BEGIN; SELECT id FROM events WHERE id = 1 FOR UPDATE " + lockOption, lock -> {
                if (lock.values().isEmpty()) {
                    end.run();
                } else {
                    holdRow(true, end);
                }
            });
        }
    }

    /** The client relies on its lock for a time, and then runs {@code release}. */
    private void holdRow(boolean excludes, Runnable release) {
        holderCount += excludes ? 1 : 0;
        if (holderCount > 1) {
            violations.add("two clients hold the row at " + scheduler.getNowNanos() + " ns");
        }
        scheduler.scheduleAfter(scheduler.drawNanos(0, 4), () -> {
            holderCount -= excludes ? 1 : 0;
            release.run();
        });
    }

    /** The client takes up to 2 ms to send {@code sql}. */
    private void send(SimulatedClient client, String sql, Consumer<Response> handler) {
        scheduler.scheduleAfter(scheduler.drawNanos(0, 2), () -> {
            CompletableFuture<Response> response = ScriptedRouter.sendCommand(client, COM_QUERY, sql);
            response.thenAccept(handler).exceptionally(failure -> {
                violations.add(failure.toString());
                return null;
            });
        });
    }
}
