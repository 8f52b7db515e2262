package io.blipdb.testkit.differential;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the conversion of text and parameters to dates, times and members with a real MySQL 8.4. */
@Timeout(300)
class ConversionComparisonTest {
    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "20260102T030400Z",
                "20260102T030405",
                "20260102T030405.123Z",
                "260102T030405",
                "20260102T0304",
                "20260102 ",
                "2026-01-02 03:04 ",
                "2026-01-02 03:04:05 ",
                "2026-01-02 03:04:05-00:00",
                "2026-01-02 03:04:05+15:00",
                "2026-01-02 03:04:05+01"
            })
    void textIsReadAsTheDateAndTimeOfMySql(String text) throws Exception {
        servers.assertSameResult("SELECT CONCAT_WS('|', DATE('%1$s'), HOUR('%1$s'), MINUTE('%1$s'))".formatted(text));
    }

    @ParameterizedTest
    @ValueSource(strings = {"20260102T030405", "2026-01-02 03:04:05"})
    void timeLiteralWithADateIsRefused(String text) throws Exception {
        servers.assertSameResult("SELECT TIME '" + text + "'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CONVERT_TZ(%s, '+00:00', '+01:00')", "TIMESTAMP(%s)", "UNIX_TIMESTAMP(%s)"})
    void isoLiteralKeepsItsFraction(String call) throws Exception {
        servers.assertSameResult("SELECT " + call.formatted("'2026-01-02T03:04:05.123'") + " LIKE '%.123'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HOUR(?)",
                "TIME(?)",
                "CAST(? AS TIME)",
                "EXTRACT(DAY_SECOND FROM ?)",
                "TIME_FORMAT(?, '%T')",
                "TIME_TO_SEC(?)"
            })
    void isoParameterGivesTheTimeOfMySql(String expression) throws Exception {
        assertSameParameterResult("CONCAT(" + expression + ")", "'2026-01-02T03:04:05.5'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HOUR(ADDTIME(TIME '01:00:00', ADDTIME(?, '01:00:00')))",
                "SUBTIME(?, '04:00:00')",
                "CONCAT(ADDTIME(?, '01:00:00'))",
                "CAST(ADDTIME(?, '01:00:00') AS CHAR)"
            })
    void additionToAParameterIsATimeWhoseTextHasTheDate(String expression) throws Exception {
        assertSameParameterResult(expression, "'2026-01-02 03:04:05'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TIMESTAMP('2024-01-01', ?)",
                "TIMESTAMP('2024-01-01', ADDTIME(?, '01:00'))",
                "ADDTIME(TIME '01:00:00', ?)",
                "ADDTIME(TIMESTAMP '2024-01-01 10:00:00', ?)"
            })
    void parameterWithADateIsTheTimeIntervalOfMySql(String expression) throws Exception {
        for (Object value : List.of(LocalDate.of(2026, 1, 2), LocalDateTime.of(2026, 1, 2, 3, 4, 5))) {
            servers.assertSameResult("mysql", "useServerPrepStmts=true", connector -> {
                String query = "SELECT IFNULL(HOUR(%s), -1)".formatted(expression);
                try (var statement = connector.openSession().connection().prepareStatement(query)) {
                    statement.setObject(1, value);
                    var rows = statement.executeQuery();
                    return rows.next() ? rows.getString(1) : "no row";
                }
            });
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"5", "20240105", "'abc'"})
    void parameterOfATemporalConditionalIsComparedWithListedNumbers(String value) throws Exception {
        assertSameParameterResult("IF(RAND() < 2, ?, NOW()) IN (5, 20240105)", value);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "kind = '1\\r'",
                "kind = '1 '",
                "kind = '+ 1'",
                "kind = '000001'",
                "binary_kind = 'box '",
                "tags = '1 '",
                "tags = ' +1'",
                "tags = ' '",
                "tags = ''",
                "tags = 'aisle,exit '",
                "tags = 'aisle ,exit'"
            })
    void whitespaceInAMemberIsReadAsInMySql(String assignment) throws Exception {
        String definition = """
                CREATE TABLE seat (
                    kind ENUM('box'),
                    binary_kind ENUM('box') CHARACTER SET binary,
                    tags SET('aisle', 'exit') COLLATE utf8mb4_general_ci);
                """;
        servers.assertSameResult(definition + "INSERT INTO seat SET " + assignment);
        servers.assertSameResult(
                definition + "INSERT IGNORE INTO seat SET " + assignment + "; SELECT kind + 0, tags + 0 FROM seat");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CHAR(254)", "CHAR(44)"})
    void binarySeparatorMustBeValidText(String separator) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (note TEXT CHARACTER SET utf8mb4);
                INSERT INTO seat VALUES ('a');
                UPDATE seat SET note = CONCAT_WS(%s, note, note)""".formatted(separator));
    }

    private static void assertSameParameterResult(String expression, String value) throws Exception {
        servers.assertSameResult("SET @value = %s; PREPARE query FROM \"SELECT %s\"; EXECUTE query USING @value"
                .formatted(value, expression));
    }
}
