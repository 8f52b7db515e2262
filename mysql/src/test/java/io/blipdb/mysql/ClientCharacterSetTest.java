package io.blipdb.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.blipdb.mysql.packet.Capabilities;
import java.io.IOException;
import java.util.HexFormat;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bytes that a client sends are stored as MySQL 8.4 stores them, whichever character sets it has chosen. */
class ClientCharacterSetTest {
    private static final byte COM_QUERY = 3;

    @AutoClose
    private final TestServer server = new TestServer();

    @AutoClose
    private final JdbcClient observer = server.connect("");

    @AutoClose
    private final RawClient client = new RawClient(server.getPort());

    ClientCharacterSetTest() throws Exception {
        observer.execute("CREATE TABLE t (body BLOB, name VARCHAR(20))");
        client.logIn(Capabilities.MULTI_STATEMENTS | Capabilities.MULTI_RESULTS);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SET NAMES utf8                               | '%s'            | 61F09F98807A | 61F09F98807A
            SET NAMES utf8                               | _binary'%s'     | 61F09F98807A | 61F09F98807A
            SET NAMES utf8                               | _utf8mb4'%s'    | F09F9880     | F09F9880
            SET NAMES utf8                               | CONCAT('%s', 1) | F09F9880     | F09F988031
            SET NAMES ascii                              | '%s'            | C3A9         | C3A9
            SET NAMES ascii                              | _binary 'a' '%s'| C3A9         | 61C3A9
            SET NAMES latin1                             | '%s'            | C3A9FF       | C3A9FF
            SET NAMES latin1                             | _binary'%s'     | C3A95C27FF   | C3A927FF
            SET CHARACTER SET latin1                     | _binary'%s'     | C3A9FF       | C3A9FF
            SET CHARACTER SET latin1                     | N'%s'           | C3A9         | C3A9
            SET CHARACTER SET latin1                     | '%s'            | E9           | C3A9
            SET character_set_connection = latin1        | _binary'%s'     | C3A9         | C3A9
            """)
    void binaryColumnGetsTheBytesOfALiteral(String setting, String literal, String sentHex, String expectedHex)
            throws Exception {
        executeRequest(setting, 1);

        executeRequest("INSERT INTO t (body) VALUES (" + literal.formatted(decodeHex(sentHex)) + ")", 1);

        assertThat(observer.queryRow("SELECT HEX(body) FROM t")).containsExactly(expectedHex);
    }

    @Test
    void characterSetAppliesToTheLaterStatementsOfItsRequest() throws Exception {
        String insert = "INSERT INTO t (name) VALUES ('" + decodeHex("C3A9") + "')";

        executeRequest(String.join("; ", "SET NAMES latin1", insert, "SET NAMES utf8mb4", insert), 4);

        assertThat(observer.queryRow("SELECT GROUP_CONCAT(HEX(name) ORDER BY HEX(name)) FROM t"))
                .containsExactly("C383C2A9,C3A9");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'%s'", "_binary'%s'"})
    void binaryDefaultHasTheBytesOfTheConnection(String literal) throws Exception {
        executeRequest("SET NAMES latin1", 1);

        executeRequest("CREATE TABLE tagged (tag VARBINARY(4) DEFAULT " + literal.formatted(decodeHex("E9")) + ")", 1);

        executeRequest("INSERT INTO tagged VALUES ()", 1);
        assertThat(observer.queryRow("SELECT HEX(tag) FROM tagged")).containsExactly("E9");
    }

    /** Each character of {@code request} is one byte. */
    private void executeRequest(String request, int statementCount) throws IOException {
        client.sendPayload(Bytes.concat(new byte[] {COM_QUERY}, request.getBytes(ISO_8859_1)));
        for (int index = 0; index < statementCount; index++) {
            assertThat(client.readErrorNumber()).isZero();
        }
    }

    private static String decodeHex(String hex) {
        return new String(HexFormat.of().parseHex(hex), ISO_8859_1);
    }
}
