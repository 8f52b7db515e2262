package io.blipdb.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drivers choose the class of a value by the length and character set of its column. */
class ComputedColumnMetadataTest {
    /** The bytes from the character set to the end of a column definition. */
    private static final int FIXED_FIELDS_BYTES = 12;

    @AutoClose
    private final TestServer server;

    ComputedColumnMetadataTest() throws Exception {
        server = new TestServer();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT state FROM test.t | true | 1
            SELECT MAX(state) FROM test.t | true | 4
            SELECT state FROM test.t UNION ALL SELECT state FROM test.t | true | 4
            SELECT * FROM (SELECT COALESCE(state, state) FROM test.t) computed | true | 4
            SELECT * FROM (SELECT MAX(state) FROM test.t) materialized | true | 1
            SELECT state FROM test.t GROUP BY state WITH ROLLUP | true | 4
            SELECT * FROM (SELECT detail FROM test.t) merged | false | 4294967295
            SELECT * FROM (SELECT detail FROM test.t LIMIT 1) materialized | true | 4294967295
            SELECT detail FROM test.t | true | 4294967295
            SELECT JSON_ARRAY(state) FROM test.t | false | 4294967295
            """)
    void onlyATableColumnIsABooleanOrBinaryJson(String sql, boolean isBinary, long expectedLength) throws Exception {
        try (JdbcClient client = server.connect("");
                RawClient rawClient = new RawClient(server.getPort())) {
            client.execute("CREATE TABLE t (state TINYINT(1), detail JSON)");
            rawClient.logIn();
            rawClient.sendPayload(RawClient.encodeCommand(0x03, sql));
            assertThat(rawClient.readPayload()).as("column count").containsExactly(1);
            byte[] definition = rawClient.readPayload();
            ByteBuffer fields = ByteBuffer.wrap(definition, definition.length - FIXED_FIELDS_BYTES, FIXED_FIELDS_BYTES)
                    .order(ByteOrder.LITTLE_ENDIAN);

            assertThat(fields.getShort() == 63).as("binary character set").isEqualTo(isBinary);
            assertThat(Integer.toUnsignedLong(fields.getInt())).isEqualTo(expectedLength);
        }
    }
}
