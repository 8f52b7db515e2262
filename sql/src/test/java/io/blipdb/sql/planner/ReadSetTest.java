package io.blipdb.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadSetTest extends SeatFixture {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            price FROM seats WHERE id = 5                        | UPDATE seats SET status = 'sold' WHERE id = 5  | 0
            price FROM seats WHERE id = 5                        | UPDATE seats SET price = 1 WHERE id = 5        | 1213
            price FROM seats WHERE id IN (4, 6)                  | DELETE FROM seats WHERE id = 5                 | 0
            price FROM seats WHERE id > 2 AND id < 5             | DELETE FROM seats WHERE id IN (2, 5)           | 0
            price FROM seats ORDER BY id LIMIT 5                 | DELETE FROM seats WHERE id = 5                 | 0
            price FROM seats ORDER BY id LIMIT 5                 | DELETE FROM seats WHERE id = 4                 | 1213
            price FROM seats ORDER BY id LIMIT 100, 1            | DELETE FROM seats WHERE id = 50                | 1213
            price FROM seats ORDER BY id LIMIT 100, 1            | DELETE FROM seats WHERE id = 101               | 0
            price FROM seats WHERE code = 7                      | UPDATE seats SET code = 7 WHERE id = 5         | 1213
            MAX(id) FROM seats                                   | DELETE FROM seats WHERE id = 198               | 0
            MAX(id) FROM seats                                   | UPDATE seats SET id = 900 WHERE id = 5         | 1213
            COUNT(*) FROM seats WHERE event_id = 1               | DELETE FROM seats WHERE id = 40                | 0
            COUNT(*) FROM seats WHERE event_id = 1               | UPDATE seats SET event_id = 1 WHERE id = 40    | 1213
            id FROM seats WHERE event_id = 1 AND price = 1       | UPDATE seats SET price = 1 WHERE id = 25       | 1213
            code FROM (SELECT * FROM seats) s WHERE id = 5       | UPDATE seats SET price = 1 WHERE id = 5        | 0
            code FROM (SELECT * FROM seats) s WHERE price = 1    | UPDATE seats SET price = 1 WHERE id = 5        | 1213
            EXISTS (SELECT * FROM seats WHERE id = 5)            | UPDATE seats SET price = 1 WHERE id = 5        | 0
            name FROM seats JOIN events e ON e.id = event_id WHERE code < 1009 | DELETE FROM events WHERE id = 9 | 0
            """)
    void commitFailsOnlyIfAConcurrentWriteChangesWhatTheQueryRead(String query, String write, int expectedError) {
        first.execute("BEGIN; INSERT INTO audit VALUES (1); SELECT " + query);
        second.execute(write);
        assertThat(first.commitWithoutReplay()).isEqualTo(expectedError);
    }

    @Test
    void disjunctionOverTwoTablesRejectsRowsBeforeTheyAreJoined() {
        first.execute("UPDATE events SET name = 'a' WHERE id = 1; BEGIN; INSERT INTO audit VALUES (1)");
        assertThat(
                        first.queryRow(
                                "SELECT COUNT(*) FROM events e STRAIGHT_JOIN seats s FORCE INDEX (by_status) ON s.event_id = e.id WHERE (CONCAT(e.name) = 'a' AND s.price > 0) OR (CONCAT(e.name) = 'b' AND s.price < 0)"))
                .isEqualTo("20");
        second.execute("DELETE FROM seats WHERE id = 100");
        assertThat(first.commitWithoutReplay()).isZero();
    }
}
