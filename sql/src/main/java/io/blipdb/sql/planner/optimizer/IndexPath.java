package io.blipdb.sql.planner.optimizer;

import com.google.common.collect.Sets;
import io.blipdb.replication.ColumnMask;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.RowDecoder;
import io.blipdb.sql.catalog.TableLayout;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.scan.IndexScan;
import io.blipdb.sql.executor.scan.IntervalCondition;
import io.blipdb.sql.executor.scan.KeyCondition;
import io.blipdb.sql.executor.scan.KeyRanges;
import io.blipdb.sql.executor.scan.PointCondition;
import io.blipdb.sql.executor.scan.RowAccess;
import io.blipdb.sql.type.codec.KeyPart;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The ranges of one index that a {@link Restriction} selects, with their estimated size and their order. */
final class IndexPath {
    private static final double PREDICTABLE_ROW_COUNT = 1000;

    private final StoredRelation relation;
    private final IndexLayout layout;
    private final Index index;
    private final TableStatistics statistics;
    private final List<KeyPart> parts = new ArrayList<>();
    private final List<Integer> partSlots = new ArrayList<>();
    private final List<KeyRanges.Pattern> patterns;
    private final @Nullable RowDecoder coveringDecoder;
    private final double rowCount;

    IndexPath(StoredRelation relation, IndexLayout layout, Restriction restriction) {
        this.relation = relation;
        this.layout = layout;
        this.index = layout.getIndex();
        this.statistics = TableStatistics.of(
                relation.getTable(), relation.getState().getContext().getTransactionManager());
        this.coveringDecoder = index.isPrimary() || relation.getAccess().valueSlot() != RowAccess.NO_SLOT
                ? null
                : layout.createCoveringDecoder(relation.getReadColumns());
        addParts(layout);
        if (!index.unique()) {
            // The key of a non-unique entry ends with the primary key, which extends its ranges and its order.
            addParts(relation.getTable().getLayout().getPrimaryLayout());
        }
        this.patterns =
                restriction.alternatives().stream().map(this::createPattern).toList();
        this.rowCount = patterns.stream().mapToDouble(this::estimateRowCount).sum();
    }

    private void addParts(IndexLayout source) {
        parts.addAll(source.getKeyParts());
        source.getIndex().parts().forEach(part -> partSlots.add(relation.getFrameOffset() + part.columnPosition()));
    }

    private KeyRanges.Pattern createPattern(List<ColumnPredicate> predicates) {
        List<PointCondition> points = new ArrayList<>();
        for (int slot : partSlots) {
            List<PointCondition> candidates = new ArrayList<>();
            List<IntervalCondition> intervals = new ArrayList<>();
            for (ColumnPredicate predicate : predicates) {
                if (predicate.slot() == slot) {
                    switch (predicate.condition()) {
                        case PointCondition point -> candidates.add(point);
                        case IntervalCondition interval -> intervals.add(interval);
                    }
                }
            }
            if (candidates.isEmpty()) {
                return new KeyRanges.Pattern(points, intervals);
            }
            points.add(Collections.min(candidates, Comparator.comparingDouble(PointCondition::estimateValueCount)));
        }
        return new KeyRanges.Pattern(points, List.of());
    }

    private boolean isUniqueLookup(KeyRanges.Pattern pattern) {
        return index.unique()
                && pattern.points().size() == parts.size()
                && pattern.points().stream().noneMatch(PointCondition.NullSafe.class::isInstance);
    }

    private boolean isFullScan() {
        return patterns.stream()
                .anyMatch(pattern ->
                        pattern.points().isEmpty() && pattern.intervals().isEmpty());
    }

    private boolean isSingleRange() {
        return patterns.size() == 1 && patterns.getFirst().points().stream().allMatch(PointCondition::isSingleValue);
    }

    private static double estimateRangeCount(KeyRanges.Pattern pattern) {
        return pattern.points().stream()
                .mapToDouble(PointCondition::estimateValueCount)
                .reduce(1, (left, right) -> left * right);
    }

    private double estimateRowCount(KeyRanges.Pattern pattern) {
        double rowsPerRange = isUniqueLookup(pattern)
                ? 1
                : statistics.estimateRowsPerPrefix(layout, pattern.points().size());
        double selectivity = Math.pow(
                Costs.INTERVAL_SELECTIVITY, Math.min(2, pattern.intervals().size()));
        return estimateRangeCount(pattern) * (1 + (rowsPerRange - 1) * selectivity);
    }

    boolean fetchesRow() {
        return !index.isPrimary() && coveringDecoder == null;
    }

    boolean usesPointReads() {
        return fetchesRow() || patterns.stream().anyMatch(this::isUniqueLookup);
    }

    String getIndexName() {
        return index.name();
    }

    double getRowCount() {
        return rowCount;
    }

    double getCost() {
        double cost =
                (isFullScan() ? Costs.FULL_SCAN_PENALTY : 0) + rowCount * (fetchesRow() ? 1 + Costs.ROW_FETCH : 1);
        for (KeyRanges.Pattern pattern : patterns) {
            cost += estimateRangeCount(pattern) * (isUniqueLookup(pattern) ? Costs.POINT_READ : Costs.SEEK);
        }
        // Where no column is read, as for COUNT(*), the order is irrelevant and a secondary index is the smaller.
        return coveringDecoder != null && relation.getReadColumns().isEmpty() ? cost * 0.9 : cost;
    }

    /** Returns whether a scan in the given direction produces its rows in {@code order}. */
    boolean providesOrder(List<ColumnOrder> order, boolean reverse) {
        if (isSingleRange() && isUniqueLookup(patterns.getFirst())) {
            return true;
        }
        int matchedKeyCount = 0;
        for (int partIndex = 0; partIndex < parts.size() && matchedKeyCount < order.size(); partIndex++) {
            KeyPart part = parts.get(partIndex);
            if (part.prefixLength() == 0
                    && order.get(matchedKeyCount)
                            .equals(new ColumnOrder(partSlots.get(partIndex), part.descending() != reverse))) {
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
    private boolean isFixedPart(int partIndex) {
        int firstIndex = partSlots.indexOf(partSlots.get(partIndex));
        if (firstIndex < partIndex && parts.get(firstIndex).prefixLength() == 0) {
            return true;
        }
        List<PointCondition> firstPoints = patterns.getFirst().points();
        return patterns.stream()
                .allMatch(pattern -> partIndex < pattern.points().size()
                        && pattern.points().get(partIndex).isSingleValue()
                        && pattern.points().get(partIndex).equals(firstPoints.get(partIndex)));
    }

    Plan createPlan(boolean reverse) {
        Set<KeyCondition> usedConditions = Sets.newIdentityHashSet();
        for (KeyRanges.Pattern pattern : patterns) {
            usedConditions.addAll(pattern.points());
            usedConditions.addAll(pattern.intervals());
        }
        return new Plan(rowCount, getCost(), usedConditions, this, () -> {
            explainAccess(!usedConditions.isEmpty(), reverse);
            return buildScan(reverse, relation.getAccess());
        });
    }

    /** Returns whether every row in the ranges satisfies {@code conjunct}, which then needs no filter. */
    boolean enforcesConjunct(Conjunct conjunct) {
        // KeyRanges omits conditions if several lists of values have too many combinations.
        return conjunct.isRestrictionExact()
                && !relation.getAccess().isLocking()
                && patterns.size() == 1
                && patterns.getFirst().points().stream()
                                .filter(point -> !point.isSingleValue())
                                .count()
                        <= 1
                && conjunct.restriction().streamPredicates().allMatch(this::enforcesPredicate);
    }

    private boolean enforcesPredicate(ColumnPredicate predicate) {
        KeyRanges.Pattern pattern = patterns.getFirst();
        int partIndex = partSlots.indexOf(predicate.slot());
        if (partIndex < 0
                || partIndex > pattern.points().size()
                || !parts.get(partIndex).hasExactRanges()) {
            return false;
        }
        return partIndex < pattern.points().size()
                ? pattern.points().get(partIndex).equals(predicate.condition())
                : pattern.intervals().contains(predicate.condition());
    }

    /** Returns whether the parameters can make the number of entries very different from its estimate. */
    boolean hasUnpredictableSize() {
        return !isFullScan()
                && patterns.stream()
                        .anyMatch(pattern -> !isUniqueLookup(pattern)
                                && statistics.estimateRowsPerPrefix(
                                                layout, pattern.points().size())
                                        > PREDICTABLE_ROW_COUNT);
    }

    KeyRanges createRanges() {
        return new KeyRanges(index.keyspaceId(), parts, index.unique(), patterns);
    }

    RowSource buildScan(boolean reverse, RowAccess access) {
        TableLayout tableLayout = relation.getTable().getLayout();
        return new IndexScan(
                layout,
                createRanges(),
                reverse,
                fetchesRow(),
                coveringDecoder != null ? coveringDecoder : tableLayout.createDecoder(relation.getReadColumns()),
                relation.getFrameOffset(),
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
        if (reverse) {
            explanation.addNote(relation, "Backward index scan");
        }
        if (coveringDecoder != null) {
            explanation.addNote(relation, "Using index");
        }
    }

    private String getRestrictedAccessType() {
        if (!isSingleRange() || !patterns.getFirst().intervals().isEmpty()) {
            return "range";
        }
        return isUniqueLookup(patterns.getFirst()) ? Explanation.CONSTANT_LOOKUP : "ref";
    }
}
