package io.blipdb.sql.session.plan;

import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.routine.ProgramEffects;
import io.blipdb.sql.session.lock.TableUse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that can run stored programs. It declares their effects as its own. */
record ProgramUsingStatement(
        ExecutableStatement statement,
        boolean usesTables,
        boolean writesData,
        boolean generatesIds,
        boolean queriesWrittenTable)
        implements ExecutableStatement {
    static ExecutableStatement of(
            ExecutableStatement statement,
            Statement syntax,
            @Nullable ProgramEffects effects,
            List<TableUse> tableUses) {
        // A schema statement has transactions of its own, and EXPLAIN runs nothing.
        return effects == null || syntax instanceof SchemaStatement || syntax instanceof Statement.Explain
                ? statement
                : new ProgramUsingStatement(
                        statement,
                        effects.usesTables() || statement.getKind() != Kind.LOCAL,
                        effects.writesData(),
                        effects.generatesIds(),
                        effects.queriesWrittenTable(tableUses.stream()
                                .filter(TableUse::exclusive)
                                .map(TableUse::table)
                                .toList()));
    }

    /** Even a function without tables needs a snapshot, which proves its definition current. */
    @Override
    public Kind getKind() {
        return writesData || statement.getKind() == Kind.WRITE ? Kind.WRITE : Kind.READ;
    }

    @Override
    public List<ResultColumn> getResultColumns() {
        return statement.getResultColumns();
    }

    @Override
    public boolean needsReadBarrier() {
        return generatesIds || statement.needsReadBarrier();
    }

    @Override
    public boolean locksTargetRows() {
        return !generatesIds && statement.locksTargetRows();
    }

    @Override
    public void execute(StatementContext context, ResultSink sink) {
        statement.execute(context, sink);
    }
}
