package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GlobalVariablesTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection root = database.connect();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    PERSIST wait_timeout = 60                             | wait_timeout          | 60
    @@persist.long_query_time = 0.5                       | long_query_time       | 0.500000
    GLOBAL time_zone = '+02:00'                           | time_zone             | +02:00
    PERSIST foreign_key_checks = OFF                      | foreign_key_checks    | 0
    PERSIST character_set_server = latin1                 | collation_server      | latin1_swedish_ci
    PERSIST TRANSACTION ISOLATION LEVEL READ COMMITTED    | transaction_isolation | READ-COMMITTED
    GLOBAL super_read_only = ON                           | read_only             | 1
    """)
    void valueReachesANewProcessUntilItIsReset(String assignment, String name, String expectedValue) {
        String query = "SELECT @@" + name;
        String initialValue = root.queryRow(query);
        root.execute("SET " + assignment);

        try (SqlEngine restarted = database.createEngine();
                TestConnection connection = new TestConnection(restarted)) {
            connection.logIn("root", "", null);
            assertThat(connection.queryRow(query)).isEqualTo(expectedValue);
            root.execute("RESET PERSIST");
            assertThat(connection.queryRow("SELECT @@global." + name)).isEqualTo(initialValue);
        }
    }

    @Test
    void setGlobalOfALoggingVariableStaysOnItsNode() {
        root.execute("SET GLOBAL slow_query_log = OFF");

        try (SqlEngine other = database.createEngine();
                TestConnection connection = new TestConnection(other)) {
            connection.logIn("root", "", null);
            assertThat(connection.queryRow("SELECT @@slow_query_log")).isEqualTo("1");
        }
        assertThat(root.queryRow("SELECT @@slow_query_log")).isEqualTo("0");
    }

    @Test
    void resetPersistAffectsOnlyTheNamedVariable() {
        root.execute("SET PERSIST wait_timeout = 60, net_read_timeout = 5; RESET PERSIST wait_timeout");

        assertThat(root.queryRow("SELECT @@global.wait_timeout, @@global.net_read_timeout"))
                .isEqualTo("28800|5");
        assertThat(root.query("SELECT * FROM performance_schema.persisted_variables"))
                .containsExactly("net_read_timeout|5");
        assertThat(root.getErrorNumber("RESET PERSIST wait_timeout")).isEqualTo(3615);
        assertThat(root.getErrorNumber("RESET PERSIST IF EXISTS wait_timeout")).isZero();
    }

    @Test
    void readOnlyFailsTheCommitOfAnOpenTransaction() {
        root.execute("CREATE TABLE t (id INT); CREATE USER clerk; GRANT ALL ON test.* TO clerk");
        TestConnection clerk = database.connect("clerk", "", "test");
        clerk.execute("BEGIN; INSERT INTO t VALUES (1)");
        root.execute("SET GLOBAL read_only = ON; INSERT INTO t VALUES (2)");

        assertThat(clerk.getErrorNumber("COMMIT")).isEqualTo(1290);
        assertThat(clerk.getErrorNumber("RESET PERSIST")).isEqualTo(1227);
        assertThat(root.getErrorNumber("BEGIN; SET GLOBAL super_read_only = ON"))
                .isEqualTo(1192);
        root.execute("COMMIT; SET GLOBAL super_read_only = ON; SET GLOBAL read_only = OFF");
        assertThat(clerk.queryRow("COMMIT; SELECT id, @@super_read_only FROM t"))
                .isEqualTo("2|0");
    }

    @Test
    void isolationLevelWithoutAScopeAppliesToTheNextTransactionOnly() {
        root.execute("CREATE TABLE t (id INT); SET @@transaction_isolation = 'READ-COMMITTED'; BEGIN; SELECT * FROM t");
        database.connect().execute("INSERT INTO t VALUES (1)");

        assertThat(root.query("SELECT * FROM t")).containsExactly("1");
        assertThat(root.getErrorNumber("SET @@transaction_read_only = ON")).isEqualTo(1568);
        assertThat(root.queryRow("COMMIT; SELECT @@transaction_isolation")).isEqualTo("SERIALIZABLE");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    SET wsrep_osu_method = 'RSU'             | 1235
    SET wsrep_osu_method = 'TOI'             | 0
    SET default_storage_engine = BLACKHOLE   | 1286
    SET PERSIST_ONLY wait_timeout = 1        | 1235
    SET PERSIST last_insert_id = 1           | 1228
    """)
    void settingThatIsNotImplementedIsRefused(String sql, int expectedErrorNumber) {
        assertThat(root.getErrorNumber(sql)).isEqualTo(expectedErrorNumber);
    }

    @ParameterizedTest
    @CsvSource({"utf8mb4, é", "binary, é", "latin1, Ã©"})
    void characterSetOfTheDatabaseVariableDecodesALoadedFile(
            String characterSet, String expectedText, @TempDir Path directory) throws IOException {
        String load =
                "LOAD DATA LOCAL INFILE '" + Files.writeString(directory.resolve("names"), "é\n") + "' INTO TABLE t";
        root.execute("CREATE TABLE t (name VARCHAR(10)); " + load + "; DELETE FROM t");
        root.execute("SET character_set_database = " + characterSet + "; " + load);

        assertThat(root.queryRow("SELECT name FROM t")).isEqualTo(expectedText);
    }
}
