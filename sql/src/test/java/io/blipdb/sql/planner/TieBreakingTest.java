package io.blipdb.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A nested query that breaks ties has one content during a statement, although its indexes order the ties differently. */
class TieBreakingTest {
    private static final int ADDRESS_COUNT = 500;
    private static final String RANKING =
            "SELECT id, email, ROW_NUMBER() OVER (PARTITION BY email ORDER BY created) AS row_rank FROM customer";
    private static final String GROUPING = "SELECT ANY_VALUE(id) AS id, email FROM customer GROUP BY email";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection client = database.connect();

    @BeforeEach
    void createCustomers() {
        client.execute("CREATE TABLE customer (id INT PRIMARY KEY, email VARCHAR(40) NOT NULL, name VARCHAR(40),"
                + " created DATE, KEY (email, name))");
        client.execute(IntStream.rangeClosed(1, 2 * ADDRESS_COUNT)
                .mapToObj(id -> "(%d, 'user%d', 'name%d', '2024-01-01')".formatted(id, id % ADDRESS_COUNT, 9999 - id))
                .collect(Collectors.joining(", ", "INSERT INTO customer VALUES ", "")));
        client.execute("CREATE VIEW ranking AS " + RANKING);
        client.execute("SET sql_mode = ''");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM customer WHERE (id, email) NOT IN (SELECT id, email FROM (" + RANKING + ") r WHERE row_rank = 1)",
                "FROM customer WHERE (id, email) NOT IN (SELECT id, email FROM ranking WHERE row_rank = 1)",
                "FROM customer WHERE (id, email) NOT IN (" + GROUPING + ")",
                "FROM customer WHERE (id, email) NOT IN (SELECT id, email FROM customer GROUP BY email)",
                "c FROM customer c LEFT JOIN (" + RANKING
                        + ") r ON r.id = c.id AND r.email = c.email AND row_rank = 1 WHERE r.id IS NULL",
                "c FROM customer c LEFT JOIN (" + GROUPING + ") r USING (email, id) WHERE r.id IS NULL",
                "FROM customer c WHERE NOT EXISTS (SELECT * FROM ranking r WHERE r.id = c.id AND r.email = c.email AND row_rank = 1)",
                "FROM customer c WHERE id <> (SELECT id FROM customer WHERE email = c.email ORDER BY created LIMIT 1)",
                "FROM customer c WHERE id <> (SELECT id FROM (SELECT * FROM customer) d WHERE email = c.email ORDER BY created LIMIT 1)",
                "FROM customer c WHERE id <> (SELECT id FROM (SELECT * FROM customer WHERE email = c.email) d ORDER BY created LIMIT 1)",
                "c FROM customer c, LATERAL (SELECT id FROM customer WHERE email = c.email ORDER BY created LIMIT 1) kept WHERE c.id <> kept.id"
            })
    void deduplicationKeepsOneRowOfEachAddress(String deletion) {
        client.execute("DELETE " + deletion);

        assertThat(client.queryRow("SELECT COUNT(*) FROM customer")).isEqualTo("500");
        assertThat(client.queryRow("SELECT COUNT(DISTINCT email) FROM customer"))
                .isEqualTo("500");
    }

    @Test
    void usesOfACommonTableGiveEachRowOneRank() {
        assertThat(client.queryRow("WITH r AS (" + RANKING + ") SELECT SUM(extra.id <> kept.id) FROM r extra"
                        + " JOIN r kept ON kept.email = extra.email AND kept.row_rank = 1 WHERE extra.row_rank > 1"))
                .isEqualTo("500");
    }

    @Test
    void usesOfACommonTableWithALimitHaveTheSameRows() {
        client.execute(
                "CREATE TABLE job (id INT PRIMARY KEY, priority INT NOT NULL, owner INT, payload VARCHAR(200), KEY (priority, owner))");
        client.execute("INSERT INTO job SELECT id, id % 3, 9999 - id, 'payload' FROM customer");

        assertThat(client.queryRow("WITH batch AS (SELECT * FROM job ORDER BY priority LIMIT 300)"
                        + " SELECT COUNT(b.payload) FROM batch a JOIN batch b USING (id)"))
                .isEqualTo("300");
    }

    @Test
    void keyOfACommonTableDeterminesItsColumns() {
        client.execute("SET sql_mode = 'ONLY_FULL_GROUP_BY'");

        assertThat(client.query(
                        "WITH ids AS (SELECT email, GROUP_CONCAT(id ORDER BY id) AS list FROM customer GROUP BY email)"
                                + " SELECT list FROM customer JOIN ids USING (email) WHERE id = 1 GROUP BY id, email"))
                .containsExactly("1,501");
    }

    @Test
    void conditionOnAConstantStillNarrowsTheRead() {
        assertThat(client.query("EXPLAIN SELECT * FROM ranking WHERE email = 'user1'"))
                .anyMatch(row -> row.contains("customer") && row.contains("ref"));
    }
}
