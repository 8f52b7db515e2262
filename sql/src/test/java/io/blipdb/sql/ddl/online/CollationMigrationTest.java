package io.blipdb.sql.ddl.online;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.MigrationFailure;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.type.CollationVersion;
import java.time.Clock;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CollationMigrationTest {
    /** Two spellings that only version 1 equates. */
    private static final String STRAIGHT = "'O''Brien'";

    private static final String CURLY = "'O’Brien'";

    /** Two letters that only version 2 equates, since it has no contractions. */
    private static final String PLAIN_LETTER = "'и'";

    private static final String LETTER_WITH_BREVE = "'и\u0306'";

    /** It is past the failure with which {@link #createAtVersion1} holds back the node's own migration. */
    private static final Clock LATE_CLOCK = Clock.offset(Clock.systemUTC(), CollationMigration.RETRY_INTERVAL);

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection client = database.connect();
    private final TransactionManager manager = database.getTransactionManager();
    private final CatalogTransactions transactions =
            new CatalogTransactions(manager, new CatalogCache(manager, Credential.NO_PASSWORD));

    private final CollationMigration migration = new CollationMigration(transactions, LATE_CLOCK);

    @Test
    void widenedColumnOfAnUnmigratedTableKeepsItsValueInOlderRows() {
        createAtVersion1(
                "CREATE TABLE t (id INT PRIMARY KEY)",
                "INSERT INTO t VALUES (1)",
                "ALTER TABLE t ADD name VARCHAR(3) NOT NULL DEFAULT 'EUR'");

        client.execute("ALTER TABLE t MODIFY name VARCHAR(9) NOT NULL");

        assertThat(client.queryRow("SELECT name FROM t")).isEqualTo("EUR");
    }

    @Test
    void onlyIndexesOnTextAreRebuiltAndComparisonsSwitchWithThem() {
        createAtVersion1("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9) UNIQUE, n INT, KEY (n))");
        client.execute("INSERT INTO t VALUES (1, " + STRAIGHT + ", 1)");
        String definition = client.queryRow("SHOW CREATE TABLE t");
        Table before = getTable("t");
        assertThat(countMatches("t", CURLY)).isOne();

        int groupId = migration.startNextGroup().orElseThrow();
        assertThat(countMatches("t", CURLY)).isOne();
        finishGroup(groupId);

        assertThat(countMatches("t", CURLY)).isZero();
        client.execute("REPLACE INTO t VALUES (2, " + CURLY + ", 2)");
        assertThat(client.query("SELECT id FROM t ORDER BY name")).containsExactly("1", "2");
        assertThat(client.queryRow("SHOW CREATE TABLE t")).isEqualTo(definition);
        assertThat(getTable("t").getIndexes())
                .filteredOn(index -> !before.getIndexes().contains(index))
                .singleElement()
                .matches(index -> index.name().equals("name"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"REPLACE INTO t VALUES (%s, 2)", "INSERT INTO t VALUES (%s, 2) ON DUPLICATE KEY UPDATE n = 2"})
    void writeDoesNotOverwriteARowThatOnlyVersion1Equates(String statement) {
        createAtVersion1("CREATE TABLE t (name VARCHAR(12), n INT, UNIQUE (name(7)))");
        client.execute("INSERT INTO t VALUES (" + STRAIGHT + ", 1)");

        assertThat(client.getErrorNumber(statement.formatted(CURLY))).isEqualTo(1062);
        assertThat(client.query("SELECT n FROM t")).containsExactly("1");

        client.execute(statement.formatted("'ó''brien’s'"));
        assertThat(client.query("SELECT n FROM t")).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM t WHERE name = %s",
                "DELETE IGNORE FROM t WHERE name IN ('Ann', %s) ORDER BY n LIMIT 5",
                "DELETE FROM t WHERE n = 1 AND LOWER(name) LIKE %s",
                "DELETE t FROM t JOIN t other USING (n) WHERE t.name = %s",
                "UPDATE t SET n = n + 1 WHERE name = %s",
                "UPDATE t SET name = 'Bob' WHERE %s = name OR n = 0",
                "UPDATE names SET n = 2 WHERE name = %s"
            })
    void writeRefusesARowThatOnlyVersion1Selects(String statement) {
        createAtVersion1("CREATE TABLE t (name VARCHAR(12) PRIMARY KEY, n INT)");
        client.execute("CREATE VIEW names AS SELECT * FROM t");
        client.execute("INSERT INTO t VALUES ('Ann', 5), (" + STRAIGHT + ", 1)");

        assertThat(client.getErrorNumber(statement.formatted(CURLY))).isEqualTo(1235);
        assertThat(client.query("SELECT CONCAT(name, n) FROM t")).containsExactly("Ann5", "O'Brien1");

        client.execute(statement.formatted("'ó''brien'"));
        assertThat(client.query("SELECT CONCAT(name, n) FROM t")).doesNotContain("O'Brien1");
    }

    @Test
    void writesBetweenBatchesAndChangesOfRunnerLoseNothing() {
        createAtVersion1(
                "CREATE TABLE parent (name VARCHAR(20) PRIMARY KEY, n INT, KEY ((LOWER(name))))",
                "CREATE TABLE child (id INT PRIMARY KEY, name VARCHAR(20),"
                        + " FOREIGN KEY (name) REFERENCES parent (name) ON UPDATE CASCADE ON DELETE CASCADE)");
        client.execute(IntStream.range(0, 20_000)
                .mapToObj(n -> "('Zoë’%d', %d)".formatted(n, n))
                .collect(Collectors.joining(",", "INSERT INTO parent VALUES ", "")));
        client.execute("INSERT INTO child SELECT n, UPPER(name) FROM parent");

        int groupId = migration.startNextGroup().orElseThrow();
        int stepCount = 0;
        while (new SchemaChangeRunner(transactions, groupId, new FakeLoadProbe()).executeStep()) {
            int n = 3001 * ++stepCount % 20_000;
            client.execute("UPDATE parent SET name = 'ß%d' WHERE name = 'zoe’%d'".formatted(n, n));
            client.execute("DELETE FROM parent WHERE name = 'zoe’%d'".formatted(n + 1));
            assertThat(getVersion("parent")).isEqualTo(getVersion("child"));
        }

        assertThat(stepCount).isGreaterThan(3);
        assertThat(getVersion("parent")).isEqualTo(CollationVersion.VERSION_2);
        assertThat(client.queryRow("SELECT COUNT(*) FROM parent JOIN child USING (name) WHERE id = n"))
                .isEqualTo(client.queryRow("SELECT COUNT(*) FROM child"))
                .isEqualTo(String.valueOf(20_000 - stepCount));
        assertThat(client.queryRow("SELECT COUNT(*) FROM child WHERE name >= 'ss' AND name < 'st'"))
                .isEqualTo(String.valueOf(stepCount));
        assertThat(client.query("CHECK TABLE parent, child")).allMatch(row -> row.endsWith("OK"));
    }

    @Test
    void tableWhoseRowsWouldBecomeDuplicatesStaysWholeUntilTheyAreCorrected() {
        createAtVersion1("CREATE TABLE t (name VARCHAR(9) PRIMARY KEY, n INT)");
        client.execute("INSERT INTO t VALUES (" + PLAIN_LETTER + ", 1), (" + LETTER_WITH_BREVE + ", 2)");

        finishGroup(migration.startNextGroup().orElseThrow());

        assertThat(describeFailure("t")).contains("Duplicate entry");
        assertThat(client.query("SELECT n FROM t ORDER BY name")).containsExactly("1", "2");
        assertThat(countMatches("t", LETTER_WITH_BREVE)).isOne();
        var timelyMigration = new CollationMigration(transactions, Clock.systemUTC());
        assertThat(timelyMigration.startNextGroup()).isEmpty();

        client.execute("UPDATE t SET name = 'й' WHERE n = 2");
        client.execute("ALTER TABLE t FORCE");
        timelyMigration.startNextGroup().ifPresent(this::finishGroup);
        // This waits if the node's own migration was first.
        client.execute("ALTER TABLE t FORCE");
        assertThat(getVersion("t")).isEqualTo(CollationVersion.VERSION_2);
        assertThat(client.query("SELECT n FROM t ORDER BY name")).containsExactly("1", "2");
    }

    @Test
    void childThatWouldLoseItsParentKeepsBothTablesAtVersion1() {
        createParentAndChild();
        client.execute("INSERT INTO child VALUES (1, " + CURLY + ")");

        int groupId = migration.startNextGroup().orElseThrow();
        assertThat(client.getErrorNumber("INSERT INTO child VALUES (2, " + CURLY + ")"))
                .isEqualTo(1452);
        client.execute("UPDATE child SET id = 3");
        finishGroup(groupId);

        assertThat(describeFailure("parent"))
                .isEqualTo(describeFailure("child"))
                .contains("`child`");
        assertThat(client.getErrorNumber("DELETE FROM parent")).isEqualTo(1451);
        client.execute("UPDATE child JOIN parent USING (name) SET child.name = parent.name");
        finishGroup(migration.startNextGroup().orElseThrow());
        assertThat(getVersion("child")).isEqualTo(CollationVersion.VERSION_2);
        assertThat(client.getErrorNumber("DELETE FROM parent")).isEqualTo(1451);
    }

    @Test
    void foreignKeyOnTextNeverSpansTwoVersions() {
        createParentAndChild();
        client.execute("CREATE TABLE unrelated LIKE parent");
        assertThat(getVersion("unrelated")).isEqualTo(CollationVersion.VERSION_2);
        assertThat(client.getErrorNumber("ALTER TABLE unrelated ADD FOREIGN KEY (name) REFERENCES parent (name)"))
                .isEqualTo(1235);

        client.execute("CREATE TABLE sibling (name VARCHAR(9), FOREIGN KEY (name) REFERENCES parent (name))");
        assertThat(getVersion("sibling")).isEqualTo(CollationVersion.VERSION_1);
    }

    @Test
    void tablesOfBothVersionsJoinThroughEitherIndex() {
        createAtVersion1("CREATE TABLE older (name VARCHAR(9) PRIMARY KEY)");
        client.execute("CREATE TABLE newer LIKE older");
        client.execute("INSERT INTO older VALUES (" + STRAIGHT + ")");
        client.execute("INSERT INTO newer VALUES (" + STRAIGHT + "), (" + CURLY + ")");

        for (String join : new String[] {"older STRAIGHT_JOIN newer", "newer STRAIGHT_JOIN older"}) {
            String query = "SELECT newer.name FROM " + join + " ON older.name = newer.name";
            assertThat(client.query(query)).containsExactly("O'Brien");
            assertThat(client.query("EXPLAIN " + query).getLast()).contains("eq_ref");
        }
    }

    @Test
    void generatedValuesAreComputedAgainOnlyIfTheyDependOnText() {
        createAtVersion1("CREATE TABLE t (name VARCHAR(9), at TIMESTAMP, is_match INT AS (name = " + STRAIGHT
                + "), doubled INT AS (is_match * 2), local_hour INT AS (HOUR(at)) STORED)");
        client.execute("SET time_zone = '+05:00'");
        client.execute("INSERT INTO t (name, at) VALUES (" + CURLY + ", '2027-01-01 12:00:00')");
        assertThat(client.queryRow("SELECT CONCAT_WS('/', is_match, doubled, local_hour) FROM t"))
                .isEqualTo("1/2/12");

        finishGroup(migration.startNextGroup().orElseThrow());

        assertThat(client.queryRow("SELECT CONCAT_WS('/', is_match, doubled, local_hour) FROM t"))
                .isEqualTo("0/0/12");
    }

    @Test
    void rowThatWouldFailACheckKeepsItsTableAtVersion1() {
        createAtVersion1("CREATE TABLE t (name VARCHAR(9), CONSTRAINT known CHECK (name = " + STRAIGHT + "))");
        client.execute("INSERT INTO t VALUES (" + CURLY + ")");

        finishGroup(migration.startNextGroup().orElseThrow());

        assertThat(describeFailure("t")).contains("known");
    }

    @Test
    void migrationThatWouldFillADiskDoesNotStart() {
        createParentAndChild();
        var fullDisk = new CatalogTransactions(
                database.overrideManager(Map.of("getClusterDiskHeadroomBytes", () -> 1L)), transactions.cache());

        assertThat(new CollationMigration(fullDisk, LATE_CLOCK).startNextGroup())
                .isEmpty();

        assertThat(describeFailure("parent")).contains("disk headroom");
    }

    @Test
    void tableWithoutKeysOnTextSwitchesInOneCommit() {
        createAtVersion1("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9), kind ENUM('a', 'b'), KEY (kind))");
        client.execute("INSERT INTO t VALUES (1, " + STRAIGHT + ", 'B')");

        assertThat(migration.startNextGroup()).isEqualTo(OptionalInt.empty());

        assertThat(countMatches("t", CURLY)).isZero();
        assertThat(client.query("SELECT id FROM t WHERE kind = 'b'")).containsExactly("1");
    }

    @Test
    void droppingOneTableOfAGroupLetsTheOthersFinish() {
        createParentAndChild();
        int groupId = migration.startNextGroup().orElseThrow();

        client.execute("DROP TABLE child");
        finishGroup(groupId);

        assertThat(getVersion("parent")).isEqualTo(CollationVersion.VERSION_2);
        assertThat(countMatches("parent", STRAIGHT)).isOne();
    }

    @Test
    void storedValuesAndTheirChildrenAreKept() {
        createAtVersion1(
                "CREATE TABLE t (name VARCHAR(9) PRIMARY KEY, at TIMESTAMP, reference VARCHAR(30) AS (CONCAT(name, DATE(at))) STORED,"
                        + " is_match INT AS (name = " + STRAIGHT + ") STORED, UNIQUE (is_match))",
                "CREATE TABLE child (is_match INT, FOREIGN KEY (is_match) REFERENCES t (is_match))");
        client.execute("SET time_zone = '+09:00'");
        client.execute(
                "INSERT INTO t (name, at) VALUES (" + CURLY + ", '2027-01-08 03:00:00'); INSERT INTO child VALUES (1)");

        finishAllGroups();

        assertThat(getVersion("t")).isEqualTo(CollationVersion.VERSION_2);
        assertThat(client.queryRow("SELECT reference FROM t")).isEqualTo("O’Brien2027-01-08");
        assertThat(client.queryRow("SELECT COUNT(*) FROM t JOIN child USING (is_match)"))
                .isEqualTo("1");
    }

    @Test
    void virtualKeyThatWouldChangeKeepsItsTableAtVersion1() {
        createAtVersion1(
                "CREATE TABLE t (name VARCHAR(9), is_match INT AS (name = " + STRAIGHT + "), UNIQUE (is_match))",
                "CREATE TABLE child (is_match INT, CONSTRAINT link FOREIGN KEY (is_match) REFERENCES t (is_match))");
        client.execute("INSERT INTO t (name) VALUES (" + CURLY + "); INSERT INTO child VALUES (1)");

        finishGroup(migration.startNextGroup().orElseThrow());

        assertThat(describeFailure("t")).contains("link");
    }

    @ParameterizedTest
    @EnumSource(CollationVersion.class)
    void oldResultsOfLowerAreComputedAgainAlsoAfterAnEarlierMigration(CollationVersion version) {
        // CONCAT stands in for the old LOWER, which left some capital letters as they were.
        client.execute("CREATE TABLE t (name VARCHAR(9) COLLATE utf8mb4_bin,"
                + " folded VARCHAR(9) COLLATE utf8mb4_bin AS (CONCAT(name)), UNIQUE (folded))");
        client.execute("INSERT INTO t (name) VALUES ('A')");
        transactions.executeEdit(editor -> {
            String record = new String(CatalogCodec.encodeRecord(getTable("t").getDefinition()), UTF_8)
                    .replace("CONCAT", "LOWER")
                    .replace(",\"hasCurrentCaseMapping\":true", "");
            TableDefinition old = CatalogCodec.decodeRecord(record.getBytes(UTF_8), TableDefinition.class);
            editor.putTable(new Table(old.withCollationVersion(version, old.indexes())
                    .withMigrationFailure(new MigrationFailure("", System.currentTimeMillis()))));
            return true;
        });
        assertThat(client.query("SELECT name FROM t WHERE folded = 'a'")).containsExactly("A");

        finishGroup(migration.startNextGroup().orElseThrow());

        assertThat(client.query("SELECT name FROM t FORCE INDEX (folded) WHERE folded = 'a'"))
                .containsExactly("A");
        assertThat(client.getErrorNumber("INSERT INTO t (name) VALUES ('A')")).isEqualTo(1062);
        assertThat(client.query("SELECT * FROM performance_schema.blipdb_schema_changes"))
                .isEmpty();
    }

    private void finishAllGroups() {
        for (OptionalInt id = migration.startNextGroup(); id.isPresent(); id = migration.startNextGroup()) {
            finishGroup(id.getAsInt());
        }
    }

    private void createParentAndChild() {
        createAtVersion1(
                "CREATE TABLE parent (name VARCHAR(9) PRIMARY KEY)",
                "CREATE TABLE child (id INT PRIMARY KEY, name VARCHAR(9), FOREIGN KEY (name) REFERENCES parent (name))");
        client.execute("INSERT INTO parent VALUES (" + STRAIGHT + ")");
    }

    private void createAtVersion1(String... statements) {
        for (String statement : statements) {
            client.execute(statement);
        }
        transactions.executeEdit(editor -> {
            for (Table table : editor.getTables()) {
                editor.putTable(new Table(table.getDefinition()
                        .withCollationVersion(CollationVersion.VERSION_1, table.getIndexes())
                        .withMigrationFailure(new MigrationFailure("", System.currentTimeMillis()))));
            }
            return true;
        });
    }

    private void finishGroup(int groupId) {
        SchemaChanges.finishChange(transactions, groupId, new FakeLoadProbe(), () -> {});
    }

    /** Counts the rows whose name equals {@code literal}, and checks that an index and a scan agree. */
    private int countMatches(String table, String literal) {
        String count = client.queryRow("SELECT COUNT(*) FROM " + table + " WHERE name = " + literal);
        assertThat(client.queryRow("SELECT SUM(name = " + literal + ") FROM " + table))
                .isEqualTo(count);
        return Integer.parseInt(count);
    }

    private String describeFailure(String table) {
        assertThat(getVersion(table)).isEqualTo(CollationVersion.VERSION_1);
        return client.queryRow("SELECT error_message FROM performance_schema.blipdb_schema_changes"
                + " WHERE phase = 'MIGRATION_FAILED' AND table_name = '" + table + "'");
    }

    private CollationVersion getVersion(String table) {
        return getTable(table).getDefinition().collationVersion();
    }

    private Table getTable(String name) {
        return transactions.cache().getLocalCatalog().getTable(new QualifiedName("test", name));
    }
}
