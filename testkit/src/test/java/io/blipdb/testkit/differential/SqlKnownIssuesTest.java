package io.blipdb.testkit.differential;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
                "SELECT seat FROM item_view WHERE kind = 'valid'",
                "SELECT COUNT(*) FROM item_view",
                "SELECT free FROM (SELECT *, capacity - sold AS free FROM item) d WHERE capacity >= sold"
            })
    @ExpectedFailure(issue = "view_computes_filtered_rows", message = "MySQL: \\[\\d], BlipDB: error (3141|1690)")
    void viewComputesOnlyTheRowsAndColumnsThatAreRead(String query) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE item (kind VARCHAR(10), body TEXT, capacity INT UNSIGNED, sold INT UNSIGNED);
                CREATE VIEW item_view AS SELECT kind, body->>'$.seat' AS seat FROM item;
                INSERT INTO item VALUES ('valid', '{"seat": 7}', 10, 5), ('other', 'plain text', 0, 2);
                """ + query);
    }

    @Test
    @ExpectedFailure(issue = "found_rows_ignores_select_limit", message = "MySQL: \\[1000], BlipDB: \\[20]")
    void foundRowsCountsBeyondTheSelectLimit() throws Exception {
        servers.assertSameResult(
                ENTRIES + "SET sql_select_limit = 20; SELECT SQL_CALC_FOUND_ROWS id FROM entry; SELECT FOUND_ROWS()");
    }

    /** Each sample has another size with a probability of 80%, so 100 samples of the right size do not occur. */
    @Test
    @ExpectedFailure(issue = "correlated_sample_is_drawn_repeatedly", message = "MySQL: \\[0], BlipDB: \\[1]")
    void correlatedRandomSampleIsDrawnOnceForEachOuterRow() throws Exception {
        servers.assertSameResult(ENTRIES + """
                SELECT MAX(5 <> (SELECT COUNT(*) FROM entry WHERE event_id = outer_entry.event_id AND id IN (
                    SELECT id FROM (
                        SELECT id FROM entry WHERE event_id = outer_entry.event_id ORDER BY RAND() LIMIT 5) sampled)))
                FROM entry outer_entry WHERE outer_entry.id < 100""");
    }

    @Test
    @ExpectedFailure(issue = "disjunction_skips_its_guard", message = "MySQL: \\[1, 2], BlipDB: error 3141")
    void operandOfADisjunctionIsEvaluatedOnlyAfterItsGuard() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE setting_kind (id INT PRIMARY KEY, kind VARCHAR(5));
                CREATE TABLE setting (id INT PRIMARY KEY, body VARCHAR(20));
                INSERT INTO setting_kind VALUES (1, 'json'), (2, 'text');
                INSERT INTO setting VALUES (1, '[2]'), (2, 'abc');
                SELECT s.id FROM setting_kind k JOIN setting s ON s.id = k.id
                WHERE (k.kind = 'json' AND JSON_EXTRACT(s.body, '$[0]') > 1) OR (k.kind = 'text' AND s.body = 'abc')
                ORDER BY s.id""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DAY(LAST_DAY('0000-02-01'))",
                "SELECT _rowid FROM event WHERE id = 1",
                "SELECT (SELECT id FROM event WHERE id = COUNT(*) - 1) FROM event outer_event",
                "CREATE VIEW twice AS SELECT id + 1, id + 1 FROM event",
                "UPDATE IGNORE entry SET event_id = (SELECT id FROM event) WHERE id = 1",
                "CREATE TABLE seat (code VARCHAR(5)); INSERT INTO seat VALUES ('abc'); SET sql_mode = ''; ALTER TABLE seat MODIFY code VARCHAR(2)",
                "CREATE TABLE seat (kind ENUM('', 'box')); INSERT IGNORE INTO seat VALUES ('x'); SELECT kind + 0 FROM seat",
                "CREATE TABLE seat (id INT PRIMARY KEY, a INT, b INT); INSERT INTO seat VALUES (1, 1, 1); UPDATE event JOIN seat USING (id) SET a = 5, b = a; SELECT b FROM seat"
            })
    @ExpectedFailure(issue = "listed_differences_from_mysql", message = "MySQL: .*, BlipDB: ")
    void statementsOfTheCompatibilityPageHaveTheResultOfMySql(String script) throws Exception {
        servers.assertSameResult(ENTRIES + script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT details FROM seat_view", "SELECT state FROM seat GROUP BY state WITH ROLLUP LIMIT 1"})
    @ExpectedFailure(issue = "jdbc_class_through_view_or_rollup", message = "BlipDB: (byte\\[]|Boolean)")
    void driverReturnsTheClassThatItReturnsForMySql(String query) throws Exception {
        servers.assertSameResult("mariadb", "", connector -> {
            var session = connector.openSession();
            session.executeScript("""
                    CREATE TABLE seat (state TINYINT(1), details JSON);
                    INSERT INTO seat VALUES (3, '[1]');
                    CREATE VIEW seat_view AS SELECT details FROM seat""");
            try (Statement statement = session.connection().createStatement();
                    ResultSet rows = statement.executeQuery(query)) {
                rows.next();
                return rows.getObject(1).getClass().getSimpleName();
            }
        });
    }

    @Test
    @ExpectedFailure(
            issue = "cursor_timeout_is_error_1317",
            message = "MySQL: MySQLTimeoutException, BlipDB: MySQLQueryInterrupted")
    void queryTimeoutOfACursorIsReportedAsATimeout() throws Exception {
        servers.assertSameResult("mysql", "useCursorFetch=true&defaultFetchSize=2", connector -> {
            var session = connector.openSession();
            session.executeScript(ENTRIES + "DO 1");
            try (var query = session.connection().prepareStatement("SELECT id, SLEEP(3) FROM event")) {
                query.setQueryTimeout(1);
                ResultSet rows = query.executeQuery();
                return "a row: " + rows.next();
            } catch (SQLException error) {
                return error.getClass().getSimpleName();
            }
        });
    }

    @Test
    @ExpectedFailure(issue = "set_global_repeats_in_restart", message = "MySQL: \\[105.0], BlipDB: \\[106.0]")
    void restartedStatementAssignsAGlobalVariableOnce() throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            session.executeScript(ENTRIES + "SET GLOBAL long_query_time = 100; BEGIN; SELECT id FROM event");
            connector.openSession().executeScript("UPDATE entry SET event_id = 5 WHERE id = 1");
            return session.executeScript("""
                    SET GLOBAL long_query_time = @@global.long_query_time + (SELECT event_id FROM entry WHERE id = 1 FOR UPDATE);
                    SELECT @@global.long_query_time""");
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE t (n INT(2) ZEROFILL, s TEXT AS (CONCAT('x', n)) STORED); INSERT INTO t (n) VALUES (5); ALTER TABLE t MODIFY n INT(4) ZEROFILL; SELECT s FROM t",
                "CREATE TABLE t (n INT); INSERT INTO t VALUES (1000); ALTER TABLE t ADD v TINYINT AS (n) VIRTUAL",
                "CREATE TABLE t (id INT, name CHAR(1) NOT NULL UNIQUE); INSERT INTO t VALUES (0, 'b'), (0, 'a'); ALTER TABLE t MODIFY id INT AUTO_INCREMENT UNIQUE; SELECT name FROM t ORDER BY id"
            })
    @ExpectedFailure(issue = "alter_table_conversion_differences", message = "MySQL: .*, BlipDB: ")
    void alterTableConvertsRowsAsMySqlDoes(String script) throws Exception {
        servers.assertSameResult(script);
    }

    @Test
    @ExpectedFailure(
            issue = "number_parameter_beside_date_is_text",
            message = "MySQL: \\[2024-01-05], BlipDB: \\[20240105]")
    void numberParameterBesideADateIsADate() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE ticket (day DATE);
                INSERT INTO ticket VALUES (NULL);
                PREPARE read_day FROM 'SELECT COALESCE(?, day) FROM ticket';
                SET @day = 20240105;
                EXECUTE read_day USING @day""");
    }

    /** The first rows have left the server before the scan reaches the row that has begun to match. */
    @Test
    @ExpectedFailure(issue = "large_locking_read_misses_new_match", message = "MySQL: 1000 rows, BlipDB: 999 rows")
    void largeLockingReadReturnsARowThatMatchesSinceTheSnapshot() throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            session.executeScript(ENTRIES + """
                    ALTER TABLE entry ADD is_open BOOLEAN DEFAULT TRUE;
                    UPDATE entry SET is_open = FALSE WHERE id = 999;
                    BEGIN;
                    SELECT id FROM event""");
            connector.openSession().executeScript("UPDATE entry SET is_open = TRUE WHERE id = 999");
            String rows = session.executeStatement(
                    "SELECT REPEAT('x', 10000) FROM entry FORCE INDEX (event_id) WHERE event_id >= 0 AND is_open FOR UPDATE");
            return rows.split(",", -1).length + " rows";
        });
    }

    @Test
    @ExpectedFailure(issue = "introducer_changes_column_name", message = "BlipDB: \\[_LATIN1 X'")
    void literalWithAnIntroducerNamesItsColumn() throws Exception {
        servers.assertSameResult("""
                SET CHARACTER SET latin1;
                CREATE TABLE label AS SELECT _latin1'é';
                SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE()""");
    }

    @Test
    @ExpectedFailure(issue = "table_copy_keeps_stored_value", message = "MySQL: \\[2024-01-02], BlipDB: \\[2024-01-01]")
    void tableCopyComputesAStoredColumnInTheTimeZoneOfItsSession() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (price INT, sold_at TIMESTAMP, sold_on DATE AS (DATE(sold_at)) STORED);
                SET time_zone = '+00:00';
                INSERT INTO sale (price, sold_at) VALUES (1, '2024-01-01 20:00:00');
                SET time_zone = '+09:00';
                ALTER TABLE sale MODIFY price DECIMAL(12, 2);
                SELECT sold_on FROM sale""");
    }

    @Test
    @ExpectedFailure(
            issue = "optional_filter_fails_strict_update",
            message = "MySQL: \\d+ affected, BlipDB: error 1292")
    void emptyParameterOfAnOptionalFilterIsNotConverted() throws Exception {
        servers.assertSameResult(ENTRIES + """
                PREPARE move_entries FROM "UPDATE entry SET event_id = 0 WHERE ? = '' OR id = ?";
                SET @id = '';
                EXECUTE move_entries USING @id, @id""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    IF(price > 0, ?, price) | free
                    COALESCE(?, details)    | [1,2]
                    """)
    @ExpectedFailure(issue = "text_parameter_of_conditional_is_converted", message = "MySQL: \\[.*], BlipDB: \\[")
    void textParameterOfAConditionalIsReturnedAsItIs(String expression, String value) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (price DECIMAL(5, 2), details JSON);
                INSERT INTO seat VALUES (1, NULL);
                PREPARE read_seat FROM 'SELECT CONCAT(%s) FROM seat';
                SET @value = '%s';
                EXECUTE read_seat USING @value""".formatted(expression, value));
    }
}
