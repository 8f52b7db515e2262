package io.blipdb.sql.planner.query;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.aggregation.DistinctCountAccumulator;
import io.blipdb.sql.executor.aggregation.GroupingFunction;
import io.blipdb.sql.executor.aggregation.SortedAggregation;
import io.blipdb.sql.executor.operator.SortKey;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.function.aggregate.Aggregate;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.AggregateCall;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.planner.optimizer.FunctionalDependencies;
import io.blipdb.sql.planner.optimizer.Grouping;
import io.blipdb.sql.planner.optimizer.JoinGroup;
import io.blipdb.sql.planner.optimizer.PlanningState;
import io.blipdb.sql.planner.optimizer.StoredRelation;
import io.blipdb.sql.planner.optimizer.TableColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the GROUP BY clause and the aggregates of one SELECT. */
final class GroupBinder {
    private final SelectScope scope;
    private final NodeEquivalence equivalence;
    private final FullGroupingCheck check = new FullGroupingCheck();
    private final List<ExpressionNode> keyNodes = new ArrayList<>();
    private final List<Expression> keys = new ArrayList<>();
    private final Map<TableColumn, Integer> keyIndexesByColumn = new HashMap<>();
    private final List<AggregateCall> calls = new ArrayList<>();
    private final List<Grouping.Result> results = new ArrayList<>();
    private final List<RowValue> resultValues = new ArrayList<>();
    private SortedAggregation.@Nullable Rollup rollup;
    private int expressionNumber;
    private boolean isInAggregate;
    private boolean allowsAnyColumn;
    private boolean readsFirstRow;
    private boolean readsAnyValue;

    GroupBinder(SelectScope scope) {
        this.scope = scope;
        this.equivalence = new NodeEquivalence(scope);
    }

    List<ExpressionNode> getKeyNodes() {
        return keyNodes;
    }

    boolean isInAggregate() {
        return isInAggregate;
    }

    boolean isGrouped() {
        return !keys.isEmpty() || !results.isEmpty();
    }

    /** Returns whether the block is grouped, and has no aggregate that lists its rows in input order. */
    boolean ignoresRowOrder() {
        return isGrouped() && calls.stream().noneMatch(GroupBinder::listsRows);
    }

    static boolean listsRows(AggregateCall call) {
        return Stream.of("GROUP_CONCAT", "JSON_ARRAYAGG", "JSON_OBJECTAGG").anyMatch(call.name()::equalsIgnoreCase);
    }

    /** Sets the one-based position in its clause of the expression that is bound next, for error messages. */
    void setExpressionNumber(int expressionNumber) {
        this.expressionNumber = expressionNumber;
    }

    void bindKeys(List<ExpressionNode> groupBy, boolean withRollup) {
        scope.setClause(Clause.GROUP_BY);
        for (ExpressionNode written : groupBy) {
            int itemIndex = scope.findMatches(written).size() == 1
                    ? -1
                    : scope.getItems().findItem(written);
            ExpressionNode node =
                    itemIndex < 0 ? written : scope.getItems().getNodes().get(itemIndex);
            if (itemIndex >= 0 && ExpressionNodes.containsMatch(node, ExpressionNodes::combinesRows)) {
                throw new SqlException(
                        ErrorCode.WRONG_GROUP_FIELD, scope.getItems().getName(itemIndex));
            }
            if (withRollup && itemIndex >= 0 && equivalence.findIndex(keyNodes, node) >= 0) {
                // The select items of one expression share a key, so they would become NULL together.
                throw SqlException.unsupported("WITH ROLLUP of two select items with the same expression");
            }
            keys.add(Coercions.materialize(scope.bindExpression(node)));
            TableColumn column = scope.findColumn(node);
            if (column != null) {
                keyIndexesByColumn.putIfAbsent(column, keyNodes.size());
            }
            keyNodes.add(node);
            reportKey(written, node);
        }
        if (withRollup) {
            PlanningState state = scope.getState();
            rollup = new SortedAggregation.Rollup(
                    keys.stream().mapToInt(_ -> state.allocateSlot()).toArray(), state.allocateSlot());
        }
    }

    private void reportKey(ExpressionNode written, ExpressionNode resolved) {
        if (scope.getState().getContext() instanceof GroupingKeyListener listener) {
            List<ExpressionNode> items = scope.getItems().getNodes();
            int itemIndex = equivalence.findIndex(items, resolved);
            if (itemIndex >= 0) {
                listener.recordGroupingKey(written, items.get(itemIndex), itemIndex);
            }
        }
    }

    /** Binds {@code node} if it is an aggregate, GROUPING(), ANY_VALUE() or a computed key. Otherwise returns null. */
    @Nullable
    Expression bindSpecial(ExpressionNode node) {
        if (node instanceof AggregateCall call) {
            GroupBinder owner = findAggregatingBlock(call);
            return owner.bindAggregate(call, !owner.equals(this));
        }
        if (isCallOf(node, "GROUPING")) {
            return bindGroupingFunction(ExpressionNodes.getChildren(node));
        }
        if (!seesGroups() || allowsAnyColumn || node instanceof ExpressionNode.ColumnReference) {
            return null;
        }
        int keyIndex = equivalence.findIndex(keyNodes, node);
        if (keyIndex >= 0 && rollup != null) {
            reportKeyColumns(node);
            return bindRollupKey(rollup, keyIndex);
        }
        if (keyIndex < 0 && !isCallOf(node, "ANY_VALUE")) {
            return null;
        }
        readsAnyValue |= keyIndex < 0;
        allowsAnyColumn = true;
        Expression expression = scope.bindExpression(node);
        allowsAnyColumn = false;
        return expression;
    }

    /** Returns what a use of {@code column}, whose value before grouping is {@code value}, denotes in this clause. */
    Expression bindColumn(TableColumn column, Expression value) {
        if (!seesGroups()) {
            return value;
        }
        readsFirstRow = true;
        if (!allowsAnyColumn) {
            check.addUse(column, scope.getClause(), expressionNumber);
        }
        Integer keyIndex = keyIndexesByColumn.get(column);
        return keyIndex != null && rollup != null ? bindRollupKey(rollup, keyIndex) : value;
    }

    /** Returns the grouping of the block, or null if it has none. */
    @Nullable
    Grouping finishGrouping(JoinGroup joins) {
        if (!isGrouped()) {
            return null;
        }
        Set<TableColumn> determined = new HashSet<>(keyIndexesByColumn.keySet());
        if (rollup == null) {
            FunctionalDependencies.addDeterminedColumns(joins, determined);
        }
        check.verifyUses(determined, !keys.isEmpty(), scope.getState().getContext());
        boolean dependsOnRowOrder = readsAnyValue || !check.usesOnly(determined) || !ignoresRowOrder();
        return new Grouping(keys, results, rollup, readsFirstRow, dependsOnRowOrder);
    }

    private boolean seesGroups() {
        return scope.getClause().followsGrouping() && !isInAggregate;
    }

    private static boolean isCallOf(ExpressionNode node, String name) {
        return node instanceof ExpressionNode.FunctionCall call && call.name().equalsIgnoreCase(name);
    }

    /** The names in {@code node} resolve as in the key that it repeats. */
    private void reportKeyColumns(ExpressionNode node) {
        Clause clause = scope.getClause();
        scope.setClause(Clause.GROUP_BY);
        scope.reportColumns(node, false);
        scope.setClause(clause);
    }

    private Expression bindRollupKey(SortedAggregation.Rollup slots, int keyIndex) {
        return scope.markComputed(
                new RowValue(slots.keySlots()[keyIndex], keys.get(keyIndex).type(), true)
                        .inheritCoercibility(List.of(keys.get(keyIndex))));
    }

    private Expression bindGroupingFunction(List<ExpressionNode> arguments) {
        if (rollup == null || !seesGroups()) {
            throw new SqlException(ErrorCode.INVALID_GROUP_FUNC_USE);
        }
        int[] keyIndexes = new int[arguments.size()];
        for (int index = 0; index < keyIndexes.length; index++) {
            ExpressionNode argument = arguments.get(index);
            int itemIndex =
                    scope.findMatches(argument).isEmpty() ? scope.getItems().findItem(argument) : -1;
            keyIndexes[index] = equivalence.findIndex(
                    keyNodes,
                    itemIndex < 0 ? argument : scope.getItems().getNodes().get(itemIndex));
            if (keyIndexes[index] < 0) {
                throw new SqlException(ErrorCode.FIELD_IN_GROUPING_NOT_GROUP_BY, index + 1);
            }
            reportKeyColumns(argument);
        }
        return scope.markComputed(new GroupingFunction(keyIndexes, rollup.levelSlot()));
    }

    /** An aggregate belongs to the innermost block that has one of its columns, if that block can aggregate here. */
    private GroupBinder findAggregatingBlock(AggregateCall call) {
        if (ExpressionNodes.containsMatch(call, SubqueryBinder::isSubquery)) {
            return this;
        }
        for (BlockScope block = scope;
                block != null;
                block = block.getEnvironment().outerScope()) {
            BlockScope candidate = block;
            if (namesColumnOf(candidate, call)) {
                return block instanceof SelectScope select && select.getGroups().seesGroups()
                        ? select.getGroups()
                        : this;
            }
        }
        return this;
    }

    /** Ignores the columns of a nested aggregate, which belongs to another block. */
    private static boolean namesColumnOf(BlockScope block, ExpressionNode node) {
        return !block.findMatches(node).isEmpty()
                || ExpressionNodes.getChildren(node).stream()
                        .anyMatch(child -> !(child instanceof AggregateCall) && namesColumnOf(block, child));
    }

    private Expression bindAggregate(AggregateCall call, boolean isInSubquery) {
        if (!seesGroups()) {
            throw new SqlException(ErrorCode.INVALID_GROUP_FUNC_USE);
        }
        int index = equivalence.findIndex(calls, call);
        if (index < 0) {
            isInAggregate = true;
            Aggregate aggregate = scope.createExpressionBinder()
                    .bindAggregate(call, !keyNodes.isEmpty(), DistinctCountAccumulator::createAggregate);
            List<Expression> arguments =
                    call.arguments().stream().map(scope::bindExpression).toList();
            isInAggregate = false;
            boolean isMaximum = call.name().equalsIgnoreCase("MAX");
            // MIN and MAX compare the text of an ENUM or SET, whereas an index orders it by number.
            SortKey extremeOrder = (isMaximum || call.name().equalsIgnoreCase("MIN"))
                            && !arguments.getFirst().type().hasMembers()
                    ? new SortKey(arguments.getFirst(), isMaximum)
                    : null;
            index = calls.size();
            calls.add(call);
            boolean isRowCount = call.name().equalsIgnoreCase("COUNT") && (arguments.isEmpty() || countsEveryRow(call));
            RowValue value = scope.getState().allocateValue(aggregate.type(), aggregate.nullable());
            resultValues.add(value.inheritCoercibility(arguments));
            results.add(new Grouping.Result(
                    aggregate,
                    value.index(),
                    extremeOrder,
                    isRowCount,
                    call.distinct() && !listsRows(call) ? arguments : List.of()));
        }
        // The arguments of a repeated call are not bound again.
        isInAggregate = true;
        scope.reportColumns(call, isInSubquery);
        isInAggregate = false;
        return scope.markComputed(resultValues.get(index));
    }

    /**
     * Returns whether the argument is a NOT NULL column of the only table, and its primary key if {@code call} has
     * DISTINCT.
     */
    private boolean countsEveryRow(AggregateCall call) {
        TableColumn column =
                call.arguments().size() == 1 ? scope.findColumn(call.arguments().getFirst()) : null;
        return column != null
                && scope.getNamespace().tables().size() == 1
                && column.table().getRelation() instanceof StoredRelation stored
                && !column.getDescription().nullable()
                && (!call.distinct() || stored.isPrimaryKey(column.toValue().index()));
    }
}
