package io.blipdb.sql.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SystemTablesTest {
    private final TestDatabase database = new TestDatabase();
    private final TestConnection connection = database.connect();

    @BeforeEach
    void createSchema() {
        connection.execute(
                "CREATE TABLE seat (section VARCHAR(9), number INT CHECK (number > 0), sales INT, PRIMARY KEY (section, number))");
        connection.execute(
                "CREATE TABLE ticket (section VARCHAR(9), number INT, FOREIGN KEY (section, number) REFERENCES seat (section, number))");
        connection.execute(
                "CREATE VIEW sections AS SELECT section FROM seat; INSERT INTO seat VALUES ('Balcony', 7, 0)");
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void everySystemTableCanBeReadAndDescribed() {
        for (QualifiedName name : SystemTables.getNames()) {
            assertThat(connection.execute("SELECT * FROM " + name).columns())
                    .as("%s", name)
                    .hasSameSizeAs(connection.query("DESCRIBE " + name));
        }
    }

    @Test
    void informationSchemaLabelsAreUpperCaseUnlessAliased() {
        assertThat(connection
                        .execute("SELECT table_name, engine AS e FROM information_schema.tables")
                        .columns())
                .extracting(ResultColumn::name)
                .containsExactly("TABLE_NAME", "e");
    }

    @Test
    void hotKeyIsShownAsColumnValues() {
        connection.execute(
                "BEGIN; SELECT * FROM seat WHERE section = 'balcony' AND number = 7; INSERT INTO ticket VALUES (NULL, NULL)");
        database.connect().execute("UPDATE seat SET sales = 1");
        assertThat(connection.getErrorNumber("COMMIT")).isEqualTo(1213);

        assertThat(connection.queryRow("SELECT * FROM performance_schema.blipdb_hot_keys"))
                .isEqualTo("test|seat|PRIMARY|Balcony, 7|1");
    }

    @Test
    void onlyDumpMaySkipStatementsOnMySqlDatabase() {
        assertThat(connection.getErrorNumber("USE mysql; INSERT INTO user VALUES ('a')"))
                .isEqualTo(1235);
        connection.execute("""
                SET unique_checks = 0; DROP TABLE IF EXISTS user; CREATE TABLE user (name TEXT) TABLESPACE `mysql`;
                LOCK TABLES user WRITE; ALTER TABLE user DISABLE KEYS; INSERT INTO user VALUES ('a')""");
        assertThat(connection.queryRow("SHOW WARNINGS")).contains("CREATE USER");
    }
}
