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
                "SELECT 'b' REGEXP '[[a-c]--[b]]'",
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
}
