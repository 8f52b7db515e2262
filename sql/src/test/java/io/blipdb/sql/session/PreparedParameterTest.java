package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.sql.session.plan.PreparedStatement;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected values are those of MySQL 8.4, apart from trailing zeros. */
class PreparedParameterTest {
    private static final String SERIAL = "1234567890123456789";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection connection = database.connect();

    @BeforeEach
    void createTable() {
        connection.execute("CREATE TABLE item (id INT PRIMARY KEY, serial_number BIGINT, price DECIMAL(12, 2),"
                + " weight DOUBLE, sold DATETIME, detail JSON, code VARCHAR(5), body BLOB)");
        connection.execute(
                "INSERT INTO item VALUES (1, " + SERIAL + ", 1.15, 10, '2024-11-05 10:00:00', '[1]', '', '')");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT serial_number + ? FROM item | 1 | 1234567890123456790
            SELECT serial_number + ? FROM item | 1x | 1234567890123456790
            SELECT serial_number + ? FROM item | 0.5 | 1234567890123456789.5
            SELECT serial_number + -ABS(?) FROM item | 1 | 1234567890123456788
            SELECT serial_number + ? AS total FROM item GROUP BY total | 1 | 1234567890123456790
            SELECT price * ? FROM item | 1.5 | 1.725
            SELECT GREATEST(weight, ?) FROM item | 9 | 10
            SELECT GREATEST(sold, ?) = sold FROM item | 2024-3-6 | 1
            SELECT detail = COALESCE(?, detail) FROM item | [1] | 1
            SELECT serial_number = COALESCE(?, serial_number) FROM item | 1234567890123456790 | 0
            SELECT (id, serial_number + 0) IN ((1, ?), (2, 0)) FROM item | 1234567890123456790 | 0
            SELECT ? IN (SELECT serial_number + 0 FROM item) | 1234567890123456790 | 0
            SELECT COUNT(*) FROM item WHERE sold > ? | x | 0
            SELECT COUNT(*) FROM item WHERE sold > ? | 0000-00-00 | 1
            SELECT COUNT(*) FROM item WHERE sold > ? | 2024-02-31 | 1
            SELECT HEX(CAST(9 AS BINARY) & ?) | 1 | 31
            SELECT COALESCE(JSON_EXTRACT(detail, "$.color"), ?) FROM item | none | none
            SELECT ROUND(? / price, 8) FROM item | 1 | 0.86956522
            SELECT ROUND(SUM(price * ?) / 7, 8) FROM item | 1.1 | 0.18071429
            SELECT CAST(id AS UNSIGNED) & ? FROM item | 9223372036854775808 | 0
            SELECT COUNT(*) FROM item WHERE sold = COALESCE(?, sold) | 0000-00-00 | 0
            SELECT COUNT(*) FROM item WHERE sold = COALESCE(?, sold) | 2024-00-00 | 0
            SELECT NULLIF(sold, sold) <=> ? FROM item | x | 0
            SELECT id FROM item LIMIT ? | 1 | 1
            SELECT NTILE(?) OVER () FROM item | 1 | 1
            SELECT COUNT(*) OVER (ROWS ? PRECEDING) FROM item | 1 | 1
            """)
    void stringTakesTheTypeOfItsContext(String sql, String parameter, String expected) {
        assertThat(connection.executePrepared(sql, parameter).rows()).containsExactly(List.of(expected));

        connection.execute("PREPARE named FROM '" + sql + "'; SET @parameter = '" + parameter + "'");
        assertThat(connection.queryRow("EXECUTE named USING @parameter")).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1x", ""})
    void stringThatIsNoNumberFailsAStrictWrite(String parameter) {
        assertThatThrownBy(() ->
                        connection.executePrepared("UPDATE item SET serial_number = serial_number + ?", parameter))
                .hasMessageContaining("Truncated incorrect");
        assertThat(connection.queryRow("SELECT serial_number FROM item")).isEqualTo(SERIAL);
    }

    @Test
    void stringBesideABitOrYearColumnIsANumber() {
        connection.execute("ALTER TABLE item ADD flags BIT(16), ADD season YEAR");
        connection.executePrepared(
                "UPDATE item SET flags = COALESCE(?, flags), season = COALESCE(?, season)", "5", "0");
        assertThat(connection.queryRow("SELECT flags = 5 AND season = 0 FROM item"))
                .isEqualTo("1");
    }

    @Test
    void unsignedMaskKeepsItsHighestBit() {
        connection.execute("ALTER TABLE item ADD permissions BIGINT UNSIGNED DEFAULT 5");
        connection.executePrepared(
                "UPDATE item SET permissions = permissions | ?", new BigDecimal("9223372036854775808"));
        assertThat(connection.queryRow("SELECT HEX(permissions) FROM item")).isEqualTo("8000000000000005");
    }

    @Test
    void variableHasTheBytesOfTheConnectionCharacterSet() {
        connection.execute(
                "SET @text = _latin1 x'e9'; PREPARE store FROM 'UPDATE item SET body = ?'; EXECUTE store USING @text");
        assertThat(connection.queryRow("SELECT HEX(body) FROM item")).isEqualTo("C3A9");
    }

    @Test
    void largestUnsignedIntegerIsAValidLimit() {
        assertThat(connection
                        .executePrepared("SELECT id FROM item LIMIT ?", new BigDecimal("18446744073709551615"))
                        .rows())
                .containsExactly(List.of("1"));
    }

    @Test
    void nullHasItsDerivedTypeWhateverAnEarlierExecutionSent() {
        PreparedStatement update =
                connection.prepare("UPDATE item SET serial_number = COALESCE(?, serial_number) WHERE id = ?");
        connection.executePrepared(update, 7.0, 2L);
        connection.executePrepared(update, null, 1L);
        assertThat(connection.queryRow("SELECT serial_number FROM item")).isEqualTo(SERIAL);

        PreparedStatement query = connection.prepare("SELECT ?");
        var initialColumns = connection.executePrepared(query, (Object) null).columns();
        connection.executePrepared(query, 7.0);
        assertThat(connection.executePrepared(query, (Object) null).columns()).isEqualTo(initialColumns);
    }

    @Test
    void derivedTypeFollowsASchemaChange() {
        PreparedStatement query = connection.prepare("SELECT GREATEST(serial_number, ?) FROM item");
        assertThat(connection.executePrepared(query, "9").rows()).containsExactly(List.of(SERIAL));
        connection.execute("ALTER TABLE item MODIFY serial_number VARCHAR(30)");
        assertThat(connection.executePrepared(query, "9").rows()).containsExactly(List.of("9"));
    }

    @Test
    void executionHasTheCurrentStrictness() {
        connection.execute("SET sql_mode = 'ANSI_QUOTES'");
        PreparedStatement update = connection.prepare("UPDATE item SET \"code\" = ?");
        connection.execute("SET sql_mode = DEFAULT");
        assertThatThrownBy(() -> connection.executePrepared(update, "abcdefgh")).hasMessageContaining("Data too long");
        connection.execute("SET sql_mode = ''");
        connection.executePrepared(update, "abcdefgh");
        assertThat(connection.queryRow("SELECT code FROM item")).isEqualTo("abcde");
    }

    @ParameterizedTest
    @CsvSource({
        "SET NAMES utf8mb4, 😀, F09F9880",
        "SET NAMES utf8mb3, 😀, F09F9880",
        "SET NAMES ascii, é, C3A9",
        "SET CHARACTER SET latin1, é, E9"
    })
    void binaryColumnGetsTheClientsBytes(String setting, String parameter, String expectedHex) {
        connection.execute("SET NAMES latin1");
        PreparedStatement update = connection.prepare("UPDATE item SET body = ?");
        connection.execute(setting);
        connection.executePrepared(update, parameter);
        connection.executePrepared("INSERT INTO item (id, body) SELECT 2, ?", parameter);

        assertThat(connection
                        .executePrepared("SELECT HEX(body) FROM item WHERE body = ?", parameter)
                        .rows())
                .containsExactly(List.of(expectedHex), List.of(expectedHex));
    }
}
