package io.blipdb.sql.ddl.online;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.Progress;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.ddl.table.TableAlteration;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.BudgetedContext;
import io.blipdb.sql.expression.StrictEvaluationContext;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.testing.TestDatabase;
import java.time.Instant;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** An ALTER TABLE that is pending, and advances only when the test says so. */
final class PausedChange {
    final CatalogTransactions transactions;
    final LoadProbe loadProbe = new FakeLoadProbe();
    private final BatchExecutor batchExecutor;
    private final int changeId;

    PausedChange(TestDatabase database, String sql) {
        this(database, sql, database.getTransactionManager().getClusterId());
    }

    PausedChange(TestDatabase database, String sql, @Nullable Long clusterId) {
        TransactionManager manager = database.getTransactionManager();
        transactions = new CatalogTransactions(manager, new CatalogCache(manager, Credential.NO_PASSWORD));
        batchExecutor = new BatchExecutor(manager);
        var alter = (SchemaStatement.AlterTable)
                SqlParser.parsePrepared(sql, ParserOptions.DEFAULT).statement();
        var context = new StrictEvaluationContext(ZoneOffset.UTC, Instant.EPOCH, _ -> false);
        changeId = transactions.executeEdit(editor -> {
            Table table =
                    editor.findTable(new QualifiedName("test", alter.name().name()));
            Table target = TableAlteration.applyActions(table, alter.actions(), context)
                    .build(table, editor::allocateId);
            var change = new SchemaChange(
                    editor.allocateId(),
                    target.getDefinition(),
                    table.getQualifiedName(),
                    "Z",
                    0,
                    Lists.transform(target.getForeignKeys(), ForeignKey::name),
                    false,
                    null,
                    null,
                    clusterId,
                    null,
                    null,
                    null,
                    null);
            assertThat(SchemaChanges.startChange(editor, table, change))
                    .as("the change is pending")
                    .isTrue();
            return change.id();
        });
    }

    int getId() {
        return changeId;
    }

    /** Returns false once the change has ended. */
    boolean executeStep() {
        return new SchemaChangeRunner(transactions, changeId, loadProbe).executeStep();
    }

    /** Executes the first batch without committing it. */
    Transaction prepareBatch() {
        Transaction transaction = transactions.manager().begin(IsolationLevel.SERIALIZABLE, Runnable::run);
        BlockingTransactions.executeStatement(transaction, _ -> {
            Catalog catalog = transactions.cache().getCatalog(transaction);
            ChangePlan plan = new ChangePlan(catalog.getChangingTables().getFirst(), catalog);
            return BudgetedContext.callWithOwnBudget(
                    () -> {},
                    () -> batchExecutor.executeBatch(
                            transaction, plan, Progress.readFrom(transaction, changeId), BatchPacer.BUSY_ROW_COUNT));
        });
        return transaction;
    }

    /** Executes the first batch again after its conflict, without committing it. */
    Transaction prepareRetry() {
        batchExecutor.recordConflict();
        return prepareBatch();
    }

    /** Completes the change, and returns the number of its error, or 0. */
    int finishChange() {
        return finishChange(() -> {});
    }

    int finishChange(Runnable interruptCheck) {
        try {
            SchemaChanges.finishChange(transactions, changeId, loadProbe, interruptCheck);
            return 0;
        } catch (SqlException error) {
            return error.getCode().getNumber();
        }
    }
}
