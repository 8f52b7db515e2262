package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Generated columns, functional indexes and checks convert values as queries do. */
class GeneratedTextTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection client = database.connect();

    @ParameterizedTest
    @CsvSource({"INT(4) ZEROFILL, VARCHAR(9), 49", "BIT(8), VARCHAR(9), 49", "BIT(8), TIME, 00:00:49"})
    void columnTakesTheNumberAndNotItsDisplayFormat(String codeType, String labelType, String expected) {
        client.execute("CREATE TABLE seat (code %s, label %s AS (code) STORED)".formatted(codeType, labelType));
        client.execute(
                "INSERT INTO seat (code) VALUES (49); ALTER TABLE seat ADD added_label " + labelType + " AS (code)");

        assertThat(client.queryRow("SELECT label, added_label FROM seat")).isEqualTo(expected + "|" + expected);
    }

    @Test
    void columnKeepsTheOffsetOfARepeatedTime() {
        client.execute("""
                SET time_zone = 'Europe/Berlin';
                CREATE TABLE slot (label VARCHAR(30), starts_at TIMESTAMP AS (label) STORED);
                INSERT INTO slot (label) VALUES ('2024-10-27 02:30:00+01:00')""");

        assertThat(client.queryRow("SELECT UNIX_TIMESTAMP(starts_at) FROM slot"))
                .isEqualTo("1729992600");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "STRCMP(details->>'$.name', name) + 1",
                "LENGTH(CAST(IF(id, id, price) AS CHAR))",
                "IFNULL(MINUTE(hold), 9)",
                "ISNULL(DATE(sold_at))",
                "ISNULL(JSON_VALUE(JSON_QUOTE(CONCAT(id, '.5')), '$' RETURNING SIGNED))",
                "ISNULL(DATE(CONCAT('20260102T03040', id, 'Z')))",
                "1 - ISNULL(TIMEDIFF(CONCAT('2026-01-02T03:04:0', id), TIMESTAMP '2026-01-02 03:00:00'))",
                "HOUR(CONCAT('20260102T0', id, '0405'))",
                "(TIMESTAMP('2026-01-02T03:04:05.5') LIKE '%.5') * id",
                "ADDTIME(MAKEDATE(2026, id), CAST(MAKEDATE(2026, id) + INTERVAL 1 HOUR AS TIME)) = '2026-01-01 01:00:00'"
            })
    void storedExpressionHasTheResultOfAQuery(String expression) {
        client.execute("""
                SET sql_mode = '';
                CREATE TABLE sale (id INT, price DECIMAL(5, 2), hold VARCHAR(9), sold_at VARCHAR(30), name VARCHAR(9), details JSON,
                    result INT AS (%1$s), KEY by_result ((%1$s)), CHECK ((%1$s) = 1));
                INSERT INTO sale (id, hold, sold_at, name, details)
                VALUES (1, ':01', '2026-01-02 03:04 PM', 'ann', '{"name": "ANN"}')""".formatted(expression));

        assertThat(client.queryRow("SELECT result FROM sale FORCE INDEX (by_result) WHERE (" + expression + ") = 1"))
                .isEqualTo("1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            MODIFY price BIGINT        | 1235
            MODIFY fee ENUM('1')     | 1265
            MODIFY sold_at YEAR        | 1264""")
    void refusedConversionChangesNothing(String action, int errorNumber) {
        client.execute("""
                CREATE TABLE sale (price INT, fee DECIMAL(3, 2) DEFAULT 0, sold_at TIMESTAMP, sold_on DATE AS (DATE(sold_at)) STORED);
                SET time_zone = '+00:00';
                INSERT INTO sale (price, sold_at) VALUES (0, '2024-01-01 20:00:00');
                SET time_zone = '+09:00'""");
        String definition = client.queryRow("SHOW CREATE TABLE sale");

        assertThat(client.getErrorNumber("ALTER TABLE sale " + action)).isEqualTo(errorNumber);

        assertThat(client.queryRow("SELECT * FROM sale")).isEqualTo("0|0.00|2024-01-02 05:00:00|2024-01-01");
        assertThat(client.queryRow("SHOW CREATE TABLE sale")).isEqualTo(definition);
    }

    @Test
    void storedExpressionRefusesADateAsTheAmountOfAddTime() {
        String expression = "ISNULL(ADDTIME(MAKEDATE(2026, id), MAKEDATE(2026, id) + INTERVAL 1 HOUR))";

        assertThat(client.getErrorNumber("SELECT %s FROM (SELECT 1 id) sale".formatted(expression)))
                .isEqualTo(1235);
        client.execute("CREATE TABLE sale (id INT, result INT AS (%s))".formatted(expression));
        assertThat(client.getErrorNumber("INSERT INTO sale (id) VALUES (1)")).isEqualTo(1235);
    }
}
