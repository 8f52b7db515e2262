package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;

/**
 * Reaches the tested server through a router, and repeats each query until a batch can answer it. The batches take the forced
 * fallbacks too.
 */
class BatchedQueryFallbackTest extends ForcedFallbackTest {
    /** The first execution stores the query's shape, and the second its plan. */
    private static final int QUERY_EXECUTION_COUNT = 3;

    private static final Set<String> TEXT_WORKLOADS = Set.of(
            "queriesReturnTheSameRows",
            "everyAccessPathReturnsTheSameRowsAndSeesUncommittedWrites",
            "writesLeaveTheSameRows");

    @BeforeEach
    void repeatQueries() {
        servers.setQueryExecutionCount(QUERY_EXECUTION_COUNT);
    }

    @AfterEach
    void assertBatchesHaveAnsweredQueries(TestInfo test) {
        if (TEXT_WORKLOADS.contains(test.getTestMethod().orElseThrow().getName())) {
            assertThat(getTestedServer().getBatchedQueryCount()).isPositive();
        }
    }

    @Override
    boolean isRouted() {
        return true;
    }
}
