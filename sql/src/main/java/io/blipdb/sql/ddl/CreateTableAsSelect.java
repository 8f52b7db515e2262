package io.blipdb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Transaction;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.LoggedStatement;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SourceRows;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.ddl.edit.LockedSourceException;
import io.blipdb.sql.ddl.edit.PendingChangeException;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.metadata.ViewDescriber;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/** CREATE TABLE ... AS SELECT. It allocates the table's ids, and then commits the rows and the definition together. */
final class CreateTableAsSelect {
    /** {@code catalog} has the parents against which the rows were checked. */
    private record InsertedRows(Catalog catalog, long rowCount) {}

    private interface RowWriter {
        /** Returns the number of affected rows. */
        long fillTable(Transaction transaction, Table table, DefinitionContext context);
    }

    private final SchemaStatement.CreateTable statement;
    private final List<Column> selectedColumns;
    private final RowWriter rowWriter;

    /** A source logs the table's whole definition, and then {@code rows} instead of the query. */
    CreateTableAsSelect(SchemaStatement.CreateTable statement, SourceRows rows) {
        this.statement = statement;
        selectedColumns = List.of();
        rowWriter = (transaction, table, context) -> {
            rows.bookkeeping()
                    .accept(
                            transaction,
                            context.transactions()
                                    .cache()
                                    .getCatalog(transaction)
                                    .withTable(table));
            return context.session().fillTable(transaction, table, new Statement.ApplyRows(rows.events()));
        };
    }

    CreateTableAsSelect(SchemaStatement.CreateTable statement, PlanningContext planning) {
        this.statement = statement;
        SelectedColumns selection = SelectedColumns.describe(requireNonNull(statement.query()), planning);
        selectedColumns = selection.columns();
        rowWriter = (transaction, table, context) ->
                context.session().fillTable(transaction, table, selection.createInsert(statement));
        if (planning.getCatalog()
                        .findTemporaryTable(
                                new NameResolver(planning.getDefaultDatabase()).resolveTable(statement.name()))
                != null) {
            throw SqlException.unsupported("CREATE TABLE ... SELECT under the name of a temporary table");
        }
        if (statement.ifExists() == SchemaStatement.ExistingTableAction.REPLACE
                && ViewDescriber.listBaseTables(selection.query(), planning)
                        .contains(new NameResolver(planning.getDefaultDatabase()).resolveTable(statement.name()))) {
            throw new SqlException(ErrorCode.UPDATE_TABLE_USED, statement.name().name());
        }
    }

    void execute(DefinitionContext context) {
        QualifiedName name = context.authorizeTable(statement.name(), Privilege.CREATE, Privilege.INSERT);
        TableStatements.authorizeReplacement(name, statement.ifExists(), context);
        context.session().runBeforeNewTableLocks(name, () -> createAndFill(name, context));
    }

    private void createAndFill(QualifiedName name, DefinitionContext context) {
        AtomicInteger attemptCount = new AtomicInteger();
        Optional<Long> rowCount = context.retryAfterPendingChanges(
                () -> prepareTable(name, context).map(table -> fillAfterTableLocks(table, attemptCount, context)));
        rowCount.ifPresentOrElse(
                context::setAffectedRowCount,
                () -> TableStatements.reportExistingTable(name, statement.ifExists(), context));
    }

    /** Fails, or has to wait, before the query runs if the table could not be published now. */
    private Optional<Table> prepareTable(QualifiedName name, DefinitionContext context) {
        return context.transactions()
                .prepareEdit(
                        editor -> context.applyEdit(
                                editor,
                                _ -> TableStatements.addTable(
                                        editor,
                                        name,
                                        statement.ifExists(),
                                        context,
                                        _ -> TableStatements.buildTable(statement, selectedColumns, editor, context))),
                        (editor, prepared) -> prepared.ifPresent(
                                table -> TableStatements.initializeCounter(editor, table, statement.options())));
    }

    /** Waits outside a transaction, which could block other edits and the holder of the table lock. */
    private long fillAfterTableLocks(Table table, AtomicInteger attemptCount, DefinitionContext context) {
        while (true) {
            try {
                return fillAndPublish(table, attemptCount, context);
            } catch (LockedSourceException _) {
                attemptCount.decrementAndGet();
                context.sleep(DefinitionContext.PENDING_CHANGE_POLL_INTERVAL);
            }
        }
    }

    private long fillAndPublish(Table table, AtomicInteger attemptCount, DefinitionContext context) {
        return context.transactions()
                .executeWriteAndEdit(
                        attemptCount,
                        transaction -> new InsertedRows(
                                context.transactions().cache().getCatalog(transaction),
                                rowWriter.fillTable(transaction, table, context)),
                        (editor, rows) -> {
                            checkParentsUnchanged(table, rows.catalog(), editor.getOriginalCatalog());
                            return context.applyEdit(editor, _ -> publishTable(table, editor, context));
                        })
                .rowCount();
    }

    /**
     * Starts over after a change of a parent, which fences only the children that are published. Certifying its descriptor
     * would also fail whenever a table lock or the creation of another child rewrites it unchanged.
     */
    private static void checkParentsUnchanged(Table table, Catalog oldCatalog, Catalog newCatalog) {
        if (table.getForeignKeys().stream()
                .map(ForeignKey::parentName)
                .filter(name -> !name.equals(table.getQualifiedName()))
                .anyMatch(name -> !findDefinition(oldCatalog, name).equals(findDefinition(newCatalog, name)))) {
            throw new PendingChangeException();
        }
    }

    private static Optional<TableDefinition> findDefinition(Catalog catalog, QualifiedName name) {
        return Optional.ofNullable(catalog.findTable(name)).map(Table::getDefinition);
    }

    /** Starts over if the name has been taken. */
    private Table publishTable(Table table, CatalogEditor editor, DefinitionContext context) {
        Table published = TableStatements.addTable(
                        editor, table.getQualifiedName(), statement.ifExists(), context, _ -> table)
                .orElseThrow(PendingChangeException::new);
        TableStatements.logDefinition(editor, published, statement.ifExists(), context);
        LoggedStatement logged = editor.findLoggedStatement();
        editor.setLoggedStatement(logged == null ? null : logged.withRows());
        return published;
    }
}
