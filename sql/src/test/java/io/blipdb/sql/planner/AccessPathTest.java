package io.blipdb.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each query has a write that a plainer plan would have certified, and a phantom that the chosen plan must certify. */
class AccessPathTest extends SeatFixture {
    /** Sale {@code n} is in shop {@code n % 4} at moment {@code n}. Sales 7, 1007 and so on are void. */
    @BeforeEach
    void createSales() {
        first.execute("""
                CREATE TABLE sales (id INT PRIMARY KEY, shop INT, moment INT, state VARCHAR(8), seat_id INT, amount INT,
                    KEY (shop, moment), KEY (state), KEY (seat_id));
                INSERT INTO sales SELECT n, n % 4, n, IF(n % 1000 = 7, 'void', 'paid'), n % 200, 1
                    FROM (SELECT a.id * 200 + b.id AS n FROM seats a, seats b WHERE a.id < 30) numbers
                """);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SUM(amount) FROM sales WHERE state <> 'paid'                      | 6    | state = 'new' WHERE id = 5
            SUM(amount) FROM sales WHERE state NOT IN ('paid', 'new')         | 6    | state = 'open' WHERE id = 5
            SUM(amount) FROM sales WHERE NOT (id >= 9)                        | 9    | id = -1 WHERE id = 50
            SUM(amount) FROM sales WHERE 7 IS NULL OR seat_id = 7             | 30   | seat_id = 7 WHERE id = 5
            SUM(amount) FROM sales WHERE shop = 3 AND state = 'void'          | 6    | state = 'void' WHERE id = 3
            SUM(amount) FROM sales WHERE state = 'paid' AND seat_id > 198     | 30   | seat_id = 500 WHERE id = 5
            SUM(amount) FROM sales WHERE moment BETWEEN 100 AND 109           | 10   | shop = 9, moment = 100 WHERE id = 4000
            SUM(amount) FROM sales WHERE moment = 100                         | 1    | moment = 100 WHERE id = 4001
            COUNT(DISTINCT state) FROM sales                                  | 2    | state = 'refund' WHERE id = 4000
            SUM(m) FROM (SELECT MIN(moment) m FROM sales GROUP BY shop) x     | 6    | moment = -1 WHERE id = 4001
            SUM(m) FROM (SELECT MAX(moment) m FROM sales GROUP BY shop) x     | 23990 | moment = 9000 WHERE id = 4001
            SUM(m) FROM (SELECT MAX(moment) m FROM sales GROUP BY shop) x     | 23990 | moment = 3000 WHERE id = 5998
            COUNT(*) FROM sales WHERE EXISTS (SELECT * FROM seats s WHERE s.id = seat_id AND code = 1007) | 30 | seat_id = 7 WHERE id = 5
            COUNT(*) FROM seats s WHERE EXISTS (SELECT * FROM sales WHERE seat_id = s.id AND state = 'void') | 1 | state = 'void' WHERE id = 5
            """)
    void queryCertifiesPhantomsButNotTheRowsThatItSkips(String query, String expectedValue, String phantom) {
        first.execute("BEGIN; INSERT INTO audit VALUES (1)");
        assertThat(first.queryRow("SELECT " + query)).isEqualTo(expectedValue);
        second.execute("DELETE FROM sales WHERE id = 3003");
        assertThat(first.commitWithoutReplay()).isZero();

        first.execute("BEGIN; INSERT INTO audit VALUES (2); SELECT " + query);
        second.execute("UPDATE sales SET " + phantom);
        assertThat(first.commitWithoutReplay()).isEqualTo(1213);
        assertThat(first.queryRow("SELECT " + query)).isNotEqualTo(expectedValue);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        UPDATE sales SET amount = 2 WHERE id = 3003     | 0
        UPDATE sales SET state = 'void' WHERE id = 3003 | 1213
        DELETE FROM sales WHERE id = 3003               | 1213
        """)
    void countPerGroupCertifiesEveryEntry(String write, int expectedError) {
        String query = "SELECT state, COUNT(*) FROM sales GROUP BY state";
        assertThat(first.queryRow("EXPLAIN " + query)).contains("Using index for group-by");
        first.execute("BEGIN; INSERT INTO audit VALUES (1); " + query);
        second.execute(write);
        assertThat(first.commitWithoutReplay()).isEqualTo(expectedError);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        moment = 100 FOR UPDATE                         | INSERT INTO sales VALUES (9000, 2, 100, 'new', 0, 1)
        state <> 'paid' FOR UPDATE                      | INSERT INTO sales VALUES (9000, 2, 100, 'new', 0, 1)
        shop BETWEEN 1 AND 2 AND moment < 200 FOR UPDATE | INSERT INTO sales VALUES (9000, 2, 100, 'new', 0, 1)
        state NOT IN ('paid', 'new') FOR UPDATE         | UPDATE sales SET state = 'open' WHERE id = 5
        moment = 100 FOR SHARE                          | UPDATE sales SET moment = 100 WHERE id = 4001
        """)
    void lockingReadKeepsOutPhantomsAtRepeatableRead(String condition, String phantom) {
        second.execute("SET innodb_lock_wait_timeout = 1");
        first.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; BEGIN; INSERT INTO audit VALUES (1)");
        first.execute("SELECT amount FROM sales WHERE " + condition);
        second.execute("DELETE FROM sales WHERE id = 3003");
        assertThat(second.getErrorNumber(phantom)).isEqualTo(1205);
        assertThat(first.commitWithoutReplay()).isZero();
    }

    @Test
    void deeplyNestedSubqueriesOnSeveralColumnsArePlanned() {
        String subqueries = IntStream.range(0, 25)
                .mapToObj(depth ->
                        "EXISTS (SELECT 1 FROM sales t%1$d WHERE t%1$d.id = t%2$d.id AND t%1$d.seat_id = t%2$d.seat_id AND "
                                .formatted(depth + 1, depth))
                .collect(Collectors.joining());
        assertThat(first.queryRow("SELECT COUNT(*) FROM (SELECT * FROM sales) t0 WHERE " + subqueries + "state = 'void'"
                        + ")".repeat(25)))
                .isEqualTo("6");
    }

    @Test
    void distinctKeysAreCountedInEachGroup() {
        assertThat(first.query("SELECT COUNT(DISTINCT id) FROM sales GROUP BY state"))
                .containsExactly("5994", "6");
    }

    @Test
    void constantOperandOfOrDoesNotMakeAnUpdateSafe() {
        first.execute("SET sql_safe_updates = 1");
        assertThat(first.getErrorNumber("DELETE FROM sales WHERE 1 = 1 OR id = 5"))
                .isEqualTo(1175);
    }
}
