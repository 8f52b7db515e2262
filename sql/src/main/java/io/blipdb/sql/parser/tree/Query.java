package io.blipdb.sql.parser.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query expression. It is the body of another one only if it is parenthesized and has clauses of its own. */
public record Query(
        @Nullable With with,
        QueryBody body,
        List<OrderItem> orderBy,
        @Nullable Limit limit) implements Statement, QueryBody {

    /** Returns the query whose only row has {@code values}. */
    public static Query ofValues(List<ExpressionNode> values) {
        List<SelectItem> items = values.stream()
                .<SelectItem>map(value -> new SelectItem.SingleColumn(value, null, ""))
                .toList();
        return new Query(
                null,
                new QueryBody.Select(
                        false, false, false, false, 0, items, List.of(), null, List.of(), false, null, List.of(),
                        List.of()),
                List.of(),
                null);
    }
}
