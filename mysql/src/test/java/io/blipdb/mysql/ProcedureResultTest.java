package io.blipdb.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.mysql.packet.Capabilities;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProcedureResultTest extends RawClientFixture {
    private static final int EOF_HEADER = 0xFE;

    /** MySQL 8.4 reports the warnings of a call only in its final OK packet. */
    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO seat VALUES (1)", "INSERT IGNORE INTO seat VALUES (1)", "SELECT 1 / 0"})
    void resultSetReportsNoWarnings(String lastStatement) throws Exception {
        startServer(UnaryOperator.identity());
        root.execute("CREATE TABLE seat (id INT PRIMARY KEY)");
        root.execute("INSERT INTO seat VALUES (1)");
        root.execute("CREATE PROCEDURE sell() BEGIN SELECT 1; " + lastStatement + "; END");
        root.execute("GRANT EXECUTE ON test.* TO guest");
        client.logIn(Capabilities.MULTI_RESULTS | Capabilities.MULTI_STATEMENTS | Capabilities.DEPRECATE_EOF);

        client.sendPayload(RawClient.encodeCommand(COM_QUERY, "CALL sell()"));

        assertThat(client.readPayload()).as("the column count").containsExactly(1);
        client.readPayload();
        assertThat(client.readPayload()).as("the row").containsExactly(1, '1');
        byte[] end = client.readPayload();
        assertThat(Byte.toUnsignedInt(end[0])).isEqualTo(EOF_HEADER);
        assertThat(end)
                .as("the warning count, in the last two bytes")
                .hasSize(7)
                .endsWith(0, 0);
    }
}
