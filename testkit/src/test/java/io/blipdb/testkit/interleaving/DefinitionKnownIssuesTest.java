package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.account.Credential;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.ddl.online.NodeLoadProbe;
import io.blipdb.sql.ddl.online.SchemaChangeRecovery;
import io.blipdb.sql.ddl.online.SchemaChanges;
import io.blipdb.sql.ddl.table.TableAlteration;
import io.blipdb.sql.expression.StrictEvaluationContext;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs of DDL beside locks. The expected results are those of MySQL 8.4. */
@Timeout(600)
class DefinitionKnownIssuesTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection holder = cluster.openConnection(0);
    private final SimulatedConnection other = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(holder, "CREATE DATABASE shop");
    }

    @Test
    void statementBehindASchemaChangeTimesOut() throws InterruptedException {
        SimulatedConnection waiter = cluster.openConnection(0);
        cluster.executeScript(holder, "CREATE TABLE shop.sale (id INT PRIMARY KEY); INSERT INTO shop.sale VALUES (1)");
        startPausedChange("ALTER TABLE shop.sale MODIFY id DECIMAL(10)");
        cluster.executeStatement(waiter, "SET lock_wait_timeout = 1, innodb_lock_wait_timeout = 3600");

        CompletableFuture<Response> change = waiter.submitStatement("ALTER TABLE shop.sale ADD note INT");
        // The statement polls in real time, so only the class's timeout limits this wait.
        while (!change.isDone()) {
            Thread.sleep(Duration.ofMillis(20));
            cluster.runUntil(change::isDone, Duration.ofMillis(20));
        }

        assertThat(cluster.awaitResult(change).errorNumber())
                .as("the error of the waiting statement")
                .isEqualTo(1205);
    }

    @Test
    @ExpectedFailure(issue = "upgrade_cancels_schema_change", message = "the columns after the change")
    void upgradedNodeContinuesAChangeThatPrecedesItsStart() {
        cluster.executeScript(
                holder, "CREATE TABLE shop.sale (id INT PRIMARY KEY, note INT); INSERT INTO shop.sale VALUES (1, 1)");
        startPausedChange("ALTER TABLE sale MODIFY id CHAR(3), DROP note", null);
        var manager = cluster.getTransactionManager(1);
        var transactions = new CatalogTransactions(manager, new CatalogCache(manager, Credential.NO_PASSWORD));

        var recovery =
                new SchemaChangeRecovery(transactions, new NodeLoadProbe(manager, () -> 0), Duration.ofMillis(100));
        while (!queryValues(other, "SELECT 1 FROM performance_schema.blipdb_schema_changes")
                .isEmpty()) {
            checkState(!Thread.interrupted(), "the schema change is still pending");
            cluster.runUntil(() -> false, Duration.ofMillis(10));
        }
        cluster.awaitResult(CompletableFuture.runAsync(recovery::close, Thread::startVirtualThread));

        assertThat(queryValues(other, "SELECT column_name FROM information_schema.columns WHERE table_name = 'sale'"))
                .as("the columns after the change")
                .containsExactly("id");
    }

    /** Records {@code sql} as a pending change that no node executes. */
    private void startPausedChange(String sql) {
        startPausedChange(sql, cluster.getTransactionManager(0).getClusterId());
    }

    /** {@code clusterId} is null in the changes of release 0.2.0. */
    private void startPausedChange(String sql, @Nullable Long clusterId) {
        cluster.stopSchemaChangeRecovery();
        var manager = cluster.getTransactionManager(0);
        var transactions = new CatalogTransactions(manager, new CatalogCache(manager, Credential.NO_PASSWORD));
        var alter = (SchemaStatement.AlterTable)
                SqlParser.parsePrepared(sql, ParserOptions.DEFAULT).statement();
        var name = new QualifiedName("shop", alter.name().name());
        var context = new StrictEvaluationContext(ZoneOffset.UTC, Instant.EPOCH, _ -> false);
        checkState(cluster.awaitResult(CompletableFuture.supplyAsync(
                () -> transactions.executeEdit(editor -> {
                    Table table = editor.getOriginalCatalog().getTable(name);
                    Table target =
                            editor.buildTable(TableAlteration.applyActions(table, alter.actions(), context), table);
                    var change = new SchemaChange(
                            editor.allocateId(),
                            target.getDefinition(),
                            name,
                            "Z",
                            0,
                            List.of(),
                            false,
                            null,
                            null,
                            clusterId,
                            null,
                            null,
                            null,
                            null);
                    return SchemaChanges.startChange(editor, table, change);
                }),
                Thread::startVirtualThread)));
    }

    private List<String> queryValues(SimulatedConnection connection, String sql) {
        return cluster.executeStatement(connection, sql).listKeys();
    }
}
