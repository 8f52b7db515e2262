package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.aggregation.FirstValueRow;
import io.blipdb.sql.executor.aggregation.GroupLayout;
import io.blipdb.sql.executor.aggregation.HashAggregation;
import io.blipdb.sql.executor.aggregation.RowCount;
import io.blipdb.sql.executor.aggregation.ScalarAggregation;
import io.blipdb.sql.executor.aggregation.SortedAggregation;
import io.blipdb.sql.executor.operator.Concatenation;
import io.blipdb.sql.executor.operator.HashKey;
import io.blipdb.sql.executor.operator.Sort;
import io.blipdb.sql.executor.operator.SortKey;
import io.blipdb.sql.expression.RowValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Chooses how a query block groups its joined rows. */
final class GroupPlanner {
    private static final double ROWS_PER_GROUP = 10;

    private final Grouping grouping;
    private final JoinPlanner joins;
    private final GroupLayout layout;
    private final UnaryOperator<RowSource> locking;
    private final Consumer<String> notes;

    /** Creates a planner that applies {@code locking} to the joined rows and passes EXPLAIN text to {@code notes}. */
    GroupPlanner(
            Grouping grouping,
            JoinPlanner joins,
            FrameSlots inputSlots,
            UnaryOperator<RowSource> locking,
            Consumer<String> notes) {
        this.grouping = grouping;
        this.joins = joins;
        this.layout = grouping.createLayout(inputSlots);
        this.locking = locking;
        this.notes = notes;
    }

    /** Plans the groups in any order. If the reader {@code mayStopEarly}, streaming is preferred. */
    Plan planGroups(boolean mayStopEarly) {
        Plan input = joins.planExhaustiveJoin().addOperator(locking);
        if (grouping.isRowCount()) {
            return input.addOperator(1, 0, source -> new RowCount(source, layout.resultSlots()[0]));
        }
        if (grouping.keys().isEmpty()) {
            return Plan.chooseCheaper(planExtremeRows(), input)
                    .addOperator(1, 0, source -> new ScalarAggregation(source, layout));
        }
        List<SortKey> keyOrder =
                grouping.keys().stream().map(key -> new SortKey(key, false)).toList();
        Plan streamed = planStreamedGroups(ColumnOrder.fromSortKeys(keyOrder));
        Plan buffered = grouping.rollup() == null ? planHashedGroups(input) : planSortedGroups(input, keyOrder);
        if (streamed == null || streamed.cost() > buffered.cost()) {
            return buffered;
        }
        if (!mayStopEarly && streamed.mayFetchManyRows()) {
            // Only the buffered plan can replace a wide range. Sorting keeps the order of the index.
            return grouping.rollup() == null ? buffered.addOperator(source -> sortGroups(source, keyOrder)) : buffered;
        }
        return joins.addNarrowAlternative(streamed, streamed.cost(), buffered, false);
    }

    /** Returns a plan that streams the groups in {@code order}, or null if no index provides it. */
    @Nullable
    Plan planOrderedGroups(List<ColumnOrder> order) {
        if (grouping.rollup() != null || !grouping.keys().stream().allMatch(RowValue.class::isInstance)) {
            return null;
        }
        Set<Integer> remainingSlots = new LinkedHashSet<>();
        grouping.keys().forEach(key -> remainingSlots.add(((RowValue) key).index()));
        for (ColumnOrder key : order) {
            if (!remainingSlots.remove(key.slot())) {
                return null;
            }
        }
        List<ColumnOrder> inputOrder = new ArrayList<>(order);
        remainingSlots.forEach(
                slot -> inputOrder.add(new ColumnOrder(slot, order.getLast().descending())));
        return planStreamedGroups(inputOrder);
    }

    private @Nullable Plan planStreamedGroups(@Nullable List<ColumnOrder> inputOrder) {
        Plan input = inputOrder == null ? null : joins.planOrderedJoin(inputOrder);
        return input == null
                ? null
                : input.addOperator(locking).addOperator(estimateGroupCount(input), 0, this::groupAdjacentRows);
    }

    private Plan planHashedGroups(Plan input) {
        return input.addOperator(estimateGroupCount(input), Costs.GROUPED_ROW, source -> {
            notes.accept("Using temporary");
            return new HashAggregation(source, new HashKey(grouping.keys()), layout);
        });
    }

    private Plan planSortedGroups(Plan input, List<SortKey> keyOrder) {
        return input.addOperator(estimateGroupCount(input), Costs.SORTED_ROW, source -> {
            notes.accept("Using filesort");
            return groupAdjacentRows(new Sort(source, keyOrder, layout.inputSlots(), null));
        });
    }

    private RowSource sortGroups(RowSource groups, List<SortKey> keyOrder) {
        BitSet slots = new BitSet();
        Arrays.stream(layout.inputSlots().indexes()).forEach(slots::set);
        grouping.collectSlots(slots);
        return new Sort(groups, keyOrder, FrameSlots.of(slots), null);
    }

    private RowSource groupAdjacentRows(RowSource source) {
        return new SortedAggregation(source, grouping.keys(), layout, grouping.rollup());
    }

    private static double estimateGroupCount(Plan input) {
        return Math.max(1, input.rowCount() / ROWS_PER_GROUP);
    }

    /** If every aggregate is a MIN or MAX that an index orders, returns a plan of one decisive row for each. */
    private @Nullable Plan planExtremeRows() {
        List<Plan> plans = new ArrayList<>();
        for (Grouping.Result result : grouping.results()) {
            SortKey key = result.extremeOrder();
            if (key == null || !(key.expression() instanceof RowValue column)) {
                return null;
            }
            Plan ordered = joins.planValuesInOrder(new ColumnOrder(column.index(), key.descending()));
            if (ordered == null) {
                return null;
            }
            plans.add(ordered.stopAfter(1)
                    .addOperator(source -> new FirstValueRow(locking.apply(source), column.index())));
        }
        return plans.isEmpty()
                ? null
                : new Plan(
                        plans.size(),
                        plans.stream().mapToDouble(Plan::cost).sum(),
                        () -> new Concatenation(
                                plans.stream().map(Plan::buildSource).toList()));
    }
}
