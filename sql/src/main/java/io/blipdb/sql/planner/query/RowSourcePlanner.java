package io.blipdb.sql.planner.query;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.binder.Scope;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.PlannedRows;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.RowLimit;
import io.blipdb.sql.executor.operator.Sort;
import io.blipdb.sql.executor.operator.SortKey;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.StoredDefinitions;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.Limit;
import io.blipdb.sql.parser.tree.OrderItem;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.parser.tree.With;
import io.blipdb.sql.parser.tree.WriteStatement;
import io.blipdb.sql.planner.optimizer.Conjunct;
import io.blipdb.sql.planner.optimizer.Dependencies;
import io.blipdb.sql.planner.optimizer.Explanation;
import io.blipdb.sql.planner.optimizer.OutputColumn;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.optimizer.PlanningState;
import io.blipdb.sql.planner.optimizer.QueryBlock;
import io.blipdb.sql.planner.optimizer.Relation;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.StoredRelation;
import io.blipdb.sql.planner.optimizer.TableColumn;
import io.blipdb.sql.planner.optimizer.UpdatableView;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Binds the tables and expressions of an INSERT, UPDATE or DELETE, and plans the reading of its rows. The caller marks
 * the targets, binds its expressions, and calls {@link #plan} last.
 */
public final class RowSourcePlanner {
    private final PlanningState state;
    private final Explanation.Block block;
    private final BlockScope scope;
    private final FromBinder from;
    private final Set<SourceTable> targets = new HashSet<>();
    private final Map<String, Conjunct.Operand> computedViewColumns = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private boolean hasViewOrder;
    private boolean hasVolatileCondition;

    /** Whether the statement reads a column. The expressions of a view's definition do not count. */
    private boolean readsColumns;

    private Scope extension = Scope.EMPTY;

    public RowSourcePlanner(
            WriteStatement statement, PlanningContext context, @Nullable With with, List<TableReference> references) {
        this.state = new PlanningState(context);
        this.block = new Explanation.Block(state.allocateBlockId(), Explanation.SelectType.PRIMARY);
        QueryBinder queries = new QueryBinder(state);
        this.scope = new BlockScope(queries, queries.addCommonTables(with, Environment.TOP_LEVEL)) {
            @Override
            public @Nullable Expression bindSpecial(ExpressionNode node) {
                readsColumns |= node instanceof ExpressionNode.DefaultValue;
                Expression special = extension.bindSpecial(node);
                return special != null ? special : super.bindSpecial(node);
            }

            @Override
            @Nullable
            Expression bindLocalName(ExpressionNode.ColumnReference reference, boolean isInSubquery) {
                Conjunct.Operand computed = findComputedColumn(reference);
                readsColumns |= computed != null || !findMatches(reference).isEmpty();
                if (computed != null) {
                    queries.markDependencies(this, computed.dependencies());
                    return computed.expression();
                }
                Expression special = isInSubquery ? extension.bindSpecial(reference) : null;
                if (special == null) {
                    return super.bindLocalName(reference, isInSubquery);
                }
                queries.markDependencies(this, Dependencies.COMPUTED);
                return special;
            }

            @Override
            @Nullable
            Expression bindAssignedVariable(ExpressionNode.UserVariable variable) {
                return extension.bindSpecial(variable);
            }
        };
        scope.setAssignedVariables(() -> AssignedVariables.findNames(statement));
        queries.enterScope(scope);
        this.from = new FromBinder(scope, block, List.of());
        if (references.size() != 1
                || !(references.getFirst() instanceof TableReference.NamedTable named)
                || !tryAddView(named)) {
            from.addReferences(references);
        }
    }

    /** If {@code reference} names an updatable view, adds its base table and its condition. */
    private boolean tryAddView(TableReference.NamedTable reference) {
        TableName name = reference.name();
        Environment environment = scope.getEnvironment();
        if (environment.findCommonTable(name) != null) {
            return false;
        }
        UpdatableView view = UpdatableView.find(
                environment.qualifyName(name, state.getContext()),
                state.getContext().getCatalog());
        if (view == null) {
            return false;
        }
        state.getContext().recordTableName(name, view.view().name());
        var _ = StoredDefinitions.readDefinition(() -> addViewDefinition(view, reference));
        readsColumns = false;
        presentAsView(view, requireNonNullElse(reference.alias(), name.name()));
        return true;
    }

    /** Returns the base table. */
    private SourceTable addViewDefinition(UpdatableView view, TableReference.NamedTable reference) {
        scope.setDefiningView(view.view());
        TableName baseName =
                new TableName(view.table().getDatabaseName(), view.table().getName());
        from.addReferences(List.of(new TableReference.NamedTable(baseName, view.alias(), reference.indexHints())));
        from.addWhere(view.condition());
        hasViewOrder = view.ordered();
        for (int index = 0; index < view.columnValues().size(); index++) {
            if (view.columnPositions().get(index) < 0) {
                computedViewColumns.put(
                        view.view().columnNames().get(index),
                        scope.bindOperand(view.columnValues().get(index)));
            }
        }
        scope.setDefiningView(null);
        return from.getTables().getFirst();
    }

    private Conjunct.@Nullable Operand findComputedColumn(ExpressionNode.ColumnReference reference) {
        Conjunct.Operand computed = computedViewColumns.get(reference.name());
        return computed == null
                        || reference.table() == null
                        || from.getTables()
                                .getFirst()
                                .matchesName(new TableName(reference.database(), reference.table()))
                ? computed
                : null;
    }

    /** Makes later expressions see the only table as {@code view}. */
    public void presentAsView(UpdatableView view, String alias) {
        SourceTable table = Iterables.getOnlyElement(from.getTables());
        table.presentAsView(view, alias);
        state.getContext()
                .recordDescriptorRead(CatalogKeys.encodeViewKey(view.view().name()));
        scope.setNamespace(Namespace.of(table));
    }

    /** Requires {@code privilege} on a base table, or on the view through which the statement uses it. */
    public void requirePrivilege(Privilege privilege, SourceTable source) {
        UpdatableView view = source.getView();
        Table table = source.getTable();
        if (view != null) {
            view.requirePrivilege(privilege, state.getContext());
        } else if (table != null) {
            state.getContext().requireTablePrivilege(privilege, table.getQualifiedName(), List.of());
        }
    }

    /** What only the definition of a view reads needs SELECT on its base table, but not on the view. */
    private void requireSelectPrivilege(SourceTable source) {
        UpdatableView view = source.getView();
        if (view == null || readsColumns) {
            requirePrivilege(Privilege.SELECT, source);
        } else {
            state.getContext()
                    .requireTablePrivilege(Privilege.SELECT, view.table().getQualifiedName(), List.of(view.view()));
        }
    }

    public List<SourceTable> getTables() {
        return List.copyOf(from.getTables());
    }

    /** Adds a table that expressions can name, and whose frame slots the caller fills. */
    public SourceTable addRowImage(Table table, String alias) {
        SourceTable image = from.addImplicitTable(
                new TableName(table.getDatabaseName(), alias), new StoredRelation(state, table, List.of()), false);
        targets.add(image);
        return image;
    }

    /** Lets {@code extension} bind first any node outside subqueries, and their outer references. */
    public void setScopeExtension(Scope extension) {
        this.extension = extension;
    }

    /** Finds a column without recording that it is read. */
    public TableColumn resolveColumn(ExpressionNode.ColumnReference reference) {
        scope.setClause(Clause.VALUES);
        if (findComputedColumn(reference) != null) {
            throw new SqlException(ErrorCode.NONUPDATEABLE_COLUMN, reference.name());
        }
        return scope.getColumn(reference);
    }

    /** Locks the matching rows of a base table exclusively, and keeps their keys and stored values in the frame. */
    public void markTarget(SourceTable table) {
        markTarget(table, LockMode.EXCLUSIVE);
    }

    /** Like {@link #markTarget(SourceTable)}, but reads in {@code mode}. PLAIN and REFERENCED take no locks. */
    public void markTarget(SourceTable table, LockMode mode) {
        targets.add(table);
        ((StoredRelation) table.getRelation()).setLocking(mode, LockWaitPolicy.WAIT, true);
    }

    public Expression bindExpression(ExpressionNode node) {
        scope.setClause(Clause.VALUES);
        return scope.bindExpression(node);
    }

    /** Binds the items of RETURNING. */
    public List<OutputColumn> bindSelectItems(List<SelectItem> items) {
        scope.setClause(Clause.VALUES);
        SelectList selectList = new SelectList(scope);
        items.forEach(selectList::addItem);
        selectList.getNodes().forEach(node -> selectList.addOutput(scope.bindOperand(node), Set.of(), true));
        return selectList.getOutputs();
    }

    /**
     * Returns whether the subqueries of the planned statement give the same results again after writes of {@code isChanged} tables.
     *
     * @param repeatableReads the table of each subquery that is known to do so
     */
    public boolean areSubqueriesRepeatable(Predicate<Table> isChanged, List<Table> repeatableReads) {
        return !hasSubqueries()
                || (!hasVolatileCondition
                        && state.getStoredRelations().stream()
                                        .filter(relation -> targets.stream()
                                                .noneMatch(target ->
                                                        target.getRelation().equals(relation)))
                                        .map(StoredRelation::getTable)
                                        .filter(isChanged)
                                        .count()
                                == repeatableReads.stream().filter(isChanged).count());
    }

    public boolean hasSubqueries() {
        return state.getBlockCount() > 1;
    }

    /** Returns whether the statement assigns a user variable between its rows. */
    public boolean assignsVariables() {
        return scope.assignsVariables();
    }

    /** Returns whether the planned condition restricts the first column of {@code index} of the base table {@code target}. */
    public boolean restrictsIndex(SourceTable target, Index index) {
        return SafeUpdateCheck.restrictsKey(from.getJoins().conjuncts(), target, List.of(index));
    }

    /** Makes the planned {@code rows} of a single table read all their input before they produce the first row. */
    public PlannedRows materializeRows(PlannedRows rows) {
        BitSet slots = new BitSet();
        Iterables.getOnlyElement(from.getTables()).getRelation().collectSlots(slots);
        // A sort is stable, so without keys it only buffers, and spills if necessary.
        return new PlannedRows(new Sort(rows.source(), List.of(), FrameSlots.of(slots), null), rows.frameSize());
    }

    public PlannedRows plan(@Nullable ExpressionNode where, List<OrderItem> orderBy, @Nullable Limit limit) {
        return plan(where, orderBy, limit, UnaryOperator.identity());
    }

    /** {@code limitAdjustment} is applied to a {@code limit} once all expressions are bound. */
    public PlannedRows plan(
            @Nullable ExpressionNode where,
            List<OrderItem> orderBy,
            @Nullable Limit limit,
            UnaryOperator<RowLimit> limitAdjustment) {
        if (hasViewOrder && limit != null && orderBy.isEmpty()) {
            throw SqlException.unsupported("LIMIT without ORDER BY in a write to a view that has ORDER BY");
        }
        hasVolatileCondition = (scope.trackDependencies(() -> {
                                    from.addWhere(where);
                                    return from;
                                })
                                .dependencies()
                        & Dependencies.VOLATILE)
                != 0;
        scope.setClause(Clause.ORDER_BY);
        List<SortKey> order = orderBy.stream()
                .map(item -> new SortKey(scope.bindExpression(item.expression()), item.descending()))
                .toList();
        for (SourceTable table : from.getTables()) {
            if (!targets.contains(table)
                    || ((StoredRelation) table.getRelation()).hasReadColumns()
                    || (table.getView() != null && readsColumns)) {
                requireSelectPrivilege(table);
            }
        }
        RowLimit rowLimit =
                limit == null ? null : limitAdjustment.apply(QueryBinder.bindLimit(limit, state.getContext()));
        Relation rows = new QueryBlock(
                state, block, from.getJoins(), null, List.of(), List.of(), List.of(), null, false, order, rowLimit);
        RowSource source = rows.planAccess(List.of()).buildSource();
        boolean isSafe = limit != null
                || targets.stream()
                        .allMatch(target ->
                                SafeUpdateCheck.restrictsKey(from.getJoins().conjuncts(), target));
        return new PlannedRows(isSafe ? source : new SafeUpdateCheck(source), state.getFrameSize());
    }
}
