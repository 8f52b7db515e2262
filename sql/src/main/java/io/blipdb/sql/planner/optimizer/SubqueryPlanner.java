package io.blipdb.sql.planner.optimizer;

import com.google.common.base.Suppliers;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.AdaptiveChoice;
import io.blipdb.sql.executor.operator.Filter;
import io.blipdb.sql.executor.operator.HashLookup;
import io.blipdb.sql.executor.scan.IndexProbe;
import io.blipdb.sql.executor.scan.KeyCondition;
import io.blipdb.sql.executor.scan.PointCondition;
import io.blipdb.sql.executor.subquery.ExistsSubquery;
import io.blipdb.sql.executor.subquery.ExtremeRows;
import io.blipdb.sql.executor.subquery.MembershipSubquery;
import io.blipdb.sql.executor.subquery.QuantifiedSubquery;
import io.blipdb.sql.executor.subquery.ScalarSubquery;
import io.blipdb.sql.executor.subquery.UncorrelatedValue;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.expression.operator.Comparisons;
import io.blipdb.sql.expression.operator.Logic;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Plans one bound subquery as an expression. An uncorrelated subquery runs once per execution of the statement. */
public final class SubqueryPlanner {
    private final PlanningState state;
    private final Relation query;
    private final boolean isCorrelated;
    private final List<RowValue> columns;
    private final Plan plan;
    private final Supplier<RowSource> source;
    private final Supplier<RowSource> retainedSource;

    /** The cost of evaluating the subquery for one outer row. */
    private double testCost;

    /** Creates a planner; {@code isCorrelated} if the result can change during an execution. */
    public SubqueryPlanner(PlanningState state, Relation query, boolean isCorrelated) {
        this.state = state;
        this.query = query;
        this.isCorrelated = isCorrelated;
        this.columns = query.getValues();
        this.plan = query.planAccess(List.of());
        this.testCost = plan.cost();
        this.source = Suppliers.memoize(plan::buildSource);
        this.retainedSource = Suppliers.memoize(() -> retainRows(source.get()));
    }

    public boolean isCorrelated() {
        return isCorrelated;
    }

    public SqlType getFirstColumnType() {
        return columns.getFirst().type();
    }

    public int getColumnCount() {
        return columns.size();
    }

    /** Returns an expression for each column of the subquery's only row. */
    public List<Expression> planValues(int expectedCount) {
        requireColumnCount(expectedCount);
        return columns.stream()
                .map(column -> retainValue(new ScalarSubquery(source.get(), column)))
                .toList();
    }

    public SemiJoinPlanner createSemiJoinPlanner() {
        return new SemiJoinPlanner(state, query, testCost);
    }

    public Expression planExists() {
        return retainValue(new ExistsSubquery(source.get()));
    }

    /** Plans any comparison with ANY or ALL that is not a membership test. */
    public Expression planQuantifiedComparison(ComparisonOperator operator, Expression operand, boolean all) {
        requireColumnCount(1);
        RowValue column = columns.getFirst();
        Expression comparedValue = Coercions.coerceTo(column, Coercions.getComparisonType(operand, column));
        RowSource rows = isCorrelated
                ? source.get()
                : canBeRepeatedTime(operand, column)
                        ? retainedSource.get()
                        : retainRows(new ExtremeRows(source.get(), comparedValue, FrameSlots.ofColumns(columns)));
        return new QuantifiedSubquery(rows, Comparisons.create(operator, operand, column), all);
    }

    /** Plans {@code operands IN (subquery)}. */
    public Expression planMembership(List<Expression> operands, boolean isOperandVolatile) {
        requireColumnCount(operands.size());
        Expression equality = Comparisons.createRowComparison(ComparisonOperator.EQUAL, operands, List.copyOf(columns));
        Plan lookup = isOperandVolatile ? plan : query.planAccess(restrictToOperands(operands));
        testCost = lookup.cost();
        RowSource matches = Filter.of(lookup.buildSource(), List.of(equality));
        if (!isCorrelated) {
            RowSource hashed = createHashLookup(operands);
            double hashingCost = plan.cost() + plan.rowCount() * Costs.HASH_INSERTION;
            matches = lookup.cost() < plan.cost()
                    ? new AdaptiveChoice(
                            matches,
                            hashed,
                            Math.round(hashingCost / lookup.cost()),
                            DrivingRanges.createSetUpCost(plan, hashed, lookup.cost()),
                            state.allocateSlot())
                    : hashed;
        }
        List<Expression> nullTests = columns.stream()
                .filter(RowValue::nullable)
                .map(Logic::createIsNull)
                .toList();
        List<Expression> isUnknown = List.of(Logic.createIsNull(equality));
        Expression hasUnknownNullRow = nullTests.isEmpty()
                ? new Constant(Logic.FALSE, SqlType.PREDICATE)
                : new ExistsSubquery(Filter.of(
                        retainRows(Filter.of(retainedSource.get(), List.of(Logic.createOr(nullTests)))), isUnknown));
        Expression hasUnknown =
                operands.size() == 1 ? planExists() : new ExistsSubquery(Filter.of(retainedSource.get(), isUnknown));
        return new MembershipSubquery(operands, new ExistsSubquery(matches), hasUnknownNullRow, hasUnknown);
    }

    /**
     * Returns the values of the subquery's column at {@code position} as keys for an index on a column of
     * {@code columnType}, if they can be. For a correlated subquery they are a superset.
     */
    public Optional<KeyCondition> createKeyCondition(int position, SqlType columnType) {
        if (isCorrelated) {
            return createSemiJoinPlanner().createKeyCondition(columns.get(position), columnType);
        }
        IndexProbe probe = IndexProbe.create(columnType, columns.get(position), true);
        if (probe == null) {
            return Optional.empty();
        }
        KeyCondition condition =
                new PointCondition.InSubquery(retainedSource.get(), probe, Math.max(1, plan.rowCount()));
        state.addSubquery(condition, new KeySubquery(plan, testCost));
        return Optional.of(condition);
    }

    /** Returns whether {@code operand} can be compared with the local times of {@code column}, instead of its instants. */
    private boolean canBeRepeatedTime(Expression operand, RowValue column) {
        return state.getContext().hasOffsetTransitions()
                && column.type().kind() == TypeKind.TIMESTAMP
                && operand.variability().isFixedInStatement();
    }

    /** A constant local time can equal two TIMESTAMP values, so it filters the hashed rows instead of being a key. */
    private RowSource createHashLookup(List<Expression> operands) {
        List<Expression> filters = new ArrayList<>();
        List<RowValue> buildValues = new ArrayList<>();
        List<Expression> probeValues = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            RowValue column = columns.get(index);
            Expression operand = operands.get(index);
            if (canBeRepeatedTime(operand, column)) {
                filters.add(Comparisons.create(ComparisonOperator.EQUAL, operand, column));
            } else {
                buildValues.add(column);
                probeValues.add(operand);
            }
        }
        return HashLookup.of(
                Filter.of(retainedSource.get(), filters),
                buildValues,
                probeValues,
                FrameSlots.ofColumns(List.of()),
                state.allocateSlot());
    }

    private List<Restriction> restrictToOperands(List<Expression> operands) {
        List<Restriction> restrictions = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            IndexProbe probe = columns.get(index).coercibility().yieldsToColumn()
                    ? null
                    : IndexProbe.create(columns.get(index).type(), operands.get(index), true);
            if (probe != null) {
                probe = probe.adaptToTimeZone(state.getContext().hasOffsetTransitions());
                restrictions.add(Restriction.of(new ColumnPredicate(
                        columns.get(index).index(), new PointCondition.AnyOf(List.of(probe)), Dependencies.OUTER)));
            }
        }
        return restrictions;
    }

    private RowSource retainRows(RowSource rows) {
        return isCorrelated ? rows : HashLookup.ofAllRows(rows, columns, state.allocateSlot());
    }

    private Expression retainValue(Expression expression) {
        return isCorrelated ? expression : new UncorrelatedValue(expression, state.allocateSlot());
    }

    private void requireColumnCount(int expectedCount) {
        if (columns.size() != expectedCount) {
            throw new SqlException(ErrorCode.OPERAND_COLUMNS, expectedCount);
        }
    }
}
