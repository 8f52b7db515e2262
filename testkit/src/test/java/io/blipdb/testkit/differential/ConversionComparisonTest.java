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
import org.junit.jupiter.params.provider.CsvSource;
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
                "TIMESTAMP('2024-01-01', ?)",
                "ADDTIME(TIME '01:00:00', ?)",
                "ADDTIME(TIMESTAMP '2024-01-01 10:00:00', ?)"
            })
    void parameterWithADateIsTheTimeIntervalOfMySql(String expression) throws Exception {
        assertSameHourForDateParameters(expression);
    }

    private static void assertSameHourForDateParameters(String expression) throws Exception {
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM customer WHERE (SELECT blocked FROM other WHERE other.id = customer.id) = 1; SELECT id FROM customer",
                "SELECT id FROM customer ORDER BY (SELECT vat FROM other WHERE other.id = customer.id)",
                "SELECT (SELECT vat, id FROM other WHERE id = 1) = (7, 1)",
                "SELECT (SELECT vat) + 0 FROM customer ORDER BY id",
                "SELECT ANY_VALUE(vat) + 0 FROM customer GROUP BY id ORDER BY id",
                "SELECT CAST(ANY_VALUE(vat) AS JSON) FROM customer ORDER BY id",
                "SELECT FIRST_VALUE(vat) OVER (ORDER BY id) + 0 FROM customer",
                "WITH RECURSIVE r AS (SELECT id, vat FROM other UNION ALL SELECT 3, 'x' FROM r WHERE id = 2) SELECT SUM(vat) FROM r"
            })
    void memberOfASubqueryOrFunctionIsText(String statement) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE customer (id INT PRIMARY KEY, blocked ENUM('0', '1'), vat SET('7', '19'));
                INSERT INTO customer VALUES (1, '0', '7'), (2, '1', '19');
                CREATE TABLE other AS SELECT * FROM customer;
                """ + statement);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "NULL|'name'",
                "NULL|NULL",
                "0.00|25",
                "0.00|1.005",
                "'0'|100",
                "CAST(0 AS UNSIGNED)|-1",
                "?|'name'"
            })
    void valueOfARecursiveStepMustFitItsColumn(String anchor, String step) throws Exception {
        servers.assertSameResult("""
                SET @value = NULL;
                PREPARE query FROM "WITH RECURSIVE r (n, v) AS (SELECT 1, %s UNION ALL SELECT 2, %s FROM r WHERE n = 1) SELECT v FROM r";
                EXECUTE query %s""".formatted(anchor, step, anchor.equals("?") ? "USING @value" : ""));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.5", "12 ", "1e2", " +12"})
    void jsonStringIsAnIntegerOnlyIfItHasNoOtherCharacter(String text) throws Exception {
        String table = "JSON_TABLE('\"%s\"', '$' COLUMNS (n INT PATH '$' %s)) j";
        servers.assertSameResult("SELECT n FROM " + table.formatted(text, ""));
        servers.assertSameResult("SELECT n FROM " + table.formatted(text, "ERROR ON ERROR"));
        servers.assertSameResult("SELECT JSON_VALUE('\"%s\"', '$' RETURNING SIGNED)".formatted(text));
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUE", "(state, version) = (1, 0)", "(state, version) > (1, 0)"})
    void incrementAcceptsARowComparison(String condition) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (id INT PRIMARY KEY, state INT, version INT, CHECK ((state, version) <> (0, 0)));
                INSERT INTO sale VALUES (1, 1, 0);
                UPDATE sale SET version = version + 1 WHERE id = 1 AND\s""" + condition);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'0', '1'", "'free', 'sold'"})
    void alterTableConvertsZeroToAnEnumAsText(String members) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (sold TINYINT);
                INSERT INTO seat VALUES (0), (1);
                ALTER TABLE seat MODIFY sold ENUM(%s);
                SELECT sold, sold + 0 FROM seat ORDER BY 2""".formatted(members));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"2027-01-02T03:04:05", "2027-01-02T03:04:05.123", "2027-01-02T03:04:05Z", "20270102T030405"})
    void jsonValueReadsIsoText(String text) throws Exception {
        servers.assertSameResult(
                "SELECT JSON_VALUE('\"%1$s\"', '$' RETURNING DATE), JSON_VALUE('\"%1$s\"', '$' RETURNING DATETIME)"
                        .formatted(text));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"CASE id + 0 WHEN 1 THEN 0 ELSE price END", "DISTINCT IF(id = 1, 0, price)", "IF(1, 0, 1.50)"})
    void groupConcatGivesAConditionalTheScaleOfMySql(String argument) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (id INT, price DECIMAL(5, 2));
                INSERT INTO sale VALUES (1, 1), (2, 2.5);
                SELECT GROUP_CONCAT(%s) FROM sale""".formatted(argument));
    }

    @ParameterizedTest
    @ValueSource(strings = {"2026-03-04T05:06:07", "2026-03-04T05:06:07.25", "2026-03-04 05:06:07", "05:06:07", "abc"})
    void textBesideADateTimeHasTheTimeDifferenceOfMySql(String text) throws Exception {
        for (String operand : List.of("note", "'" + text + "'")) {
            servers.assertSameResult("""
                    CREATE TABLE sale (sold_at DATETIME, note TEXT);
                    INSERT INTO sale VALUES ('2026-03-04 05:00:00', '%1$s');
                    SELECT CONCAT_WS('|', TIMEDIFF(%2$s, sold_at) + 0e0, TIMEDIFF(sold_at, %2$s) + 0e0)
                    FROM sale""".formatted(text, operand));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"2026-03-04T", "0000-00-00T00:00:00", "2026-03-04TT05:06:07"})
    void timeDifferenceOfUnusualIsoTextHasTheTextOfMySql(String text) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (sold_at DATETIME);
                INSERT INTO sale VALUES ('2026-03-04 05:00:00');
                SELECT CONCAT(TIMEDIFF('%s', sold_at)) FROM sale""".formatted(text));
    }

    private static void assertSameParameterResult(String expression, String value) throws Exception {
        servers.assertSameResult("SET @value = %s; PREPARE query FROM \"SELECT %s\"; EXECUTE query USING @value"
                .formatted(value, expression));
    }

    @ParameterizedTest
    @ValueSource(strings = {"BIT(1)", "DECIMAL(3, 2)"})
    void alterTableRefusesAZeroThatIsNoMember(String type) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (sold %s);
                INSERT INTO seat VALUES (0);
                ALTER TABLE seat MODIFY sold ENUM('0', '1')""".formatted(type));
    }

    @ParameterizedTest
    @ValueSource(strings = {"CAST(IF(id = 1, 2, price) AS CHAR) = '2'", "TIME(CONCAT(':', id)) IS NOT NULL"})
    void checkConvertsLikeAQuery(String condition) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (id INT, price DECIMAL(5, 2), CHECK (%s));
                INSERT INTO sale VALUES (1, 1)""".formatted(condition));
    }
}
