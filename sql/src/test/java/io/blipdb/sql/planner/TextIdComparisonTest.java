package io.blipdb.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Consecutive ids above 2^53 are equal as doubles. Each test must find the second of three, and only that. */
@ParameterizedClass
@CsvSource({
    "BIGINT PRIMARY KEY, VARCHAR(30)",
    "BIGINT UNSIGNED, VARCHAR(30) UNIQUE",
    "DECIMAL(20) UNIQUE, VARBINARY(30)"
})
class TextIdComparisonTest {
    private static final String ID = "1500000000000000002";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection connection = database.connect();

    @Parameter(0)
    private String idType;

    @Parameter(1)
    private String textType;

    @BeforeEach
    void createTables() {
        connection.execute("""
                CREATE TABLE ticket (id %s, code VARCHAR(30));
                CREATE TABLE refund (ticket_id %s);
                INSERT INTO ticket (id) VALUES (%3$s - 1), (%3$s), (%3$s + 1);
                UPDATE ticket SET code = id;
                INSERT INTO refund VALUES ('1'), ('2'), ('%3$s');
                SET @id = '%3$s'""".formatted(idType, textType, ID));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "refund STRAIGHT_JOIN ticket ON id = ticket_id",
                "ticket STRAIGHT_JOIN refund ON id = ticket_id",
                "refund JOIN ticket ON id <=> ticket_id",
                "refund JOIN ticket ON id >= ticket_id AND id <= ticket_id",
                "refund JOIN ticket ON id BETWEEN ticket_id AND ticket_id",
                "refund JOIN ticket ON ticket_id BETWEEN id AND id",
                "refund JOIN ticket ON id IN (ticket_id, 0)",
                "refund JOIN ticket ON CASE id WHEN ticket_id THEN TRUE END",
                "refund JOIN ticket ON NULLIF(id, ticket_id) IS NULL",
                "ticket WHERE id IN (SELECT ticket_id FROM refund)",
                "ticket WHERE (id, 1) IN (SELECT ticket_id, 1 FROM refund)",
                "ticket WHERE (id NOT IN (SELECT ticket_id FROM refund)) IS FALSE",
                "ticket WHERE id >= ALL (SELECT ticket_id FROM refund) AND id <= ANY (SELECT ticket_id FROM refund)",
                "ticket WHERE EXISTS (SELECT 1 FROM refund WHERE ticket_id = id)",
                "ticket WHERE id = (SELECT MAX(ticket_id) FROM refund WHERE LENGTH(ticket_id) > 1)",
                "ticket WHERE id + 0 = @id",
                "ticket WHERE id = JSON_UNQUOTE(JSON_EXTRACT(JSON_ARRAY(@id, code), '$[0]'))",
                "ticket WHERE code = " + ID,
                "ticket WHERE code BETWEEN " + ID + " AND " + ID,
                "ticket WHERE code IN (1, 2, 3, 4, 5, 6, 7, " + ID + ")"
            })
    void comparisonKeepsAllDigits(String source) {
        assertThat(connection.query("SELECT id FROM " + source)).containsExactly(ID);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ticket WHERE id = ?",
                "ticket WHERE id + 0 = ?",
                "ticket WHERE id IN (?, 0)",
                "ticket WHERE ? IN (id, 0)",
                "ticket WHERE ? BETWEEN id AND id",
                "ticket WHERE id IN (SELECT ?)",
                "ticket JOIN (SELECT ? AS ticket_id UNION ALL SELECT '1') ids ON id = ticket_id"
            })
    void textParameterKeepsAllDigits(String source) {
        assertThat(connection.executePrepared("SELECT id FROM " + source, ID).rows())
                .containsExactly(List.of(ID));
    }

    @ParameterizedTest
    @ValueSource(strings = {"code = ?", "code IN (?, 0)", "code IN (SELECT ?)"})
    void integerParameterKeepsAllDigits(String condition) {
        assertThat(connection
                        .executePrepared("SELECT id FROM ticket WHERE " + condition, Long.valueOf(ID))
                        .rows())
                .containsExactly(List.of(ID));
    }

    @Test
    void joinedDeletionKeepsTheAdjacentIds() {
        connection.execute("DELETE ticket FROM ticket JOIN refund ON id = ticket_id");
        assertThat(connection.query("SELECT id % 10 FROM ticket ORDER BY id")).containsExactly("1", "3");
    }
}
