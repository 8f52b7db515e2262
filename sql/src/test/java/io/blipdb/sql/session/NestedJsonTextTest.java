package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text with a json_valid check is not nested if MariaDB and MySQL could both have defined it. */
class NestedJsonTextTest {
    private static final String JSON_COLUMN = "details LONGTEXT COLLATE utf8mb4_bin CHECK (json_valid(`details`))";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection connection = database.connect();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "list TEXT AS (JSON_ARRAY(%s))",
                "list TEXT AS (JSON_SET('{}', '$.a', IFNULL(%s, native))) STORED",
                "list TEXT DEFAULT (JSON_OBJECT('a', %s))",
                "CHECK (JSON_DEPTH(JSON_ARRAY(%s)) > 1)",
                "KEY ((JSON_DEPTH(JSON_ARRAY(%s))))"
            })
    void expressionOfATableNestsJsonTextOnlyExplicitly(String template) {
        connection.execute(
                "CREATE TABLE t (native JSON, %s); INSERT INTO t (details) VALUES ('[1]')".formatted(JSON_COLUMN));
        String definition = showDefinition();

        assertIsRefused("CREATE TABLE u (native JSON, %s, %s)".formatted(JSON_COLUMN, template.formatted("details")));
        assertIsRefused("ALTER TABLE t ADD " + template.formatted("details"));

        assertThat(connection.query("SHOW TABLES")).containsExactly("t");
        assertThat(showDefinition()).isEqualTo(definition);
        connection.execute("ALTER TABLE t ADD " + template.formatted("JSON_EXTRACT(details, '$')"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "LONGTEXT COLLATE utf8mb4_bin CHECK (json_valid(details))",
                "VARCHAR(99) CHECK (json_valid(`details`))"
            })
    void ambiguousColumnIsRefusedAlsoAfterADump(String type) {
        connection.execute("CREATE TABLE t (details %s)".formatted(type));
        assertIsRefused("SELECT JSON_ARRAY(details) FROM t");

        connection.execute("DROP TABLE t; " + showDefinition() + "; INSERT INTO t VALUES ('[1]')");

        assertIsRefused(
                "SELECT JSON_ARRAYAGG(list) FROM (SELECT IFNULL(details, NULL) AS list FROM t UNION SELECT NULL) u");
        assertThat(connection.query("SELECT JSON_ARRAY(JSON_EXTRACT(details, '$'), CONCAT(details)) FROM t"))
                .containsExactly("[[1], \"[1]\"]");
    }

    @Test
    void aliasThatHidesAColumnOfTheOtherKindIsRefused() {
        connection.execute("CREATE TABLE t (note TEXT, %s)".formatted(JSON_COLUMN));

        assertIsRefused("SELECT note AS details FROM t HAVING JSON_DEPTH(JSON_ARRAY(details)) = 2");
        assertIsRefused("SELECT details AS note FROM t HAVING JSON_DEPTH(JSON_ARRAY(note)) = 3");
    }

    /** The expected value is the answer of MariaDB 10.11. */
    @Test
    void convertedCharacterSetKeepsADocumentUnlikeACast() {
        connection.execute("CREATE TABLE t (%s); INSERT INTO t VALUES ('[1]')".formatted(JSON_COLUMN));

        assertThat(
                        connection.query(
                                "SELECT JSON_ARRAY(CONVERT(details USING utf8mb4), CAST(details AS CHAR CHARACTER SET utf8mb4)) FROM t"))
                .containsExactly("[[1], \"[1]\"]");
        assertIsRefused("ALTER TABLE t ADD list TEXT AS (JSON_ARRAY(CONVERT(details USING utf8mb4)))");
    }

    private String showDefinition() {
        return connection.execute("SHOW CREATE TABLE t").rows().getFirst().getLast();
    }

    private void assertIsRefused(String sql) {
        assertThat(connection.getErrorNumber(sql)).isEqualTo(1235);
        assertThatThrownBy(() -> connection.execute(sql)).hasMessageContaining("use JSON_EXTRACT(column, '$')");
    }
}
