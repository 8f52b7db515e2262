package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionVariablesTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection connection = database.connect();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SET no_such_variable = 1                | 1193
            SET autocommit = 2                      | 1231
            SET wait_timeout = 'long'               | 1232
            SET version = '9'                       | 1238
            SET read_only = 1                       | 1229
            SET GLOBAL last_insert_id = 1           | 1228
            SET time_zone = 'Mars/Olympus'          | 1298
            SET sql_mode = 'LENIENT'                | 1231
            SET sql_mode = 'HIGH_NOT_PRECEDENCE'    | 1235
            SET div_precision_increment = 10        | 1235
            SET NAMES latin1 COLLATE utf8mb4_bin    | 1253
            EXECUTE missing                         | 1243
            ;                                       | 1065
            /* only a comment */                    | 0
            """)
    void statementGetsMySqlsErrorNumber(String statement, int expectedError) {
        assertThat(connection.getErrorNumber(statement)).isEqualTo(expectedError);
    }

    @Test
    void failedSetChangesNoVariable() {
        assertThat(connection.getErrorNumber("SET @a = 1, wait_timeout = 5, autocommit = 2"))
                .isEqualTo(1231);
        assertThat(connection.queryRow("SELECT @a, @@wait_timeout")).isEqualTo("NULL|28800");
    }

    @Test
    void variablesSurviveTheRoundTripThroughUserVariablesThatDumpsMake() {
        connection.execute(
                "SET @mode = @@sql_mode, sql_mode = 'ANSI_QUOTES', @zone = @@time_zone, time_zone = '+02:00'");
        assertThat(connection.getErrorNumber("SELECT \"text\"")).isEqualTo(1054);
        connection.execute("SET sql_mode = @mode, time_zone = @zone");
        assertThat(connection.queryRow("SELECT \"text\", @@time_zone")).isEqualTo("text|SYSTEM");
    }

    @Test
    void globalValueIsTheDefaultOfLaterSessions() {
        connection.execute("SET GLOBAL wait_timeout = 60");
        assertThat(connection.queryRow("SELECT @@wait_timeout, @@global.wait_timeout"))
                .isEqualTo("28800|60");
        assertThat(database.connect().queryRow("SELECT @@wait_timeout")).isEqualTo("60");
        assertThat(connection.queryRow("SET wait_timeout = DEFAULT; SELECT @@wait_timeout"))
                .isEqualTo("60");
    }

    @Test
    void largestUnsignedValueMeansNoLimit() {
        assertThat(connection.query("SET sql_select_limit = 18446744073709551615; SELECT 1"))
                .containsExactly("1");
    }

    @Test
    void superReadOnlyRefusesWrites() {
        assertThat(connection.getErrorNumber("SET GLOBAL super_read_only = ON; CREATE TABLE t (id INT)"))
                .isEqualTo(1290);
    }

    @Test
    void userVariableMayChangeItsTypeBetweenExecutions() {
        assertThat(connection.queryRow("SET @v = 1; SELECT @V")).isEqualTo("1");
        assertThat(connection.queryRow("SET @v = 'one'; SELECT @V")).isEqualTo("one");
    }

    @Test
    void timestampFixesTheStatementTime() {
        assertThat(connection.queryRow("SET timestamp = 86400.5, time_zone = '+01:00'; SELECT NOW(1)"))
                .isEqualTo("1970-01-02 01:00:00.5");
    }

    @Test
    void showWarningsDoesNotClearTheWarnings() {
        connection.execute("SELECT 1 / 0; SHOW WARNINGS");
        assertThat(connection.query("SHOW WARNINGS")).containsExactly("Warning|1365|Division by 0");
        assertThat(connection.queryRow("SELECT @@warning_count")).isEqualTo("1");
        assertThat(connection.query("SHOW WARNINGS")).isEmpty();
    }

    @Test
    void namedStatementIsPlannedForTheTypesOfItsArguments() {
        connection.execute("PREPARE sum FROM 'SELECT ? + 1'");
        assertThat(connection.queryRow("SET @a = 1; EXECUTE sum USING @a")).isEqualTo("2");
        assertThat(connection.queryRow("SET @a = 1.25; EXECUTE SUM USING @a")).isEqualTo("2.25");
        assertThat(connection.queryRow("SET @a = NULL; EXECUTE sum USING @a")).isEqualTo("NULL");
        assertThat(connection.getErrorNumber("EXECUTE sum")).isEqualTo(1210);
        assertThat(connection.queryRow("DEALLOCATE PREPARE sum; SHOW STATUS LIKE 'Prepared%'"))
                .isEqualTo("Prepared_stmt_count|0");
    }

    @Test
    void maxExecutionTimeInterruptsALongQuery() {
        assertThat(connection.getErrorNumber("""
                SET max_execution_time = 50;
                WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 900)
                SELECT SUM(a.i + b.i + c.i + d.i) FROM n a, n b, n c, n d
                """)).isEqualTo(3024);
    }

    @Test
    void realIsFloatOnlyInRealAsFloatMode() {
        connection.execute("CREATE TABLE a (r REAL); SET sql_mode = 'ANSI'; CREATE TABLE b (r REAL)");
        assertThat(connection.queryRow("DESCRIBE a")).startsWith("r|double|");
        assertThat(connection.queryRow("DESCRIBE b")).startsWith("r|float|");
    }
}
