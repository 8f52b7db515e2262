package io.blipdb.sql.planner;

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
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A view that selects distinct columns of one base table, so that each of its rows is a row of that table.
 *
 * @param alias the name of {@code table} in {@code condition}
 * @param columnPositions the position in {@code table} of each column of the view
 */
public record UpdatableView(
        View view,
        Table table,
        String alias,
        List<Integer> columnPositions,
        @Nullable ExpressionNode condition) {
    /** Returns null unless {@code name} is such a view. */
    public static @Nullable UpdatableView find(QualifiedName name, Catalog catalog) {
        View view = catalog.findView(name);
        if (view == null || view.algorithm().equals("TEMPTABLE")) {
            return null;
        }
        Query query = SqlParser.parseQuery(view.queryText());
        if (query.with() != null
                || query.limit() != null
                || !query.orderBy().isEmpty()
                || !(query.body() instanceof QueryBody.Select select)
                || !onlyFiltersRows(select)
                || !(select.from().getFirst() instanceof TableReference.NamedTable source)) {
            return null;
        }
        Table table = catalog.findTable(new NameResolver(view.defaultDatabase()).resolveTable(source.name()));
        if (table == null || table.isTemporary()) {
            return null;
        }
        List<Integer> positions = select.items().stream()
                .map(item -> findColumnPosition(item, table))
                .toList();
        return positions.contains(-1) || Set.copyOf(positions).size() < positions.size()
                ? null
                : new UpdatableView(
                        view, table, requireNonNullElse(source.alias(), table.getName()), positions, select.where());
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
                && (select.where() == null
                        || !ExpressionNodes.containsMatch(select.where(), ExpressionNodes::hasQuery));
    }

    private static int findColumnPosition(SelectItem item, Table table) {
        return item instanceof SelectItem.SingleColumn single
                        && single.expression() instanceof ExpressionNode.ColumnReference column
                ? table.findColumnPosition(column.name())
                : -1;
    }
}
