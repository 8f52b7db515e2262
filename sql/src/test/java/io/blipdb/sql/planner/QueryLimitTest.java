package io.blipdb.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestResult;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryLimitTest extends SeatFixture {
    @Test
    void joinMayHaveSixtyOneTablesAndNoMore() {
        for (String type : new String[] {"INNER", "LEFT", "RIGHT"}) {
            String join = " " + type + " JOIN events t%2$d ON t%2$d.id = t%1$d.id";
            assertThat(first.queryRow("SELECT COUNT(*) FROM events t0" + repeatTemplate(join, 60)))
                    .isEqualTo("10");
            assertThat(first.getErrorNumber("SELECT 1 FROM events t0" + repeatTemplate(join, 61)))
                    .isEqualTo(1116);
        }
    }

    @Test
    void commonTablesThatExpandExponentiallyAreRefused() {
        String tables = repeatTemplate(", c%2$d AS (SELECT 1 FROM c%1$d a, c%1$d b)", 40);
        assertThat(first.getErrorNumber("WITH c0 AS (SELECT 1)" + tables + " SELECT * FROM c40"))
                .isEqualTo(1116);
    }

    @Test
    void longChainOfCommonTablesIsPlanned() {
        String tables = repeatTemplate(
                ", c%2$d AS (SELECT c.id FROM c%1$d c JOIN events e ON e.id = c.id GROUP BY c.id ORDER BY c.id)", 30);
        assertThat(first.queryRow("WITH c0 AS (SELECT id FROM seats)" + tables + " SELECT SUM(id) FROM c30"))
                .isEqualTo("45");
    }

    @Test
    void generatedListsOfThousandsOfTermsAreAnswered() {
        assertThat(first.query("SELECT 0" + repeatTemplate(" UNION ALL SELECT %2$d", 3000)))
                .hasSize(3001);
        assertThat(first.query("SELECT id FROM seats WHERE id = 0" + repeatTemplate(" OR id = %2$d0", 5000)))
                .hasSize(20);
        assertThat(first.query("SELECT id FROM seats WHERE (event_id, id) IN ((0, 0)"
                        + repeatTemplate(", (1, %2$d)", 5000) + ")"))
                .hasSize(21);
    }

    @Test
    void killStopsAJoinThatReadsOnlyBufferedRows() {
        String connectionId = first.queryRow("SELECT CONNECTION_ID()");
        CompletableFuture<TestResult> join =
                first.submit("SELECT COUNT(*) FROM seats" + repeatTemplate(", seats s%d", 6));
        while (!join.isDone()) {
            second.execute("KILL QUERY " + connectionId);
        }
        assertThat(TestConnection.getErrorNumber(join)).isEqualTo(1317);
    }

    /** Concatenates {@code template} for the arguments (0, 1), (1, 2) and so on. */
    private static String repeatTemplate(String template, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> template.formatted(index, index + 1))
                .collect(Collectors.joining());
    }
}
