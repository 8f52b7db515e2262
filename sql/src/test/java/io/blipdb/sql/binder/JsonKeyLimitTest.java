package io.blipdb.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The binary log has 16 bits for the length of a key, so MySQL 8.4 stores no longer one either. */
class JsonKeyLimitTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection connection = database.connect();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO documents VALUES (JSON_ARRAY(JSON_OBJECT(REPEAT('k', 65536), 1)))",
                "INSERT IGNORE INTO documents VALUES (JSON_OBJECT(REPEAT('k', 65536), 1))",
                "INSERT INTO documents VALUES (CONCAT('{\"', REPEAT('é', 32768), '\": 1}'))",
                "UPDATE documents SET document = JSON_SET(document, CONCAT('$.', REPEAT('k', 65536)), 1)"
            })
    void keyAbove65535BytesIsRefused(String statement) {
        connection.execute("CREATE TABLE documents (document JSON)");
        connection.execute("INSERT INTO documents VALUES (JSON_OBJECT(REPEAT('k', 65535), 1))");

        assertThat(connection.getErrorNumber(statement)).isEqualTo(3151);
        assertThat(connection.queryRow("SELECT SUM(JSON_LENGTH(document)) FROM documents"))
                .isEqualTo("1");
    }
}
