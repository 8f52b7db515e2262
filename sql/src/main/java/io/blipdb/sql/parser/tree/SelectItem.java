package io.blipdb.sql.parser.tree;

import org.jspecify.annotations.Nullable;

/** An element of a select list. */
public sealed interface SelectItem {
    /** Returns whether the label is neither an alias nor the name of a column. */
    default boolean hasGeneratedLabel() {
        return this instanceof SingleColumn item
                && item.alias() == null
                && !(item.expression() instanceof ExpressionNode.ColumnReference);
    }

    /** {@code *} or {@code table.*}. */
    record AllColumns(@Nullable TableName table) implements SelectItem {}

    /**
     * One result column.
     *
     * @param label the name that MySQL gives it: the alias, column name, value of a string literal or source text
     */
    record SingleColumn(ExpressionNode expression, @Nullable String alias, String label) implements SelectItem {}
}
