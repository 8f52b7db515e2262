package io.blipdb.mysql;

import static io.blipdb.mysql.JdbcClient.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatementProtocolTest {
    private static final String TEXT_PROTOCOL = "useServerPrepStmts=false";
    private static final String BINARY_PROTOCOL = "useServerPrepStmts=true&emulateUnsupportedPstmts=false";

    @AutoClose
    private final TestServer server;

    StatementProtocolTest() throws Exception {
        server = new TestServer();
    }

    @Test
    void queriesThatShareAPlanKeepTheirOwnColumnLabels() throws Exception {
        try (JdbcClient textClient = server.connect("")) {
            for (long value : new long[] {0, 1}) {
                String item = "EXISTS(SELECT 1 FROM DUAL WHERE 1 = " + value + ")";
                try (var statement = textClient.prepare("SELECT " + item + " /* trace */");
                        var rows = statement.executeQuery()) {
                    assertThat(rows.next()).isTrue();
                    assertThat(rows.getLong(item)).isEqualTo(value);
                }
            }
        }
    }

    @Test
    void decimalKeepsItsDigitsAndScale() throws Exception {
        List<String> decimals = List.of(
                "0.00",
                "0.05",
                "0.5",
                "180.50",
                "0.000000000000000000000000000001",
                "99999999999999999.9",
                "999999999999999999.9",
                "-0.05");
        try (JdbcClient client = server.connect(TEXT_PROTOCOL);
                ResultSet row =
                        client.prepare("SELECT " + String.join(", ", decimals)).executeQuery()) {
            assertThat(row.next()).isTrue();
            for (int index = 0; index < decimals.size(); index++) {
                assertThat(row.getBytes(index + 1)).asString().isEqualTo(decimals.get(index));
            }
        }
    }

    /** The rows of a plain scan are sent from their stored cells, and those behind a filter from decoded values. */
    @ParameterizedTest
    @ValueSource(strings = {TEXT_PROTOCOL, BINARY_PROTOCOL, TEXT_PROTOCOL + "&characterSetResults=ISO8859_1"})
    void storedCellsAreSentLikeDecodedValues(String properties) throws Exception {
        try (JdbcClient client = server.connect(properties)) {
            client.execute(
                    "CREATE TABLE t (id INT PRIMARY KEY, dropped INT, padded INT(5) ZEROFILL, huge BIGINT UNSIGNED,"
                            + " price DECIMAL(8, 2), wide DECIMAL(30, 2), name VARCHAR(300), size ENUM('s', 'm'), day DATE)");
            client.execute(
                    "INSERT INTO t VALUES (-1, 0, 42, 18446744073709551615, -0.05, 1.5, 'é😀', 'm', '2024-02-29'),"
                            + " (0, 0, 0, 62, 0, 0, REPEAT('long', 70), 's', NULL), (70000, 0, NULL, NULL, NULL, NULL, NULL, NULL, NULL)");
            client.execute("ALTER TABLE t DROP COLUMN dropped, ADD COLUMN added VARCHAR(9) DEFAULT 'old'");
            client.execute("INSERT INTO t (id, price, name, added) VALUES (5, 180.5, '', 'new')");
            String query = "SELECT added, day, size, name, wide, price, huge, padded, id, name FROM t WHERE id >= ?";

            for (int id : new int[] {-1, 0, 5, 70_000}) {
                assertThat(readFirstRow(client, query, id))
                        .isEqualTo(readFirstRow(client, query + " AND RAND() < 2", id));
            }
            assertThat(readFirstRow(client, query, -1)).contains("old", "-0.05", "18446744073709551615");
        }
    }

    private static List<String> readFirstRow(JdbcClient client, String query, int parameter) throws Exception {
        try (PreparedStatement statement = client.prepare(query, parameter);
                ResultSet rows = statement.executeQuery()) {
            assertThat(rows.next()).isTrue();
            List<String> values = new ArrayList<>();
            for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                values.add(rows.getString(column));
            }
            return values;
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {TEXT_PROTOCOL, BINARY_PROTOCOL})
    void valueOfEachTypeComesBackUnchanged(String protocol) throws Exception {
        Map<String, Object> valuesByType = Map.ofEntries(
                Map.entry("BOOL", true),
                Map.entry("TINYINT", -128),
                Map.entry("SMALLINT UNSIGNED", 65_535),
                Map.entry("MEDIUMINT", -8_388_608),
                Map.entry("INT UNSIGNED", 4_294_967_295L),
                Map.entry("BIGINT", Long.MIN_VALUE),
                Map.entry("BIGINT UNSIGNED", new BigInteger("18446744073709551615")),
                Map.entry("DECIMAL(10, 3)", new BigDecimal("-12.340")),
                Map.entry("FLOAT", 1.5f),
                Map.entry("DOUBLE", 1e-300),
                Map.entry("VARCHAR(20)", "it's \\ é 😀"),
                Map.entry("TEXT CHARACTER SET latin1", "é"),
                Map.entry("VARBINARY(4)", new byte[] {0, -1, '\'', -128}),
                Map.entry("BIT(16)", new byte[] {1, 2}),
                Map.entry("ENUM('a', 'b')", "b"),
                Map.entry("DATE", Date.valueOf("2024-02-29")),
                Map.entry("TIME", Time.valueOf("23:59:58")),
                Map.entry("DATETIME(6)", LocalDateTime.parse("2024-02-29T01:02:03.000004")),
                Map.entry("TIMESTAMP(3)", Timestamp.valueOf("2024-02-29 00:00:00.5")),
                Map.entry("JSON", "{\"a\": [1, \"é\"]}"));
        try (JdbcClient client = server.connect(protocol)) {
            for (Map.Entry<String, Object> entry : valuesByType.entrySet()) {
                client.execute("CREATE TABLE t (absent %1$s NULL, present %1$s)".formatted(entry.getKey()));
                client.execute("INSERT INTO t VALUES (?, ?)", null, entry.getValue());
                assertThat(client.queryRow("SELECT * FROM t"))
                        .as(entry.getKey())
                        .containsExactly(null, entry.getValue());
                client.execute("DROP TABLE t");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {TEXT_PROTOCOL, BINARY_PROTOCOL})
    void valueLongerThanOnePacketComesBackUnchanged(String protocol) throws Exception {
        byte[] value = new byte[17 << 20];
        new Random(1).nextBytes(value);
        try (JdbcClient client = server.connect(protocol)) {
            client.execute("CREATE TABLE t (content LONGBLOB)");
            client.execute("INSERT INTO t VALUES (?)", new ByteArrayInputStream(value));
            assertThat(Arrays.mismatch(
                            (byte[]) client.queryRow("SELECT content FROM t").getFirst(), value))
                    .isNegative();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {TEXT_PROTOCOL, BINARY_PROTOCOL, "useCursorFetch=true&defaultFetchSize=10"})
    void largeResultHasEachRowOnce(String protocol) throws Exception {
        try (JdbcClient client = server.connect(protocol);
                ResultSet rows = client.prepare("""
                        WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 299)
                        SELECT a.i * 300 + b.i AS number FROM n a, n b ORDER BY number LIMIT ?
                        """, 80_000).executeQuery()) {
            int rowCount = 0;
            while (rows.next()) {
                assertThat(rows.getInt(1)).isEqualTo(rowCount++);
            }
            assertThat(rowCount).isEqualTo(80_000);
        }
    }

    @ParameterizedTest
    @CsvSource({"useAffectedRows=false, 2", "useAffectedRows=true, 1"})
    void okPacketCarriesGeneratedKeysAndTheRequestedRowCount(String properties, int expectedCount) throws Exception {
        try (JdbcClient client = server.connect(properties)) {
            client.execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, v INT)");
            PreparedStatement insert = client.prepare("INSERT INTO t (v) VALUES (1), (2)");
            insert.execute();
            ResultSet keys = insert.getGeneratedKeys();
            assertThat(keys.next()).isTrue();
            assertThat(client.queryRow("SELECT v FROM t WHERE id = ?", keys.getInt(1)))
                    .containsExactly(1);
            assertThat(client.prepare("UPDATE t SET v = 2").executeUpdate()).isEqualTo(expectedCount);
        }
    }

    @Test
    void multipleStatementsNeedTheCapabilityAndStopAtTheFirstError() throws Exception {
        try (JdbcClient single = server.connect("");
                JdbcClient multiple = server.connect("allowMultiQueries=true")) {
            assertFailsWith(1064, () -> single.execute("SET @a = 1; SET @a = 2"));
            assertThat(single.queryRow("SELECT @a")).containsOnlyNulls();
            assertFailsWith(1054, () -> multiple.execute("SELECT 1; SET @a = 1; SELECT missing; SET @a = 2"));
            assertThat(multiple.queryRow("SELECT @a")).containsExactly(1L);
        }
    }

    @Test
    void loadDataLocalNeedsTheClientsConsent(@TempDir Path directory) throws Exception {
        Path file = Files.write(
                directory.resolve("ids.txt"),
                IntStream.range(0, 50_000).mapToObj(Integer::toString).toList());
        String load = "LOAD DATA LOCAL INFILE '" + file + "' INTO TABLE t";
        try (JdbcClient consenting = server.connect("allowLoadLocalInfile=true");
                JdbcClient refusing = server.connect("")) {
            consenting.execute("CREATE TABLE t (id INT PRIMARY KEY)");
            assertFailsWith(3948, () -> refusing.execute(load));
            consenting.execute(load);
            assertThat(refusing.queryRow("SELECT COUNT(*) FROM t")).containsExactly(50_000L);
        }
    }

    @Test
    void queryTimeoutCancelsTheStatementAndKeepsTheConnection() throws Exception {
        try (JdbcClient client = server.connect("");
                Statement statement = client.getConnection().createStatement()) {
            statement.setQueryTimeout(1);
            assertThatThrownBy(() -> statement.executeQuery("SELECT SLEEP(600)"))
                    .isInstanceOf(SQLTimeoutException.class);
            assertThat(client.queryRow("SELECT 1")).containsExactly(1L);
        }
    }

    @ParameterizedTest
    @CsvSource({"useAffectedRows=false, 1", "useAffectedRows=true, 0"})
    void rowCountFunctionCountsWhatTheClientAskedFor(String properties, long expectedRowCount) throws Exception {
        try (JdbcClient client = server.connect(properties)) {
            client.execute("CREATE TABLE t (v INT)");
            client.execute("INSERT INTO t VALUES (1)");
            client.execute("UPDATE t SET v = 1");

            assertThat(client.queryRow("SELECT ROW_COUNT()")).containsExactly(expectedRowCount);
        }
    }
}
