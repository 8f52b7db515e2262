package io.blipdb.sql.planner.optimizer;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.blipdb.replication.ColumnMask;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.RowDecoder;
import io.blipdb.sql.catalog.TableLayout;
import io.blipdb.sql.executor.scan.IndexScan;
import io.blipdb.sql.executor.scan.KeyCondition;
import io.blipdb.sql.executor.scan.KeyFilter;
import io.blipdb.sql.executor.scan.KeyRanges;
import io.blipdb.sql.executor.scan.PointCondition;
import io.blipdb.sql.executor.scan.RowAccess;
import io.blipdb.sql.executor.scan.SignedZeroColumns;
import io.blipdb.sql.type.codec.KeyPart;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ranges of one index that a {@link Restriction} selects, with their estimated size and their order. */
final class IndexPath {
    private final StoredRelation relation;
    private final IndexLayout layout;
    private final Index index;
    private final IndexKey key;
    private final RangeEstimator estimator;
    private final KeyRanges ranges;
    private final List<KeyRanges.Pattern> patterns;
    private final List<Plan> subqueries;
    private final BitSet decodedColumns;
    private final @Nullable RowDecoder coveringDecoder;
    private final double rowCount;

    /**
     * Creates a path. If it {@code omitsFilters} for the conjuncts that it enforces, it does not decode their columns.
     * The paths of an index union, each for one operand of OR, omit none.
     */
    IndexPath(StoredRelation relation, IndexLayout layout, Restriction restriction, boolean omitsFilters) {
        this.relation = relation;
        this.layout = layout;
        this.index = layout.getIndex();
        this.key = IndexKey.of(relation, layout);
        this.estimator = new RangeEstimator(
                relation.getStatistics(),
                layout,
                key.createRanges(restriction, restriction.isDisjunction() || !omitsFilters));
        // A key filter pays if it saves row fetches or allows seeks.
        this.ranges = (index.isPrimary() ? isSkipScan() : estimator.hasAffordableFilter())
                ? estimator.ranges()
                : estimator.ranges().withoutFilter();
        this.patterns = ranges.patterns();
        this.subqueries = patterns.stream()
                .flatMap(pattern -> pattern.points().stream())
                .flatMap(point -> Stream.ofNullable(relation.getState().findSubquery(point)))
                .map(KeySubquery::plan)
                .distinct()
                .toList();
        this.rowCount = estimator.estimateRowCount();
        this.decodedColumns = relation.findDecodedColumns(conjunct -> omitsFilters && enforcesConjunct(conjunct));
        this.coveringDecoder = index.isPrimary() || relation.getAccess().valueSlot() != RowAccess.NO_SLOT
                ? null
                : layout.createCoveringDecoder(decodedColumns);
    }

    IndexKey getKey() {
        return key;
    }

    RangeEstimator getEstimator() {
        return estimator;
    }

    private boolean isSkipScan() {
        return estimator.findSkippingFilter() != null;
    }

    private boolean isFullScan() {
        return patterns.stream().anyMatch(KeyRanges.Pattern::isEmpty);
    }

    private boolean isSingleRange() {
        return patterns.size() == 1 && patterns.getFirst().points().stream().allMatch(PointCondition::isSingleValue);
    }

    boolean hasLargeSubquery() {
        return subqueries.stream().anyMatch(subquery -> subquery.cost() > Costs.FULL_SCAN_PENALTY);
    }

    boolean fetchesRow() {
        return !index.isPrimary() && coveringDecoder == null;
    }

    boolean usesPointReads() {
        return fetchesRow() || patterns.stream().anyMatch(estimator::isUniqueLookup);
    }

    String getIndexName() {
        return index.name();
    }

    double getRowCount() {
        return rowCount;
    }

    /** Returns the cost that arises even if no entry matches. */
    double getFixedCost() {
        return (isFullScan() ? Costs.FULL_SCAN_PENALTY : 0)
                + estimator.estimateSeekCost()
                + subqueries.stream().mapToDouble(Plan::cost).sum();
    }

    double getCost() {
        double cost = getFixedCost() + rowCount * (fetchesRow() ? 1 + Costs.ROW_FETCH : 1);
        // Where no column is read, as for COUNT(*), the order is irrelevant and a secondary index is the smaller.
        return coveringDecoder != null && relation.getReadColumns().isEmpty() ? cost * 0.9 : cost;
    }

    /** Returns whether a scan in the given direction produces its rows in {@code order}. */
    boolean providesOrder(List<ColumnOrder> order, boolean reverse) {
        if (isSingleRange() && estimator.isUniqueLookup(patterns.getFirst())) {
            return true;
        }
        int matchedKeyCount = 0;
        for (int partIndex = 0; partIndex < key.parts().size() && matchedKeyCount < order.size(); partIndex++) {
            KeyPart part = key.parts().get(partIndex);
            if (part.prefixLength() == 0
                    && order.get(matchedKeyCount)
                            .equals(new ColumnOrder(key.slots().get(partIndex), part.descending() != reverse))) {
                matchedKeyCount++;
            } else if (!isFixedPart(partIndex)) {
                return false;
            }
        }
        // Once the key has identified the row, further sort keys have no effect.
        return matchedKeyCount == order.size() || !hasAmbiguousKeys();
    }

    private boolean hasAmbiguousKeys() {
        return index.unique()
                && index.getColumnPositions().stream()
                        .anyMatch(position ->
                                relation.getTable().getColumns().get(position).nullable());
    }

    /** Returns whether the part has one value in all ranges, or repeats an earlier part. */
    boolean isFixedPart(int partIndex) {
        int firstIndex = key.slots().indexOf(key.slots().get(partIndex));
        if (firstIndex < partIndex && key.parts().get(firstIndex).prefixLength() == 0) {
            return true;
        }
        List<PointCondition> firstPoints = patterns.getFirst().points();
        return patterns.stream()
                .allMatch(pattern -> partIndex < pattern.points().size()
                        && pattern.points().get(partIndex).isSingleValue()
                        && pattern.points().get(partIndex).equals(firstPoints.get(partIndex)));
    }

    /** Returns the conditions that the estimated row count accounts for. */
    Set<KeyCondition> getUsedConditions() {
        KeyFilter filter = estimator.findSkippingFilter();
        Set<KeyCondition> conditions = Sets.newIdentityHashSet();
        for (KeyRanges.Pattern pattern : filter == null
                ? patterns
                : Iterables.concat(patterns, filter.suffixRanges().patterns())) {
            conditions.addAll(pattern.points());
            conditions.addAll(pattern.intervals());
        }
        return conditions;
    }

    Plan createPlan(boolean reverse) {
        return new Plan(
                rowCount, getCost(), getUsedConditions(), this, findDrivers(), () -> buildExplainedScan(reverse));
    }

    private List<DrivingRanges> findDrivers() {
        if (subqueries.size() == 1
                && subqueries.getFirst().drivers().stream().anyMatch(DrivingRanges::hasUnpredictableSize)) {
            return subqueries.getFirst().drivers();
        }
        return !isRestricted() || patterns.stream().allMatch(estimator::isUniqueLookup)
                ? List.of()
                : List.of(new DrivingRanges(List.of(this), rowCount));
    }

    boolean isRestricted() {
        return !isFullScan() || isSkipScan();
    }

    /** Returns whether every row in the ranges satisfies {@code conjunct}, which then needs no filter. */
    boolean enforcesConjunct(Conjunct conjunct) {
        return conjunct.isRestrictionExact()
                && !relation.getAccess().isLocking()
                && conjunct.restriction()
                        .streamPredicates()
                        .allMatch(predicate ->
                                ranges.enforcesCondition(key.slots().indexOf(predicate.slot()), predicate.condition()));
    }

    boolean hasUnpredictableSize() {
        return isRestricted() && estimator.hasUnpredictableSize();
    }

    /** Returns the ranges whose entries {@link #getRowCount} estimates. */
    KeyRanges createCountedRanges() {
        return isSkipScan() ? ranges : ranges.withoutFilter();
    }

    IndexScan buildExplainedScan(boolean reverse) {
        explainAccess(!getUsedConditions().isEmpty(), reverse);
        return buildScan(reverse, relation.getAccess());
    }

    IndexScan buildScan(boolean reverse, RowAccess access) {
        TableLayout tableLayout = relation.getTable().getLayout();
        return new IndexScan(
                layout,
                ranges,
                reverse,
                fetchesRow(),
                coveringDecoder != null ? coveringDecoder : tableLayout.createDecoder(relation.getReadColumns()),
                coveringDecoder == null ? null : SignedZeroColumns.find(relation.getTable(), decodedColumns),
                relation.getFrameOffset(),
                relation.getTable().getColumns().size(),
                tableLayout.getColumnMask(relation.getReadColumns()) | ColumnMask.EXISTENCE,
                access);
    }

    private void explainAccess(boolean isRestricted, boolean reverse) {
        Explanation explanation = relation.getState().getExplanation();
        if (!isRestricted && index.isPrimary()) {
            explanation.addAccess(relation, "ALL", null, rowCount);
        } else {
            explanation.addAccess(relation, isRestricted ? getRestrictedAccessType() : "index", index.name(), rowCount);
        }
        if (ranges.filter() != null) {
            explanation.addNote(relation, isSkipScan() ? "Using index for skip scan" : "Using index condition");
        }
        if (reverse) {
            explanation.addNote(relation, "Backward index scan");
        }
        if (coveringDecoder != null) {
            explanation.addNote(relation, "Using index");
        }
    }

    private String getRestrictedAccessType() {
        if (isSkipScan() || !isSingleRange() || !patterns.getFirst().intervals().isEmpty()) {
            return "range";
        }
        return estimator.isUniqueLookup(patterns.getFirst()) ? Explanation.CONSTANT_LOOKUP : "ref";
    }
}
