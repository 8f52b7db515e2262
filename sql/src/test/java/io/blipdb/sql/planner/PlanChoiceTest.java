package io.blipdb.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlanChoiceTest extends SeatFixture {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            id = 5                              | const PRIMARY
            id = '5'                            | const PRIMARY
            5 < id AND id <= 9                  | range PRIMARY
            id IN (1, 7) OR id BETWEEN 3 AND 4  | range PRIMARY
            id IN (SELECT MAX(id) FROM events)  | range PRIMARY
            code = 1005 AND event_id = 0        | const by_code
            event_id = 1 AND status = 'free'    | ref by_status
            (event_id, status) IN ((1, 'free'), (2, 'sold')) | range by_status
            id = 3 OR code = 1009               | index_merge PRIMARY,by_code
            price = 3                           | ALL null
            """)
    void conditionSelectsTheNarrowestIndex(String condition, String expectedAccess) {
        assertThat(explainAccesses("SELECT * FROM seats WHERE " + condition))
                .containsOnlyOnce("seats " + expectedAccess);
        assertThat(explainAccesses("DELETE FROM seats WHERE " + condition)).containsOnlyOnce("seats " + expectedAccess);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM seats ORDER BY id DESC LIMIT 3",
                "SELECT * FROM seats WHERE event_id = 1 AND status = 'free' ORDER BY id LIMIT 3",
                "SELECT * FROM seats WHERE event_id = 1 ORDER BY event_id, status DESC, id DESC",
                "SELECT event_id, COUNT(*) FROM seats GROUP BY event_id ORDER BY event_id DESC",
                "SELECT * FROM seats s JOIN events e ON e.id = s.event_id ORDER BY s.id LIMIT 3",
                "SELECT * FROM (SELECT * FROM seats) s ORDER BY id LIMIT 3"
            })
    void indexOrderReplacesSortingAndHashing(String query) {
        assertThat(first.query("EXPLAIN " + query).toString()).doesNotContain("filesort", "temporary");
    }

    @Test
    void secondaryIndexCoversItsColumnsAndThePrimaryKey() {
        assertThat(first.queryRow("EXPLAIN SELECT id, status FROM seats WHERE event_id = 1"))
                .contains("Using index");
        assertThat(first.queryRow("EXPLAIN SELECT price FROM seats WHERE event_id = 1"))
                .doesNotContain("Using index");
    }

    @Test
    void joinStartsWithTheMostRestrictedTableEvenOnTheNullableSide() {
        assertThat(explainAccesses("SELECT * FROM events e LEFT JOIN seats s ON s.event_id = e.id WHERE s.code = 1005"))
                .containsExactly("s const by_code", "e eq_ref PRIMARY");
    }

    @Test
    void joinWithoutAnIndexUsesAHashTable() {
        assertThat(first.query("EXPLAIN SELECT * FROM seats a JOIN seats b ON a.price = b.price + 1")
                        .getLast())
                .contains("hash join");
    }

    @Test
    void conditionOnAGroupedViewReachesTheIndexOfItsTable() {
        first.execute("CREATE VIEW revenue AS SELECT event_id, SUM(price) FROM seats GROUP BY event_id");
        assertThat(explainAccesses("SELECT * FROM revenue WHERE event_id = 3")).contains("seats ref by_status");
    }

    @Test
    void functionalIndexServesItsExpressionExceptOnNullExtendedRows() {
        first.execute("CREATE INDEX by_price ON seats ((ISNULL(price)))");
        assertThat(explainAccesses("SELECT * FROM seats s WHERE isnull(s.price) = 1"))
                .containsExactly("s ref by_price");
        assertThat(first.query(
                        "SELECT e.id FROM events e LEFT JOIN seats s ON s.event_id = e.id WHERE ISNULL(price) = 1"))
                .isEqualTo(first.query(
                        "SELECT e.id FROM events e LEFT JOIN seats s ON s.event_id = e.id WHERE price IS NULL"));
    }

    private List<String> explainAccesses(String statement) {
        return first.execute("EXPLAIN " + statement).rows().stream()
                .map(row -> row.get(2) + " " + row.get(4) + " " + row.get(6))
                .toList();
    }

    @Test
    void everyExplainFormatNamesTheChosenIndex() {
        assertThat(first.queryRow("EXPLAIN FORMAT=TREE SELECT * FROM events WHERE id = 1"))
                .contains("table_name=events", "key=PRIMARY");
        assertThat(first.queryRow("EXPLAIN FORMAT=JSON SELECT * FROM events WHERE id = 1"))
                .contains("\"key\" : \"PRIMARY\"");
    }

    @Test
    void explainAnalyzeReportsThePlanAndTheNumberOfReturnedRows() {
        assertThat(first.queryRow("EXPLAIN ANALYZE SELECT * FROM events WHERE id < 3"))
                .contains("key=PRIMARY", "rows=3 loops=1");
    }

    @Test
    void explainAnalyzeMeasuresEachTableOfAJoinAndOfASubquery() {
        first.execute("""
                CREATE TABLE hall (id INT PRIMARY KEY, is_open INT); INSERT INTO hall VALUES (1, 1), (2, 0), (3, 1), (4, 0);
                CREATE TABLE stand (hall_id INT, id INT, PRIMARY KEY (hall_id, id)); INSERT INTO stand VALUES (1, 1), (1, 2), (1, 3), (2, 1)""");
        String query =
                "EXPLAIN ANALYZE SELECT STRAIGHT_JOIN stand.id, IF(stand.id > 9, (SELECT MAX(is_open + stand.id) FROM hall other), 0)"
                        + " FROM hall JOIN stand ON hall_id = hall.id WHERE is_open = 1";

        for (int executionCount = 0; executionCount < 2; executionCount++) {
            assertThat(first.queryRow(query))
                    .containsPattern("Select #1 .* rows=3 loops=1\\) \\(examined=7\\)")
                    .containsPattern("table_name=hall,.* rows=2 loops=1\\) \\(examined=4\\)")
                    .containsPattern("table_name=stand,.* rows=1.5 loops=2\\) \\(examined=1.5\\)")
                    .containsPattern("table_name=other,.*never executed");
        }
    }

    @Test
    void ignoredOptimizerHintGivesAWarningInEachExecution() {
        first.execute("PREPARE hinted FROM 'UPDATE /*+ no_index(events) */ events SET id = id WHERE id = 1'");
        for (int executionCount = 0; executionCount < 3; executionCount++) {
            first.queryRow(
                    "SELECT /*+ MAX_EXECUTION_TIME(9000) JOIN_ORDER(a, b) */ 'SELECT /*+ BKA() */' FROM events WHERE id = 1");
            assertThat(first.queryRow("SHOW WARNINGS")).contains("JOIN_ORDER is ignored");
            first.execute("EXECUTE hinted");
            assertThat(first.queryRow("SHOW WARNINGS")).contains("NO_INDEX is ignored");
        }
        first.queryRow("SELECT /*+ MAX_EXECUTION_TIME(9000) */ id /*+ BKA() */ FROM events WHERE id = 1");
        assertThat(first.queryRow("SHOW COUNT(*) WARNINGS")).isEqualTo("0");
    }
}
