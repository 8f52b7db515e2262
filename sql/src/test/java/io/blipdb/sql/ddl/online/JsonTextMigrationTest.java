package io.blipdb.sql.ddl.online;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.catalog.RulesVersion;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The JSON columns that an earlier release has loaded from MariaDB. */
class JsonTextMigrationTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection client = database.connect();
    private final EarlierTables tables = new EarlierTables(database);

    @Test
    void expressionThatNestsJsonTextKeepsItsValuesUntilItIsReplaced() {
        client.execute("""
                CREATE TABLE t (details LONGTEXT COLLATE utf8mb4_bin CHECK (json_valid(`details`)),
                    list VARCHAR(20) AS (JSON_ARRAY(CONCAT(details))), KEY (list));
                INSERT INTO t (details) VALUES ('[1]')""");
        tables.rewriteExpressions(RulesVersion.RELEASE_0_3, "CONCAT(details)", "details");

        tables.migrateAll();

        assertThat(tables.listUnmigrated()).singleElement().asString().contains("JSON_EXTRACT(column, '$')");
        assertThat(client.getErrorNumber("INSERT INTO t (details) VALUES ('[2]')"))
                .isEqualTo(1235);
        assertThat(client.query("SELECT list FROM t WHERE details = '[1]'")).containsExactly("[\"[1]\"]");
        assertThat(client.query("SELECT COUNT(*) FROM t WHERE JSON_ARRAY(details) = JSON_ARRAY(JSON_ARRAY(1))"))
                .containsExactly("1");
        client.execute("ALTER TABLE t MODIFY list VARCHAR(20) AS (JSON_ARRAY(JSON_EXTRACT(details, '$')))");
        tables.migrateAll();
        assertThat(tables.listUnmigrated()).isEmpty();
        assertThat(client.query("SELECT list FROM t")).containsExactly("[[1]]");
    }

    @Test
    void validatedTextOfUnknownOriginIsReadButNotNested() {
        client.execute(
                "CREATE TABLE t (details LONGTEXT COLLATE utf8mb4_bin CHECK (json_valid(`details`))); INSERT INTO t VALUES ('[1]')");
        tables.rewriteExpressions(RulesVersion.RELEASE_0_2, ",\"explicitlyNamed\":false", "");

        tables.migrateAll();

        assertThat(tables.listUnmigrated()).isEmpty();
        assertThat(client.getErrorNumber("SELECT JSON_ARRAY(details) FROM t")).isEqualTo(1235);
        client.execute("DROP TABLE t; "
                + client.execute("SHOW CREATE TABLE t").rows().getFirst().getLast());
        assertThat(client.getErrorNumber("SELECT JSON_ARRAY(details) FROM t")).isEqualTo(1235);
    }
}
