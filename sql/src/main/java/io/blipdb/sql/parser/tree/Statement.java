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
                SessionStatement {
    /** {@code SELECT ... INTO @a, @b}. */
    record SelectInto(Query query, List<String> variableNames) implements Statement {}

    /** EXPLAIN of a query or write statement; {@code format} is null, TRADITIONAL, TREE or JSON. */
    record Explain(Statement statement, @Nullable String format) implements Statement {}

    record ExplainAnalyze(Query query) implements Statement {}

    /** Row events of a source's binary log. No SQL text parses to it. */
    record ApplyRows(List<RowEvent> events) implements Statement {}
}
