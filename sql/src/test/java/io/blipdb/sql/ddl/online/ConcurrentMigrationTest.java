package io.blipdb.sql.ddl.online;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.catalog.RulesVersion;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A migration that succeeds must not undo, or delay, the DDL and table locks that precede its end. */
class ConcurrentMigrationTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "RENAME TABLE parent TO owner",
                "RENAME TABLE t TO u",
                "RENAME TABLE t TO u, u TO t",
                "RENAME TABLE parent TO x, child TO parent, x TO child",
                "ALTER TABLE parent RENAME COLUMN id TO code",
                "ALTER TABLE parent RENAME TO owner, ADD KEY (id DESC)",
                "ALTER TABLE t RENAME COLUMN id TO code",
                "ALTER TABLE t RENAME TO u, MODIFY n BIGINT",
                "ALTER TABLE t COMMENT 'changed'",
                "ALTER TABLE t AUTO_INCREMENT = 90",
                "ALTER TABLE t ALTER n SET DEFAULT 7",
                "ALTER TABLE t DROP CHECK small",
                "ALTER TABLE t DROP FOREIGN KEY link",
                "ALTER TABLE t DROP doubled",
                "ALTER TABLE t FORCE",
                "ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES t (doubled)",
                "ALTER TABLE child DROP FOREIGN KEY owner",
                "CREATE TABLE u LIKE t",
                "CREATE TABLE u (id INT, FOREIGN KEY (id) REFERENCES t (id))",
                "DROP TABLE child; TRUNCATE t",
                "DROP TABLE child, t",
                "DROP TABLE child, t; CREATE TABLE t (id INT)",
                "DROP DATABASE test; CREATE DATABASE test; USE test",
                "SET foreign_key_checks = 0; DROP TABLE parent",
                "SET foreign_key_checks = 0; TRUNCATE parent",
                "LOCK TABLES t WRITE; ALTER TABLE t ADD note TEXT; UNLOCK TABLES",
                "LOCK TABLES t READ",
                "LOCK TABLES parent WRITE, t WRITE, child WRITE; UPDATE t SET n = 9",
                "FLUSH TABLES WITH READ LOCK",
                "OPTIMIZE TABLE t"
            })
    void statementHasTheSameEffectDuringAVerification(String statement) {
        List<String> expected = describeOutcome(statement, _ -> {});

        assertThat(describeOutcome(statement, tables -> {
                    tables.rewriteTables(RulesVersion.RELEASE_0_3, record -> record);
                    tables.startNextChange().orElseThrow();
                }))
                .isEqualTo(expected);
    }

    private static List<String> describeOutcome(String statement, Consumer<EarlierTables> preparation) {
        try (var database = new TestDatabase()) {
            TestConnection client = database.connect();
            var tables = new EarlierTables(database);
            client.execute("""
                    CREATE TABLE parent (id INT PRIMARY KEY);
                    CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, n INT, doubled INT AS (n * 2) STORED UNIQUE, parent_id INT,
                        CONSTRAINT small CHECK (n < 100), CONSTRAINT link FOREIGN KEY (parent_id) REFERENCES parent (id));
                    CREATE TABLE child (id INT, CONSTRAINT owner FOREIGN KEY (id) REFERENCES t (id));
                    INSERT INTO parent VALUES (1);
                    INSERT INTO t (id, n, parent_id) VALUES (2, 1, 1);
                    INSERT INTO child VALUES (2);
                    SET lock_wait_timeout = 1""");
            preparation.accept(tables);
            client.execute(statement);
            tables.migrateAll();
            client.execute("UNLOCK TABLES");

            List<String> outcome = new ArrayList<>(tables.listUnmigrated());
            for (String name : client.query("SHOW TABLES")) {
                outcome.add(client.queryRow("SHOW CREATE TABLE " + name));
                outcome.add(client.queryRow("CHECK TABLE " + name));
                outcome.addAll(client.query("SELECT * FROM " + name));
            }
            return outcome;
        }
    }
}
