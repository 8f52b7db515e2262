package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.NestedLoopJoin;
import io.blipdb.sql.executor.operator.SingleRow;
import io.blipdb.sql.executor.scan.RangeSizeChoice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Orders the inputs of one {@link JoinGroup}: it tries several as the first, and adds the others greedily. */
final class JoinPlanner {
    private static final int MAXIMUM_FIRST_INPUT_COUNT = 8;
    private static final int MINIMUM_WIDE_RANGE_SIZE = 256;

    private record Step(JoinInput input, Plan plan) {
        /** Each row that a step produces costs about one lookup in the next step. */
        double getScore() {
            return plan.cost() + plan.rowCount() * Costs.POINT_READ;
        }
    }

    private final List<JoinInput> inputs = new ArrayList<>();
    private final List<Conjunct> conjuncts;
    private final long tableMask;
    private final long externalDependencies;

    JoinPlanner(PlanningState state, JoinGroup group) {
        this.conjuncts = group.conjuncts();
        this.tableMask = group.getTableMask();
        this.externalDependencies = group.getDependencies() & ~tableMask & ~Dependencies.VOLATILE;
        group.tables().forEach(table -> inputs.add(new TableInput(state, table, conjuncts)));
        group.outerJoins().forEach(nested -> inputs.add(new OuterJoinInput(state, nested, conjuncts)));
    }

    /** Returns the cheapest plan for a join that runs about {@code runCount} times. */
    Plan planJoin(double runCount) {
        if (inputs.isEmpty()) {
            return new Plan(1, 0, () -> Conjunct.addFilter(new SingleRow(), conjuncts));
        }
        return streamNextSteps(externalDependencies, runCount)
                .limit(MAXIMUM_FIRST_INPUT_COUNT)
                .map(first -> completeJoin(first, runCount))
                .reduce(Plan::chooseCheaper)
                .orElseThrow();
    }

    /**
     * Returns a plan for a join that is read to its end. A range that proves to be wide is replaced by a table scan.
     */
    Plan planExhaustiveJoin() {
        Plan indexed = planJoin(1);
        IndexPath path = indexed.drivingPath();
        if (path == null
                || !path.fetchesRow()
                || !path.hasUnpredictableSize()
                || inputs.size() > 1
                || !(inputs.getFirst() instanceof TableInput table)
                || table.isLocking()) {
            return indexed;
        }
        Plan scan = completeJoin(new Step(table, table.planTableScan(externalDependencies)), 1);
        long maximumEntryCount = Math.round(Math.max(MINIMUM_WIDE_RANGE_SIZE, scan.cost() / Costs.SEEK));
        return indexed.addOperator(
                source -> new RangeSizeChoice(path.createRanges(), maximumEntryCount, source, scan.buildSource()));
    }

    /** Returns the cheapest plan that streams its rows in {@code order}, or null if there is none. */
    @Nullable
    Plan planOrderedJoin(List<ColumnOrder> order) {
        for (JoinInput input : inputs) {
            if (input instanceof TableInput table
                    && Dependencies.isSubset(table.getPrecedingTables(), externalDependencies)) {
                Plan first = table.planOrderedStep(externalDependencies, order);
                if (first != null) {
                    return completeJoin(new Step(input, first), 1);
                }
            }
        }
        return null;
    }

    /** Returns the steps that can follow the tables in {@code available}, the best first. */
    private Stream<Step> streamNextSteps(long available, double runCount) {
        return inputs.stream()
                .filter(input -> (input.getTableMask() & available) == 0
                        && Dependencies.isSubset(input.getPrecedingTables(), available))
                .map(input -> new Step(input, input.planStep(available, Math.clamp(runCount, 1, 1e12))))
                .sorted(Comparator.comparingDouble(Step::getScore));
    }

    private Plan completeJoin(Step first, double runCount) {
        List<Plan> steps = new ArrayList<>(List.of(first.plan));
        long available = externalDependencies | first.input.getTableMask();
        double rowCount = first.plan.rowCount();
        double cost = first.plan.cost();
        while (steps.size() < inputs.size()) {
            Step next =
                    streamNextSteps(available, runCount * rowCount).findFirst().orElseThrow();
            steps.add(next.plan);
            available |= next.input.getTableMask();
            cost += rowCount * next.plan.cost();
            rowCount *= next.plan.rowCount();
        }
        return new Plan(rowCount, cost, first.plan.usedConditions(), first.plan.drivingPath(), () -> buildJoin(steps));
    }

    private RowSource buildJoin(List<Plan> steps) {
        List<RowSource> sources = new ArrayList<>();
        List<Conjunct> preconditions = conjuncts.stream()
                .filter(conjunct -> Dependencies.isSubset(conjunct.dependencies(), externalDependencies))
                .toList();
        if (!preconditions.isEmpty()) {
            sources.add(Conjunct.addFilter(new SingleRow(), preconditions));
        }
        steps.forEach(step -> sources.add(step.buildSource()));
        return Conjunct.addFilter(
                sources.stream().reduce(NestedLoopJoin::new).orElseThrow(),
                conjuncts.stream()
                        .filter(conjunct -> (conjunct.dependencies() & Dependencies.VOLATILE) != 0)
                        .toList());
    }
}
