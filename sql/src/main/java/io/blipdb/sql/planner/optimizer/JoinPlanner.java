package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.error.StepCounter;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.CorrelatedRows;
import io.blipdb.sql.executor.operator.FirstRow;
import io.blipdb.sql.executor.operator.NestedLoopJoin;
import io.blipdb.sql.executor.operator.SingleRow;
import io.blipdb.sql.executor.scan.IntervalCondition;
import io.blipdb.sql.executor.scan.RangeSizeChoice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Orders the inputs of one {@link JoinGroup}: it tries several as the first, and adds the others greedily. */
final class JoinPlanner {
    private static final int MAXIMUM_FIRST_INPUT_COUNT = 8;
    private static final double MAXIMUM_EARLY_PRODUCT_SIZE = 10;
    private static final int MAXIMUM_START_COUNT = 24;

    /** A plan below this cost runs without counting index entries first. */
    private static final double MINIMUM_ADAPTIVE_COST = 100;

    private record Step(JoinInput input, Plan plan) {
        /** Each row that a step produces costs about one lookup in the next step. */
        double getScore() {
            return plan.cost() + plan.rowCount() * Costs.POINT_READ;
        }

        /** Such a step looks cheap, but multiplies the cost of all later ones. */
        boolean isCrossProduct(long available) {
            return !input.isConnectedTo(available) && plan.rowCount() > MAXIMUM_EARLY_PRODUCT_SIZE;
        }
    }

    private final PlanningState state;
    private final JoinGroup group;
    private final @Nullable LooseScanPlanner looseScans;
    private final List<JoinInput> inputs = new ArrayList<>();
    private final List<Conjunct> conjuncts;
    private final List<SourceTable> volatileLateralTables;
    private final long tableMask;
    private final long externalDependencies;

    /** The tables that can stop at their first match once all others are joined. */
    private final long unneededTables;

    JoinPlanner(PlanningState state, JoinGroup group) {
        this(state, group, null);
    }

    /** Creates a planner whose plans may omit the rows that {@code looseScans} does not need. */
    JoinPlanner(PlanningState state, JoinGroup group, @Nullable LooseScanPlanner looseScans) {
        this.state = state;
        this.group = group;
        this.looseScans =
                group.isLocking() || (group.getDependencies() & Dependencies.VOLATILE) != 0 ? null : looseScans;
        this.conjuncts = group.conjuncts();
        this.volatileLateralTables = group.getAllTables().stream()
                .filter(table -> !table.getCorrelatedResultSlots().isEmpty())
                .toList();
        this.tableMask = group.getTableMask();
        this.externalDependencies = group.getDependencies() & ~tableMask & ~Dependencies.VOLATILE;
        this.unneededTables =
                this.looseScans == null ? Dependencies.NONE : this.looseScans.findUnneededTables(group.getAllTables());
        group.tables().forEach(table -> inputs.add(new TableInput(state, table, group)));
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

    /** Returns a plan for a join that is read to its end. Each execution chooses its first table and index. */
    Plan planExhaustiveJoin() {
        return planAdaptiveJoin(StartChoice::planExhaustiveRead);
    }

    /** Like {@link #planExhaustiveJoin}, for a join that is probably stopped after {@code neededRowCount} rows. */
    Plan planPartialJoin(double neededRowCount) {
        return planAdaptiveJoin(choice -> choice.planPartialRead(neededRowCount));
    }

    private Plan planAdaptiveJoin(Function<StartChoice, Plan> planning) {
        Plan cheapest = planJoin(1);
        if (group.tables().stream()
                .anyMatch(table -> table.getBlock().selectType() == Explanation.SelectType.PRIMARY)) {
            // The unit of cost is one scanned row.
            state.recordJoin(Math.max(cheapest.rowCount(), cheapest.cost() - Costs.FULL_SCAN_PENALTY * inputs.size()));
        }
        Plan loose = planLooseScan(List.of());
        if (loose != null && loose.cost() < cheapest.cost()) {
            return loose;
        }
        // A correlated join may run too often to count each time.
        if (externalDependencies != Dependencies.NONE || cheapest.cost() < MINIMUM_ADAPTIVE_COST) {
            return cheapest;
        }
        List<Plan> plans = inputs.stream()
                .flatMap(input -> input instanceof TableInput table && mayFollow(table, Dependencies.NONE)
                        ? table.planStarts().stream().map(start -> new Step(table, start))
                        : Stream.empty())
                .sorted(Comparator.comparingDouble(Step::getScore))
                .limit(MAXIMUM_START_COUNT)
                .map(first -> completeJoin(first, 1))
                .toList();
        return planning.apply(new StartChoice(state.getExplanation(), plans, group.isLocking()));
    }

    /**
     * Returns a plan that runs {@code buffered} if a range that {@code streamed} does not use is so narrow that it
     * costs less than {@code maximumCost}, and otherwise {@code streamed}. The estimates and EXPLAIN describe
     * {@code buffered} only if {@code explainsBuffered}.
     */
    Plan addNarrowAlternative(Plan streamed, double maximumCost, Plan buffered, boolean explainsBuffered) {
        List<DrivingRanges> drivers = buffered.findDriversUnusedBy(streamed);
        if (drivers.isEmpty()) {
            return streamed;
        }
        return (explainsBuffered ? buffered : streamed).addOperator(explained -> {
            RowSource other = state.getExplanation().buildUnexplained(explainsBuffered ? streamed : buffered);
            List<RangeSizeChoice.Alternative> alternatives = new ArrayList<>();
            drivers.forEach(driver -> alternatives.add(
                    driver.createAlternative(explainsBuffered ? explained : other, buffered.cost(), 0)));
            alternatives.add(
                    new RangeSizeChoice.Alternative(explainsBuffered ? other : explained, maximumCost, 0, List.of()));
            return new RangeSizeChoice(alternatives);
        });
    }

    private @Nullable Plan planLooseScan(List<ColumnOrder> order) {
        if (looseScans == null || inputs.size() != 1 || !(inputs.getFirst() instanceof TableInput table)) {
            return null;
        }
        Plan scan = table.planLooseScan(externalDependencies, looseScans, order);
        return scan == null ? null : completeJoin(new Step(table, scan), 1);
    }

    /** Like {@link #planOrderedJoin}, for a plan that may omit the rows in which the column of {@code key} is NULL. */
    @Nullable
    Plan planValuesInOrder(ColumnOrder key) {
        Restriction notNull =
                Restriction.of(new ColumnPredicate(key.slot(), IntervalCondition.ofNotNull(), Dependencies.NONE, true));
        List<Conjunct> added = group.tables().stream()
                .filter(table -> table.getRelation().getValues().stream()
                        .anyMatch(value -> value.index() == key.slot() && value.nullable()))
                .map(table -> new Conjunct(null, table.getMask(), notNull, null, false))
                .toList();
        return new JoinPlanner(state, group.simplifyOuterJoins(added)).planOrderedJoin(List.of(key));
    }

    /** Returns the cheapest plan that streams its rows in {@code order}, or null if there is none. */
    @Nullable
    Plan planOrderedJoin(List<ColumnOrder> order) {
        Plan complete = planAllRowsInOrder(order);
        Plan loose = planLooseScan(order);
        return loose == null ? complete : Plan.chooseCheaper(complete, loose);
    }

    private @Nullable Plan planAllRowsInOrder(List<ColumnOrder> order) {
        for (JoinInput input : inputs) {
            if (input instanceof TableInput table && mayFollow(table, externalDependencies)) {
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
                .filter(input -> mayFollow(input, available))
                .map(input -> {
                    StepCounter.countSteps(1L + conjuncts.size());
                    return new Step(input, input.planStep(available, Math.clamp(runCount, 1, 1e12)));
                })
                .sorted(Comparator.comparingDouble(Step::getScore));
    }

    /** The tables that a volatile lateral table reads come first, so that the join produces each of their rows once. */
    private boolean mayFollow(JoinInput input, long available) {
        return isReady(input, available)
                && (volatileLateralTables.isEmpty()
                        || isReadByVolatileLateral(input)
                        || inputs.stream()
                                .noneMatch(other -> isReady(other, available) && isReadByVolatileLateral(other)));
    }

    private static boolean isReady(JoinInput input, long available) {
        return (input.getTableMask() & available) == 0 && Dependencies.isSubset(input.getPrecedingTables(), available);
    }

    private boolean isReadByVolatileLateral(JoinInput input) {
        return volatileLateralTables.stream().anyMatch(table -> (table.getDependencies() & input.getTableMask()) != 0);
    }

    private Step chooseNextStep(long available, double runCount) {
        List<Step> steps = streamNextSteps(available, runCount).toList();
        return steps.stream()
                .filter(step -> !step.isCrossProduct(available))
                .findFirst()
                .orElse(steps.getFirst());
    }

    private Plan completeJoin(Step first, double runCount) {
        Plan joined = addInvalidation(first);
        long available = externalDependencies | first.input.getTableMask();
        Plan unneeded = null;
        while (!Dependencies.isSubset(tableMask, available)) {
            double rowCount = joined.rowCount() * (unneeded == null ? 1 : Math.min(1, unneeded.rowCount()));
            Step next = chooseNextStep(available, runCount * rowCount);
            if (Dependencies.isSubset(tableMask, available | unneededTables)) {

                unneeded = unneeded == null ? next.plan : unneeded.joinWith(next.plan);
            } else {
                joined = joined.joinWith(addInvalidation(next));
            }
            available |= next.input.getTableMask();
        }
        if (unneeded != null) {
            joined = joined.joinWith(unneeded.stopAfter(1)
                    .addOperator(
                            Math.min(1, unneeded.rowCount()), unneeded.rowCount() > 1 ? Costs.SEEK : 0, FirstRow::new));
        }
        return joined.addOperator(this::addRemainingFilters);
    }

    /** Makes each row of {@code step} discard the retained rows of the later lateral tables that read it. */
    private Plan addInvalidation(Step step) {
        if (volatileLateralTables.isEmpty()) {
            return step.plan;
        }
        long stepMask = step.input.getTableMask();
        List<Integer> slots = volatileLateralTables.stream()
                .filter(table -> (table.getDependencies() & stepMask) != 0 && (table.getMask() & stepMask) == 0)
                .flatMap(table -> table.getCorrelatedResultSlots().stream())
                .toList();
        return step.plan.addOperator(source -> CorrelatedRows.discardAtEachRow(source, slots));
    }

    /** Adds the conjuncts that depend on no table before the join, and the volatile ones after it. */
    private RowSource addRemainingFilters(RowSource joined) {

        List<Conjunct> preconditions = conjuncts.stream()
                .filter(conjunct -> Dependencies.isSubset(conjunct.dependencies(), externalDependencies))
                .toList();

        return Conjunct.addFilter(
                preconditions.isEmpty()
                        ? joined
                        : new NestedLoopJoin(Conjunct.addFilter(new SingleRow(), preconditions), joined),
                conjuncts.stream()
                        .filter(conjunct -> (conjunct.dependencies() & Dependencies.VOLATILE) != 0)
                        .toList());
    }
}
