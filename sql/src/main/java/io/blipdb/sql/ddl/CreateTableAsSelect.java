package io.blipdb.sql.ddl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.edit.TableEdits;
import io.blipdb.sql.ddl.table.Identifiers;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.WriteStatement;
import io.blipdb.sql.planner.PlanningContext;
import io.blipdb.sql.planner.QueryPlanner;
import java.util.List;

/** CREATE TABLE ... AS SELECT: creates the table, inserts in a second transaction, and drops the table if that fails. */
final class CreateTableAsSelect {

    private final SchemaStatement.CreateTable statement;
    private final List<Column> selectedColumns;

    CreateTableAsSelect(SchemaStatement.CreateTable statement, PlanningContext planning) {
        this.statement = statement;
        this.selectedColumns =
                QueryPlanner.planQuery(requireNonNull(statement.query()), planning).getResultColumns().stream()
                        .map(column -> deriveColumn(column, planning.getCatalog()))
                        .toList();
    }

    void execute(DefinitionContext context) {
        QualifiedName name = context.authorizeTable(statement.name(), Privilege.CREATE, Privilege.INSERT);
        List<String> columnNames = Lists.transform(selectedColumns, Column::name);
        Identifiers.checkDistinct(columnNames, ErrorCode.DUP_FIELDNAME);
        if (!TableStatements.createTableWithColumns(statement, selectedColumns, context)) {
            return;
        }
        var insert = new WriteStatement.Insert(
                statement.name(),
                WriteStatement.DuplicateHandling.ERROR,
                columnNames.stream()
                        .map(column -> new ExpressionNode.ColumnReference(null, null, column))
                        .toList(),
                List.of(),
                statement.query(),
                null,
                List.of());
        try {
            context.setAffectedRowCount(context.session().executeNested(insert));
        } catch (SqlException | TransactionException failure) {
            dropIfEmpty(name, context);
            throw failure;
        }
    }

    /** The table is already visible, so rows that another session has committed to it must survive. */
    private static void dropIfEmpty(QualifiedName name, DefinitionContext context) {
        try {
            context.executeEdit(editor -> {
                Table table = editor.findTable(name);
                if (table != null && isEmpty(table, editor.getTransaction())) {
                    new TableEdits(editor).dropTables(List.of(name), false);
                }
            });
        } catch (TransactionException failure) {
            // Errors 1047 and 1213 would claim that the statement had no effect.
            throw new TransactionException(
                    TransactionException.Reason.OUTCOME_UNKNOWN,
                    "Table " + name + " may remain: " + failure.getMessage());
        }
    }

    private static boolean isEmpty(Table table, Transaction transaction) {
        int keyspaceId = table.getPrimaryIndex().keyspaceId();
        try (Cursor rows = transaction.scan(
                Keys.getKeyspaceStart(keyspaceId),
                Keys.getKeyspaceEnd(keyspaceId),
                false,
                ColumnMask.EXISTENCE,
                LockMode.PLAIN)) {
            return !rows.next();
        }
    }

    /** A selected table column keeps its default and comment; any other column defaults to its type's zero value. */
    private static Column deriveColumn(ResultColumn result, Catalog catalog) {
        ResultColumn.Origin origin = result.origin();
        Table table =
                origin == null ? null : catalog.findTable(new QualifiedName(origin.databaseName(), origin.tableName()));
        if (origin != null && table != null && table.findColumnPosition(origin.columnName()) >= 0) {
            Column column = table.getColumns().get(table.findColumnPosition(origin.columnName()));
            if (!column.isGenerated() && !column.isAutoIncrement()) {
                return column.withName(result.name())
                        .withType(column.type(), result.nullable())
                        .withVisibility(true);
            }
        }
        return Column.ofComputedValue(result.name(), result.type(), result.nullable());
    }
}
