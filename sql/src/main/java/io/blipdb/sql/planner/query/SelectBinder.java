package io.blipdb.sql.planner.query;

import com.google.common.collect.Iterables;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.operator.SortKey;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.OrderItem;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.planner.optimizer.Explanation;
import io.blipdb.sql.planner.optimizer.JoinGroup;
import io.blipdb.sql.planner.optimizer.OutputColumn;
import io.blipdb.sql.planner.optimizer.QueryBlock;
import io.blipdb.sql.planner.optimizer.Relation;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.TableColumn;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Binds the clauses of one SELECT, each after those that it can refer to. */
final class SelectBinder {
    private final SelectScope scope;
    private final SelectList items;
    private final GroupBinder groups;
    private final NodeEquivalence equivalence;
    private final Explanation.Block block;

    SelectBinder(SelectScope scope, Explanation.SelectType type) {
        this.scope = scope;
        this.items = scope.getItems();
        this.groups = scope.getGroups();
        this.equivalence = new NodeEquivalence(scope);
        this.block = new Explanation.Block(scope.getState().allocateBlockId(), type);
    }

    /** Binds {@code select} with the ORDER BY and LIMIT of its {@code query}. */
    Relation bindSelect(QueryBody.Select select, Query query) {
        FromBinder from = new FromBinder(scope, block, select.locking());
        from.addReferences(select.from());
        from.getTables().forEach(scope::requireColumnPrivileges);
        if (select.straightJoin()) {
            from.fixJoinOrder();
        }
        select.items().forEach(items::addItem);
        from.addWhere(select.where());
        groups.bindKeys(select.groupBy(), select.withRollup());
        if (select.groupBy().isEmpty() && items.getNodes().stream().anyMatch(SelectBinder::containsAggregate)) {
            // The single row of an aggregate over no rows has NULL in every column.
            from.getTables().forEach(SourceTable::markOuterJoined);
        }
        scope.getWindows().addNamedWindows(select.windows());
        items.setItemTypes(new ItemTypes(
                scope,
                select,
                Stream.concat(
                                items.getNodes().stream(),
                                query.orderBy().stream().map(OrderItem::expression))
                        .toList()));
        if (scope.getState().isClientBlock(select)) {
            items.getNodes().forEach(scope.getState().getContext().getParameterDerivation()::markSelectItem);
        }
        scope.bindItems(
                scope.getState().roundsResultsOf(select), scope.getState().isDerivedTable(select));
        scope.setClause(Clause.HAVING);
        groups.setExpressionNumber(1);
        List<Expression> having = select.having() == null ? List.of() : List.of(scope.bindExpression(select.having()));
        Relation relation = finishBlock(from.getJoins(), having, select.distinct(), query);
        requireStableConditions(select, query);
        if (scope.getState().isClientBlock(select)) {
            scope.getState().setScanInputs(SharedScans.findInputs(select, query, from.getTables()));
        }
        if (scope.getState().isDerivedTable(select)) {
            items.getOutputs().forEach(OutputColumn::restoreMemberType);
        }
        return relation;
    }

    /** The plan decides whether a block that groups or buffers its rows computes the first before it has read the last. */
    private void requireStableConditions(QueryBody.Select select, Query query) {
        boolean buffersRows = select.distinct()
                || !select.groupBy().isEmpty()
                || !scope.getWindows().getWindows().isEmpty();
        if (buffersRows
                && !Collections.disjoint(
                        scope.getConditionVariables(), AssignedVariables.findOutputNames(select, query))) {
            throw AssignedVariables.createConditionError("DISTINCT, GROUP BY or a window");
        }
    }

    /** Binds the equivalent of {@code SELECT * FROM body} with the ORDER BY and LIMIT of {@code query}. */
    Relation bindResultOf(Relation body, Query query) {
        FromBinder from = new FromBinder(scope, block, List.of());
        from.addImplicitTable(new TableName(null, ""), body, true);
        items.addItem(new SelectItem.AllColumns(null));
        scope.bindItems(true, false);
        return finishBlock(from.getJoins(), List.of(), false, query);
    }

    static boolean containsAggregate(ExpressionNode node) {
        return node instanceof ExpressionNode.AggregateCall
                || (!(node instanceof ExpressionNode.WindowCall)
                        && Iterables.any(ExpressionNodes.getChildren(node), SelectBinder::containsAggregate));
    }

    private Relation finishBlock(JoinGroup joins, List<Expression> having, boolean distinct, Query query) {
        if (distinct) {
            items.getOutputs().forEach(output -> output.requireValue(OutputColumn.Stage.BEFORE_SORT));
        }
        List<SortKey> order = new ArrayList<>(bindOrder(query.orderBy(), distinct));
        if (groups.ignoresRowOrder()) {
            joins.getAllTables().forEach(table -> table.getRelation().discardOrder());
        }
        List<Integer> keyOutputs = groups.getKeyNodes().stream()
                .map(key -> equivalence.findIndex(items.getNodes(), key))
                .toList();
        return new QueryBlock(
                scope.getState(),
                block,
                joins,
                groups.finishGrouping(joins),
                having,
                scope.getWindows().getWindows(),
                items.getOutputs(),
                groups.isGrouped() && !keyOutputs.contains(-1) ? keyOutputs : null,
                distinct,
                order,
                query.limit() == null
                        ? null
                        : QueryBinder.bindLimit(query.limit(), scope.getState().getContext()));
    }

    private List<SortKey> bindOrder(List<OrderItem> orderBy, boolean distinct) {
        scope.setClause(Clause.ORDER_BY);
        boolean wasGrouped = groups.isGrouped();
        List<SortKey> keys = new ArrayList<>();
        for (OrderItem item : orderBy) {
            int number = keys.size() + 1;
            groups.setExpressionNumber(number);
            int index = items.findItem(item.expression());
            if (index >= 0 && scope.getState().getContext() instanceof SortKeyListener listener) {
                listener.recordSortKey(item.expression(), items.getNodes().get(index));
            }
            Expression expression = index >= 0
                    ? items.getOutputs().get(index).requireValue(OutputColumn.Stage.BEFORE_SORT)
                    : Coercions.materialize(scope.bindExpression(item.expression()));
            if (groups.isGrouped() && !wasGrouped) {
                throw new SqlException(ErrorCode.AGGREGATE_ORDER_NON_AGG_QUERY, number);
            }
            if (distinct && index < 0) {
                requireSelectedColumns(item.expression(), number);
            }
            keys.add(new SortKey(expression, item.descending()));
        }
        return keys.stream()
                .filter(key -> !key.expression().variability().isFixedInStatement())
                .toList();
    }

    /** With DISTINCT, the order is well defined only if it follows from the select items. */
    private void requireSelectedColumns(ExpressionNode node, int expressionNumber) {
        if (equivalence.findIndex(items.getNodes(), node) >= 0) {
            return;
        }
        TableColumn column = scope.findColumn(node);
        if (column != null && scope.getState().getContext().hasSqlMode("ONLY_FULL_GROUP_BY")) {
            throw new SqlException(
                    ErrorCode.FIELD_IN_ORDER_NOT_SELECT, expressionNumber, column.getQualifiedName(), "DISTINCT");
        }
        ExpressionNodes.getChildren(node).forEach(child -> requireSelectedColumns(child, expressionNumber));
    }
}
