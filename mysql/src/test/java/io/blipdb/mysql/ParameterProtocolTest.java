package io.blipdb.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParameterProtocolTest {
    @AutoClose
    private final TestServer server;

    @AutoClose
    private final JdbcClient client;

    ParameterProtocolTest() throws Exception {
        server = new TestServer();
        client = server.connect("useServerPrepStmts=true&emulateUnsupportedPstmts=false");
    }

    @BeforeEach
    void createTable() throws Exception {
        client.execute("CREATE TABLE t (id INT PRIMARY KEY, price DECIMAL(8, 2), day DATE, note VARCHAR(50))");
    }

    /** mysql2 sends a number as a DOUBLE unless its parameter is reported as an integer. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO t VALUES (?, ?, ?, ?) | BIGINT,DECIMAL,DATE,VARCHAR
            UPDATE t SET id = CASE WHEN day = ? THEN ? ELSE id END, price = price * ? | DATE,BIGINT,DECIMAL
            UPDATE t SET id = ? + ? | BIGINT,BIGINT
            SELECT ?, id + ? * ?, LAG(id, ?) OVER () FROM t | VARCHAR,BIGINT,BIGINT,BIGINT
            SELECT CAST(day AS YEAR) - ? FROM t | YEAR
            SELECT id FROM t LIMIT ? OFFSET ? | BIGINT UNSIGNED,BIGINT UNSIGNED
            """)
    void preparationReportsTheDerivedTypes(String sql, String expectedTypes) throws Exception {
        try (PreparedStatement statement = client.prepare(sql)) {
            ParameterMetaData parameters = statement.getParameterMetaData();
            List<String> typeNames = new ArrayList<>();
            for (int number = 1; number <= parameters.getParameterCount(); number++) {
                typeNames.add(parameters.getParameterTypeName(number));
            }
            assertThat(String.join(",", typeNames)).isEqualTo(expectedTypes);
        }
    }

    @Test
    void decimalIsStoredAsTextWithAllItsDigits() throws Exception {
        var decimal = new BigDecimal("0.12345678901234567890123456789012345");
        client.execute("INSERT INTO t (id, note) VALUES (1, ?)", decimal);
        assertThat(client.queryRow("SELECT note FROM t")).containsExactly(decimal.toString());
    }

    /** JDBC cannot send such a date. */
    @Test
    void dateWithAZeroMonthIsStoredIfTheSqlModeAllowsIt() throws Exception {
        client.execute("SET GLOBAL sql_mode = 'STRICT_TRANS_TABLES'");
        try (RawClient rawClient = new RawClient(server.getPort())) {
            rawClient.logIn();
            rawClient.sendPayload(RawClient.encodeCommand(0x16, "INSERT INTO test.t (id, day) VALUES (1, ?)"));
            var execution = new ByteArrayOutputStream();
            execution.write(0x17);
            execution.write(rawClient.readPayload(), 1, Integer.BYTES);
            // Flags, iteration count, NULL bitmap, one type DATE, and the four bytes of 2024-00-00.
            execution.writeBytes(new byte[] {0, 1, 0, 0, 0, 0, 1, 10, 0, 4, (byte) 0xE8, 7, 0, 0});
            rawClient.sendPayload(execution.toByteArray());
            byte header;
            do {
                header = rawClient.readPayload()[0];
            } while (header != 0 && header != (byte) 0xFF);
            assertThat(header).as("OK packet").isZero();
        }
        assertThat(client.queryRow("SELECT CONCAT(day) FROM t")).containsExactly("2024-00-00");
    }
}
