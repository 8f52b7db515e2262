package io.blipdb.testkit.differential;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs in which one node answers otherwise than a real MySQL 8.4. */
@Timeout(300)
class SqlKnownIssuesTest {
    /** The ids 0 to 999, in ten events. */
    private static final String ENTRIES = """
            CREATE TABLE entry (id INT PRIMARY KEY, event_id INT, KEY (event_id));
            INSERT INTO entry WITH RECURSIVE ids (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids WHERE id < 999)
                SELECT id, id % 10 FROM ids;
            CREATE TABLE event (id INT PRIMARY KEY);
            INSERT INTO event SELECT DISTINCT event_id FROM entry;
            """;

    private static final String SEATS = """
            CREATE TABLE seat (id INT PRIMARY KEY, price BIGINT NOT NULL, label VARCHAR(3), flags BIT(4), sale_date DATE);
            INSERT INTO seat (id, price, label) VALUES (1, 1, 'a');
            """;

    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, SUM(remaining - 1) AS result FROM stock GROUP BY id",
                "SELECT id, remaining - 1 AS result FROM stock UNION SELECT '3', 0",
                "SELECT DISTINCT id, remaining - 1 AS result FROM stock"
            })
    @ExpectedFailure(issue = "view_fails_on_excluded_row", message = "MySQL: \\[4], BlipDB: error 1690")
    void viewDoesNotComputeARowThatTheQueryExcludes(String viewQuery) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE stock (id VARCHAR(9), remaining BIGINT UNSIGNED);
                INSERT INTO stock VALUES (1, 5), (2, 0);
                CREATE VIEW report AS %s;
                SELECT result FROM report WHERE id = '1'""".formatted(viewQuery));
    }

    @Test
    @ExpectedFailure(issue = "optional_filter_gives_warning", message = "MySQL: \\[0], BlipDB: \\[[1-9]")
    void operandThatNoRowEvaluatesGivesNoWarning() throws Exception {
        servers.assertSameResult(ENTRIES + """
                PREPARE search FROM "SELECT id FROM entry WHERE ? = '' OR id = ? OR event_id = ?";
                SET @filter = '';
                EXECUTE search USING @filter, @filter, @filter;
                SHOW COUNT(*) WARNINGS""");
    }

    @ParameterizedTest
    @ValueSource(strings = {"label = 7 AND price > 9223372036854775807", "flags <=> 'x'"})
    @ExpectedFailure(issue = "update_without_match_differs_in_conversion_error", message = "BlipDB: error 1292")
    void updateWithoutAMatchConvertsNoMoreThanMySql(String condition) throws Exception {
        servers.assertSameResult(SEATS + "UPDATE seat SET price = 7 WHERE " + condition);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sale_date < 'x' AND 0", "sale_date < 'x' LIMIT 0"})
    @ExpectedFailure(issue = "update_without_match_differs_in_conversion_error", message = "MySQL: error 1292")
    void updateThatReadsNoRowRefusesAnInvalidDate(String condition) throws Exception {
        servers.assertSameResult(SEATS + "UPDATE seat SET price = 7 WHERE " + condition);
    }

    @Test
    @ExpectedFailure(issue = "unevaluated_parameter_is_refused", message = "MySQL: \\[0], BlipDB: error 3854")
    void parameterThatNoRowEvaluatesIsNotConverted() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE customer (name VARCHAR(9) CHARACTER SET latin1);
                SET @name = 'Ж';
                PREPARE query FROM 'SELECT COUNT(*) FROM customer WHERE INSTR(name, ?)';
                EXECUTE query USING @name""");
    }
}
