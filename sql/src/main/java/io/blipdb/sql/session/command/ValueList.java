package io.blipdb.sql.session.command;

import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.RowSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.planner.QueryPlanner;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.type.TypedValue;
import io.blipdb.sql.type.convert.TextFormat;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The expressions of a session command, planned as a one-row SELECT so that they may contain subqueries. */
public record ValueList(ExecutableStatement query) {
    static ValueList planExpressions(List<ExpressionNode> expressions, PlanningContext planning) {
        return new ValueList(QueryPlanner.planQuery(Query.ofValues(expressions), planning));
    }

    /** Returns a number or null unchanged, and any other value as text. */
    static @Nullable Object toNumberOrText(TypedValue typedValue, StatementContext context) {
        Object value = typedValue.getSignedValue();
        return value == null || value instanceof Number
                ? value
                : TextFormat.formatValue(typedValue.type(), value, context.getTimeZone());
    }

    ExecutableStatement.Kind getKind() {
        return query.getKind();
    }

    List<TypedValue> evaluate(StatementContext context) {
        List<TypedValue> results = new ArrayList<>();
        query.execute(context, (RowSink) values -> {
            List<ResultColumn> columns = query.getResultColumns();
            for (int i = 0; i < columns.size(); i++) {
                results.add(new TypedValue(columns.get(i).type(), values[i]));
            }
        });
        return results;
    }
}
