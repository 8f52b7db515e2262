package io.blipdb.sql.executor.write;

import io.blipdb.replication.StatementKind;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.expression.SessionAccess;
import io.blipdb.sql.parser.tree.WriteStatement.DuplicateHandling;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A planned INSERT, REPLACE or LOAD DATA. */
public record InsertStatement(
        TableWriter writer,
        RowTriggers triggers,
        InsertSource source,
        RowDefaults defaults,
        @Nullable AutoIncrementColumn autoIncrement,
        boolean setsLastInsertId,
        boolean generatesAllKeys,
        DuplicateHandling duplicateHandling,
        @Nullable RowUpdate duplicateUpdate,
        ReturningClause returning,
        boolean hasSubqueries,
        int frameSize)
        implements ExecutableStatement {
    @Override
    public Kind getKind() {
        return Kind.WRITE;
    }

    /** A generated id must exceed those of all acknowledged commits, which certification does not check. */
    @Override
    public boolean needsReadBarrier() {
        return autoIncrement != null;
    }

    /** A change that may lower the counter must see the lock of each id that a client has. */
    @Override
    public StatementKind getWriteKind() {
        if (!generatesAllKeys || SchemaChange.replacesCounter(writer.getTable())) {
            return StatementKind.WRITE;
        }
        return autoIncrement == null ? StatementKind.APPEND : StatementKind.COUNTED_APPEND;
    }

    @Override
    public boolean locksTargetRows() {
        return !generatesAllKeys && !needsReadBarrier() && source instanceof ValuesSource;
    }

    @Override
    public List<ResultColumn> getResultColumns() {
        return returning.columns();
    }

    @Override
    public void execute(StatementContext context, ResultSink sink) {
        IdGenerator ids = autoIncrement == null ? null : new IdGenerator(autoIncrement, context);
        new InsertExecution(this, ids, context, sink).insertRows();
        if (hasSubqueries) {
            context.setFoundRows(SessionAccess.UNKNOWN_ROW_COUNT);
        }
    }
}
