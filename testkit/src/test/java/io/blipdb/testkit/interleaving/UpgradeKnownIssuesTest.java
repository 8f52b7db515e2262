package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.testkit.knownissue.ExpectedFailure;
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
    private static final int UNKNOWN_TABLE = 1146;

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

    private Response tryStatement(SimulatedConnection connection, String sql) {
        return cluster.awaitResult(connection.submitStatement(sql));
    }
}
