package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.executor.scan.IntervalCondition;
import io.blipdb.sql.executor.scan.KeyFilter;
import io.blipdb.sql.executor.scan.KeyRanges;
import io.blipdb.sql.executor.scan.PointCondition;
import org.jspecify.annotations.Nullable;

/** Estimates the size of the ranges of one index before their parameters are known. */
record RangeEstimator(TableStatistics statistics, IndexLayout layout, KeyRanges ranges) {
    private static final double PREDICTABLE_ROW_COUNT = 1000;
    private static final double MINIMUM_INTERVAL_SELECTIVITY = 1.0 / 16;

    /** A skip scan seeks to the admitted keys of a group, and from there to the next group. */
    private static final double SKIPPED_GROUP_COST = 2 * Costs.SEEK;

    boolean isUniqueLookup(KeyRanges.Pattern pattern) {
        return ranges.unique() && pattern.points().size() == ranges.parts().size() && !matchesNull(pattern);
    }

    /** Returns whether the filter exists, and has no more ranges to compute than there are entries to test. */
    boolean hasAffordableFilter() {
        KeyFilter filter = ranges.filter();
        return filter != null && filter.suffixRanges().estimateRangeCount() <= estimateRowCount(ranges, 0);
    }

    /** Returns the filter if the groups that it applies to are large enough to seek in them, and otherwise null. */
    @Nullable
    KeyFilter findSkippingFilter() {
        KeyFilter filter = ranges.filter();
        return filter != null
                        && estimateGroupSize(filter.leadingParts().size()) > SKIPPED_GROUP_COST
                        && hasAffordableFilter()
                ? filter
                : null;
    }

    /** Returns the number of entries that share the values of the first {@code partCount} parts. */
    double estimateGroupSize(int partCount) {
        return partCount == ranges.parts().size() ? 1 : statistics.estimateRowsPerPrefix(layout, partCount);
    }

    double estimateRowCount() {
        KeyFilter filter = findSkippingFilter();
        double rowCount = estimateRowCount(ranges, 0);
        if (filter == null) {
            return rowCount;
        }
        int partCount = filter.leadingParts().size();
        return rowCount
                * Math.min(1, estimateRowCount(filter.suffixRanges(), partCount) / estimateGroupSize(partCount));
    }

    double estimateSeekCost() {
        KeyFilter filter = findSkippingFilter();
        double cost = filter == null
                ? 0
                : SKIPPED_GROUP_COST
                        * estimateRowCount(ranges, 0)
                        / estimateGroupSize(filter.leadingParts().size());
        for (KeyRanges.Pattern pattern : ranges.patterns()) {
            cost += pattern.estimateSplitRangeCount() * (isUniqueLookup(pattern) ? Costs.POINT_READ : Costs.SEEK);
        }
        return cost;
    }

    /** Returns whether the parameters can make the number of entries very different from its estimate. */
    boolean hasUnpredictableSize() {
        return ranges.patterns().stream()
                .anyMatch(pattern -> !isUniqueLookup(pattern)
                        && statistics.estimateRowsPerFrequentPrefix(
                                        layout, pattern.points().size(), matchesNull(pattern))
                                > PREDICTABLE_ROW_COUNT);
    }

    private static boolean matchesNull(KeyRanges.Pattern pattern) {
        return !pattern.points().stream().allMatch(PointCondition::rejectsNull);
    }

    private double estimateRowsPerRange(KeyRanges.Pattern pattern, int partCount) {
        return matchesNull(pattern)
                ? statistics.estimateRowsPerFrequentPrefix(layout, partCount, true)
                : estimateGroupSize(partCount);
    }

    /**
     * Returns the number of entries that {@code selection} admits for each value of the first {@code partCount} parts.
     */
    private double estimateRowCount(KeyRanges selection, int partCount) {
        double rowCount = 0;
        for (KeyRanges.Pattern pattern : selection.patterns()) {
            double rowsPerRange = isUniqueLookup(pattern)
                    ? 1
                    : estimateRowsPerRange(pattern, partCount + pattern.points().size());
            double selectivity = pattern.intervals().stream()
                    .mapToDouble(IntervalCondition::estimateSelectivity)
                    .reduce(1, (left, right) -> left * right);
            rowCount += pattern.estimateRangeCount()
                    * (1 + (rowsPerRange - 1) * Math.max(selectivity, MINIMUM_INTERVAL_SELECTIVITY));
        }
        return rowCount;
    }
}
