package io.blipdb.sql.type;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CollationStatementTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    @Test
    void wideCharacterIsTextWhoseBytesAreRefused() {
        TestConnection client = database.connect();
        client.execute("CREATE TABLE t AS SELECT CHAR(233 USING utf16) AS c");

        assertThat(client.queryRow("SELECT c, HEX(CONCAT(CHAR(233 USING utf32), 'a')), c = CHAR(69 USING ucs2) FROM t"))
                .isEqualTo("é|C3A961|1");
        assertThat(client.getErrorNumber("SELECT HEX(UPPER(CHAR(233 USING utf16)))"))
                .isEqualTo(1235);
    }

    @Test
    void literalOfAViewIsComparableUnderAnotherCollation() {
        TestConnection client = database.connect();
        client.execute("SET NAMES utf8mb4 COLLATE utf8mb4_general_ci; CREATE VIEW v AS SELECT 'open' AS state");
        client.execute("SET NAMES utf8mb4 COLLATE utf8mb4_0900_as_cs");

        assertThat(
                        client.queryRow(
                                "SELECT state = 'OPEN', 'OPEN' IN (state, 'x'), state LIKE 'O%', CONCAT(state, 'x') = 'OPENX' FROM v"))
                .isEqualTo("1|1|1|1");
    }
}
