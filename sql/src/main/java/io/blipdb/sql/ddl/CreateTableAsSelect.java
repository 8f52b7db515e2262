package io.blipdb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.TransactionException;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.edit.TableEdits;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.metadata.ViewDescriber;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import java.util.List;

/**
 * CREATE TABLE ... AS SELECT: creates the table, inserts in a second transaction, and drops the table if that fails.
 */
final class CreateTableAsSelect {

    private final SchemaStatement.CreateTable statement;
    private final SelectedColumns selection;

    CreateTableAsSelect(SchemaStatement.CreateTable statement, PlanningContext planning) {
        this.statement = statement;
        this.selection = SelectedColumns.describe(requireNonNull(statement.query()), planning);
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

        if (!TableStatements.createTableWithColumns(statement, selection.columns(), context)) {
            return;
        }

        try {
            context.setAffectedRowCount(context.session().executeNested(selection.createInsert(statement)));
        } catch (RuntimeException failure) {
            dropIfEmpty(name, context);
            throw failure;
        }
    }

    /** The table is already visible, so rows that another session has committed to it must survive. */
    private static void dropIfEmpty(QualifiedName name, DefinitionContext context) {
        try {
            context.executeEdit(editor -> {
                Table table = editor.findTable(name);
                if (table != null && !editor.hasRows(table)) {
                    new TableEdits(editor).dropTables(List.of(name), false);
                    context.logDrop(editor, List.of(name));
                }
            });
        } catch (TransactionException failure) {
            // Errors 1047 and 1213 would claim that the statement had no effect.
            throw new TransactionException(
                    TransactionException.Reason.OUTCOME_UNKNOWN,
                    "Table " + name + " may remain: " + failure.getMessage());
        }
    }
}
