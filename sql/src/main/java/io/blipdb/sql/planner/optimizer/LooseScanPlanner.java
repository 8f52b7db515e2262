package io.blipdb.sql.planner.optimizer;

import com.google.common.collect.Lists;
import io.blipdb.sql.executor.operator.SortKey;
import io.blipdb.sql.executor.scan.LooseIndexScan;
import io.blipdb.sql.executor.scan.RepeatingIndexScan;
import io.blipdb.sql.executor.scan.RowAccess;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a {@link LooseIndexScan} for a query block whose result does not depend on duplicate rows.
 *
 * @param keySlots the columns of which each combination of values is needed
 * @param extremes the columns of which only the first value in some order is needed for each combination
 * @param countsRows whether the block also needs the number of duplicates, which a {@link RepeatingIndexScan} keeps
 */
record LooseScanPlanner(Set<Integer> keySlots, List<ColumnOrder> extremes, boolean countsRows) {
    /** The cost of stepping over an entry without decoding it. */
    private static final double STEP_COST = 0.5;

    /**
     * Returns null unless the block only groups by plain columns, and takes their MIN, MAX or distinct values, or
     * counts rows.
     */
    static @Nullable LooseScanPlanner create(QueryBlock block) {
        Grouping grouping = block.grouping();
        if (grouping == null) {
            return block.distinct()
                            && block.having().isEmpty()
                            && block.windows().isEmpty()
                    ? create(block.getValues(), List.of(), false)
                    : null;
        }
        List<Expression> keys = new ArrayList<>(grouping.keys());
        List<SortKey> extremes = new ArrayList<>();
        boolean countsRows = false;
        for (Grouping.Result result : grouping.results()) {
            if (result.extremeOrder() != null) {
                extremes.add(result.extremeOrder());
            } else if (result.isRowCount() && result.distinctArguments().isEmpty()) {
                countsRows = true;
            } else if (!keys.addAll(result.distinctArguments())) {
                return null;
            }
        }
        return countsRows && (keys.isEmpty() || !extremes.isEmpty()) ? null : create(keys, extremes, countsRows);
    }

    private static @Nullable LooseScanPlanner create(
            List<? extends Expression> keys, List<SortKey> extremeKeys, boolean countsRows) {
        List<ColumnOrder> extremes = ColumnOrder.fromSortKeys(extremeKeys);
        return extremes != null && keys.stream().allMatch(RowValue.class::isInstance)
                ? new LooseScanPlanner(
                        keys.stream().map(key -> ((RowValue) key).index()).collect(Collectors.toSet()),
                        extremes,
                        countsRows)
                : null;
    }

    /** Returns a plan for the rows of {@code path} that satisfy {@code conditions}, in {@code order}, or null. */
    @Nullable
    Plan planScan(IndexPath path, List<Expression> conditions, List<ColumnOrder> order) {
        IndexKey key = path.getKey();
        int lastPartIndex = findLastNeededPart(key);
        boolean reverse = !path.providesOrder(order, false);
        // A condition that rarely holds would make the scan fetch every row.
        if (lastPartIndex < 0
                || !path.providesOrder(order, reverse)
                || ((countsRows || path.fetchesRow()) && !conditions.isEmpty())) {
            return null;
        }
        int lastSlot = key.slots().get(lastPartIndex);
        int extremeSlot = keySlots.contains(lastSlot) ? RowAccess.NO_SLOT : lastSlot;
        int groupPartCount = keySlots.contains(lastSlot) ? lastPartIndex + 1 : lastPartIndex;
        if (IntStream.range(0, groupPartCount).allMatch(path::isFixedPart)) {
            return null;
        }
        if (countsRows) {
            return planRepeatingScan(path, groupPartCount, reverse);
        }
        boolean readsBothEnds = extremes.contains(
                new ColumnOrder(extremeSlot, key.parts().get(lastPartIndex).descending() == reverse));
        double groupSize = path.getEstimator().estimateGroupSize(groupPartCount);
        double groupCount = Math.max(1, path.getRowCount() / groupSize);
        double rowCost = path.fetchesRow() ? Costs.POINT_READ : 1;
        double groupCost =
                rowCost + Math.min(groupSize * STEP_COST, Costs.SEEK) + (readsBothEnds ? rowCost + Costs.SEEK : 0);
        return new Plan(
                groupCount,
                path.getFixedCost() + groupCount * groupCost,
                path.getUsedConditions(),
                null,
                List.of(),
                () -> new LooseIndexScan(
                        path.buildExplainedScan(reverse),
                        key.parts().subList(0, groupPartCount),
                        conditions,
                        extremeSlot,
                        readsBothEnds));
    }

    private static Plan planRepeatingScan(IndexPath path, int groupPartCount, boolean reverse) {
        double entryCost = STEP_COST
                + (path.fetchesRow() ? Costs.SEEK : 1) / path.getEstimator().estimateGroupSize(groupPartCount);
        return new Plan(
                path.getRowCount(),
                path.getFixedCost() + path.getRowCount() * entryCost,
                path.getUsedConditions(),
                null,
                List.of(),
                () -> new RepeatingIndexScan(
                        path.buildExplainedScan(reverse), path.getKey().parts().subList(0, groupPartCount)));
    }

    /** Returns the mask of the {@code tables} of which it only matters whether they have a matching row. */
    long findUnneededTables(List<SourceTable> tables) {
        Set<Integer> remainingSlots = streamNeededSlots().collect(Collectors.toCollection(HashSet::new));
        long mask = Dependencies.NONE;
        for (SourceTable table : tables) {
            if (!remainingSlots.removeAll(Lists.transform(table.getRelation().getColumns(), RelationColumn::slot))
                    && table.getTable() != null) {
                mask |= table.getMask();
            }
        }
        // A computed value may depend on any table.
        return remainingSlots.isEmpty() && !countsRows ? mask : Dependencies.NONE;
    }

    private Stream<Integer> streamNeededSlots() {
        return Stream.concat(keySlots.stream(), extremes.stream().map(ColumnOrder::slot));
    }

    /** Returns -1 if {@code key} lacks a needed column. */
    private int findLastNeededPart(IndexKey key) {
        List<Integer> partIndexes =
                streamNeededSlots().map(key::findWholeColumn).toList();
        return partIndexes.contains(-1) ? -1 : Collections.max(partIndexes);
    }
}
