package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.differential.Outcome.Detail;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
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

    @AutoClose
    private EmbeddedServer referenceServer;

    @AutoClose
    private EmbeddedServer testedServer;

    @BeforeEach
    void startServers(@TempDir Path spillDirectory, TestInfo test) throws IOException, SQLException {
        SCHEDULE.setSeed(31 * Long.getLong("differential.firstSeed", 1)
                + test.getDisplayName().hashCode());
        referenceServer = new EmbeddedServer(spillDirectory, null);
        testedServer = new EmbeddedServer(spillDirectory, SCHEDULE);
        servers = ServerPair.ofBlipDbServers(referenceServer.getPort(), testedServer.getPort());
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
