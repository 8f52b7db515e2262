package io.blipdb.testkit.differential;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.differential.FallbackSchedule.Interruption;
import io.blipdb.testkit.differential.Outcome.Detail;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a server that takes fallbacks at seeded points with one that takes only those that it needs. */
class ForcedFallbackTest extends SeededWorkloads {
    private static final FallbackSchedule SCHEDULE = new FallbackSchedule();

    /**
     * The interruptions that may change an outcome. A second execution leaves a gap in AUTO_INCREMENT values if the first has
     * generated one after an explicit value, and a transaction with DDL on a temporary table gets 1213 instead of a replay.
     */
    private static final Map<String, Set<Interruption>> EXCLUSIONS_BY_SCRIPT = Map.of(
            "auto-increment.sql",
            Set.of(Interruption.LOCK_RESTART, Interruption.CONFIRMATION_RESTART, Interruption.COMMIT_CONFLICT),
            "temporary-table-scope.sql",
            Set.of(Interruption.COMMIT_CONFLICT));

    @AutoClose
    private EmbeddedServer referenceServer;

    @AutoClose
    private EmbeddedServer testedServer;

    @BeforeEach
    void startServers(@TempDir Path spillDirectory, TestInfo test) throws Exception {
        SCHEDULE.reset(
                31 * Long.getLong("differential.firstSeed", 1)
                        + test.getDisplayName().hashCode(),
                EXCLUSIONS_BY_SCRIPT.entrySet().stream()
                        .filter(entry -> test.getDisplayName().contains(entry.getKey()))
                        .flatMap(entry -> entry.getValue().stream())
                        .collect(toSet()));
        referenceServer = new EmbeddedServer(spillDirectory, null, false);
        testedServer = new EmbeddedServer(spillDirectory, SCHEDULE, isRouted());
        servers = ServerPair.ofBlipDbServers(referenceServer.getPort(), testedServer.getPort());
    }

    boolean isRouted() {
        return false;
    }

    EmbeddedServer getTestedServer() {
        return testedServer;
    }

    @AfterAll
    static void assertEveryFallbackWasTaken() {
        assertThat(SCHEDULE.getForcedCounts().elementSet()).containsAll(FallbackSchedule.ALL_FALLBACKS);
    }

    /** Reaches the operators that the other grammars rarely plan. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void bufferingOperatorsReturnTheSameRows(long seed) throws IOException {
        Grammar grammar = new Grammar(seed, "access-paths.grammar", "fallbacks.grammar");
        createSkewedTables("buffering_" + seed, grammar);
        for (int i = 0; i < scaleCount(10); i++) {
            servers.compareStatement(grammar.expandTemplate("<buffering_write>"), Detail.TYPES);
            compareReads(grammar, "<buffering_query>", 15, Detail.TYPES);
        }
    }
}
