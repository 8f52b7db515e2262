package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The answers that cannot be compared with MySQL's: they need two sessions or time zone tables, or are error 1235. */
class SessionDependentAnswersTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection connection = database.connect();

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE seat", "RENAME TABLE seat TO old_seat", "ALTER TABLE seat DROP buyer"})
    void transactionKeepsReadingTheSchemaOfItsSnapshot(String definition) {
        connection.execute("CREATE TABLE seat (id INT PRIMARY KEY, buyer INT); INSERT INTO seat VALUES (1, 7)");
        connection.execute("BEGIN; SELECT id FROM seat");
        database.connect().execute(definition);
        assertThat(connection.query("SELECT buyer FROM seat")).containsExactly("7");
        assertThat(connection.getErrorNumber("COMMIT; SELECT buyer FROM seat")).isIn(1054, 1146);
    }

    @ParameterizedTest
    @CsvSource({"EST, 13", "MST, 11", "hst, 8", "GMT+0, 18", "ROC, 2", "posix/Europe/Paris, 20"})
    void everyNameOfTheTimeZoneDatabaseIsKnown(String name, String expectedHour) {
        assertThat(connection.queryRow("SELECT HOUR(CONVERT_TZ('2025-07-01 18:00:00', 'UTC', '" + name + "'))"))
                .isEqualTo(expectedHour);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE t (flags SET('a', '', 'b')); INSERT INTO t VALUES (2)",
                "CREATE EVENT list_shows ON SCHEDULE EVERY 1 DAY DO BEGIN SELECT 1; END",
                "SELECT 'b' REGEXP '[[a-c]--[b]]'",
                "SELECT 'ßßßßß' REGEXP '^ssssssssss$'",
                "SELECT 'ßss' REGEXP '(ß)\\\\1'",
                "SELECT 1 LIMIT 5, 1; SELECT FOUND_ROWS()",
                "SELECT ('a', 1) IN (('A', 1), ('b' COLLATE utf8mb4_bin, 2))",
                "SELECT a AS x, a AS y FROM (SELECT 1 AS a) t GROUP BY x, y WITH ROLLUP",
                "SET GLOBAL max_allowed_packet = 100000000; SELECT REPEAT('a', 70000000)",
                "CREATE TABLE t (d DATE); INSERT INTO t VALUES ('2025-03-01'); SET lc_time_names = 'de_DE'; ALTER TABLE t ADD name VARCHAR(20) AS (DAYNAME(d)) STORED"
            })
    void statementWhoseAnswerWouldDifferIsRefused(String statements) {
        assertThat(connection.getErrorNumber(statements)).isEqualTo(1235);
    }

    @Test
    void functionalIndexFindsRowsThatWereWrittenInAnotherTimeZone() {
        connection.execute("CREATE TABLE t (id INT PRIMARY KEY, seconds INT, KEY k ((FROM_UNIXTIME(seconds))))");
        connection.execute("SET time_zone = '+09:00'; INSERT INTO t VALUES (1, 86400); SET time_zone = '+00:00'");
        assertThat(connection.query("SELECT id FROM t FORCE INDEX (k) WHERE FROM_UNIXTIME(seconds) = '1970-01-02'"))
                .containsExactly("1");
    }

    @Test
    void stringFunctionsObeyMaxAllowedPacketInBytes() {
        connection.execute("SET GLOBAL max_allowed_packet = 2048");
        assertThat(database.connect()
                        .queryRow(
                                "SELECT REPEAT('é', 1024) IS NULL, REPEAT('é', 1025) IS NULL, LPAD('a', 600, 'b') IS NULL,"
                                        + " CONCAT(SPACE(2048), 'a') IS NULL, HEX(SPACE(1500)) IS NULL"))
                .isEqualTo(connection.queryRow("SELECT 0, 1, 1, 1, 0"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "RANGE (id) (PARTITION a VALUES LESS THAN (2), PARTITION b VALUES LESS THAN (5))",
                "RANGE COLUMNS (id, n) (PARTITION a VALUES LESS THAN (4, MAXVALUE))",
                "LIST COLUMNS (id, n) (PARTITION a VALUES IN ((4, 0), (1, 1)))",
                "LIST (id + n) (PARTITION a VALUES IN (4, NULL))",
                "RANGE (id) (PARTITION a VALUES LESS THAN MAXVALUE);"
                        + " ALTER TABLE t REORGANIZE PARTITION a INTO (PARTITION b VALUES LESS THAN (5))"
            })
    void shownDefinitionKeepsThePartitionBounds(String partitioning) {
        connection.execute("CREATE TABLE t (id INT, n INT) PARTITION BY " + partitioning);
        String definition =
                connection.execute("SHOW CREATE TABLE t").rows().getFirst().getLast();
        connection.execute("DROP TABLE t; " + definition + "; INSERT INTO t VALUES (4, 0)");
        assertThat(connection.getErrorNumber("INSERT INTO t VALUES (5, 0)")).isEqualTo(1526);
    }

    @Test
    void otherEngineIsReplacedWithAWarning() {
        connection.execute("CREATE TABLE t (id INT) ENGINE = MyISAM");
        assertThat(connection.queryRow("SHOW WARNINGS")).contains("1266", "InnoDB");
    }
}
