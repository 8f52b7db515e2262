package io.blipdb.sql.planner.optimizer;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.TableReference;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view that only filters and projects one base table, so that each of its rows is a row of that table.
 *
 * @param alias the name of {@code table} in {@code condition}
 * @param columnPositions the position in {@code table} of each column of the view, or -1 for a computed one
 * @param ordered whether the view has ORDER BY
 */
public record UpdatableView(
        View view,
        Table table,
        String alias,
        List<Integer> columnPositions,
        List<ExpressionNode> columnValues,
        @Nullable ExpressionNode condition,
        boolean ordered) {
    /** Returns null unless {@code name} is such a view. */
    public static @Nullable UpdatableView find(QualifiedName name, Catalog catalog) {
        View view = catalog.findView(name);
        if (view == null || view.algorithm().equals("TEMPTABLE")) {
            return null;
        }
        Query query = SqlParser.parseQuery(view.queryText());
        if (query.with() != null
                || query.limit() != null
                || !(query.body() instanceof QueryBody.Select select)
                || !onlyFiltersRows(select)
                || !(select.from().getFirst() instanceof TableReference.NamedTable source)) {
            return null;
        }
        Table table = catalog.findTable(new NameResolver(view.defaultDatabase()).resolveTable(source.name()));
        if (table == null || table.isTemporary()) {
            return null;
        }
        List<ExpressionNode> values = select.items().stream()
                .map(item -> ((SelectItem.SingleColumn) item).expression())
                .toList();
        List<Integer> positions = values.stream()
                .map(value -> value instanceof ExpressionNode.ColumnReference column
                        ? table.findColumnPosition(column.name())
                        : -1)
                .toList();
        boolean repeatsColumn = positions.stream()
                .anyMatch(position -> position >= 0 && Collections.frequency(positions, position) > 1);
        boolean readsOtherRows = values.stream()
                .anyMatch(value -> ExpressionNodes.containsMatch(
                        value, node -> ExpressionNodes.hasQuery(node) || ExpressionNodes.combinesRows(node)));
        return repeatsColumn || readsOtherRows
                ? null
                : new UpdatableView(
                        view,
                        table,
                        requireNonNullElse(source.alias(), table.getName()),
                        positions,
                        values,
                        select.where(),
                        !query.orderBy().isEmpty());
    }

    /** Returns the view's name of the table column at {@code position}, or null if the view omits it. */
    public @Nullable String findColumnName(int position) {
        int index = columnPositions.indexOf(position);
        return index < 0 ? null : view.columnNames().get(index);
    }

    /** Requires {@code privilege} on the view and on its table. */
    public void requirePrivilege(Privilege privilege, PlanningContext context) {
        context.requireTablePrivilege(privilege, view.name(), List.of());
        context.requireTablePrivilege(privilege, table.getQualifiedName(), List.of(view));
    }

    private static boolean onlyFiltersRows(QueryBody.Select select) {
        return select.from().size() == 1
                && !select.distinct()
                && select.groupBy().isEmpty()
                && select.having() == null
                && (select.where() == null || !ExpressionNodes.containsQuery(select.where()));
    }
}
