package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.AdaptiveChoice;
import io.blipdb.sql.executor.scan.RangeSizeChoice;
import java.util.List;

/**
 * Index ranges to whose number of entries the cost of a plan is proportional.
 *
 * @param expectedEntryCount the number at which the plan has its estimated cost
 */
record DrivingRanges(List<IndexPath> paths, double expectedEntryCount) {
    /** Returns the part of the cost that arises even if the ranges are empty. */
    double getFixedCost() {
        return paths.stream().mapToDouble(IndexPath::getFixedCost).sum();
    }

    /** Returns the cost of hashing the rows of {@code plan}, in lookups of {@code lookupCost}. */
    static AdaptiveChoice.SetUpCost createSetUpCost(Plan plan, RowSource source, double lookupCost) {
        List<RangeSizeChoice.Alternative> bounds = plan.drivers().stream()
                .map(driver -> driver.createAlternative(
                        source, plan.cost() + plan.rowCount() * Costs.HASH_INSERTION, driver.getAddedFetchCost()))
                .toList();
        return (runCount, frame, context) ->
                bounds.stream().anyMatch(bound -> bound.isCheaperThan(runCount * lookupCost, frame, context));
    }

    /** Returns what {@link Costs#ROW_FETCH} omits of the time that each entry takes. */
    double getAddedFetchCost() {
        return fetchesRows() ? Costs.POINT_READ * Costs.LOOKUP_DISCOUNT : 0;
    }

    boolean fetchesRows() {
        return paths.stream().anyMatch(IndexPath::fetchesRow);
    }

    boolean hasUnpredictableSize() {
        return paths.stream().anyMatch(IndexPath::hasUnpredictableSize);
    }

    /** Returns whether {@code plan} is narrowed by every condition that selects these ranges. */
    boolean isCoveredBy(Plan plan) {
        return paths.stream().allMatch(path -> plan.usedConditions().containsAll(path.getUsedConditions()));
    }

    /** Describes {@code source}, whose estimate is {@code cost} plus {@code addedCostPerEntry} for each entry. */
    RangeSizeChoice.Alternative createAlternative(RowSource source, double cost, double addedCostPerEntry) {
        return new RangeSizeChoice.Alternative(
                source,
                getFixedCost(),
                Math.max(1, (cost - getFixedCost()) / expectedEntryCount) + addedCostPerEntry,
                paths.stream().map(IndexPath::createCountedRanges).toList());
    }
}
