package io.blipdb.sql.planner.optimizer;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.NestedLoopJoin;
import io.blipdb.sql.executor.scan.KeyCondition;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One way to produce rows, with estimates for one run. Only the chosen plan is built.
 *
 * @param usedConditions the conditions that {@code rowCount} already accounts for
 * @param drivingPath the index through which the first table is read, if there is exactly one
 * @param drivers the ranges that tell the true cost: each gives an upper bound
 */
public record Plan(
        double rowCount,
        double cost,
        Set<KeyCondition> usedConditions,
        @Nullable IndexPath drivingPath,
        List<DrivingRanges> drivers,
        Supplier<RowSource> builder) {
    Plan(double rowCount, double cost, Supplier<RowSource> builder) {
        this(rowCount, cost, Set.of(), null, List.of(), builder);
    }

    /** Returns the cheaper plan, and {@code first} on a tie. */
    static Plan chooseCheaper(@Nullable Plan first, Plan second) {
        return first != null && first.cost <= second.cost ? first : second;
    }

    /** Creates a plan for a nested query, whose estimates account for all of {@code restrictions}. */
    Plan withUsedConditions(List<Restriction> restrictions) {
        Set<KeyCondition> conditions = Sets.newIdentityHashSet();
        restrictions.stream()
                .flatMap(Restriction::streamPredicates)
                .forEach(predicate -> conditions.add(predicate.condition()));
        return new Plan(rowCount, cost, conditions, null, drivers, builder);
    }

    /** Returns this plan with operators that are built once, however many enclosing plans use them. */
    Plan shareSource() {
        return new Plan(rowCount, cost, usedConditions, drivingPath, drivers, Suppliers.memoize(builder::get));
    }

    /** Returns the drivers whose conditions do not narrow {@code other}. */
    List<DrivingRanges> findDriversUnusedBy(Plan other) {
        return drivers.stream().filter(driver -> !driver.isCoveredBy(other)).toList();
    }

    Plan withDrivers(List<DrivingRanges> newDrivers) {
        return new Plan(rowCount, cost, usedConditions, drivingPath, newDrivers, builder);
    }

    /** Returns whether the plan may follow very many index entries to their rows. */
    boolean mayFetchManyRows() {
        return drivers.stream().anyMatch(driver -> driver.fetchesRows() && driver.hasUnpredictableSize());
    }

    /** Returns whether a large subquery has to be read completely before the first row. */
    boolean startsWithLargeSubquery() {
        return drivingPath != null && drivingPath.hasLargeSubquery();
    }

    public RowSource buildSource() {
        return builder.get();
    }

    /** Adds an operator that produces {@code outputRowCount} rows and costs {@code costPerRow} per input row. */
    Plan addOperator(double outputRowCount, double costPerRow, UnaryOperator<RowSource> operator) {
        return new Plan(
                outputRowCount,
                cost + rowCount * costPerRow,
                usedConditions,
                drivingPath,
                drivers,
                () -> operator.apply(buildSource()));
    }

    Plan addOperator(UnaryOperator<RowSource> operator) {
        return addOperator(rowCount, 0, operator);
    }

    /** Returns a plan that runs {@code inner} for each row of this one. */
    Plan joinWith(Plan inner) {
        return addOperator(
                rowCount * inner.rowCount, inner.cost, outer -> new NestedLoopJoin(outer, inner.buildSource()));
    }

    /** Returns the estimates of this streaming plan if it is stopped after {@code neededRowCount} rows. */
    Plan stopAfter(double neededRowCount) {
        return neededRowCount >= rowCount
                ? this
                : new Plan(
                        neededRowCount,
                        cost * neededRowCount / rowCount,
                        usedConditions,
                        drivingPath,
                        List.of(),
                        builder);
    }
}
