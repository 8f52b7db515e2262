package io.blipdb.sql.type;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IrregularDateTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO t VALUES ('2024-02-31')",
                "INSERT INTO t VALUES ('2024-02-00x')",
                "INSERT INTO t VALUES ('2024-02-00'); SELECT UNIX_TIMESTAMP(d) FROM t",
                "INSERT INTO t VALUES ('2024-02-00'); SELECT TIMESTAMP(d) FROM t",
                "INSERT INTO t VALUES ('2024-02-00 23:59:59.9')",
                "SELECT CAST('2024-00-00' AS DATE)",
                "SELECT YEAR('2024-00-00')",
                "SELECT LAST_DAY('2024-05-00')",
                "SELECT STR_TO_DATE('2024-05', '%Y-%m')"
            })
    void dateThatOnlyMySqlCanRepresentIsRefusedInsteadOfBecomingNull(String sql) {
        try (TestDatabase database = new TestDatabase()) {
            TestConnection connection = database.connect();
            connection.execute("CREATE TABLE t (d DATE); SET sql_mode = 'ALLOW_INVALID_DATES'");
            assertThat(connection.getErrorNumber(sql)).isEqualTo(1235);
        }
    }
}
