package io.blipdb.sql.planner.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.blipdb.sql.binder.JsonText;
import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.DerivedType.Usage;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.operator.Comparisons;
import io.blipdb.sql.expression.operator.Logic;
import io.blipdb.sql.expression.operator.RowInLists;
import io.blipdb.sql.parser.StoredDefinitions;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.planner.optimizer.Dependencies;
import io.blipdb.sql.planner.optimizer.Explanation;
import io.blipdb.sql.planner.optimizer.MaterializedRelation;
import io.blipdb.sql.planner.optimizer.Relation;
import io.blipdb.sql.planner.optimizer.SetRelation;
import io.blipdb.sql.planner.optimizer.SubqueryPlanner;
import io.blipdb.sql.routine.ProgramUses;
import io.blipdb.sql.type.SqlType;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Binds the subqueries in the expressions of one query block. */
final class SubqueryBinder {
    private static final List<SelectItem> CONSTANT_ITEM =
            List.of(new SelectItem.SingleColumn(ExpressionNode.Literal.ofInteger(1), null, "1"));

    private final BlockScope scope;
    private final IdentityHashMap<Query, SubqueryPlanner> planners = new IdentityHashMap<>();
    private final Set<Query> semiJoins = Sets.newIdentityHashSet();
    private final IdentityHashMap<Query, SetRelation> unions = new IdentityHashMap<>();
    private final IdentityHashMap<Query, JsonText> jsonTextsByQuery = new IdentityHashMap<>();
    private boolean isBindingSemiJoin;
    private boolean requiresMaterialization;
    private boolean comparesAssignedVariable;

    SubqueryBinder(BlockScope scope) {
        this.scope = scope;
    }

    static boolean isSubquery(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.ScalarSubquery _,
                    ExpressionNode.Exists _,
                    ExpressionNode.InSubquery _,
                    ExpressionNode.QuantifiedComparison _ -> true;
            case ExpressionNode.Comparison(ComparisonOperator _, ExpressionNode left, ExpressionNode right) ->
                (left instanceof ExpressionNode.ScalarSubquery && mayBeRow(right))
                        || (right instanceof ExpressionNode.ScalarSubquery && mayBeRow(left));
            case ExpressionNode.InList in ->
                in.operand() instanceof ExpressionNode.ScalarSubquery
                        && in.values().getFirst() instanceof ExpressionNode.RowConstructor;
            default -> false;
        };
    }

    private static boolean mayBeRow(ExpressionNode node) {
        return node instanceof ExpressionNode.RowConstructor || node instanceof ExpressionNode.ScalarSubquery;
    }

    /** Binds a node for which {@link #isSubquery} holds. */
    Expression bindSubquery(ExpressionNode node) {
        scope.createExpressionBinder().deriveParameterTypes(node);
        Expression subquery = switch (node) {
            case ExpressionNode.ScalarSubquery(Query query) -> bindScalar(query);
            case ExpressionNode.Exists(Query query) -> {
                planners.put(query, bindQuery(removeSelectList(query)));
                yield getPlanner(query).planExists();
            }
            case ExpressionNode.InSubquery in -> Logic.negateIf(in.negated(), bindMembership(in.operand(), in.query()));
            case ExpressionNode.QuantifiedComparison comparison -> bindQuantifiedComparison(comparison);
            case ExpressionNode.Comparison(ComparisonOperator operator, ExpressionNode left, ExpressionNode right) ->
                Comparisons.createRowComparison(operator, bindRow(left), bindRow(right));
            case ExpressionNode.InList in ->
                Logic.negateIf(
                        in.negated(),
                        RowInLists.create(
                                bindRow(in.operand()),
                                in.values().stream().map(this::bindRow).toList()));
            default -> throw new IllegalArgumentException("node is not a subquery: " + node);
        };
        boolean isPredicate = node instanceof ExpressionNode.Exists
                || node instanceof ExpressionNode.InSubquery
                || node instanceof ExpressionNode.QuantifiedComparison;
        if (comparesAssignedVariable && isPredicate && scope.getClause().filtersInputRows()) {
            // MySQL may join the subquery's tables, and reads the variable at the point that the join order gives.
            throw AssignedVariables.createConditionError("its comparison with a column in an IN or EXISTS subquery");
        }
        return subquery;
    }

    /** Records the subquery of the conjunct {@code node} if MySQL converts it to a semijoin. */
    void recordConjunct(ExpressionNode node) {
        Query query = switch (node) {
            case ExpressionNode.Exists exists -> exists.query();
            case ExpressionNode.InSubquery in when !in.negated() -> in.query();
            default -> null;
        };
        if (query != null
                && query.body() instanceof QueryBody.Select select
                && !select.from().isEmpty()
                && select.groupBy().isEmpty()
                && select.having() == null
                && select.items().stream()
                        .noneMatch(item -> item instanceof SelectItem.SingleColumn column
                                && ExpressionNodes.containsMatch(column.expression(), ExpressionNodes::combinesRows))) {
            semiJoins.add(query);
        }
    }

    boolean isBindingSemiJoin() {
        return isBindingSemiJoin;
    }

    /** Declares that the current semijoin reads a variable that this block assigns. If uncorrelated, it runs only once. */
    void requireMaterialization() {
        requiresMaterialization = true;
    }

    /** Declares that a condition of the current subquery reads both a column and a variable that this block assigns. */
    void recordVariableComparison() {
        comparesAssignedVariable = true;
    }

    /** Returns the planner of the already bound {@code query}. */
    SubqueryPlanner getPlanner(Query query) {
        return requireNonNull(planners.get(query));
    }

    /** Classifies the result of the already bound {@code query}. */
    JsonText classifyJsonText(Query query) {
        return jsonTextsByQuery.getOrDefault(query, JsonText.PLAIN);
    }

    /** Only a subquery without tables keeps an ENUM or SET, or a truth value, which in JSON is a boolean. */
    private Expression bindScalar(Query query) {
        SubqueryPlanner planner = bindQuery(query);
        Expression value = planner.planValues(1).getFirst();
        if (!(query.body() instanceof QueryBody.Select select && select.from().isEmpty())) {
            return Coercions.removeTextFormat(Coercions.convertMembersToText(value));
        }
        if (planner.getFirstColumnType().equals(SqlType.PREDICATE)) {
            return Derivation.of(SqlType.PREDICATE).build(List.of(value), value::evaluate);
        }
        return select.where() == null && select.having() == null ? value : Coercions.convertMembersToText(value);
    }

    private Expression bindQuantifiedComparison(ExpressionNode.QuantifiedComparison comparison) {
        if (comparison.operator() == (comparison.all() ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL)) {
            return Logic.negateIf(comparison.all(), bindMembership(comparison.operand(), comparison.query()));
        }
        Expression operand = scope.bindExpression(comparison.operand());
        SubqueryPlanner planner = bindQuery(comparison.query());
        deriveComparedType(comparison.operand(), planner);
        return planner.planQuantifiedComparison(comparison.operator(), operand, comparison.all());
    }

    private Expression bindMembership(ExpressionNode operand, Query query) {
        BlockScope.Tracked<List<Expression>> operands = scope.trackDependencies(() -> bindRow(operand));
        if (query.body() instanceof QueryBody.Select select
                && select.items().stream()
                        .allMatch(item -> item instanceof SelectItem.SingleColumn column
                                && SelectBinder.containsAggregate(column.expression()))) {
            // MySQL compares a quotient of aggregates with all its digits.
            scope.getState().disableRounding(query);
        }
        SubqueryPlanner planner = bindQuery(query, true);
        retainUnionDuplicates(query);
        deriveComparedType(operand, planner);
        boolean isOperandVolatile = (operands.dependencies() & Dependencies.VOLATILE) != 0;
        SetRelation union = unions.get(query);
        boolean changesType = union != null && union.changesComparisonType(operands.value());
        if (union != null
                && changesType
                && (isOperandVolatile || union.dependsOnRowOrder())
                && !StoredDefinitions.isReading()) {
            throw RefusedOperands.MEMBERSHIP_IN_MIXED_UNION.createError();
        }
        if (union != null
                && !isOperandVolatile
                && !union.dependsOnRowOrder()
                && (changesType || union.changesComparisonCollation(operands.value()))) {
            // MySQL compares with each operand of a UNION, in the type and collation of that pair.
            return Logic.createOr(union.listUnionOperands().stream()
                    .map(branch -> new SubqueryPlanner(scope.getState(), branch, planner.isCorrelated())
                            .planMembership(operands.value(), false))
                    .toList());
        }
        return planner.planMembership(operands.value(), isOperandVolatile);
    }

    /** A comparison in another collation can distinguish strings that are duplicates to the UNION {@code query}. */
    private void retainUnionDuplicates(Query query) {
        SetRelation union = unions.get(query);
        if (union != null
                && union.getValues().stream().anyMatch(value -> value.type().isString())) {
            union.retainDuplicates();
        }
    }

    private void deriveComparedType(ExpressionNode operand, SubqueryPlanner planner) {
        scope.getState()
                .getContext()
                .getParameterDerivation()
                .deriveFromContext(
                        ConditionBinder.getElements(operand).getFirst(), planner.getFirstColumnType(), Usage.COMPARED);
    }

    private List<Expression> bindRow(ExpressionNode node) {
        if (node instanceof ExpressionNode.ScalarSubquery(Query query)) {
            SubqueryPlanner planner = bindQuery(query);
            return planner.planValues(planner.getColumnCount()).stream()
                    .map(Coercions::convertMembersToText)
                    .toList();
        }
        return ConditionBinder.getElements(node).stream()
                .map(scope::bindExpression)
                .toList();
    }

    private SubqueryPlanner bindQuery(Query query) {
        return bindQuery(query, false);
    }

    /** {@code isMembershipTest} if the planner may evaluate an uncorrelated {@code query} by several plans. */
    private SubqueryPlanner bindQuery(Query query, boolean isMembershipTest) {
        int precedingBlockCount = scope.getState().getBlockCount();
        isBindingSemiJoin = semiJoins.contains(query);
        requiresMaterialization = false;
        comparesAssignedVariable = false;
        QueryBinder queries = scope.getQueryBinder();
        ProgramUses.Part part =
                query.body() instanceof QueryBody.Select select && select.from().isEmpty()
                        ? ProgramUses.Part.EVALUATION
                        : ProgramUses.Part.SUBQUERY;
        BlockScope.Tracked<Relation> bound = scope.getState()
                .getContext()
                .getProgramUses()
                .bindPart(
                        part,
                        () -> scope.trackDependencies(() -> queries.removeOrder(queries.bindBody(
                                query, scope.getEnvironment().enterSubquery(scope), Explanation.SelectType.SUBQUERY))));
        isBindingSemiJoin = false;
        if (bound.value() instanceof SetRelation union && union.isUnion()) {
            unions.put(query, union);
        }
        jsonTextsByQuery.put(
                query,
                scope.getState()
                        .getJsonText(bound.value().getColumns().getFirst().toValue()));
        boolean isCorrelated = bound.dependencies() != Dependencies.NONE;
        comparesAssignedVariable &= isCorrelated;
        if (isCorrelated && bound.value().dependsOnRowOrder()) {
            scope.getState().requireFixedOrder(precedingBlockCount);
        }
        Relation relation = isMembershipTest
                        && !isCorrelated
                        && (requiresMaterialization || bound.value().dependsOnRowOrder())
                ? new MaterializedRelation(scope.getState(), bound.value())
                : bound.value();
        SubqueryPlanner planner = new SubqueryPlanner(scope.getState(), relation, isCorrelated);
        planners.put(query, planner);
        return planner;
    }

    /** Keeps {@code EXISTS (SELECT * ...)} from reading, and so certifying, every column. */
    private static Query removeSelectList(Query query) {
        if (!(query.body() instanceof QueryBody.Select select)
                || !select.items().equals(List.of(new SelectItem.AllColumns(null)))
                || select.distinct()
                || select.having() != null
                || select.groupBy().stream().anyMatch(ExpressionNode.Literal.class::isInstance)) {
            return query;
        }
        QueryBody body = new QueryBody.Select(
                false,
                select.straightJoin(),
                false,
                false,
                0,
                CONSTANT_ITEM,
                select.from(),
                select.where(),
                select.groupBy(),
                select.withRollup(),
                null,
                select.windows(),
                select.locking());
        return new Query(query.with(), body, List.of(), query.limit());
    }
}
