package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs of a cluster during and after its upgrade from release 0.1.0. */
@Timeout(300)
class UpgradeKnownIssuesTest {
    private static final int DUPLICATE_KEY = 1062;
    private static final int UNKNOWN_TABLE = 1146;

    /** Release 0.1.0 converts this Georgian letter to upper case, and MySQL leaves it unchanged. */
    private static final String GEORGIAN_LETTER = "'ა'";

    private final AtomicBoolean isUpgraded = new AtomicBoolean();

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1, variant -> new FirstClusterVersion(variant, isUpgraded::get));

    private final SimulatedConnection first = cluster.openConnection(0);
    private final SimulatedConnection second = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(first, """
                CREATE DATABASE shop;
                CREATE TABLE shop.customer (name VARCHAR(20) PRIMARY KEY);
                INSERT INTO shop.customer VALUES ('O''Brien')""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT name FROM customer, sale",
                "SELECT name FROM customer NATURAL JOIN sale",
                "SELECT name FROM customer WHERE EXISTS (SELECT 1 FROM sale WHERE name IS NOT NULL)"
            })
    void addedColumnDoesNotBreakAViewOfAnEarlierRelease(String query) {
        cluster.executeScript(first, "CREATE TABLE shop.sale (id INT); INSERT INTO shop.sale VALUES (1)");
        var manager = cluster.getTransactionManager(0);
        var transactions = new CatalogTransactions(manager, new CatalogCache(manager, Credential.NO_PASSWORD));
        List<String> names = List.of("name");
        View unqualified = new View(
                new QualifiedName("shop", "report"),
                query,
                "shop",
                names,
                names,
                "UNDEFINED",
                new AccountName("root", "%"),
                true,
                null,
                null);
        cluster.awaitResult(CompletableFuture.supplyAsync(
                () -> transactions.executeEdit(editor -> {
                    editor.putView(unqualified);
                    return true;
                }),
                Thread::startVirtualThread));
        cluster.executeScript(first, "SELECT * FROM shop.report; ALTER TABLE shop.sale ADD name INT");

        assertThat(cluster.executeStatement(second, "SELECT * FROM shop.report").listKeys())
                .containsExactly("O'Brien");
    }

    @Test
    @ExpectedFailure(issue = "unmigrated_table_equates_characters", message = "the names.*could not find.*O'Brien")
    void deleteKeepsARowWithAnotherApostrophe() {
        cluster.executeScript(
                first, "CREATE TABLE shop.erasure (name VARCHAR(20)); INSERT INTO shop.erasure VALUES ('O’Brien')");

        tryStatement(first, "DELETE FROM shop.customer WHERE name IN (SELECT name FROM shop.erasure)");
        Response names = cluster.executeStatement(first, "SELECT * FROM shop.customer");

        assertThat(names.listKeys()).as("the names").contains("O'Brien");
    }

    @Test
    @ExpectedFailure(issue = "create_table_select_is_not_atomic_during_upgrade", message = "the read.*but was: 0")
    void tableIsInvisibleUntilItsRowsAreSelected() {
        SimulatedConnection holder = cluster.openConnection(0);
        SimulatedConnection observer = cluster.openConnection(0);
        cluster.executeScript(holder, "BEGIN; SELECT * FROM shop.customer FOR UPDATE");
        var creation = first.submitStatement("CREATE TABLE shop.report SELECT name FROM shop.customer FOR UPDATE");
        checkState(cluster.waitUntil(() -> !tryStatement(observer, "SELECT 1 FROM performance_schema.data_lock_waits")
                .rows()
                .isEmpty()));

        Response read = tryStatement(second, "SELECT * FROM shop.report");
        cluster.executeStatement(holder, "COMMIT");
        cluster.awaitResult(creation);

        assertThat(read.errorNumber()).as("the read").isEqualTo(UNKNOWN_TABLE);
    }

    @Test
    @ExpectedFailure(issue = "stored_upper_value_is_outdated", message = "the second insert.*but was: 0")
    void uniqueStoredColumnRefusesADuplicateAfterTheMigration() {
        migrateArtist();

        assertThat(tryStatement(first, "INSERT INTO shop.artist (id, name) VALUES (2, " + GEORGIAN_LETTER + ")")
                        .errorNumber())
                .as("the second insert")
                .isEqualTo(DUPLICATE_KEY);
    }

    @Test
    void parentWithAStoredKeyIsUpdatedAfterTheMigration() {
        migrateArtist();

        assertThat(tryStatement(first, "UPDATE shop.artist SET fee = 2").errorNumber())
                .as("the update")
                .isZero();
        cluster.executeScript(first, "DELETE FROM shop.concert; UPDATE shop.artist SET name = 'a'");
        assertThat(cluster.executeStatement(first, "SELECT name FROM shop.artist WHERE digest = UNHEX(MD5('A'))")
                        .listKeys())
                .containsExactly("a");
    }

    /** Release 0.2.0 accepts this default. This release refuses it in DDL, so the test stores it in the catalog. */
    @Test
    void tableWithADefaultOfAnEarlierReleaseIsWritable() {
        cluster.executeScript(first, """
                CREATE TABLE shop.sale (sold_at DATETIME DEFAULT (TIMESTAMP '2026-01-02 03:04:05'), id INT PRIMARY KEY);
                INSERT INTO shop.sale (id) VALUES (1)""");
        var manager = cluster.getTransactionManager(0);
        var transactions = new CatalogTransactions(manager, new CatalogCache(manager, Credential.NO_PASSWORD));
        cluster.awaitResult(CompletableFuture.supplyAsync(
                () -> transactions.executeEdit(editor -> {
                    Table table = requireNonNull(editor.findTable(new QualifiedName("shop", "sale")));
                    List<Column> columns = new ArrayList<>(table.getColumns());
                    Column soldAt = columns.getFirst();
                    var earlierDefault = io.blipdb.sql.catalog.ValueSource.ofExpression(
                            soldAt.source().kind(), "TIMESTAMP '2026-01-02 03:04:05-00:00'");
                    columns.set(0, soldAt.withSource(earlierDefault));
                    editor.putTable(new Table(table.getDefinition().withColumns(columns)));
                    return true;
                }),
                Thread::startVirtualThread));

        Response delete = tryStatement(first, "DELETE FROM shop.sale WHERE id = 1");

        assertThat(delete.errorNumber()).as("the delete").isZero();
        assertThat(tryStatement(first, "INSERT INTO shop.sale (id) VALUES (2)").errorNumber())
                .isEqualTo(1525);
        cluster.executeScript(first, """
                ALTER TABLE shop.sale ALTER sold_at SET DEFAULT '2026-01-02 03:04:05';
                INSERT INTO shop.sale (id) VALUES (2)""");
        assertThat(tryStatement(first, "SELECT id FROM shop.sale WHERE sold_at = '2026-01-02 03:04:05'")
                        .rows())
                .containsExactly(List.of("2"));
    }

    /** Release 0.2.0 accepts this row, so its tables may hold it. */
    @Test
    @ExpectedFailure(issue = "upgrade_changes_check_of_json_text", message = "the write.*but was: 3819")
    void checkOfAnEarlierDefinitionComparesJsonTextExactly() {
        cluster.executeScript(
                first, "CREATE TABLE shop.sale (name VARCHAR(9), details JSON, CHECK (details->>'$.name' <> name))");

        Response write = tryStatement(first, "INSERT INTO shop.sale VALUES ('ann', JSON_OBJECT('name', 'ANN'))");

        assertThat(write.errorNumber()).as("the write").isZero();
    }

    @Test
    void newChildGeneratesTheKeyOfItsEarlierParent() {
        String columns = "code INT(4) ZEROFILL, label VARCHAR(9) AS (code) STORED UNIQUE";
        cluster.executeScript(
                first, "CREATE TABLE shop.seat (%s); INSERT INTO shop.seat (code) VALUES (49)".formatted(columns));
        migrateArtist();
        cluster.executeScript(
                first,
                "CREATE TABLE shop.ticket (%s, FOREIGN KEY (label) REFERENCES shop.seat (label))".formatted(columns));

        Response insert = tryStatement(first, "INSERT INTO shop.ticket (code) VALUES (49)");

        assertThat(insert.errorNumber()).as("the insert").isZero();
    }

    /** Release 0.1.0 stores this text, so a unique key finds its rows only by the same text. */
    @Test
    @ExpectedFailure(issue = "stored_double_text_is_outdated", message = "the stored text")
    void storedTextOfAnEarlierDefinitionKeepsTheScaleOfItsDouble() {
        cluster.executeScript(first, """
                CREATE TABLE shop.seat (price DOUBLE(8, 2), label VARCHAR(19) AS (price) STORED UNIQUE);
                INSERT INTO shop.seat (price) VALUES (1.5)""");

        assertThat(cluster.executeStatement(first, "SELECT label FROM shop.seat")
                        .listKeys())
                .as("the stored text")
                .containsExactly("1.50");
    }

    @Test
    void earlierFunctionalIndexFindsTheRowsOfAScan() {
        cluster.executeScript(first, """
                CREATE TABLE shop.sale (name VARCHAR(9), hold JSON, KEY by_hold ((JSON_VALUE(hold, '$' RETURNING TIME))));
                INSERT INTO shop.sale VALUES ('ann', '":10"')""");
        migrateArtist();
        String query =
                "SELECT name FROM shop.sale %s INDEX (by_hold) WHERE JSON_VALUE(hold, '$' RETURNING TIME) = '00:10:00'";

        assertThat(cluster.executeStatement(first, query.formatted("FORCE")).listKeys())
                .as("the rows of the index")
                .isEqualTo(cluster.executeStatement(first, query.formatted("IGNORE"))
                        .listKeys());
    }

    /** Stores a parent row and its child at cluster version 1, and returns once their tables are migrated. */
    private void migrateArtist() {
        cluster.executeScript(first, """
                CREATE TABLE shop.artist (id INT PRIMARY KEY, name VARCHAR(9), fee INT,
                    digest BINARY(16) AS (UNHEX(MD5(UPPER(name)))) STORED UNIQUE);
                CREATE TABLE shop.concert (digest BINARY(16), FOREIGN KEY (digest) REFERENCES shop.artist (digest));
                INSERT INTO shop.artist (id, name) VALUES (1, %s);
                INSERT INTO shop.concert SELECT digest FROM shop.artist""".formatted(GEORGIAN_LETTER));
        isUpgraded.set(true);
        cluster.pauseUntilEvicted(2).run();
        String pendingQuery = "SELECT 1 FROM performance_schema.blipdb_schema_changes";
        checkState(cluster.waitUntil(
                () -> cluster.executeStatement(first, pendingQuery).rows().isEmpty()));
    }

    private Response tryStatement(SimulatedConnection connection, String sql) {
        return cluster.awaitResult(connection.submitStatement(sql));
    }
}
