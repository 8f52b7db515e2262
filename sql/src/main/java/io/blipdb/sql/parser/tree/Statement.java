package io.blipdb.sql.parser.tree;

import io.blipdb.sql.rowevent.RowEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A complete statement. Each direct subtype has its own planner. */
public sealed interface Statement
        permits Query,
                Statement.SelectInto,
                Statement.Explain,
                Statement.ExplainAnalyze,
                WriteStatement,
                SchemaStatement,
                AccountStatement,
                ShowStatement,
                ReplicaStatement,
                Statement.ApplyRows,
                Statement.Call,
                Statement.Compound,
                Statement.ProgramQuery,
                Statement.ResumeCall,
                SessionStatement {
    /** {@code SELECT ... INTO @a, @b}. */
    record SelectInto(Query query, List<String> variableNames) implements Statement {}

    /** EXPLAIN of a query or write statement; {@code format} is null, TRADITIONAL, TREE or JSON. */
    record Explain(Statement statement, @Nullable String format) implements Statement {}

    record ExplainAnalyze(Query query) implements Statement {}

    /** Row events of a source's binary log. No SQL text parses to it. */
    record ApplyRows(List<RowEvent> events) implements Statement {}

    record Call(TableName name, List<ExpressionNode> arguments) implements Statement {}

    /** SIGNAL, RESIGNAL or GET DIAGNOSTICS from a client, as a program of its own. */
    record Compound(ProgramBody body) implements Statement {}

    /** A query whose rows a stored program takes. If it {@code isStrict}, invalid data is an error in a strict SQL mode. */
    record ProgramQuery(Query query, boolean setsFoundRows, boolean isStrict) implements Statement {}

    /** The next part of a CALL that takes several statements. No SQL text parses to it. */
    record ResumeCall(boolean usesTransaction) implements Statement {}
}
