package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Generated values must equal those that release 0.2.0 has stored in rows and indexes. */
class GeneratedTextTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection client = database.connect();

    @ParameterizedTest
    @CsvSource({
        "INT(4) ZEROFILL, STORED, 0065",
        "INT(4) ZEROFILL, VIRTUAL, 0065",
        "BIT(8), STORED, A",
        "BIT(8), VIRTUAL, A"
    })
    void generatedColumnKeepsTheDisplayFormat(String type, String storage, String expected) {
        String definition = "VARCHAR(9) AS (code) " + storage;
        client.execute("CREATE TABLE seat (code " + type + ", label " + definition + ")");
        client.execute("INSERT INTO seat (code) VALUES (65); ALTER TABLE seat ADD added_label " + definition);

        assertThat(client.queryRow("SELECT label FROM seat")).isEqualTo(expected);
        assertThat(client.queryRow("SELECT added_label FROM seat")).isEqualTo(expected);
    }
}
