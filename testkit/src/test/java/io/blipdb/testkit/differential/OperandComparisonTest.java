package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.testkit.differential.ServerComparison.ClientProgram;
import io.blipdb.testkit.differential.ServerComparison.ClientSession;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Operands of mixed types give the result of a real MySQL 8.4, one of its results if it has several, or error 1235. */
@Timeout(300)
class OperandComparisonTest {
    private static final String SALES = """
            CREATE TABLE sale (
                id INT PRIMARY KEY, event_id INT, price DECIMAL(8, 2), ratio FLOAT, weight DOUBLE(7, 2), number INT(5) ZEROFILL,
                flags BIT(8), season YEAR, sold_on DATE, sold_at DATETIME(3), hold TIME, details JSON, note TEXT,
                code VARCHAR(9) CHARACTER SET ascii, name VARCHAR(9) CHARACTER SET utf8mb3,
                general VARCHAR(9) COLLATE utf8mb4_general_ci, universal VARCHAR(9) COLLATE utf8mb4_unicode_ci,
                hash BIGINT UNSIGNED NOT NULL) CHARACTER SET utf8mb4;
            INSERT INTO sale VALUES
                (1, 7, 12.5, 1.1, 2.5, 42, 200, 0, '2026-01-02', '2026-01-02 03:04:05.6', '01:02:03', '[1]', 'a', 'a', 'a', 'a', 'A', 5);
            """;

    private static final String SERVER_SIDE_STATEMENTS = "useServerPrepStmts=true";

    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @ParameterizedTest
    @CsvFileSource(resources = "/differential/operands/equal.txt", delimiter = '|', quoteCharacter = '"')
    void resultIsThatOfMySql(String script) throws Exception {
        servers.assertSameResult(SALES + expandParameter(script));
    }

    /** The refused {@code script} is valid for MySQL, and {@code alternative} is the form that the error recommends. */
    @ParameterizedTest
    @CsvFileSource(resources = "/differential/operands/refused.txt", delimiter = '|', quoteCharacter = '"')
    void refusalChangesNothingAndItsAlternativeWorks(RefusedOperands refusal, String script, String alternative)
            throws Exception {
        assertThat(servers.executeOnMySql(SALES + expandParameter(script))).doesNotStartWith("error");
        servers.runOnNode("", connector -> {
            ClientSession session = connector.openSession();
            session.executeScript(SALES.strip());
            String rows = session.executeStatement("SELECT * FROM sale");
            assertThatThrownBy(() -> {
                        for (String statement : expandParameter(script).split("; ", -1)) {
                            session.executeStatement(statement);
                        }
                    })
                    .hasMessage(refusal.createError().getMessage())
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getErrorCode()).isEqualTo(1235));
            assertThat(session.executeStatement("SELECT * FROM sale")).isEqualTo(rows);
            return rows;
        });
        assertThat(servers.executeOnNode(SALES + expandParameter(alternative)))
                .doesNotStartWith("error")
                .isEqualTo(servers.executeOnMySql(SALES + expandParameter(alternative)));
    }

    /** MySQL gives {@code result} for {@code script}, and {@code otherResult} for the equivalent {@code otherScript}. */
    @ParameterizedTest
    @CsvFileSource(resources = "/differential/operands/inconsistent.txt", delimiter = '|', quoteCharacter = '"')
    void resultIsTheSameWhereMySqlHasTwo(String script, String result, String otherScript, String otherResult)
            throws Exception {
        assertThat(servers.executeOnMySql(SALES + script)).isEqualTo(result);
        assertThat(servers.executeOnMySql(SALES + otherScript)).isEqualTo(otherResult);
        assertThat(servers.executeOnNode(SALES + script)).isEqualTo(result);
        assertThat(servers.executeOnNode(SALES + otherScript)).isEqualTo(result);
    }

    @ParameterizedTest
    @CsvFileSource(resources = "/differential/operands/unsupported.txt", delimiter = '|', quoteCharacter = '"')
    void unsupportedStatementFails(String script, int errorCode) throws Exception {
        assertThat(servers.executeOnMySql(SALES + script)).doesNotStartWith("error");
        assertThat(servers.executeOnNode(SALES + script)).isEqualTo("error " + errorCode);
    }

    /** A view of an earlier release can have a comparison that a new one cannot have. Here its table changes instead. */
    @Test
    void storedViewIsExemptFromTheChecksOfCollations() throws Exception {
        assertThat(servers.executeOnNode(SALES + """
                CREATE VIEW report AS SELECT CONCAT(note, 'é'), CONCAT(general, name) = 'aa' FROM sale;
                ALTER TABLE sale MODIFY note TEXT CHARACTER SET ascii, MODIFY name VARCHAR(9) COLLATE utf8mb4_unicode_ci;
                SELECT * FROM report""")).isEqualTo("[aé, 1]");
    }

    /** Connector/J sends -3 and the BigInteger 2^64 - 3 as the same bytes, with the sign that PREPARE has reported. */
    @Test
    void arithmeticOperandIsSignedWhereMySqlLosesANegativeOne() throws Exception {
        BigInteger large = BigInteger.TWO.pow(Long.SIZE).subtract(BigInteger.valueOf(3));
        String query = "SELECT ? MOD hash FROM sale";
        for (Object value : List.of(-3L, large)) {
            assertThat(servers.runOnMySql(SERVER_SIDE_STATEMENTS, createQuery(query, value)))
                    .isEqualTo("3");
            assertThat(servers.runOnNode(SERVER_SIDE_STATEMENTS, createQuery(query, value)))
                    .isEqualTo("-3");
        }
        assertThat(servers.executeOnMySql(SALES + query.replace("?", "-3"))).isEqualTo("[-3]");
        assertThat(servers.runOnNode(SERVER_SIDE_STATEMENTS, createQuery(query, new BigDecimal(large))))
                .isEqualTo("3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ADDTIME(?, hold)",
                "HOUR(TIMESTAMP(sold_on, SUBTIME(?, '01:00')))",
                "TIMESTAMP(sold_on, COALESCE(?, hold))",
                "ADDTIME(sold_at, IF(id = 1, ?, hold))"
            })
    void typedDateParameterIsRefusedInTimeArithmetic(String expression) {
        for (Object value : List.of(LocalDate.of(2026, 1, 2), LocalDateTime.of(2026, 1, 2, 3, 4, 5))) {
            assertThatThrownBy(() -> servers.runOnNode(
                            SERVER_SIDE_STATEMENTS, createQuery("SELECT " + expression + " FROM sale", value)))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getErrorCode()).isEqualTo(1235));
        }
    }

    /** If PREPARE fails, Connector/J sends the date as a string literal, whose number is only its year. */
    @Test
    void typedDateOfAConditionalIsReadAsItsNumber() throws Exception {
        ClientProgram query = createQuery("SELECT COALESCE(?, sold_on) + 0 FROM sale", LocalDate.of(2026, 2, 1));
        assertThat(servers.runOnNode(SERVER_SIDE_STATEMENTS, query))
                .isEqualTo(servers.runOnMySql(SERVER_SIDE_STATEMENTS, query))
                .isEqualTo("20260201");
    }

    @Test
    void negativeParameterBesideAnUnsignedColumnIsReturned() throws Exception {
        assertThat(servers.runOnNode(SERVER_SIDE_STATEMENTS, createQuery("SELECT COALESCE(?, number) FROM sale", -3L)))
                .isEqualTo("-3");
    }

    /** MySQL gives 1267 when it prepares such a conditional, and 3854 for the comparisons. */
    @ParameterizedTest
    @ValueSource(
            strings = {"COALESCE(code, UPPER(?))", "(code, 1) = (UPPER(?), 1)", "(SELECT code FROM sale) = UPPER(?)"})
    void functionOfAnUnconvertibleParameterIsRefused(String expression) throws Exception {
        assertThat(servers.executeOnNode(SALES + expandParameter("SELECT " + expression + " FROM sale USING 'é'")))
                .isEqualTo("error 1267");
    }

    /** MySQL stores the digits of a DOUBLE unless its plan has a temporary table. */
    @Test
    void computedFloatIsStoredWithTheDigitsOfAFloat() throws Exception {
        String script = """
                CREATE TABLE seat (weight FLOAT);
                INSERT INTO seat VALUES (0.1);
                CREATE TABLE report (note TEXT);
                INSERT INTO report SELECT %s COALESCE(weight, 0) FROM seat;
                SELECT note FROM report""";

        assertThat(servers.executeOnMySql(script.formatted(""))).isEqualTo("[0.10000000149011612]");
        assertThat(servers.executeOnNode(script.formatted("")))
                .isEqualTo(servers.executeOnMySql(script.formatted("SQL_BUFFER_RESULT")))
                .isEqualTo("[0.1]");
    }

    /** MySQL pads such a parameter to 30 digits. */
    @Test
    void groupConcatGivesAParameterTheCommonScale() throws Exception {
        assertThat(servers.executeOnNode(
                        SALES + expandParameter("SELECT GROUP_CONCAT(IF(id = 1, ?, price)) FROM sale USING 1")))
                .isEqualTo("[1.00]");
    }

    private static ClientProgram createQuery(String query, Object parameter) {
        return connector -> {
            ClientSession session = connector.openSession();
            session.executeScript(SALES.strip());
            try (var statement = session.connection().prepareStatement(query)) {
                statement.setObject(1, parameter);
                var rows = statement.executeQuery();
                return rows.next() ? rows.getString(1) : "no row";
            }
        };
    }

    /** Turns {@code statement USING value} into a script that prepares the statement, and executes it with that value. */
    private static String expandParameter(String script) {
        return script.replaceFirst(
                "(.*\\?.*) USING (.*)", "SET @value = $2; PREPARE query FROM \"$1\"; EXECUTE query USING @value");
    }
}
