package io.blipdb.sql.ddl.online;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.RulesVersion;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import io.blipdb.sql.executor.write.table.MigrationGate;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The verification of the generated values and checks of earlier releases. */
class ValueMigrationTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection client = database.connect();
    private final EarlierTables tables = new EarlierTables(database);

    @Test
    void tableWithoutExpressionsNeedsNoMigration() {
        client.execute("CREATE TABLE t (name VARCHAR(9) PRIMARY KEY, at TIMESTAMP DEFAULT CURRENT_TIMESTAMP)");

        tables.rewriteTables(RulesVersion.RELEASE_0_2, record -> record);

        assertThat(tables.listUnmigrated()).isEmpty();
        assertThat(tables.startNextChange()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DECIMAL(12, 2) AS (price * quantity + 1) STORED",
                "INT AS (price > quantity AND email LIKE '%.org' AND day < '2030-01-01')",
                "VARCHAR(40) AS (LOWER(TRIM(email))) STORED",
                "VARCHAR(40) AS (details->>'$.code')",
                "INT AS (details->'$.row') STORED",
                "VARCHAR(40) AS (CAST(details->>'$.code' AS CHAR(20)) COLLATE utf8mb4_bin)",
                "DATE AS (details->>'$.day')",
                "INT AS (JSON_VALUE(details, '$.row' RETURNING SIGNED))",
                "INT AS (IF(email IS NULL, NULL, quantity))",
                "VARCHAR(60) AS (CASE quantity WHEN 0 THEN NULL ELSE CONCAT(email, '-', quantity) END)",
                "DATE AS (day + INTERVAL quantity DAY)",
                "BINARY(16) AS (UNHEX(MD5(email))) STORED",
                "DATE AS (IFNULL(day, '9999-12-31')) STORED",
                "BINARY(16) AS (UUID_TO_BIN(MD5(email)))",
                "VARCHAR(40) AS (REGEXP_REPLACE(email, '[^a-z]', ''))",
                "CHAR(7) AS (DATE_FORMAT(day, '%Y-%m'))",
                "CHAR(32) AS (MD5(CONCAT(email, price))) STORED",
                "INT AS (CAST(SUBSTRING(CONCAT('A', quantity), 2) AS UNSIGNED))"
            })
    void ordinaryColumnStaysInUseWhileItIsVerified(String definition) {
        client.execute("""
                CREATE TABLE t (id INT PRIMARY KEY, price DECIMAL(6, 2), quantity INT CHECK (quantity > 0), email VARCHAR(40),
                    day DATE, details JSON, derived %s, UNIQUE KEY by_derived (derived))""".formatted(definition));
        String insert = """
                INSERT INTO t (id, price, quantity, email, day, details)
                VALUES (%d, 2.5, 2, 'Ann@example.org', '2027-01-02', '{"code": "x", "row": 7, "day": "2027-01-02"}')""";
        client.execute(insert.formatted(1));
        tables.rewriteTables(RulesVersion.RELEASE_0_3, record -> record);
        Table before = tables.getTable("t");
        client.execute("SET innodb_lock_wait_timeout = 1");

        tables.startNextChange().orElseThrow();

        assertThat(client.getErrorNumber(insert.formatted(2))).isEqualTo(1062);
        client.execute("UPDATE t SET id = 3");
        assertThat(client.queryRow("EXPLAIN SELECT id FROM t FORCE INDEX (by_derived) WHERE derived IS NULL"))
                .contains("by_derived");
        tables.migrateAll();
        assertThat(tables.listUnmigrated()).isEmpty();
        assertThat(tables.getTable("t").getIndexes()).isEqualTo(before.getIndexes());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "VARCHAR(20) AS (CONCAT(price - price))",
                "VARCHAR(40) AS (TO_BASE64(COALESCE(weight, 0)))",
                "BIGINT AS (IF(price > 0, NULLIF(day, '2027-01-01'), NULL) + 0)",
                "DATE AS (JSON_VALUE(details, '$.at' RETURNING DATE))",
                "VARCHAR(20) AS (CHARSET(details))"
            })
    void uniqueKeyOnAChangedResultDelaysWrites(String definition) {
        client.execute("CREATE TABLE t (price DECIMAL(6, 2), weight FLOAT, day DATE, details JSON, derived %s UNIQUE)"
                .formatted(definition));
        tables.rewriteTables(RulesVersion.RELEASE_0_3, record -> record);

        assertThat(MigrationGate.listBlockingTables(
                        tables.getTable("t"), tables.getTransactions().cache().getLocalCatalog()))
                .isNotEmpty();
    }

    /** Path {@code $.old} holds the value that release 0.2.0 has computed from {@code $.new}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CAST(details->>'$.old' AS DATETIME) | 2026-01-02 03:04:05 | 2026-01-02 03:04:05+01
            JSON_VALUE(details, '$.old' RETURNING SIGNED) | 2 | 1.7
            JSON_VALUE(details, '$.old' RETURNING UNSIGNED) | 100 | 1e2""")
    void functionalIndexOfChangedConversionEqualsItsTable(String expression, String oldText, String newText) {
        client.execute("""
                CREATE TABLE t (id INT PRIMARY KEY, details JSON, KEY by_value ((%s)));
                INSERT INTO t VALUES (1, JSON_OBJECT('old', '%s', 'new', '%s'))""".formatted(expression, oldText, newText));
        tables.rewriteExpressions(RulesVersion.RELEASE_0_2, "$.old", "$.new");
        String query =
                "SELECT id FROM t FORCE INDEX (by_value) WHERE %s IS NULL".formatted(expression.replace("old", "new"));

        assertThat(client.query(query)).containsExactly("1");

        tables.migrateAll();
        assertThat(client.queryRow("EXPLAIN " + query)).contains("by_value");
        assertThat(client.query(query)).containsExactly("1");
    }

    @Test
    void valuesOfOtherSqlModesAndTimeZonesAreAccepted() {
        client.execute("""
                CREATE TABLE t (note VARCHAR(20), at TIMESTAMP, n TINYINT AS (note) STORED NOT NULL, day DATE AS (note) STORED,
                    short CHAR(2) AS (note), local_hour INT AS (HOUR(at)) STORED, CHECK (HOUR(at) = 12));
                SET time_zone = '+05:00';
                INSERT IGNORE INTO t (note, at) VALUES ('999x', '2027-01-01 12:00:00'), ('2027-00-01', NULL), (NULL, NULL);
                SET sql_mode = '';
                INSERT INTO t (note) VALUES ('2027-00-01'), ('0000-00-00')""");
        List<String> rows = client.query("SELECT * FROM t");
        tables.rewriteTables(RulesVersion.RELEASE_0_2, record -> record);

        tables.migrateAll();

        assertThat(tables.listUnmigrated()).isEmpty();
        assertThat(client.query("SELECT * FROM t")).isEqualTo(rows);
    }

    @Test
    void otherStoredValueIsKeptUntilForceComputesIt() {
        client.execute("""
                CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9), n INT, folded VARCHAR(9) AS (TRIM(name)) STORED);
                INSERT INTO t (id, name) VALUES (1, 'A'), (2, 'B')""");
        tables.rewriteExpressions(RulesVersion.RELEASE_0_3, "TRIM", "LOWER");

        tables.migrateAll();
        client.execute("UPDATE t SET n = 1; UPDATE t SET name = 'C' WHERE id = 2; ALTER TABLE t MODIFY n VARCHAR(9)");
        tables.migrateAll();

        assertThat(tables.listUnmigrated()).singleElement().asString().contains("'folded'", "FORCE");
        assertThat(client.query("SELECT folded FROM t")).containsExactly("A", "c");
        client.execute("ALTER TABLE t FORCE");
        tables.migrateAll();
        assertThat(tables.listUnmigrated()).isEmpty();
        assertThat(client.query("SELECT folded FROM t")).containsExactly("a", "c");
    }

    @Test
    void uniqueKeyOnOtherStoredValuesAdmitsNoDuplicate() {
        client.execute("""
                CREATE TABLE t (n INT, label INT AS (n + 10) STORED, note TEXT, UNIQUE KEY by_label (label));
                INSERT INTO t (n) VALUES (1), (2)""");
        tables.rewriteExpressions(RulesVersion.RELEASE_0_3, "n + 10", "n DIV 9");
        tables.migrateAll();

        assertThat(client.getErrorNumber("INSERT INTO t (n) VALUES (1)")).isEqualTo(1235);
        assertThat(client.getErrorNumber("ALTER TABLE t FORCE")).isEqualTo(1062);
        client.execute("ALTER TABLE t DROP note; SET innodb_lock_wait_timeout = 1");
        assertThat(client.getErrorNumber("INSERT INTO t (n) VALUES (1)")).isIn(1205, 1235);
        assertThat(client.query("SELECT label FROM t ORDER BY n")).containsExactly("11", "12");

        client.execute(
                "ALTER TABLE t DROP KEY by_label; DELETE FROM t WHERE n = 2; ALTER TABLE t ADD UNIQUE (label), FORCE");
        tables.migrateAll();
        assertThat(client.getErrorNumber("INSERT INTO t (n) VALUES (1)")).isEqualTo(1062);
    }

    @ParameterizedTest
    @ValueSource(strings = {"STORED", "VIRTUAL"})
    void valueOfAForeignKeyIsNeverReplaced(String storage) {
        client.execute("""
                CREATE TABLE t (n INT, label INT AS (n + 10) %s UNIQUE);
                CREATE TABLE child (label INT, CONSTRAINT link FOREIGN KEY (label) REFERENCES t (label));
                INSERT INTO t (n) VALUES (1);
                INSERT INTO child VALUES (11)""".formatted(storage));
        tables.rewriteExpressions(RulesVersion.RELEASE_0_3, "n + 10", "n + 20");

        tables.migrateAll();

        assertThat(tables.listUnmigrated())
                .singleElement()
                .asString()
                .startsWith("t: ")
                .doesNotContain("QUEUED");
        assertThat(client.getErrorNumber("ALTER TABLE t FORCE")).isEqualTo(1451);
        assertThat(client.getErrorNumber("INSERT INTO child VALUES (11)")).isEqualTo(1235);
    }

    @Test
    void virtualValuesAreComputedOnReadAndThenRebuilt() {
        client.execute("""
                CREATE TABLE t (id INT PRIMARY KEY, n INT, root INT AS (FLOOR(EXP(n))), KEY by_root (root),
                    KEY by_expression ((CAST(EXP(n + 5) AS SIGNED))));
                INSERT INTO t (id, n) VALUES (1, 4)""");
        tables.rewriteExpressions(RulesVersion.RELEASE_0_3, "EXP", "SQRT");
        List<String> queries = List.of(
                "SELECT id FROM t FORCE INDEX (by_root) WHERE root = 2",
                "SELECT id FROM t FORCE INDEX (by_expression) WHERE CAST(SQRT(n + 5) AS SIGNED) = 3");
        assertThat(queries).allMatch(query -> client.query(query).equals(List.of("1")));

        tables.migrateAll();

        assertThat(tables.listUnmigrated()).isEmpty();
        assertThat(queries).allMatch(query -> client.query(query).equals(List.of("1")));
        assertThat(queries)
                .allMatch(query -> client.queryRow("EXPLAIN " + query).contains("by_"));
        assertThat(client.queryRow("CHECK TABLE t")).endsWith("OK");
    }

    @Test
    void writesBetweenTheBatchesOfARebuildLoseNothing() {
        client.execute("""
                CREATE TABLE t (id INT PRIMARY KEY, n INT, note INT, label INT AS (n + 10), KEY by_label (label));
                SET cte_max_recursion_depth = 20000;
                INSERT INTO t (id, n) WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 19999)
                    SELECT n, n FROM s;
                CREATE TABLE expected (id INT PRIMARY KEY, n INT, note INT) SELECT id, n, note FROM t""");
        tables.rewriteExpressions(RulesVersion.RELEASE_0_3, "n + 10", "n + 20");
        int verificationId = tables.startNextChange().orElseThrow();
        assertThat(new SchemaChangeRunner(tables.getTransactions(), verificationId, new FakeLoadProbe()).executeStep())
                .isFalse();

        tables.startNextChange();
        int changeId = requireNonNull(tables.getTable("t").getPendingChange()).id();
        int stepCount = 0;
        while (new SchemaChangeRunner(tables.getTransactions(), changeId, new FakeLoadProbe()).executeStep()) {
            stepCount++;
            for (String name : List.of("t", "expected")) {
                client.execute("""
                        UPDATE %1$s SET note = 1 WHERE id %% 1000 = %2$d;
                        UPDATE %1$s SET n = -n WHERE id %% 1000 = 300 + %2$d;
                        DELETE FROM %1$s WHERE id %% 1000 = 600 + %2$d;
                        INSERT INTO %1$s (id, n) VALUES (-%2$d, 1), (20000 + %2$d, 2)""".formatted(name, stepCount));
            }
        }

        assertThat(stepCount).isGreaterThan(1);
        assertThat(tables.getTable("t").getDefinition().rulesVersion()).isEqualTo(RulesVersion.CURRENT);
        assertThat(client.query("SELECT * FROM t ORDER BY id"))
                .isEqualTo(client.query("SELECT *, n + 20 FROM expected ORDER BY id"));
        assertThat(client.queryRow("CHECK TABLE t")).endsWith("OK");
    }

    @Test
    void rowThatFailsACheckIsReportedAndCanBeCorrected() {
        client.execute("CREATE TABLE t (n INT, CONSTRAINT small CHECK (n < 100)); INSERT INTO t VALUES (50)");
        tables.rewriteExpressions(RulesVersion.RELEASE_0_3, "n < 100", "n < 10");

        tables.migrateAll();

        assertThat(tables.listUnmigrated()).singleElement().asString().contains("'small'");
        client.execute("UPDATE t SET n = 5; ALTER TABLE t FORCE");
        tables.migrateAll();
        assertThat(tables.listUnmigrated()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            crc BIGINT AS (CRC32(CONCAT(name, TIMESTAMP '2026-01-02 03:04:05+00:00'))) | DROP crc
            crc BIGINT AS (CRC32(CONCAT(name, TIMESTAMP '2026-01-02 03:04:05+00:00'))) STORED | MODIFY crc BIGINT
            crc BIGINT DEFAULT (CRC32(CONCAT(name, TIMESTAMP '2026-01-02 03:04:05+00:00'))) | ALTER crc SET DEFAULT 0
            crc BIGINT, KEY by_crc ((CRC32(CONCAT(name, TIMESTAMP '2026-01-02 03:04:05+00:00')))) | DROP KEY by_crc
            crc BIGINT, CONSTRAINT known CHECK (CRC32(CONCAT(name, TIMESTAMP '2026-01-02 03:04:05+00:00')) > 0) | DROP CHECK known""")
    void tableWithARefusedExpressionIsReadableUntilThatIsReplaced(String elements, String repair) {
        client.execute(
                "CREATE TABLE t (name VARCHAR(9), %s); INSERT INTO t (name) VALUES ('a'), ('b')".formatted(elements));
        List<String> rows = client.query("SELECT * FROM t");
        tables.rewriteExpressions(RulesVersion.RELEASE_0_3, "+00:00", "-00:00");

        tables.migrateAll();

        assertThat(tables.listUnmigrated()).singleElement().asString().contains("-00:00");
        assertThat(client.query("SELECT * FROM t WHERE name <> ''")).isEqualTo(rows);
        assertThat(client.queryRow("SHOW CREATE TABLE t")).contains("-00:00");
        assertThat(client.getErrorNumber("INSERT INTO t (name) VALUES ('c')")).isEqualTo(1525);
        client.execute("DELETE FROM t WHERE name = 'b'");
        client.execute("ALTER TABLE t " + repair);
        tables.migrateAll();
        assertThat(tables.listUnmigrated()).isEmpty();
        client.execute("INSERT INTO t (name) VALUES ('c')");
    }

    @Test
    void refusedDefaultFailsOnlyTheWritesThatUseIt() {
        client.execute("""
                CREATE TABLE t (id INT PRIMARY KEY, sold_at DATETIME DEFAULT (TIMESTAMP '2026-01-02 03:04:05+00:00'));
                INSERT INTO t (id) VALUES (1)""");
        tables.rewriteExpressions(RulesVersion.RELEASE_0_3, "+00:00", "-00:00");
        tables.migrateAll();

        client.execute("INSERT INTO t VALUES (2, '2027-01-01'); UPDATE t SET sold_at = '2028-01-01' WHERE id = 1");

        assertThat(client.getErrorNumber("INSERT INTO t (id) VALUES (3)")).isEqualTo(1525);
        assertThat(client.query("SELECT YEAR(sold_at) FROM t ORDER BY id")).containsExactly("2028", "2027");
    }

    @Test
    void updateCannotMoveAnotherStoredValueBehindTheVerification() {
        client.execute(
                "CREATE TABLE t (id INT PRIMARY KEY, n INT, label INT AS (n + 10) STORED); INSERT INTO t (id, n) VALUES (9, 1)");
        tables.rewriteExpressions(RulesVersion.RELEASE_0_3, "n + 10", "n + 20");
        tables.startNextChange().orElseThrow();

        assertThat(client.getErrorNumber("UPDATE t SET id = 1")).isEqualTo(1707);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE t ADD note TEXT", "ALTER TABLE t ADD KEY (n)", "RENAME TABLE parent TO owner"})
    void verificationDoesNotDelayOtherDefinitions(String statement) {
        client.execute("""
                CREATE TABLE parent (id INT PRIMARY KEY);
                CREATE TABLE t (id INT, n INT, CONSTRAINT small CHECK (n < 100), FOREIGN KEY (id) REFERENCES parent (id));
                INSERT INTO t (n) VALUES (50);
                SET lock_wait_timeout = 1""");
        tables.rewriteExpressions(RulesVersion.RELEASE_0_3, "n < 100", "n < 10");
        tables.startNextChange().orElseThrow();

        client.execute(statement);

        tables.migrateAll();
        assertThat(tables.listUnmigrated()).singleElement().asString().contains("'small'");
    }

    @Test
    void virtualColumnThatFailsForARowKeepsItsStoredValue() {
        client.execute(
                "CREATE TABLE t (name VARCHAR(9), crc BIGINT AS (CRC32(CONCAT(name, 0x41)))); INSERT INTO t (name) VALUES ('a')");
        List<String> rows = client.query("SELECT * FROM t");
        tables.rewriteExpressions(RulesVersion.RELEASE_0_1, "0x41", "0xFF");

        tables.migrateAll();

        assertThat(tables.listUnmigrated()).singleElement().asString().contains("0xFF");
        assertThat(client.query("SELECT * FROM t")).isEqualTo(rows);
    }

    @Test
    void migrationThatAnEarlierReleaseHasStartedIsReplaced() throws InterruptedException {
        client.execute("CREATE TABLE t (n INT, CONSTRAINT small CHECK (n < 100)); INSERT INTO t VALUES (50)");
        tables.rewriteExpressions(RulesVersion.RELEASE_0_3, "n < 100", "n < 10");
        tables.startNextChange().orElseThrow();
        tables.getTransactions().executeEdit(editor -> {
            Table table = tables.getTable("t");
            String record = new String(CatalogCodec.encodeRecord(table.getDefinition()), UTF_8)
                    .replaceAll(",\"rulesVersion\":\"\\w+\"", "");
            editor.endPendingChange(table.getQualifiedName());
            editor.putTable(new Table(CatalogCodec.decodeRecord(record.getBytes(UTF_8), TableDefinition.class)));
            return true;
        });
        assertThat(TableMigration.isObsolete(tables.getTable("t").getPendingChange()))
                .isTrue();

        try (var _ = new SchemaChangeRecovery(tables.getTransactions(), new FakeLoadProbe(), Duration.ofMillis(20))) {
            while (!tables.listUnmigrated().getFirst().contains("'small'")) {
                Thread.sleep(10);
            }
        }

        assertThat(tables.getTable("t").getDefinition().rulesVersion()).isEqualTo(RulesVersion.RELEASE_0_3);
    }

    @Test
    void verificationDoesNotFailAnOpenTransaction() {
        client.execute("""
                CREATE TABLE t (id INT PRIMARY KEY, n INT CHECK (n > 0), doubled INT AS (n * 2) STORED);
                INSERT INTO t (id, n) VALUES (1, 1), (2, 2)""");
        tables.rewriteTables(RulesVersion.RELEASE_0_3, record -> record);
        tables.queueTables();
        // A transaction that has requested a named lock is not replayed after a conflict.
        client.execute("BEGIN; UPDATE t SET n = 5 WHERE id = 1; SELECT GET_LOCK('job', 0)");

        tables.migrateAll();

        assertThat(tables.listUnmigrated()).isEmpty();
        client.execute("COMMIT");
        assertThat(client.query("SELECT doubled FROM t")).containsExactly("10", "4");
    }
}
