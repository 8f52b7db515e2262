package io.blipdb.sql.ddl.online;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The migration of the keys of release 0.1.0. */
class KeyMigrationTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection client = database.connect();
    private final EarlierTables tables = new EarlierTables(database);

    @Test
    void onlyIndexesOnTextAreRebuilt() {
        createTables("""
                CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9) UNIQUE, n INT, KEY (n)) COLLATE utf8mb4_bin;
                INSERT INTO t VALUES (1, 'b', 1), (2, 'C', 2)""");
        String definition = client.queryRow("SHOW CREATE TABLE t");
        Table before = tables.getTable("t");

        tables.migrateAll();

        assertThat(client.query("SELECT id FROM t FORCE INDEX (name) WHERE name = 'c'"))
                .containsExactly("2");
        assertThat(client.getErrorNumber("INSERT INTO t VALUES (3, 'B', 3)")).isEqualTo(1062);
        assertThat(client.queryRow("SHOW CREATE TABLE t")).isEqualTo(definition);
        assertThat(tables.getTable("t").getIndexes())
                .filteredOn(index -> !before.getIndexes().contains(index))
                .singleElement()
                .matches(index -> index.name().equals("name"));
    }

    @Test
    void tableWithoutKeysOnTextIsWritableAndSwitchesInOneCommit() {
        createTables("""
                CREATE TABLE t (id INT PRIMARY KEY, kind ENUM('a', 'b'), KEY (kind));
                INSERT INTO t VALUES (1, 'B');
                ALTER TABLE t ADD name VARCHAR(3) NOT NULL DEFAULT 'EUR'""");
        client.execute("INSERT INTO t VALUES (2, 'a', 'USD')");

        assertThat(tables.startNextChange()).isEmpty();

        assertThat(tables.listUnmigrated()).isEmpty();
        client.execute("ALTER TABLE t MODIFY name VARCHAR(9) NOT NULL");
        assertThat(client.query("SELECT name FROM t WHERE kind = 'b'")).containsExactly("EUR");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT n FROM t WHERE name = 'A' ORDER BY n                                    | 1 2
            SELECT n FROM t WHERE name > 'a' ORDER BY name LIMIT 1                         | 3
            SELECT n FROM t ORDER BY name DESC LIMIT 1                                     | 4
            SELECT MAX(name) FROM t                                                        | C
            SELECT n FROM t WHERE kind = 7 AND name >= 'b' ORDER BY kind, name             | 3 4
            SELECT COUNT(*) FROM t GROUP BY name ORDER BY 1                                | 1 1 2
            SELECT COUNT(DISTINCT name) FROM t                                             | 3
            SELECT COUNT(*) FROM (SELECT DISTINCT name FROM t) names                       | 3
            SELECT COUNT(*) FROM t JOIN t other USING (name)                               | 6
            SELECT COUNT(*) FROM t LEFT JOIN t other USING (name)                          | 6
            SELECT n FROM t WHERE name IN (SELECT name FROM t other WHERE other.n = 1)     | 2 1
            SELECT n FROM t WHERE name = 'c' FOR UPDATE                                    | 4""")
    void tableWithDuplicatesIsReadByTheCurrentRules(String query, String expected) {
        createDuplicates();

        assertThat(String.join(" ", client.query(query))).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP PRIMARY KEY", "MODIFY name VARCHAR(9) COLLATE utf8mb4_0900_as_cs"})
    void tableWithDuplicatesRefusesWritesUntilItsKeyIsChanged(String repair) {
        createDuplicates();
        assertThat(tables.listUnmigrated()).singleElement().asString().contains("Duplicate entry");
        for (String write :
                List.of("DELETE FROM t WHERE n = 1", "REPLACE INTO t VALUES ('a', 7, 9)", "UPDATE t SET n = 0")) {
            assertThat(client.getErrorNumber(write)).isEqualTo(1235);
        }

        client.execute("ALTER TABLE t " + repair);
        tables.migrateAll();

        assertThat(tables.listUnmigrated()).isEmpty();
        client.execute("DELETE FROM t WHERE n = 1");
        assertThat(client.query("SELECT n FROM t ORDER BY n")).containsExactly("2", "3", "4");
    }

    @Test
    void childWithoutAParentBlocksBothTablesUntilItsForeignKeyIsDropped() {
        createParentAndChild();
        client.execute(
                "SET foreign_key_checks = 0; INSERT INTO child VALUES (2, 'O’Brien'); SET foreign_key_checks = 1");
        tables.rewriteToFirstRelease();

        tables.migrateAll();

        assertThat(tables.listUnmigrated()).singleElement().asString().contains("child: ", "link");
        assertThat(client.getErrorNumber("DELETE FROM parent")).isEqualTo(1235);
        client.execute("ALTER TABLE child DROP FOREIGN KEY link");
        tables.migrateAll();
        client.execute("UPDATE child SET name = 'O''Brien'");
        client.execute("ALTER TABLE child ADD FOREIGN KEY (name) REFERENCES parent (name)");
        assertThat(client.getErrorNumber("DELETE FROM parent")).isEqualTo(1451);
    }

    @Test
    void foreignKeysInACycleAreVerified() {
        createTables("""
                SET foreign_key_checks = 0;
                CREATE TABLE a (name VARCHAR(9) PRIMARY KEY, FOREIGN KEY (name) REFERENCES b (name)) COLLATE utf8mb4_bin;
                CREATE TABLE b (name VARCHAR(9) PRIMARY KEY, owner VARCHAR(9), FOREIGN KEY (name) REFERENCES a (name),
                    FOREIGN KEY (owner) REFERENCES b (name)) COLLATE utf8mb4_bin;
                INSERT INTO a VALUES ('x');
                INSERT INTO b VALUES ('x', 'x');
                SET foreign_key_checks = 1""");

        tables.migrateAll();

        assertThat(tables.listUnmigrated()).isEmpty();
        assertThat(client.getErrorNumber("DELETE FROM a")).isEqualTo(1451);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "BEGIN; SELECT * FROM child"})
    void writeWaitsForTheMigrationOfItsParent(String prelude) {
        createParentAndChild();
        tables.rewriteToFirstRelease();
        tables.queueTables();
        tables.startNextChange().orElseThrow();
        client.execute(prelude);
        client.execute("SET innodb_lock_wait_timeout = 60");

        var insert = CompletableFuture.runAsync(() -> client.execute("INSERT INTO child VALUES (2, 'o''brien')"));
        assertThatThrownBy(() -> insert.get(200, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        tables.migrateAll();

        insert.join();
        client.execute("COMMIT");
        assertThat(client.query("SELECT id FROM child ORDER BY id")).containsExactly("1", "2");
    }

    @Test
    void waitingTransactionDoesNotBlockALaterStep() throws InterruptedException {
        createParentAndChild();
        tables.rewriteToFirstRelease();
        tables.queueTables();
        client.execute("SET innodb_lock_wait_timeout = 10; BEGIN; SELECT * FROM child");
        int changeId = tables.startNextChange().orElseThrow();
        var insert =
                CompletableFuture.runAsync(() -> client.execute("INSERT INTO child VALUES (2, 'o''brien'); COMMIT"));
        assertThatThrownBy(() -> insert.get(200, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);

        // The pause lets the writer see the outcome of each step.
        for (var step = OptionalInt.of(changeId); step.isPresent(); step = tables.startNextChange()) {
            SchemaChanges.finishChange(tables.getTransactions(), step.getAsInt(), new FakeLoadProbe(), () -> {});
            Thread.sleep(200);
        }
        tables.migrateAll();

        insert.join();
        assertThat(client.query("SELECT id FROM child ORDER BY id")).containsExactly("1", "2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"parent", "child"})
    void droppingTheChildDuringARebuildLetsTheParentFinish(String rebuiltTable) {
        createParentAndChild();
        tables.rewriteToFirstRelease();
        int changeId = tables.startNextChange().orElseThrow();
        while (tables.getTable(rebuiltTable).getPendingChange() == null) {
            SchemaChanges.finishChange(tables.getTransactions(), changeId, new FakeLoadProbe(), () -> {});
            changeId = tables.startNextChange().orElseThrow();
        }

        client.execute("DROP TABLE child");
        tables.migrateAll();

        assertThat(tables.listUnmigrated()).isEmpty();
        assertThat(client.query("SHOW TABLES")).containsExactly("parent");
        assertThat(client.queryRow("SELECT name FROM parent WHERE name = 'o''brien'"))
                .isEqualTo("O'Brien");
        assertThat(client.getErrorNumber("INSERT INTO parent VALUES ('O''BRIEN')"))
                .isEqualTo(1062);
        assertThat(client.queryRow("CHECK TABLE parent")).endsWith("OK");
    }

    @Test
    void writeTimesOutWhileTheKeysAreRebuilt() {
        createTables("CREATE TABLE t (name VARCHAR(9) PRIMARY KEY) COLLATE utf8mb4_bin; INSERT INTO t VALUES ('a')");
        client.execute("SET innodb_lock_wait_timeout = 1");
        tables.startNextChange().orElseThrow();

        assertThat(client.getErrorNumber("INSERT INTO t VALUES ('A')")).isEqualTo(1205);
    }

    @Test
    void widenedColumnOfAnUnmigratedTableKeepsItsValueInOlderRows() {
        createTables("""
                CREATE TABLE t (id INT PRIMARY KEY);
                INSERT INTO t VALUES (1);
                ALTER TABLE t ADD name VARCHAR(3) NOT NULL DEFAULT 'EUR'""");

        client.execute("ALTER TABLE t MODIFY name VARCHAR(9) NOT NULL");

        assertThat(client.queryRow("SELECT name FROM t")).isEqualTo("EUR");
    }

    @Test
    void everyBatchCanRunOnAnotherNode() {
        client.execute("CREATE TABLE t (name VARCHAR(20) PRIMARY KEY, n INT, KEY (n)) COLLATE utf8mb4_bin");
        client.execute(IntStream.range(0, 20_000)
                .mapToObj(n -> "('Zoë’%d', %d)".formatted(n, n))
                .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
        tables.rewriteToFirstRelease();

        int changeId = tables.startNextChange().orElseThrow();
        int stepCount = 0;
        while (new SchemaChangeRunner(tables.getTransactions(), changeId, new FakeLoadProbe()).executeStep()) {
            assertThat(client.queryRow("SELECT n FROM t WHERE name = 'zoe’%d'".formatted(++stepCount)))
                    .isEqualTo(String.valueOf(stepCount));
        }

        assertThat(stepCount).isGreaterThan(1);
        assertThat(client.queryRow("SELECT COUNT(*) FROM t WHERE name LIKE 'zoe%'"))
                .isEqualTo("20000");
        assertThat(client.queryRow("CHECK TABLE t")).endsWith("OK");
    }

    @Test
    void migrationThatWouldFillADiskDoesNotStart() {
        createParentAndChild();
        tables.rewriteToFirstRelease();
        var fullDisk = new CatalogTransactions(
                database.overrideManager(Map.of("getClusterDiskHeadroomBytes", () -> 1L)),
                tables.getTransactions().cache());

        assertThat(new TableMigration(fullDisk, EarlierTables.LATE_CLOCK).startNextChange())
                .isEmpty();

        assertThat(tables.listUnmigrated()).hasSize(2).allMatch(row -> row.contains("disk headroom"));
    }

    private void createDuplicates() {
        createTables("""
                CREATE TABLE t (name VARCHAR(9) PRIMARY KEY, kind INT, n INT, KEY (kind)) COLLATE utf8mb4_bin;
                INSERT INTO t VALUES ('a', 7, 1), ('A', 7, 2), ('b', 7, 3), ('C', 7, 4)""");
        tables.migrateAll();
    }

    private void createParentAndChild() {
        client.execute("""
                CREATE TABLE parent (name VARCHAR(9) PRIMARY KEY) COLLATE utf8mb4_bin;
                CREATE TABLE child (id INT PRIMARY KEY, name VARCHAR(9),
                    CONSTRAINT link FOREIGN KEY (name) REFERENCES parent (name)) COLLATE utf8mb4_bin;
                INSERT INTO parent VALUES ('O''Brien');
                INSERT INTO child VALUES (1, 'O''Brien')""");
    }

    private void createTables(String script) {
        client.execute(script);
        tables.rewriteToFirstRelease();
    }
}
