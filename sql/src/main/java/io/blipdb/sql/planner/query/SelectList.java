package io.blipdb.sql.planner.query;

import io.blipdb.sql.binder.JsonTextOperands;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.error.StepCounter;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.expression.CaseSelection;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.LiteralKind;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.planner.optimizer.Conjunct;
import io.blipdb.sql.planner.optimizer.Dependencies;
import io.blipdb.sql.planner.optimizer.OutputColumn;
import io.blipdb.sql.planner.optimizer.RelationColumn;
import io.blipdb.sql.planner.optimizer.TableColumn;
import io.blipdb.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The select items of a query block with {@code *} expanded, and their lookup by name and by position. */
final class SelectList {
    private static final int MAXIMUM_ITEM_COUNT = 4096;
    private static final Pattern TABLES_WITH_WRITTEN_LABELS =
            Pattern.compile("ENGINES|PLUGINS|PROCESSLIST|\\w+_PRIVILEGES", Pattern.CASE_INSENSITIVE);

    private final BlockScope scope;
    private final List<ExpressionNode> nodes = new ArrayList<>();
    private final List<String> names = new ArrayList<>();
    private final List<OutputColumn> outputs = new ArrayList<>();

    private final List<Conjunct.Operand> unroundedValues = new ArrayList<>();
    private @Nullable ItemTypes itemTypes;

    SelectList(BlockScope scope) {
        this.scope = scope;
    }

    void setItemTypes(ItemTypes itemTypes) {
        this.itemTypes = itemTypes;
    }

    void addItem(SelectItem item) {
        switch (item) {
            case SelectItem.SingleColumn single -> addNode(single.expression(), getLabel(single));
            case SelectItem.AllColumns all -> expandWildcard(all);
        }
    }

    /** MySQL labels the columns of most information_schema tables in upper case, however they are written. */
    private String getLabel(SelectItem.SingleColumn item) {
        TableColumn column = item.alias() == null ? scope.findColumn(item.expression()) : null;
        return column != null
                        && Database.INFORMATION_SCHEMA.equalsIgnoreCase(
                                column.table().getDatabaseName())
                        && !TABLES_WITH_WRITTEN_LABELS
                                .matcher(column.table().getAlias())
                                .matches()
                ? column.getName()
                : item.label();
    }

    private void expandWildcard(SelectItem.AllColumns wildcard) {
        TableName qualifier = wildcard.table();
        List<TableColumn> columns = scope.getNamespace()
                .streamQualifiedColumns(qualifier)
                .filter(TableColumn::isVisible)
                .toList();
        if (columns.isEmpty()) {
            throw qualifier == null
                    ? new SqlException(ErrorCode.NO_TABLES_USED)
                    : new SqlException(ErrorCode.BAD_TABLE_ERROR, qualifier.name());
        }
        scope.getState()
                .getContext()
                .recordWildcard(wildcard, columns, scope.getNamespace().tables());
        columns.forEach(column -> addNode(scope.createReference(column), column.getName()));
    }

    private void addNode(ExpressionNode node, String name) {
        if (nodes.size() == MAXIMUM_ITEM_COUNT) {
            throw new SqlException(ErrorCode.TOO_MANY_FIELDS);
        }
        nodes.add(node);
        names.add(name);
    }

    List<ExpressionNode> getNodes() {
        return nodes;
    }

    String getName(int index) {
        return names.get(index);
    }

    /** Returns the items that are bound so far. */
    List<OutputColumn> getOutputs() {
        return outputs;
    }

    /** Returns the item at {@code index} with all its digits if it is a DECIMAL computed from aggregates, or else null. */
    Conjunct.@Nullable Operand findUnroundedAggregate(int index) {
        Conjunct.Operand bound = unroundedValues.get(index);
        return bound.expression().type().kind() == TypeKind.DECIMAL
                        && outputs.get(index).isComputed()
                        && (bound.dependencies() & Dependencies.VOLATILE) == 0
                        && SelectBinder.containsAggregate(nodes.get(index))
                ? bound
                : null;
    }

    /** Records the bound form of the next item, which reads {@code inputColumns}. */
    void addOutput(Conjunct.Operand bound, Set<TableColumn> inputColumns, boolean isRounded) {
        Expression value = itemTypes == null
                ? bound.expression()
                : itemTypes.convertItem(nodes.get(outputs.size()), bound.expression());
        Expression expression = isRounded ? Coercions.materialize(value) : value;
        unroundedValues.add(bound);
        if (itemTypes != null
                && value instanceof CaseSelection selection
                && selection.type().kind() == TypeKind.DECIMAL
                && itemTypes.keepsBranchScales(selection)) {
            expression = selection.keepBranchScales();
        }
        int slot = expression instanceof RowValue column && (bound.dependencies() & Dependencies.OUTER) == 0
                ? column.index()
                : scope.getState().allocateSlot();
        if (!isRounded && !Coercions.materialize(expression).equals(expression)) {
            scope.getState().getUnroundedSlots().set(slot);
        }
        if (expression.coercibility() == Coercibility.EXPLICIT
                && !(nodes.get(outputs.size()) instanceof ExpressionNode.AggregateCall)
                && expression.type().isString()) {
            scope.getState().getExplicitCollationSlots().set(slot);
        }
        if (expression.type().isString()) {
            scope.getState().setJsonText(slot, new JsonTextOperands(scope).classifyValue(nodes.get(outputs.size())));
        }
        if (expression.coercibility().yieldsToColumn() && (bound.dependencies() & Dependencies.COMPUTED) == 0) {
            scope.getIndexedCollations().recordOutput(nodes.get(outputs.size()), bound, slot);
        }
        if (ExpressionNodes.combinesRows(nodes.get(outputs.size()))) {
            scope.getState().addAggregateOutput(slot);
        }
        if (nodes.get(outputs.size()) instanceof ExpressionNode.AggregateCall) {
            scope.getState().getGroupFunctionOutputSlots().set(slot);
        }
        if (nodes.get(outputs.size()) instanceof ExpressionNode.AggregateCall call && ItemTypes.isExtremum(call)) {
            scope.getState().getExtremumOutputSlots().set(slot);
        }
        ResultColumn description = new ResultColumn(
                names.get(outputs.size()),
                expression.type(),
                expression.nullable(),
                // A column is computed if it is a key of ROLLUP.
                (bound.dependencies() & Dependencies.COMPUTED) == 0 ? describeOrigin(nodes.get(outputs.size())) : null);
        boolean isDeterministic = (bound.dependencies() & (Dependencies.COMPUTED | Dependencies.VOLATILE)) == 0;
        outputs.add(new OutputColumn(
                new RelationColumn(description, slot, expression.coercibility()),
                expression,
                value,
                isDeterministic ? inputColumns : null,
                ExpressionNodes.containsMatch(
                        nodes.get(outputs.size()),
                        node -> SubqueryBinder.isSubquery(node) || node instanceof ExpressionNode.UserVariable)));
        if (scope.getState().getExtremumOutputSlots().get(slot)
                && nodes.get(outputs.size() - 1) instanceof ExpressionNode.AggregateCall call) {
            TableColumn argument = scope.findColumn(call.arguments().getFirst());
            if (argument != null && argument.getDescription().type().hasMembers()) {
                outputs.getLast().setMemberType(argument.getDescription().type());
            }
        }
    }

    private ResultColumn.@Nullable Origin describeOrigin(ExpressionNode node) {
        TableColumn column = scope.findColumn(node);
        if (column == null) {
            return null;
        }
        String alias = column.table().getAlias();
        ResultColumn.Origin origin = column.getDescription().origin();
        // In MySQL's materialized table, MIN and MAX are table columns with the declared type of their argument.
        int slot =
                column.table().getRelation().getColumns().get(column.position()).slot();
        boolean isExtremum = scope.getState().getExtremumOutputSlots().get(slot);
        boolean isComputed = !isExtremum && column.table().getRelation().isQueryBlock();
        String derivedTableName = isExtremum ? alias : "";
        return origin == null
                ? new ResultColumn.Origin(
                        "", alias, derivedTableName, column.getName(), false, false, false, false, false, isComputed)
                : new ResultColumn.Origin(
                        origin.databaseName(),
                        alias,
                        origin.tableName(),
                        origin.columnName(),
                        origin.primaryKey(),
                        origin.uniqueKey(),
                        origin.multipleKey(),
                        origin.autoIncrement(),
                        column.table().getRelation().isMerged(),
                        origin.isComputed());
    }

    /** Returns the index of the item that an ORDER BY or GROUP BY {@code key} denotes by position or name, or -1. */
    int findItem(ExpressionNode key) {
        if (key instanceof ExpressionNode.Literal(LiteralKind kind, Long position)
                && (kind == LiteralKind.INTEGER || kind == LiteralKind.UNSIGNED_INTEGER)) {
            if (position < 1 || position > nodes.size()) {
                throw new SqlException(
                        ErrorCode.BAD_FIELD_ERROR, position, scope.getClause().getLabel());
            }
            return position.intValue() - 1;
        }
        if (!(key instanceof ColumnReference reference)) {
            return -1;
        }
        int index = reference.table() == null
                ? findUniqueItem(reference, item -> names.get(item).equalsIgnoreCase(reference.name()))
                : -1;
        return index >= 0 ? index : findUniqueItem(reference, item -> scope.mayDenote(reference, nodes.get(item)));
    }

    private int findUniqueItem(ColumnReference reference, IntPredicate matches) {
        StepCounter.countSearch(nodes.size());
        int[] indexes = IntStream.range(0, nodes.size()).filter(matches).toArray();
        for (int other = 0; other < indexes.length; other++) {
            // The first computed item wins, so only columns can be ambiguous.
            if (!(nodes.get(indexes[other]) instanceof ColumnReference)) {
                return indexes[other];
            }
            if (other > 0
                    && !new NodeEquivalence(scope).areEquivalent(nodes.get(indexes[0]), nodes.get(indexes[other]))) {
                throw scope.createNameError(ErrorCode.NON_UNIQ_ERROR, reference);
            }
        }
        return indexes.length == 0 ? -1 : indexes[0];
    }
}
