package io.blipdb.sql.session.command;

import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.table.TableDraft;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ExecutableStatement.Kind;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.parser.tree.SchemaStatement.ExistingTableAction;
import io.blipdb.sql.parser.tree.TableOptions;
import io.blipdb.sql.parser.tree.WriteStatement;
import io.blipdb.sql.session.temporary.TemporaryTables;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * CREATE TEMPORARY TABLE. As in MySQL it does not commit, and a rollback removes the selected rows but not the table.
 */
record CreateTemporaryTable(
        QualifiedName name,
        ExistingTableAction ifExists,
        Function<EvaluationContext, TableDraft> draftFactory,
        TableOptions options,
        @Nullable WriteStatement insert)
        implements ExecutableStatement {
    @Override
    public Kind getKind() {
        return insert == null ? Kind.LOCAL : Kind.WRITE;
    }

    @Override
    public void execute(StatementContext context, ResultSink sink) {
        context.requireWorkerThread();
        CommandContext command = (CommandContext) context;
        TemporaryTables tables = command.getState().getTemporaryTables();
        Table existing = tables.getSchema().findTable(name);
        if (existing != null && ifExists != ExistingTableAction.REPLACE) {
            if (ifExists == ExistingTableAction.FAIL) {
                throw new SqlException(ErrorCode.TABLE_EXISTS_ERROR, name.name());
            }
            context.addNote(ErrorCode.TABLE_EXISTS_ERROR, ErrorCode.TABLE_EXISTS_ERROR.formatMessage(name.name()));
            return;
        }
        Table table =
                context.callInterruptibly(() -> draftFactory.apply(context).build(null, tables::allocateId));
        if (existing != null) {
            tables.dropTable(existing);
        }
        tables.addTable(table, TemporaryTables.createSequence(options.autoIncrement()));
        if (insert != null) {
            try {
                command.executeWrite(insert, sink);
            } catch (RuntimeException failure) {
                tables.dropTable(table);
                throw failure;
            }
        }
    }
}
