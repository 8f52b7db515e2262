package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views that release 0.1.0 has stored, whose column names are not qualified. */
@Timeout(300)
class EarlierViewTest {

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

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
}
