package io.blipdb.sql.parser.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Query} that produces rows. */
public sealed interface QueryBody permits Query, QueryBody.Select, QueryBody.SetOperation, QueryBody.ValueRows {
    /** Returns the leftmost SELECT or VALUES, whose options apply to the whole statement. */
    default QueryBody getFirstBlock() {
        return switch (this) {
            case Query query -> query.body().getFirstBlock();
            case SetOperation operation -> operation.left().getFirstBlock();
            case Select _, ValueRows _ -> this;
        };
    }

    /** Returns the select items that name the result's columns. VALUES has none. */
    default List<SelectItem> getFirstItems() {
        return getFirstBlock() instanceof Select select ? select.items() : List.of();
    }

    /** A query block. {@code from} holds the comma-separated references and is empty for DUAL.
     * {@code timeoutMillis} is the argument of a MAX_EXECUTION_TIME hint, or 0. */
    record Select(
            boolean distinct,
            boolean straightJoin,
            boolean calculateFoundRows,
            boolean buffersResult,
            long timeoutMillis,
            List<SelectItem> items,
            List<TableReference> from,
            @Nullable ExpressionNode where,
            List<ExpressionNode> groupBy,
            boolean withRollup,
            @Nullable ExpressionNode having,
            List<NamedWindow> windows,
            List<LockingClause> locking)
            implements QueryBody {
        public Select withItems(List<SelectItem> newItems) {
            return new Select(
                    distinct,
                    straightJoin,
                    calculateFoundRows,
                    buffersResult,
                    timeoutMillis,
                    newItems,
                    from,
                    where,
                    groupBy,
                    withRollup,
                    having,
                    windows,
                    locking);
        }

        public Select withLocking(List<LockingClause> newLocking) {
            return new Select(
                    distinct,
                    straightJoin,
                    calculateFoundRows,
                    buffersResult,
                    timeoutMillis,
                    items,
                    from,
                    where,
                    groupBy,
                    withRollup,
                    having,
                    windows,
                    newLocking);
        }
    }

    record NamedWindow(String name, WindowSpecification specification) {}

    enum SetOperator {
        UNION,
        INTERSECT,
        EXCEPT
    }

    record SetOperation(SetOperator operator, boolean all, QueryBody left, QueryBody right) implements QueryBody {}

    /** {@code VALUES ROW(...), ...}; the rows have equal lengths. */
    record ValueRows(List<List<ExpressionNode>> rows) implements QueryBody {}
}
