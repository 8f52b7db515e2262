package io.blipdb.sql.planner.query;

import io.blipdb.sql.binder.ExpressionBinder;
import io.blipdb.sql.binder.Scope;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.operator.Projection;
import io.blipdb.sql.executor.operator.RowLimit;
import io.blipdb.sql.executor.operator.SingleRow;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.DerivedType.Usage;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.Limit;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.With;
import io.blipdb.sql.planner.optimizer.ComputedRelation;
import io.blipdb.sql.planner.optimizer.Dependencies;
import io.blipdb.sql.planner.optimizer.Explanation;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.optimizer.PlanningState;
import io.blipdb.sql.planner.optimizer.Relation;
import io.blipdb.sql.planner.optimizer.RelationColumn;
import io.blipdb.sql.planner.optimizer.SetRelation;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the queries of one statement. It knows which blocks are being bound, and so which of them are correlated. */
public final class QueryBinder {
    /** The parser bounds the nesting of one text; this bounds it through views and common table expressions. */
    private static final int MAXIMUM_NESTING_DEPTH = 63;

    private final PlanningState state;
    private final List<BlockScope> activeScopes = new ArrayList<>();
    private final IdentityHashMap<Relation, Relation> unsortedOperations = new IdentityHashMap<>();
    private final Set<String> assignedVariableNames = new HashSet<>();

    /** The indexes of the active scopes whose rows the current {@link #trackCorrelation} has read. */
    private BitSet rowScopeIndexes = new BitSet();

    /** Likewise for what can change within one row of a scope: a variable, or the iteration of a recursion. */
    private BitSet stateScopeIndexes = new BitSet();

    /**
     * The result of a binding step.
     *
     * @param rowScope the innermost enclosing scope whose row it reads; null if there is none, or if it also reads
     *     something that changes within that row
     */
    record Correlated<T>(T value, @Nullable BlockScope rowScope) {}

    /** The operands of a chain of UNION; the first {@code distinctCount} of them have their duplicates removed. */
    record UnionChain(List<QueryBody> operands, int distinctCount) {
        static UnionChain of(QueryBody body) {
            List<QueryBody> reversed = new ArrayList<>();
            int trailingAllCount = -1;
            QueryBody remaining = body;
            while (remaining instanceof QueryBody.SetOperation union
                    && union.operator() == QueryBody.SetOperator.UNION) {
                if (!union.all() && trailingAllCount < 0) {
                    trailingAllCount = reversed.size();
                }
                reversed.add(union.right());
                remaining = union.left();
            }
            reversed.add(remaining);
            return new UnionChain(reversed.reversed(), trailingAllCount < 0 ? 0 : reversed.size() - trailingAllCount);
        }
    }

    public QueryBinder(PlanningState state) {
        this.state = state;
    }

    public Relation bindStatement(Query query) {
        return bindBody(query, Environment.TOP_LEVEL, Explanation.SelectType.PRIMARY);
    }

    public static RowLimit bindLimit(Limit limit, PlanningContext context) {
        ExpressionBinder binder = new ExpressionBinder(context, Scope.EMPTY);
        ExpressionNode offset = Objects.requireNonNullElse(limit.offset(), ExpressionNode.Literal.ofInteger(0));
        for (ExpressionNode operand : List.of(limit.rowCount(), offset)) {
            context.getParameterDerivation().deriveFromContext(operand, SqlType.BIGINT_UNSIGNED, Usage.ROW_COUNT);
        }
        return new RowLimit(binder.bind(limit.rowCount()), binder.bind(offset));
    }

    PlanningState getState() {
        return state;
    }

    Relation bindBody(QueryBody body, Environment environment, Explanation.SelectType type) {
        Query query = body instanceof Query complete ? complete : new Query(null, body, List.of(), null);
        Environment inner = addCommonTables(query.with(), environment);
        SelectScope scope = new SelectScope(this, inner);
        scope.setAssignedVariables(() -> AssignedVariables.findNames(query));
        enterScope(scope);
        Relation relation = switch (query.body()) {
            case QueryBody.Select select -> new SelectBinder(scope, type).bindSelect(select, query);
            case Query nested -> applyOrderAndLimit(bindBody(nested, inner, type), query, inner);
            case QueryBody.SetOperation operation ->
                applyOrderAndLimit(bindSetOperation(operation, inner, type), query, inner);
            case QueryBody.ValueRows values -> applyOrderAndLimit(bindValueRows(values, scope), query, inner);
        };
        activeScopes.removeLast();
        return relation;
    }

    /** Applies the ORDER BY and LIMIT of {@code query} to its bound {@code body}, which is not a plain SELECT. */
    Relation applyOrderAndLimit(Relation body, Query query, Environment environment) {
        if (query.orderBy().isEmpty() && query.limit() == null) {
            return body;
        }
        SelectScope scope = new SelectScope(this, environment);
        enterScope(scope);
        Relation relation = new SelectBinder(scope, Explanation.SelectType.UNION).bindResultOf(body, query);
        activeScopes.removeLast();
        if (query.limit() == null && removeOrder(body) instanceof SetRelation unsorted) {
            unsortedOperations.put(relation, unsorted);
        }
        return relation;
    }

    /** Returns the set operation that {@code relation} only sorts, or else {@code relation}. */
    Relation removeOrder(Relation relation) {
        return unsortedOperations.getOrDefault(relation, relation);
    }

    Environment addCommonTables(@Nullable With with, Environment environment) {
        if (with == null) {
            return environment;
        }
        Environment extended = environment;
        Set<String> names = new HashSet<>();
        for (With.CommonTable table : with.tables()) {
            state.countTable();
            if (!names.add(table.name())) {
                throw new SqlException(ErrorCode.NONUNIQ_TABLE, table.name());
            }
            extended = extended.withCommonTable(new CommonTableBinder(this, table, with.recursive(), extended));
        }
        return extended;
    }

    private Relation bindSetOperation(
            QueryBody.SetOperation operation, Environment environment, Explanation.SelectType type) {
        UnionChain chain = operation.operator() == QueryBody.SetOperator.UNION
                ? UnionChain.of(operation)
                : new UnionChain(List.of(operation.left(), operation.right()), operation.all() ? 0 : 1);
        List<Relation> operands = new ArrayList<>();
        for (QueryBody operand : chain.operands) {
            operands.add(removeOrder(
                    bindBody(operand, environment, operands.isEmpty() ? type : Explanation.SelectType.UNION)));
        }
        return new SetRelation(state, operation.operator(), operands, chain.distinctCount);
    }

    private Relation bindValueRows(QueryBody.ValueRows values, BlockScope scope) {
        List<Relation> rows = new ArrayList<>();
        for (List<ExpressionNode> row : values.rows()) {
            List<RelationColumn> columns = new ArrayList<>();
            List<Projection.Computation> computations = new ArrayList<>();
            for (ExpressionNode node : row) {
                Expression expression = Coercions.materialize(scope.bindExpression(node));
                int slot = state.allocateSlot();
                ResultColumn description =
                        new ResultColumn("column_" + columns.size(), expression.type(), expression.nullable(), null);
                columns.add(new RelationColumn(description, slot, expression.coercibility()));
                computations.add(new Projection.Computation(slot, expression));
            }
            rows.add(new ComputedRelation(columns, 1, () -> Projection.of(new SingleRow(), computations)));
        }
        return new SetRelation(state, QueryBody.SetOperator.UNION, rows, 0);
    }

    void enterScope(BlockScope scope) {
        if (activeScopes.size() > MAXIMUM_NESTING_DEPTH) {
            throw new SqlException(ErrorCode.STACK_OVERRUN_NEED_MORE, MAXIMUM_NESTING_DEPTH);
        }
        activeScopes.add(scope);
    }

    BlockScope getInnermostScope() {
        return activeScopes.getLast();
    }

    /** Records a use of {@code dependencies} of {@code owner}, which correlates every block that is nested in it. */
    void markDependencies(BlockScope owner, long dependencies) {
        owner.addDependencies(dependencies);
        int index = activeScopes.size() - 1;
        while (!activeScopes.get(index).equals(owner)) {
            activeScopes.get(index--).addDependencies(Dependencies.OUTER);
        }
        boolean readsRow = (dependencies & (Dependencies.TABLES | Dependencies.COMPUTED)) != 0;
        (readsRow ? rowScopeIndexes : stateScopeIndexes).set(index);
    }

    <T> Correlated<T> trackCorrelation(Supplier<T> step) {
        BitSet enclosingRowIndexes = rowScopeIndexes;
        BitSet enclosingStateIndexes = stateScopeIndexes;
        rowScopeIndexes = new BitSet();
        stateScopeIndexes = new BitSet();
        T value = step.get();
        int rowIndex = rowScopeIndexes.previousSetBit(activeScopes.size() - 1);
        boolean readsState = stateScopeIndexes.previousSetBit(activeScopes.size() - 1) >= 0;
        rowScopeIndexes.or(enclosingRowIndexes);
        stateScopeIndexes.or(enclosingStateIndexes);
        return new Correlated<>(value, rowIndex < 0 || readsState ? null : activeScopes.get(rowIndex));
    }

    void recordAssignment(String variableName) {
        assignedVariableNames.add(variableName);
    }

    /** Returns whether an expression that was bound so far, in any block, assigns {@code variableName}. */
    boolean hasBoundAssignment(String variableName) {
        return assignedVariableNames.contains(variableName);
    }

    void markVolatile() {
        activeScopes.forEach(scope -> scope.addDependencies(Dependencies.VOLATILE));
    }
}
