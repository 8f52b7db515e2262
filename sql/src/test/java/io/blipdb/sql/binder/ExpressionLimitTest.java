package io.blipdb.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.variable.SessionMemory;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Extreme input gets a result or a SQL error. {@code DifferentialTest} checks ordinary results against MySQL. */
class ExpressionLimitTest {
    private static final List<String> EXTREME_VALUES =
            Splitter.on("; ").trimResults().splitToList("""
            NULL; 0; 1; 2; -1; 9223372036854775807; -9223372036854775808; 18446744073709551615; 2147483648; -0.5; 1e308; 1e-308; \
            99999999999999999999999999999999999.999999999999999999999999999999; ''; 'a'; '😀é'; '1e999999999999'; '%Y%f%'; '$[0]'; '$'; 'all'; \
            x''; x'ff'; b'1'; _binary'\\0'; _latin1'é'; '0000-00-00'; '0000-01-01'; '9999-12-31 23:59:59.999999'; DATE '0001-01-01'; \
            TIMESTAMP '9999-12-31 23:59:59.999999'; TIME '-838:59:59'; '+14:00'; JSON_ARRAY(1, 'a'); JSON_OBJECT(); CAST('null' AS JSON); \
            CAST(1.5 AS FLOAT); CAST(0 AS YEAR); @unset""");
    private static final List<String> OPERATOR_TEMPLATES = Splitter.on("; ").splitToList("""
            ? + ?; ? - ?; ? * ?; ? / ?; ? DIV ?; ? % ?; ? << ?; - ?; ? < ?; ? <=> ?; ? BETWEEN ? AND ?; ? IN (?, ?); ? XOR ?; ? LIKE ?; \
            CASE ? WHEN ? THEN ? ELSE ? END; ? + INTERVAL ? SECOND; ? - INTERVAL ? YEAR; ? + INTERVAL ? DAY_MICROSECOND; EXTRACT(DAY_SECOND FROM ?); \
            TIMESTAMPDIFF(MICROSECOND, ?, ?); CAST(? AS UNSIGNED); CAST(? AS DECIMAL(5, 5)); CAST(? AS DATETIME); CAST(? AS TIME); CAST(? AS JSON); \
            CAST(? AS CHAR(1)); CAST(? AS YEAR); SUM(?); AVG(DISTINCT ?); MAX(?); STDDEV(?); GROUP_CONCAT(DISTINCT ?, ?); JSON_OBJECTAGG(?, ?); \
            ? UNION SELECT ?; @variable := ?""");

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection connection = database.connect();
    private final Random random = new Random(1);

    @Test
    void noArgumentCausesAnInternalError() {
        List<String> templates = new ArrayList<>();
        Collections.nCopies(10, OPERATOR_TEMPLATES).forEach(templates::addAll);
        for (String name :
                new TreeSet<>(Sets.difference(BuiltInFunctions.REGISTRY.getNames(), Set.of("sleep", "get_lock")))) {
            for (int argumentCount = 1; argumentCount <= 4; argumentCount++) {
                templates.add(name + "(" + String.join(", ", Collections.nCopies(argumentCount, "?")) + ")");
            }
        }
        Set<String> failures = new TreeSet<>();
        for (String template : templates) {
            Stream.generate(() -> "SELECT " + fillTemplate(template))
                    .limit(40)
                    .filter(this::causesInternalError)
                    .findFirst()
                    .ifPresent(failures::add);
        }
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            3699; REPEAT('a', 60) REGEXP '(.*a){20}b'
            3699; REPEAT('ab', 5000000) REGEXP '^(a|bc?)*$'
            3699; 'a' REGEXP REPEAT(CONCAT(CHAR(92 USING utf8mb4), 'p{'), 5000)
            3699; 'a' REGEXP REPEAT('(?#', 5000)
            3157; CAST(REPEAT('[', 100000) AS JSON)
            1235; LOAD_FILE('a')
            1235; BIT_OR(_binary'a')
            1439; CAST('a' AS BINARY(4000000000))
            """)
    void excessiveOrUnsupportedWorkIsRefused(int expectedError, String expression) {
        assertThat(connection.getErrorNumber("SELECT " + expression)).isEqualTo(expectedError);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"REPEAT('ab', 1e10)", "LPAD('a', 1e9, 'b')", "REPLACE(REPEAT('a', 1e5), 'a', REPEAT('b', 1e5))"})
    void oversizedStringIsNullWithAWarning(String expression) {
        assertThat(connection.query("SELECT " + expression)).containsExactly("NULL");
        assertThat(connection.query("SHOW WARNINGS")).singleElement().asString().contains("1301");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT %s", "SELECT JSON_LENGTH(JSON_ARRAY(%s))"})
    void valuesThatTogetherExceedTheMemoryLimitFailOnlyTheirStatement(String template) {
        connection.execute("SET @text = REPEAT('a', 4000000)");

        assertThat(connection.getErrorNumber(template.formatted(String.join(", ", Collections.nCopies(4000, "@text")))))
                .isEqualTo(1038);
        assertThat(connection.queryRow("SELECT LENGTH(UPPER(@text))")).isEqualTo("4000000");
    }

    @Test
    void userVariablesOfAllConnectionsShareOneLimit() {
        String assignments = IntStream.range(0, 16)
                .mapToObj(index -> "SET @copy" + index + " = @text")
                .collect(Collectors.joining("; ", "SET @text = REPEAT('a', 1000000); ", ""));
        List<TestConnection> holders = new ArrayList<>();
        int errorNumber = 0;
        while (errorNumber == 0 && holders.size() <= SessionMemory.PROCESS_LIMIT_BYTES / 16_000_000) {
            holders.add(database.connect());
            errorNumber = holders.getLast().getErrorNumber(assignments);
        }

        assertThat(errorNumber).isEqualTo(3170);
        assertThat(connection.getErrorNumber("SET @small = 1")).isZero();
        holders.getFirst().close();
        assertThat(holders.getLast().getErrorNumber(assignments)).isZero();
    }

    @Test
    void operandWithASideEffectIsEvaluatedOnce() {
        connection.execute("SET @count = 0");
        assertThat(connection.query(
                        "SELECT (@count := @count + 1) IN (5, 6, 1), (@count := @count + 1) BETWEEN 2 AND 2, @count"))
                .containsExactly("1|1|2");
    }

    @Test
    void cachedPlanDoesNotReuseTheValuesOfAnEarlierExecution() {
        String sql = "SELECT 1 FROM DUAL WHERE 9 IN (1, 2, 3, 4, 5, 6, 7, ?) AND 'ab' LIKE 'a%'";
        assertThat(connection.query(sql.replace("?", "9"))).hasSize(1);
        assertThat(connection.query(sql.replace("?", "8"))).isEmpty();
    }

    private String fillTemplate(String template) {
        return Pattern.compile("\\?")
                .matcher(template)
                .replaceAll(_ -> Matcher.quoteReplacement(EXTREME_VALUES.get(random.nextInt(EXTREME_VALUES.size()))));
    }

    private boolean causesInternalError(String sql) {
        try {
            connection.query(sql);
            return false;
        } catch (SqlException e) {
            return e.getCode() == ErrorCode.UNKNOWN_ERROR;
        }
    }
}
