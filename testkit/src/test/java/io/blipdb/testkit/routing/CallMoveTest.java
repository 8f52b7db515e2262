package io.blipdb.testkit.routing;

import static io.blipdb.testkit.routing.ScriptedRouter.BLIP_DURATION;
import static io.blipdb.testkit.routing.SimulatedClient.COM_QUERY;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.differential.CallGenerator;
import io.blipdb.testkit.routing.SimulatedClient.Response;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A blip of its node before any statement of a generated procedure, or after the call, changes nothing that its client observes. */
@Timeout(300)
class CallMoveTest {
    private static final List<String> STARTS =
            List.of("DO 0", "BEGIN; UPDATE cell SET v = 50 WHERE id = 'earlier'", "SET autocommit = 0");

    private static final LongAdder MOVE_COUNT = new LongAdder();

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(3), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);
    private final SimulatedClient caller = router.openClient();
    private final SimulatedClient holder = router.openClient();

    @AfterAll
    static void assertSessionsHaveMoved() {
        assertThat(MOVE_COUNT.sum()).isPositive();
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("blipdb.firstProgramSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("blipdb.programSeedCount", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void blipAtAnyStatementIsInvisible(long seed) {
        var generator = new CallGenerator(
                seed, "IF @site = '%s' THEN SELECT id INTO @gate FROM gate FOR UPDATE; END IF; %s"::formatted);
        router.executeRequest(holder, """
                CREATE DATABASE test; USE test; CREATE TABLE gate (id INT PRIMARY KEY); INSERT INTO gate VALUES (1)""");
        router.executeRequest(holder, CallGenerator.CREATE_TABLE);
        router.executeRequest(holder, CallGenerator.CREATE_FUNCTION);
        generator.getDefinitions().forEach(definition -> router.executeRequest(holder, definition));
        router.executeRequest(caller, "USE test");
        String setup = generator.listSiteKeys().stream()
                        .map("('%s', 5)"::formatted)
                        .collect(joining(", ", "REPLACE INTO cell VALUES ('earlier', 5), ('argument', 5), ", "; "))
                + STARTS.get(Math.floorMod(seed, STARTS.size()));

        List<Object> expected = runCall(setup, "", Duration.ZERO);
        assertThat(runCall(setup, "", BLIP_DURATION))
                .as("a blip after the call")
                .isEqualTo(expected);
        for (String key : generator.listSiteKeys()) {
            assertThat(runCall(setup, key, BLIP_DURATION))
                    .as("a blip at %s of %s", key, generator.getDefinitions())
                    .isEqualTo(expected);
        }
        MOVE_COUNT.add(router.getFailoverMoveCount());
    }

    /** The call waits before the site {@code key} while its node is paused. Returns all that its client observes. */
    private List<Object> runCall(String setup, String key, Duration pauseDuration) {
        int nodeId = router.findNode(caller).getId();
        router.executeRequest(holder, "BEGIN; SELECT id FROM gate FOR UPDATE");
        router.executeRequest(caller, "SET @trace = '', @b = 2, @site = '%s'; %s".formatted(key, setup));
        long waitCount = countLockWaits(nodeId);
        CompletableFuture<Response> call =
                ScriptedRouter.sendCommand(caller, COM_QUERY, "CALL p(increment('argument'), @b)");
        if (key.isEmpty()) {
            var _ = router.awaitResponse(call);
        } else {
            cluster.waitUntil(() -> countLockWaits(nodeId) > waitCount, () -> "the call waits for the gate");
        }

        router.pauseNode(nodeId, pauseDuration);

        router.executeRequest(holder, "COMMIT");
        return List.of(
                router.awaitResponse(call),
                router.tryRequest(caller, "SELECT CONCAT_WS(' ', @trace, @b)"),
                router.tryRequest(
                        caller, "COMMIT; SET autocommit = 1; SELECT CONCAT(id, '=', v) FROM cell ORDER BY id"));
    }

    private long countLockWaits(int nodeId) {
        return cluster.getNodes()
                .getNode(nodeId)
                .getProcess()
                .getTransactionManager()
                .getStatus()
                .counters()
                .get("row_lock_waits");
    }
}
