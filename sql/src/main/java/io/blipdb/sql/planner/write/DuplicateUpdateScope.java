package io.blipdb.sql.planner.write;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.binder.Scope;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.write.AttachedRow;
import io.blipdb.sql.executor.write.EvaluationOrder;
import io.blipdb.sql.executor.write.QuerySource;
import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNode.InsertedValue;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody.Select;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.SelectItem.SingleColumn;
import io.blipdb.sql.parser.tree.WriteStatement.Insert;
import io.blipdb.sql.parser.tree.WriteStatement.RowAlias;
import io.blipdb.sql.planner.QueryPlanner;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.query.RowSourcePlanner;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that ON DUPLICATE KEY UPDATE has beside the columns of the existing row: {@code VALUES(column)}, the row
 * alias, and the columns of the tables of INSERT ... SELECT.
 */
final class DuplicateUpdateScope implements Scope {
    private final Insert insert;
    private final Table table;
    private final List<ColumnWriter> listedColumns;
    private final RowSourcePlanner planner;
    private final PlanningContext context;
    /** The columns of the query's tables that the update reads, in the order of their extra select items. */
    private final Map<ColumnReference, Expression> selectedColumns = new LinkedHashMap<>();

    private @Nullable QuerySource source;

    DuplicateUpdateScope(
            Insert insert,
            Table table,
            List<ColumnWriter> listedColumns,
            RowSourcePlanner planner,
            PlanningContext context) {
        this.context = context;
        this.insert = insert;
        this.table = table;
        this.listedColumns = listedColumns;
        this.planner = planner;
        RowAlias alias = insert.rowAlias();
        if (alias != null && alias.name().equals(table.getName())) {
            throw new SqlException(ErrorCode.NONUNIQ_TABLE, alias.name());
        }
        if (alias != null
                && !alias.columnNames().isEmpty()
                && alias.columnNames().size() != listedColumns.size()) {
            throw new SqlException(ErrorCode.VIEW_WRONG_LIST);
        }
    }

    /** Plans {@code query} with an extra select item for each of its columns that the update reads outside subqueries. */
    void planQuery(Query query) {
        List<ColumnReference> references = insert.onDuplicateKeyUpdate().stream()
                .flatMap(assignment -> findForeignColumns(assignment.value()))
                .distinct()
                .toList();
        planSource(query, canSelect(query, references) ? references : List.of());
    }

    /** Returns the plan of the query. Binding the update can replace it. */
    QuerySource getSource() {
        return requireNonNull(source);
    }

    @Override
    public @Nullable Expression bindSpecial(ExpressionNode node) {
        return switch (node) {
            case InsertedValue(ColumnReference column) ->
                bindInsertedColumn(planner.resolveColumn(column).position());
            case ColumnReference column -> {
                int position = findAliasPosition(column);
                yield position < 0 ? bindSelectedColumn(column) : bindInsertedColumn(position);
            }
            default -> null;
        };
    }

    /** Only binding a subquery shows which of its names are outer references, so each new one plans the query again. */
    private @Nullable Expression bindSelectedColumn(ColumnReference column) {
        Query query = insert.query();
        if (query != null
                && !selectedColumns.containsKey(column)
                && !isInTarget(column)
                && canSelect(query, List.of(column))) {
            planSource(
                    query,
                    Stream.concat(selectedColumns.keySet().stream(), Stream.of(column))
                            .toList());
        }
        return selectedColumns.get(column);
    }

    private static boolean canSelect(Query query, List<ColumnReference> references) {
        return query.body() instanceof Select select
                && select.groupBy().isEmpty()
                && (!select.distinct() || references.stream().allMatch(reference -> selectsColumn(select, reference)));
    }

    private static Query addSelectItems(Query query, List<ColumnReference> references) {
        if (!(query.body() instanceof Select select)) {
            return query;
        }
        List<SelectItem> items = new ArrayList<>(select.items());
        references.forEach(reference -> items.add(new SingleColumn(reference, null, "")));
        return new Query(query.with(), select.withItems(items), query.orderBy(), query.limit());
    }

    /** Selecting such a column a second time does not change which rows are distinct. */
    private static boolean selectsColumn(Select select, ColumnReference reference) {
        return select.items().stream()
                .anyMatch(item -> item instanceof SingleColumn single
                        && single.expression() instanceof ColumnReference column
                        && column.name().equalsIgnoreCase(reference.name())
                        && (column.table() == null
                                || reference.table() == null
                                || column.table().equals(reference.table())));
    }

    private void planSource(Query query, List<ColumnReference> extraColumns) {
        ExecutableStatement plan = QueryPlanner.planCountedQuery(addSelectItems(query, extraColumns), context);
        if (plan.getResultColumns().size() != listedColumns.size() + extraColumns.size()) {
            throw new SqlException(ErrorCode.WRONG_VALUE_COUNT_ON_ROW, 1);
        }
        listedColumns.forEach(AssignmentBinder::requireAssignable);
        for (int index = 0; index < extraColumns.size(); index++) {
            int position = listedColumns.size() + index;
            selectedColumns.put(
                    extraColumns.get(index),
                    AttachedRow.SELECTED.bindColumn(
                            position, plan.getResultColumns().get(position).type()));
        }
        // Only a column keeps its display format. MySQL makes columns of grouped aggregates and of set operations.
        boolean isStreamed = query.body() instanceof Select select
                && (select.groupBy().isEmpty()
                        || select.items().stream()
                                .noneMatch(item -> item instanceof SelectItem.SingleColumn single
                                        && single.expression() instanceof ExpressionNode.AggregateCall));
        for (int index = 0; index < listedColumns.size(); index++) {
            ResultColumn column = plan.getResultColumns().get(index);
            if (!isStreamed
                    && query.body() instanceof Select
                    && column.origin() == null
                    && listedColumns.get(index).getColumn().type().isLargeObject()
                    && !column.type().equals(column.type().withoutDisplayFormat())) {
                throw RefusedOperands.GROUPED_DISPLAY_FORMAT.createError();
            }
        }
        source = new QuerySource(
                plan,
                listedColumns,
                plan.getResultColumns().stream()
                        .map(column -> isStreamed && !column.isColumnCopy()
                                ? column.type().withoutDisplayFormat()
                                : column.type())
                        .toList(),
                EvaluationOrder.VALUES_FIRST);
    }

    /** Returns the columns in {@code node} that the target table does not have. */
    private Stream<ColumnReference> findForeignColumns(ExpressionNode node) {
        if (!(node instanceof ColumnReference column)) {
            return ExpressionNodes.getChildren(node).stream().flatMap(this::findForeignColumns);
        }
        return isInTarget(column) ? Stream.empty() : Stream.of(column);
    }

    private boolean isInTarget(ColumnReference column) {
        return (column.table() == null || column.table().equals(table.getName()))
                && (column.database() == null || column.database().equals(table.getDatabaseName()))
                && table.findColumnPosition(column.name()) >= 0;
    }

    /** Returns the position of the column that {@code column} names through the row alias, or -1. */
    private int findAliasPosition(ColumnReference column) {
        RowAlias alias = insert.rowAlias();
        if (alias == null
                || (column.table() == null
                        ? table.findColumnPosition(column.name()) >= 0
                        : !column.table().equals(alias.name()))) {
            return -1;
        }
        for (int index = 0; index < listedColumns.size(); index++) {
            ColumnWriter listed = listedColumns.get(index);
            if (column.name()
                    .equalsIgnoreCase(
                            alias.columnNames().isEmpty()
                                    ? listed.getColumn().name()
                                    : alias.columnNames().get(index))) {
                return listed.getPosition();
            }
        }
        return -1;
    }

    private Expression bindInsertedColumn(int position) {
        TargetTables.requireColumnRead(
                table, List.of(table.getColumns().get(position).name()), context);
        return AttachedRow.INSERTED.bindColumn(
                position, table.getColumns().get(position).type());
    }
}
