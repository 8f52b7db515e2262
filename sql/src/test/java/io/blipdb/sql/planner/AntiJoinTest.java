package io.blipdb.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AntiJoinTest extends SeatFixture {
    @Test
    void notInComparesItsOperandEquallyOftenWithOneAndWithManyNulls() {
        assertThat(countOperandEvaluations(200)).isEqualTo(countOperandEvaluations(1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TRUE           | s.id IS NULL                  | 1   | 0
            s.price > 0    | s.price IS NULL               | 2   | 0
            TRUE           | s.price IS NULL               | 21  | 1213
            TRUE           | s.id IS NULL OR e.id = 0      | 21  | 1213
            TRUE           | s.id IS NULL OR 1 = 1         | 201 | 1213
            s.price <=> s.price | s.price IS NULL          | 21  | 1213
            TRUE           | s.event_id <=> 0              | 20  | 1213
            """)
    void outerJoinStopsAtItsFirstMatchOnlyIfWhereRejectsEveryMatch(
            String joinCondition, String where, String expectedCount, int expectedError) {
        first.execute("INSERT INTO events VALUES (10, 'empty'); UPDATE seats SET price = NULL WHERE event_id = 1");
        first.execute("BEGIN; INSERT INTO audit VALUES (1)");
        String query = "SELECT COUNT(*) FROM events e LEFT JOIN seats s ON s.event_id = e.id AND %s WHERE (%s)"
                .formatted(joinCondition, where);
        assertThat(second.queryRow(query)).isEqualTo(expectedCount);
        first.execute(query + " AND e.id = 0");
        second.execute("DELETE FROM seats WHERE id = 19");
        assertThat(first.commitWithoutReplay()).isEqualTo(expectedError);
    }

    private String countOperandEvaluations(int nullCount) {
        first.execute("SET @count = 0; UPDATE seats SET price = IF(id < %d, NULL, -1)".formatted(nullCount));
        assertThat(first.query("SELECT id FROM events WHERE (@count := @count + 1) NOT IN (SELECT price FROM seats)"))
                .isEmpty();
        return first.queryRow("SELECT @count");
    }
}
