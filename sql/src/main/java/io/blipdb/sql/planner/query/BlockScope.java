package io.blipdb.sql.planner.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.binder.DefinerFunctions;
import io.blipdb.sql.binder.ExpressionBinder;
import io.blipdb.sql.binder.JsonText;
import io.blipdb.sql.binder.JsonTextColumns;
import io.blipdb.sql.binder.Scope;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.operator.CorrelatedRows;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.expression.operator.Casts;
import io.blipdb.sql.expression.operator.Logic;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.planner.optimizer.Conjunct;
import io.blipdb.sql.planner.optimizer.Dependencies;
import io.blipdb.sql.planner.optimizer.PlanningState;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.StoredRelation;
import io.blipdb.sql.planner.optimizer.TableColumn;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.ZeroDates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the columns and subqueries in the expressions of one query block, and records what they depend on. */
class BlockScope implements Scope {
    private final QueryBinder queries;
    private final Environment environment;
    private final IdentityHashMap<ColumnReference, TableColumn> generatedReferences = new IdentityHashMap<>();
    private final IdentityHashMap<ExpressionNode, Conjunct.Operand> boundSubqueries = new IdentityHashMap<>();
    private final SubqueryBinder subqueries = new SubqueryBinder(this);
    private final ScaledFloatConstants floatConstants = new ScaledFloatConstants(this);
    private final IndexedCollations indexedCollations = new IndexedCollations(this);
    private final Set<String> conditionVariables = new HashSet<>();
    private Namespace namespace = Namespace.EMPTY;
    private Clause clause = Clause.VALUES;
    private @Nullable View definingView;
    private Supplier<Set<String>> assignedVariables = Set::of;
    private long dependencies;
    private @Nullable TableColumn deferredColumn;
    private BitSet boundSlots = new BitSet();
    private List<Integer> correlatedResultSlots = new ArrayList<>();

    /** The result of a binding step and the {@link Dependencies} that it recorded. */
    record Tracked<T>(T value, long dependencies) {}

    BlockScope(QueryBinder queries, Environment environment) {
        this.queries = queries;
        this.environment = environment;
        this.definingView =
                environment.views().isEmpty() ? null : environment.views().getLast();
    }

    final QueryBinder getQueryBinder() {
        return queries;
    }

    final SubqueryBinder getSubqueryBinder() {
        return subqueries;
    }

    final IndexedCollations getIndexedCollations() {
        return indexedCollations;
    }

    final ExpressionBinder createExpressionBinder() {
        return new ExpressionBinder(getState().getContext(), this, getLiteralCollation());
    }

    /** Declares that the next expressions come from the definition of {@code view}, or with null from the statement. */
    final void setDefiningView(@Nullable View view) {
        definingView = view;
    }

    /** Declares the user variables that change between this block's rows. Only a read of one asks for them. */
    final void setAssignedVariables(Supplier<Set<String>> names) {
        assignedVariables = Suppliers.memoize(names::get);
    }

    final boolean assignsVariables() {
        return !assignedVariables.get().isEmpty();
    }

    /** Returns whether {@code node} is a user variable that this block assigns, or that one of its tables may assign. */
    final boolean isChangingVariable(ExpressionNode node) {
        return node instanceof ExpressionNode.UserVariable(String name)
                && (assignedVariables.get().contains(name)
                        || (queries.hasBoundAssignment(name)
                                && namespace.tables().stream()
                                        .anyMatch(table -> (table.getDependencies() & Dependencies.VOLATILE) != 0)));
    }

    /** Returns whether this block is a semijoin, and {@code node} a user variable that its outer block assigns. */
    final boolean isSemiJoinVariable(ExpressionNode node) {
        BlockScope outer = environment.outerScope();
        return node instanceof ExpressionNode.UserVariable(String name)
                && outer != null
                && outer.subqueries.isBindingSemiJoin()
                && outer.assignedVariables.get().contains(name);
    }

    /** Returns the user variables that the WHERE and ON clauses read, also in their subqueries. */
    final Set<String> getConditionVariables() {
        return conditionVariables;
    }

    /** Tells the enclosing blocks which assign a variable of {@code condition} that it is compared with a column. */
    final void recordVariableComparison(ExpressionNode condition) {
        for (BlockScope scope = environment.outerScope(); scope != null; scope = scope.environment.outerScope()) {
            Supplier<Set<String>> names = scope.assignedVariables;
            if (ExpressionNodes.containsMatch(
                    condition,
                    node -> node instanceof ExpressionNode.UserVariable(String name)
                            && names.get().contains(name))) {
                scope.subqueries.recordVariableComparison();
            }
        }
    }

    final boolean isInView() {
        return definingView != null;
    }

    @Override
    public final @Nullable AccountName findDefiner() {
        return definingView == null || definingView.invokerSecurity()
                ? environment.findDefiner()
                : definingView.definer();
    }

    @Override
    public final @Nullable String findViewDatabase() {
        return definingView != null
                ? definingView.defaultDatabase()
                : environment.views().isEmpty()
                        ? null
                        : environment.views().getLast().defaultDatabase();
    }

    final Collation getLiteralCollation() {
        Collation stored = definingView == null ? null : definingView.collation();
        return stored == null ? getState().getContext().getConnectionCollation() : stored;
    }

    final PlanningState getState() {
        return queries.getState();
    }

    final Environment getEnvironment() {
        return environment;
    }

    final Namespace getNamespace() {
        return namespace;
    }

    final void setNamespace(Namespace namespace) {
        this.namespace = namespace;
    }

    final Clause getClause() {
        return clause;
    }

    final void setClause(Clause clause) {
        this.clause = clause;
    }

    /** While {@code column} is set, its uses are not recorded as reads. The caller is responsible for that. */
    final void setDeferredColumn(@Nullable TableColumn column) {
        deferredColumn = column;
    }

    /** Returns the slots of the columns that were bound since the previous call. */
    @CanIgnoreReturnValue
    final BitSet takeBoundSlots() {
        BitSet slots = boundSlots;
        boundSlots = new BitSet();
        return slots;
    }

    final void addDependencies(long added) {
        dependencies |= added;
    }

    final <T> Tracked<T> trackDependencies(Supplier<T> step) {
        long enclosing = dependencies;
        dependencies = Dependencies.NONE;
        Tracked<T> tracked = new Tracked<>(step.get(), dependencies);
        dependencies |= enclosing;
        return tracked;
    }

    /** Declares that a nested query keeps its {@link CorrelatedRows} in {@code slot} for one row of this block. */
    final void addCorrelatedResultSlot(int slot) {
        correlatedResultSlots.add(slot);
    }

    /** Runs {@code step}, and adds the slots that it declares by {@link #addCorrelatedResultSlot} to {@code slots}. */
    final <T> T collectCorrelatedResultSlots(Supplier<T> step, List<Integer> slots) {
        List<Integer> enclosing = correlatedResultSlots;
        correlatedResultSlots = slots;
        T value = step.get();
        correlatedResultSlots = enclosing;
        return value;
    }

    /** Each evaluation of the subquery {@code node} is for another row of this block. */
    private Expression bindSubquery(ExpressionNode node) {
        List<Integer> slots = new ArrayList<>();
        Expression subquery = collectCorrelatedResultSlots(() -> subqueries.bindSubquery(node), slots);
        return slots.isEmpty()
                ? subquery
                : Derivation.of(subquery.type())
                        .withInheritedNullability()
                        .withCoercibility(subquery.coercibility())
                        .build(List.of(subquery), (frame, context) -> {
                            CorrelatedRows.discardRows(slots, frame);
                            return subquery.evaluate(frame, context);
                        });
    }

    final Expression bindExpression(ExpressionNode node) {
        Expression expression = createExpressionBinder().bind(node);
        if (expression.variability() == Variability.VOLATILE) {
            queries.markVolatile();
        }
        return expression;
    }

    final Conjunct.Operand bindOperand(ExpressionNode node) {
        Tracked<Expression> tracked = trackDependencies(() -> bindExpression(node));
        return new Conjunct.Operand(tracked.value, tracked.dependencies);
    }

    @Override
    public @Nullable Expression bindSpecial(ExpressionNode node) {
        Expression indexedText = indexedCollations.bindIfRecorded(node);
        if (indexedText != null) {
            return indexedText;
        }
        if (node instanceof ColumnReference reference) {
            return bindName(reference);
        }
        if (node instanceof ExpressionNode.UserVariable variable) {
            return bindVariable(variable);
        }
        if (node instanceof ExpressionNode.UserVariableAssignment assignment) {
            queries.recordAssignment(assignment.name());
        }
        Expression floatConstant = floatConstants.bindIfCompared(node);
        if (floatConstant != null) {
            return floatConstant;
        }
        if (node instanceof ExpressionNode.DefaultValue(ColumnReference column) && column != null) {
            TableColumn target = getColumn(column);
            // The default is visible only with the privilege to read the column.
            target.markRead();
            return target.bindDefault();
        }
        if (node instanceof ExpressionNode.IsNull test && matchesZeroDate(test)) {
            return Logic.createIsNull(Operand.asDateTimeOrZero(bindExpression(test.operand()))
                    .map((value, _) -> value.equals(ZeroDates.DATETIME) ? null : value)
                    .expression());
        }
        if (node instanceof ExpressionNode.FunctionCall) {
            return DefinerFunctions.bindCall(node, findDefiner());
        }
        if (!SubqueryBinder.isSubquery(node)) {
            return null;
        }
        // A node is bound more than once when a condition is analyzed, but each subquery is planned only once.
        Conjunct.Operand bound = boundSubqueries.get(node);
        if (bound == null) {
            if (node instanceof ExpressionNode.ScalarSubquery(Query query)) {
                getState().disableRounding(query);
            }
            Tracked<Expression> tracked = trackDependencies(() -> bindSubquery(node));
            bound = new Conjunct.Operand(tracked.value, tracked.dependencies);
            boundSubqueries.put(node, bound);
        }
        queries.markDependencies(this, bound.dependencies());
        return bound.expression();
    }

    @Override
    public JsonText classifyJsonText(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.ScalarSubquery(Query query) -> subqueries.classifyJsonText(query);
            case ExpressionNode.InsertedValue(ColumnReference column) -> classifyJsonText(column);
            case ColumnReference reference -> {
                for (BlockScope scope = this; scope != null; scope = scope.environment.outerScope()) {
                    JsonText text = scope.classifyLocalName(reference, !scope.equals(this));
                    if (text != null) {
                        yield text;
                    }
                }
                yield JsonText.PLAIN;
            }
            default -> JsonText.PLAIN;
        };
    }

    /** Classifies a name of this block, or returns null if it has none such. */
    @Nullable
    JsonText classifyLocalName(ColumnReference reference, boolean isInSubquery) {
        List<TableColumn> matches = findMatches(reference);
        if (matches.isEmpty()) {
            return null;
        }
        TableColumn column = matches.getFirst();
        Table table = column.table().getTable();
        return table == null
                ? getState().getJsonText(column.toValue())
                : JsonTextColumns.classifyColumn(table, column.position());
    }

    /** In WHERE, MySQL's IS NULL also finds the zero date in a DATE or DATETIME column that is NOT NULL. */
    final boolean matchesZeroDate(ExpressionNode.IsNull test) {
        TableColumn column = clause == Clause.WHERE && !test.negated() ? findColumn(test.operand()) : null;
        if (column == null || column.getDescription().nullable()) {
            return false;
        }
        TypeKind kind = column.getDescription().type().kind();
        return kind == TypeKind.DATE || kind == TypeKind.DATETIME;
    }

    private Expression bindName(ColumnReference reference) {
        for (BlockScope scope = this; scope != null; scope = scope.environment.outerScope()) {
            Expression expression = scope.bindLocalName(reference, !scope.equals(this));
            if (expression != null) {
                return expression;
            }
        }
        throw createNameError(ErrorCode.BAD_FIELD_ERROR, reference);
    }

    /** A variable that an enclosing block assigns correlates the subquery, like a column of that block, unless it is a semijoin of that block. */
    private @Nullable Expression bindVariable(ExpressionNode.UserVariable variable) {
        for (BlockScope scope = this; scope != null; scope = scope.environment.outerScope()) {
            if (scope.clause.filtersInputRows()) {
                scope.conditionVariables.add(variable.name());
            }
        }
        Expression special = null;
        for (BlockScope scope = environment.outerScope(); scope != null; scope = scope.environment.outerScope()) {
            if (scope.assignedVariables.get().contains(variable.name())) {
                if (scope.equals(environment.outerScope()) && scope.subqueries.isBindingSemiJoin()) {
                    scope.subqueries.requireMaterialization();
                } else {
                    queries.markDependencies(scope, Dependencies.VOLATILE);
                }
                special = scope.bindAssignedVariable(variable);
            }
        }
        return special;
    }

    /** Binds a {@code variable} that this block assigns for a subquery, or returns null if it has its usual meaning. */
    @Nullable
    Expression bindAssignedVariable(ExpressionNode.UserVariable variable) {
        return null;
    }

    /** Binds a name of this block, or returns null if it has none such. */
    @Nullable
    Expression bindLocalName(ColumnReference reference, boolean isInSubquery) {
        TableColumn column = findColumn(reference);
        if (column == null) {
            return null;
        }
        reportColumn(reference, column, isInSubquery);
        return bindColumn(column);
    }

    /** Reports an unqualified {@code reference} to {@code column} if another table is in scope. */
    final void reportColumn(ColumnReference reference, TableColumn column, boolean isInSubquery) {
        if (getState().getContext() instanceof NameResolutionListener listener
                && reference.table() == null
                && (isInSubquery
                        || environment.outerScope() != null
                        || namespace.tables().size() > 1)) {
            listener.recordColumn(reference, column, namespace.tables());
        }
    }

    /** Reports the columns in {@code node}, which is not bound because an equivalent expression is. */
    final void reportColumns(ExpressionNode node, boolean isInSubquery) {
        if (!(getState().getContext() instanceof NameResolutionListener)) {
            return;
        }
        if (node instanceof ColumnReference reference) {
            BlockScope owner = this;
            while (owner.findMatches(node).isEmpty()
                    && !owner.hasAlias(reference)
                    && owner.environment.outerScope() != null) {
                owner = requireNonNull(owner.environment.outerScope());
            }
            List<TableColumn> matches = owner.findMatches(node);
            if (matches.size() == 1) {
                owner.reportColumn(reference, matches.getFirst(), isInSubquery || !owner.equals(this));
            }
        } else if (SubqueryBinder.isSubquery(node) && !boundSubqueries.containsKey(node)) {
            var _ = bindSubquery(node);
        }
        ExpressionNodes.getChildren(node).forEach(child -> reportColumns(child, isInSubquery));
    }

    /** Returns whether {@code reference} can denote a select item of this block. */
    boolean hasAlias(ColumnReference reference) {
        return false;
    }

    Expression bindColumn(TableColumn column) {
        return bindStoredColumn(column);
    }

    /** Returns whether expressions see exactly the value that {@code column} has in its table and indexes. */
    final boolean isReadUnchanged(TableColumn column) {
        return !getState().getExplicitCollationSlots().get(column.toValue().index())
                && !VirtualColumns.isComputedOnRead(column);
    }

    private Expression bindStoredColumn(TableColumn column) {
        if (!column.equals(deferredColumn)) {
            column.markRead();
        }
        queries.markDependencies(this, column.table().getMask());
        RowValue value = column.toValue();
        boundSlots.set(value.index());
        if (getState().getExplicitCollationSlots().get(value.index())) {
            return Casts.createCollate(value, value.type().collation());
        }
        if (VirtualColumns.isComputedOnRead(column)) {
            return VirtualColumns.bindColumn(column, this::bindStoredColumn);
        }
        // Unlike a plain column, a derived expression is rounded where it is grouped or returned.
        return getState().getUnroundedSlots().get(value.index())
                ? Derivation.of(value.type()).withInheritedNullability().build(List.of(value), value::evaluate)
                : getState().roundIfAggregate(value);
    }

    /** Returns a node that denotes {@code column} even if its name is ambiguous. */
    final ColumnReference createReference(TableColumn column) {
        ColumnReference reference = new ColumnReference(null, column.table().getAlias(), column.getName());
        generatedReferences.put(reference, column);
        return reference;
    }

    /** Returns the columns of this block's tables that {@code node} can name. */
    final List<TableColumn> findMatches(ExpressionNode node) {
        if (!(node instanceof ColumnReference reference)) {
            return List.of();
        }
        TableColumn generated = generatedReferences.get(reference);
        if (generated != null) {
            return List.of(generated);
        }
        List<TableColumn> matches = namespace.findMatches(reference);
        if (getState().getContext() instanceof QualifiedColumnListener listener
                && reference.table() != null
                && !matches.isEmpty()) {
            listener.recordQualifiedColumn(reference, matches.getFirst().table());
        }
        return matches;
    }

    /** Returns the column of this block's tables that {@code node} names, or null. An ambiguous name is an error. */
    final @Nullable TableColumn findColumn(ExpressionNode node) {
        List<TableColumn> matches = findMatches(node);
        if (matches.size() > 1) {
            throw createNameError(ErrorCode.NON_UNIQ_ERROR, (ColumnReference) node);
        }
        return matches.isEmpty() ? null : matches.getFirst();
    }

    final TableColumn getColumn(ColumnReference reference) {
        TableColumn column = findColumn(reference);
        if (column == null) {
            throw createNameError(ErrorCode.BAD_FIELD_ERROR, reference);
        }
        return column;
    }

    /** Returns whether {@code node} is one of the columns that {@code reference} can name. */
    final boolean mayDenote(ColumnReference reference, ExpressionNode node) {
        return node instanceof ColumnReference other
                && other.name().equalsIgnoreCase(reference.name())
                && !Collections.disjoint(findMatches(reference), findMatches(node));
    }

    /** Requires SELECT on a base table. A view requires it when it is expanded. */
    final void requireSelectPrivilege(SourceTable source) {
        Table table = source.getTable();
        if (table != null) {
            environment.requireSelectPrivilege(
                    table.getQualifiedName(), getState().getContext());
        }
    }

    /** Like {@link #requireSelectPrivilege}, but outside views, privileges on the columns that are read suffice. */
    final void requireColumnPrivileges(SourceTable source) {
        if (source.getRelation() instanceof StoredRelation stored
                && !stored.getTable().isTemporary()
                && environment.views().isEmpty()) {
            getState()
                    .getContext()
                    .requireColumnPrivileges(stored.getTable().getQualifiedName(), stored::listReadColumnNames);
        } else {
            requireSelectPrivilege(source);
        }
    }

    final SqlException createNameError(ErrorCode code, ColumnReference reference) {
        String name = Joiner.on('.')
                .skipNulls()
                .join(Arrays.asList(reference.database(), reference.table(), reference.name()));
        return new SqlException(code, name, clause.getLabel());
    }
}
