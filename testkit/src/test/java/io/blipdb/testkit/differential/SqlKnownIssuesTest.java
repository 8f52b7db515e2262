package io.blipdb.testkit.differential;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.io.IOException;
import java.math.BigInteger;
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

    @ParameterizedTest
    @ValueSource(strings = {"hash IN (?, 1)", "hash BETWEEN 0 AND ?", "hash = COALESCE(?, hash)"})
    @ExpectedFailure(issue = "large_unsigned_parameter_is_negative", message = "MySQL: 1, BlipDB: 0")
    void parameterAboveTheSignedRangeKeepsItsValue(String condition) throws Exception {
        servers.assertSameResult("mysql", "useServerPrepStmts=true", connector -> {
            var session = connector.openSession();
            session.executeScript("""
                    CREATE TABLE document (hash BIGINT UNSIGNED PRIMARY KEY);
                    INSERT INTO document VALUES (18446744073709551000)""");
            try (var statement =
                    session.connection().prepareStatement("SELECT COUNT(*) FROM document WHERE " + condition)) {
                statement.setObject(1, new BigInteger("18446744073709551000"));
                var rows = statement.executeQuery();
                return rows.next() ? rows.getString(1) : "no row";
            }
        });
    }

    @Test
    @ExpectedFailure(issue = "later_set_names_changes_parameter_collation", message = "MySQL: \\[1], BlipDB: \\[0]")
    void parameterKeepsTheCollationOfItsPrepare() throws Exception {
        servers.assertSameResult("""
                PREPARE comparison FROM 'SELECT ? = ''A''';
                SET @letter = 'a';
                SET NAMES binary;
                EXECUTE comparison USING @letter""");
    }
}
