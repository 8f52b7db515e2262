package io.blipdb.sql.ddl;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Equivalence;
import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.parser.QueryRewriter;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.type.Collation;

/**
 * Makes MariaDB sort the computed text of a logged view in the cluster's default collation. The COLLATE clause of a sort key reaches
 * no result column, so a key that denotes a select item becomes a copy of it.
 */
final class SortKeyCollations {
    private final View view;
    private final QueryRewriter rewriter;
    private final ViewExpressions expressions;

    SortKeyCollations(View view, QueryRewriter rewriter, ViewExpressions expressions) {
        this.view = view;
        this.rewriter = rewriter;
        this.expressions = expressions;
    }

    void addCollations() {
        for (ExpressionNode key : rewriter.listSortKeys()) {
            ExpressionNode value = expressions.resolveSortKey(key);
            // The copy of a volatile item would have another value.
            if (expressions.hasDefaultCollation(value)
                    && requireNonNull(expressions.findExpression(value)).variability() == Variability.ROW
                    && (rewriter.containsExpression(value) || canNameColumn(key))) {
                rewriter.replaceSortKey(
                        key,
                        value,
                        Collation.DEFAULT.getCharacterSet(),
                        Dialect.MARIADB.getCollationName(Collation.DEFAULT));
            }
        }
    }

    /**
     * Returns whether the column of a set operation that {@code key} denotes has the same name on MariaDB, which generates other
     * labels, and renames the items of a view or common table with a column list.
     */
    private boolean canNameColumn(ExpressionNode key) {
        if (!(key instanceof ExpressionNode.Literal literal && literal.value() instanceof Long position)) {
            return true;
        }
        Query query = rewriter.getQuery();
        return view.columnNames().equals(view.queryColumnNames())
                && query.orderBy().stream()
                        .anyMatch(item -> Equivalence.identity().equivalent(item.expression(), key))
                && query.getFirstBlock() instanceof QueryBody.Select
                && !query.getFirstItems().get(position.intValue() - 1).hasGeneratedLabel();
    }
}
