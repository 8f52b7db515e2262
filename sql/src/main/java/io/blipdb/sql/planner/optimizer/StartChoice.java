package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.scan.RangeSizeChoice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Combines the plans of a join that start with different tables or indexes into one that chooses at each execution. */
final class StartChoice {
    /** A range of up to 256 entries is preferred to a scan of a small table, which would certify all its rows. */
    private static final double MINIMUM_SCAN_COST = 256 * Costs.SEEK;

    private static final int MAXIMUM_COUNTED_PLAN_COUNT = 8;

    private final Explanation explanation;
    private final boolean isLocking;
    private final List<Plan> plans;
    private final List<Plan> countedPlans;

    /** Creates a choice. If it {@code isLocking}, it never reads more rows to save row fetches. */
    StartChoice(Explanation explanation, List<Plan> candidates, boolean isLocking) {
        this.explanation = explanation;
        this.plans = candidates.stream()
                .sorted(Comparator.comparingDouble(Plan::cost))
                .map(Plan::shareSource)
                .toList();
        this.isLocking = isLocking;
        this.countedPlans = plans.stream()
                .filter(plan -> !plan.drivers().isEmpty() && !(isLocking && isWiderThanCheapest(plan)))
                .limit(MAXIMUM_COUNTED_PLAN_COUNT)
                .toList();
    }

    /** Plans a join that is read to its end. A table scan replaces ranges that prove to be wide. */
    Plan planExhaustiveRead() {
        Plan cheapest = plans.getFirst();
        boolean needsFallback = cheapest.drivers().isEmpty()
                || cheapest.startsWithLargeSubquery()
                || (!isLocking && cheapest.mayFetchManyRows());
        Plan fallback = needsFallback ? findUncountedPlan() : null;
        if (fallback == null) {
            return combinePlans(cheapest, cheapest, Double.POSITIVE_INFINITY);
        }
        return combinePlans(cheapest, fallback, fallback.cost());
    }

    /** Plans a join that is probably stopped after {@code neededRowCount} rows, so that long counts do not pay. */
    Plan planPartialRead(double neededRowCount) {
        Plan streamed = plans.stream()
                .filter(plan -> !plan.startsWithLargeSubquery())
                .findFirst()
                .orElse(plans.getFirst());
        double breakEvenCost = estimateBreakEvenCost(streamed.stopAfter(neededRowCount), streamed);
        Plan uncounted = findUncountedPlan();
        return uncounted != null && uncounted.cost() < breakEvenCost
                ? combinePlans(uncounted, uncounted, uncounted.cost())
                : combinePlans(streamed, streamed, breakEvenCost);
    }

    /**
     * Returns the cost at which both plans are equally good. The cost of {@code exhaustive} is proportional to the
     * number of matching rows, and that of {@code stopped}, which ends at a LIMIT, is inversely proportional to it.
     */
    static double estimateBreakEvenCost(Plan stopped, Plan exhaustive) {
        return Math.sqrt(stopped.cost() * exhaustive.cost());
    }

    private boolean isWiderThanCheapest(Plan plan) {
        Plan cheapest = plans.getFirst();
        return !cheapest.startsWithLargeSubquery()
                && cheapest.usedConditions().size() > plan.usedConditions().size()
                && cheapest.usedConditions().containsAll(plan.usedConditions());
    }

    private @Nullable Plan findUncountedPlan() {
        return plans.stream()
                .filter(plan -> plan.drivers().isEmpty())
                .findFirst()
                .orElse(null);
    }

    /**
     * {@code explained} supplies the estimates. {@code fallback} runs if every counted plan exceeds
     * {@code fallbackCost}.
     */
    private Plan combinePlans(Plan explained, Plan fallback, double fallbackCost) {
        if (countedPlans.stream().allMatch(fallback::equals)) {
            return fallback;
        }
        List<DrivingRanges> drivers = countedPlans.stream()
                .flatMap(plan -> plan.drivers().stream()
                        .map(driver -> new DrivingRanges(
                                driver.paths(), driver.expectedEntryCount() * explained.cost() / plan.cost())))
                .limit(MAXIMUM_COUNTED_PLAN_COUNT)
                .toList();
        double maximumCost =
                fallbackCost < Costs.FULL_SCAN_PENALTY ? fallbackCost : Math.max(fallbackCost, MINIMUM_SCAN_COST);
        return explained.withDrivers(drivers).addOperator(_ -> buildChoice(fallback, maximumCost));
    }

    private RowSource buildChoice(Plan fallback, double fallbackCost) {
        List<RangeSizeChoice.Alternative> alternatives = new ArrayList<>();
        for (Plan plan : countedPlans) {
            for (DrivingRanges driver : plan.drivers()) {
                RangeSizeChoice.Alternative alternative = driver.createAlternative(
                        explanation.buildUnexplained(plan), plan.cost(), driver.getAddedFetchCost());
                alternatives.add(isWiderThanCheapest(plan) ? alternative.addFixedCost(MINIMUM_SCAN_COST) : alternative);
            }
        }
        alternatives.add(
                new RangeSizeChoice.Alternative(explanation.buildUnexplained(fallback), fallbackCost, 0, List.of()));
        return new RangeSizeChoice(alternatives);
    }
}
