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

    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE sale (sold_at DATETIME, KEY (sold_at)); INSERT INTO sale VALUES ('2027-01-02 03:04:03'); SELECT COUNT(*) FROM sale WHERE sold_at = '2027-01-02 03:04:02.6'",
                "SET @time = '03:04:05'; PREPARE query FROM 'SELECT HOUR(?)'; EXECUTE query USING @time",
                "SELECT HOUR('2026-01-02T03:04:05 PM')",
                "CREATE TABLE seat (note TEXT); INSERT INTO seat VALUES ('a'); SELECT HEX(LAG(note, 1, CHAR(254)) OVER ()) FROM seat",
                "SELECT _rowid FROM event WHERE id = 1",
                "CREATE TABLE seat (a INT, b INT AS (a)); ALTER TABLE seat MODIFY b INT AS (a) STORED",
                "SELECT (SELECT id FROM event WHERE id = COUNT(*) - 1) FROM event outer_event",
                "SET @n = 0; SELECT @n := @n + 1, (SELECT n FROM (SELECT @n AS n) derived) FROM event",
                "UPDATE IGNORE entry SET event_id = (SELECT id FROM event) WHERE id = 1",
                "CREATE TABLE seat (code VARCHAR(5)); INSERT INTO seat VALUES ('abc'); SET sql_mode = ''; ALTER TABLE seat MODIFY code VARCHAR(2)",
                "CREATE TABLE seat (kind ENUM('', 'box')); INSERT IGNORE INTO seat VALUES ('x')",
                "CREATE TABLE seat (id INT PRIMARY KEY, a INT, b INT); INSERT INTO seat VALUES (1, 1, 1); UPDATE event JOIN seat USING (id) SET a = 5, b = a; SELECT b FROM seat"
            })
    @ExpectedFailure(issue = "listed_differences_from_mysql", message = "MySQL: .*, BlipDB: ")
    void statementsOfTheCompatibilityPageHaveTheResultOfMySql(String script) throws Exception {
        servers.assertSameResult(ENTRIES + script);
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

    @ParameterizedTest
    @ValueSource(strings = {"COUNT(*)", "MIN(kind) IS NOT NULL"})
    @ExpectedFailure(issue = "enum_lookup_ignores_member_number", message = "MySQL: \\[1], BlipDB: \\[0]")
    void indexLookupReadsTextAsTheNumberOfAMember(String item) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (id INT PRIMARY KEY, kind ENUM('box', 'aisle') COLLATE utf8mb4_general_ci, KEY (kind));
                INSERT INTO seat VALUES (1, 'box'), (2, 'aisle');
                SELECT %s FROM seat WHERE kind = '1'""".formatted(item));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"0 UNION ALL SELECT 2, 1 / 0", "NULL UNION ALL SELECT 2, ''", "1e0 UNION ALL SELECT 2, n / 3"})
    @ExpectedFailure(issue = "recursive_step_differences", message = "MySQL: (error 1365|\\[.*), BlipDB: \\[")
    void recursiveStepHasTheValueOfMySql(String operands) throws Exception {
        servers.assertSameResult(
                "WITH RECURSIVE r (n, v) AS (SELECT 1, %s FROM r WHERE n = 1) SELECT v FROM r".formatted(operands));
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT vat FROM sale UNION ALL SELECT NULL", "SELECT MAX(vat) AS vat FROM sale"})
    @ExpectedFailure(issue = "derived_member_is_text", message = "MySQL: \\[1(.0)?], BlipDB: \\[7(.0)?]")
    void memberOfADerivedTableKeepsItsNumber(String query) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (vat ENUM('7', '19'));
                INSERT INTO sale VALUES ('7');
                SELECT vat + 0 FROM (%s) d WHERE vat IS NOT NULL""".formatted(query));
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
    @ValueSource(
            strings = {"SELECT sale.*, ? AS note FROM sale", "SELECT * FROM (SELECT 1 AS id, 0 AS price, ? AS note) d"})
    @ExpectedFailure(issue = "recursive_step_differences", message = "MySQL: \\[x], BlipDB: error 1406")
    void indirectNullParameterOfAnAnchorIsText(String anchor) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (id INT, price INT);
                INSERT INTO sale VALUES (1, 0);
                SET @note = NULL;
                PREPARE query FROM "WITH RECURSIVE r AS (%s UNION ALL SELECT 2, 0, 'x' FROM r WHERE id = 1) SELECT MAX(note) FROM r";
                EXECUTE query USING @note""".formatted(anchor));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT id DIV 5, @n := 1 FROM event WHERE @n = 0",
                "SELECT @n := @n + 1 FROM event WHERE @n < 2 GROUP BY id",
                "SELECT @n := @n + 1, ROW_NUMBER() OVER () FROM event WHERE @n < 2",
                "SELECT @n := @n + 1 FROM event WHERE EXISTS (SELECT 1 FROM event other WHERE other.id = event.id AND @n + other.id < 5)"
            })
    @ExpectedFailure(issue = "variable_condition_is_checked_for_each_row", message = "MySQL: (?!error).*, BlipDB: ")
    void conditionOnAVariableSelectsTheRowsThatMySqlSelects(String statement) throws Exception {
        servers.assertSameResult(ENTRIES + "SET @n = 0; " + statement);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COUNT(*) FROM (SELECT details FROM customer) d WHERE details->>'$.name' = @name",
                "SELECT COUNT(*) FROM customer c WHERE EXISTS (SELECT 1 FROM customer WHERE c.details->>'$.name' = @name)",
                "SET NAMES utf8mb3; SELECT COUNT(*) = 2 FROM customer WHERE details->>'$.name' = @name",
                "SELECT COUNT(*) FROM customer WHERE name IN (SELECT 'ANN' UNION SELECT 'ann' ORDER BY 1)"
            })
    @ExpectedFailure(issue = "json_text_comparison_differences", message = "MySQL: \\[1], BlipDB: \\[[02]]")
    void nestedJsonTextIsComparedInTheCollationOfMySql(String statement) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE customer (details JSON, name VARCHAR(20) COLLATE utf8mb4_bin AS (details->>'$.name'), KEY (name));
                INSERT INTO customer (details) VALUES ('{"name": "Ann"}'), ('{"name": "ann"}');
                SET @name = 'ann';
                """ + statement);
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
