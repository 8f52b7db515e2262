package io.blipdb.sql.planner.query;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.binder.JsonText;
import io.blipdb.sql.binder.JsonTextOperands;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.planner.optimizer.Conjunct;
import io.blipdb.sql.planner.optimizer.Dependencies;
import io.blipdb.sql.planner.optimizer.OutputColumn;
import io.blipdb.sql.planner.optimizer.TableColumn;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The scope of a SELECT, whose later clauses can also refer to select items, aggregates and window functions. */
final class SelectScope extends BlockScope {
    private final SelectList items = new SelectList(this);
    private final GroupBinder groups = new GroupBinder(this);
    private final WindowBinder windows = new WindowBinder(this);
    private final Set<TableColumn> columnsOfCurrentItem = new HashSet<>();
    private boolean isExpandingAlias;

    SelectScope(QueryBinder queries, Environment environment) {
        super(queries, environment);
    }

    SelectList getItems() {
        return items;
    }

    GroupBinder getGroups() {
        return groups;
    }

    WindowBinder getWindows() {
        return windows;
    }

    /** If {@code defersReads}, an item that is a plain column is read only once something uses it. */
    void bindItems(boolean areRounded, boolean defersReads) {
        setClause(Clause.SELECT_LIST);
        for (ExpressionNode node : items.getNodes()) {
            groups.setExpressionNumber(items.getOutputs().size() + 1);
            columnsOfCurrentItem.clear();
            TableColumn deferred = defersReads ? findColumn(node) : null;
            setDeferredColumn(deferred);
            Conjunct.Operand bound = bindOperand(node);
            setDeferredColumn(null);
            items.addOutput(bound, Set.copyOf(columnsOfCurrentItem), areRounded);
            if (deferred != null && items.getOutputs().getLast().isComputed()) {
                deferred.markRead();
            }
        }
    }

    @Override
    public @Nullable Expression bindSpecial(ExpressionNode node) {
        if (node instanceof ExpressionNode.WindowCall call) {
            return windows.bindCall(call);
        }
        Expression grouped = groups.bindSpecial(node);
        return grouped != null ? grouped : super.bindSpecial(node);
    }

    @Override
    Expression bindColumn(TableColumn column) {
        columnsOfCurrentItem.add(column);
        return groups.bindColumn(column, super.bindColumn(column));
    }

    @Override
    @Nullable
    Expression bindLocalName(ColumnReference reference, boolean isInSubquery) {
        boolean seesAliases = seesAliases(isInSubquery);
        if (seesAliases && getClause() == Clause.HAVING && !groups.isInAggregate()) {
            // In a block without groups, a subquery sees the columns before the select items.
            Expression ungrouped = isInSubquery
                            && !groups.isGrouped()
                            && findMatches(reference).size() == 1
                    ? super.bindLocalName(reference, true)
                    : null;
            return ungrouped != null ? ungrouped : bindHavingName(reference, isInSubquery);
        }
        Expression column = super.bindLocalName(reference, isInSubquery);
        int index = column == null && seesAliases ? items.findItem(reference) : -1;
        return index < 0 ? column : expandAlias(index);
    }

    private boolean seesAliases(boolean isInSubquery) {
        return !isExpandingAlias
                && switch (getClause()) {
                    case GROUP_BY, HAVING, WINDOW, ORDER_BY -> true;
                    case SELECT_LIST -> isInSubquery;
                    case FROM, ON, WHERE, VALUES -> false;
                };
    }

    @Override
    @Nullable
    JsonText classifyLocalName(ColumnReference reference, boolean isInSubquery) {
        JsonText column = super.classifyLocalName(reference, isInSubquery);
        boolean mayHideColumn = getClause() == Clause.HAVING
                && !groups.isInAggregate()
                && groups.getKeyNodes().stream().noneMatch(key -> mayDenote(reference, key));
        int index = seesAliases(isInSubquery) && (column == null || mayHideColumn) ? items.findItem(reference) : -1;
        if (index < 0) {
            return column;
        }
        isExpandingAlias = true;
        JsonText item =
                new JsonTextOperands(this).classifyValue(items.getNodes().get(index));
        isExpandingAlias = false;
        // The name still denotes the column in an enclosed aggregate or subquery.
        return column != null && column != item && (column.isValidatedText() || item.isValidatedText())
                ? JsonText.AMBIGUOUS
                : item;
    }

    /** Outside aggregates, HAVING sees only the GROUP BY columns and then the select items. */
    private @Nullable Expression bindHavingName(ColumnReference reference, boolean isInSubquery) {
        for (ExpressionNode key : groups.getKeyNodes()) {
            if (mayDenote(reference, key)) {
                reportHavingName(reference, key, isInSubquery);
                return bindColumn(requireNonNull(findColumn(key)));
            }
        }
        int index = items.findItem(reference);
        if (index < 0) {
            return null;
        }
        if (ExpressionNodes.containsMatch(items.getNodes().get(index), ExpressionNode.WindowCall.class::isInstance)) {
            throw new SqlException(ErrorCode.WINDOW_INVALID_WINDOW_FUNC_ALIAS_USE, reference.name());
        }
        reportHavingName(reference, items.getNodes().get(index), isInSubquery);
        Conjunct.Operand unrounded = items.findUnroundedAggregate(index);
        if (unrounded != null) {
            getQueryBinder().markDependencies(this, unrounded.dependencies());
            return unrounded.expression();
        }
        return markComputed(items.getOutputs().get(index).requireValue(OutputColumn.Stage.BEFORE_HAVING));
    }

    /** Only the table of a subquery can hide {@code target}, a key or select item, from {@code reference}. */
    private void reportHavingName(ColumnReference reference, ExpressionNode target, boolean isInSubquery) {
        if (isInSubquery && mayDenote(reference, target)) {
            reportColumn(reference, requireNonNull(findColumn(target)), true);
        }
    }

    @Override
    boolean hasAlias(ColumnReference reference) {
        return IntStream.range(0, items.getNodes().size())
                .mapToObj(items::getName)
                .anyMatch(reference.name()::equalsIgnoreCase);
    }

    private Expression expandAlias(int index) {
        isExpandingAlias = true;
        Expression expression = bindExpression(items.getNodes().get(index));
        isExpandingAlias = false;
        return expression;
    }

    /** Records that {@code expression} reads a value that this block computes after its joins, and returns it. */
    Expression markComputed(Expression expression) {
        getQueryBinder().markDependencies(this, Dependencies.COMPUTED);
        return expression;
    }
}
