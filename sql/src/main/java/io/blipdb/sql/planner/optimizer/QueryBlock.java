package io.blipdb.sql.planner.optimizer;

import com.google.common.collect.Lists;
import io.blipdb.sql.executor.operator.RowLimit;
import io.blipdb.sql.executor.operator.SortKey;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.LazyValue;
import io.blipdb.sql.expression.RowValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One bound SELECT with its ORDER BY and LIMIT.
 *
 * @param keyOutputs the positions of the outputs that are the GROUP BY keys, or null unless all keys are selected
 */
public record QueryBlock(
        PlanningState state,
        Explanation.Block id,
        JoinGroup joins,
        @Nullable Grouping grouping,
        List<Expression> having,
        List<Window> windows,
        List<OutputColumn> outputs,
        @Nullable List<Integer> keyOutputs,
        boolean distinct,
        List<SortKey> order,
        @Nullable RowLimit limit)
        implements Relation {
    @Override
    public List<RelationColumn> getColumns() {
        return Lists.transform(outputs, OutputColumn::getColumn);
    }

    @Override
    public void markColumnRead(int position) {
        outputs.get(position).markRead();
    }

    /** The condition is evaluated twice, which pays if it saves the lookups of a join, or computations that can fail. */
    @Override
    public void offerCondition(Expression condition, BitSet slots) {
        List<OutputColumn> tested = outputs.stream()
                .filter(output -> slots.get(output.getColumn().slot()))
                .toList();
        if (tested.stream().anyMatch(OutputColumn::isComputedEagerly)) {
            return;
        }
        if (returnsJoinedRows()) {
            joins.addEarlyCondition(condition, slots, outputs.stream().anyMatch(OutputColumn::isComputedEagerly));
        } else if (grouping != null
                && (LooseScanPlanner.create(this) == null || outputs.stream().anyMatch(OutputColumn::isComputed))
                && slots.stream().allMatch(this::commutesWithFilter)
                && tested.stream().allMatch(output -> output.getColumn().hasExactEquality())) {
            joins.addEarlyCondition(condition, slots, true);
        }
    }

    @Override
    public void discardOrder() {
        if (returnsJoinedRows() && !order.isEmpty()) {
            order.clear();
        }
    }

    @Override
    public boolean isQueryBlock() {
        return true;
    }

    @Override
    public boolean isMerged() {
        return returnsJoinedRows() && !joins.tables().isEmpty();
    }

    @Override
    public void deferComputations() {
        if (isMerged()) {
            outputs.forEach(output -> output.deferComputation(state));
        }
    }

    @Override
    public @Nullable LazyValue findLazyValue(int position) {
        return outputs.get(position).findLazyValue();
    }

    @Override
    public void collectSlots(BitSet slots) {
        Relation.super.collectSlots(slots);
        List<LazyValue> lazyValues = outputs.stream()
                .flatMap(output -> Stream.ofNullable(output.findLazyValue()))
                .toList();
        if (!lazyValues.isEmpty()) {
            slots.or(joins.getSlots());
            lazyValues.forEach(value -> slots.set(value.getPendingSlot()));
        }
    }

    @Override
    public boolean dependsOnRowOrder() {
        return limit != null
                || (grouping != null && grouping.dependsOnRowOrder())
                || windows.stream().anyMatch(Window::dependsOnRowOrder);
    }

    private boolean returnsJoinedRows() {
        return grouping == null && having.isEmpty() && windows.isEmpty() && !distinct && limit == null;
    }

    @Override
    public Plan planAccess(List<Restriction> restrictions) {
        List<Conjunct> pushed = pushDownRestrictions(restrictions);
        return new BlockPlanner(this, pushed)
                .planBlock()
                .withUsedConditions(Lists.transform(pushed, Conjunct::restriction));
    }

    @Override
    public @Nullable Plan planOrderedAccess(List<Restriction> restrictions, List<ColumnOrder> requiredOrder) {
        return limit != null
                ? null
                : new BlockPlanner(this, pushDownRestrictions(restrictions))
                        .planStreamedBlock(requiredOrder, Double.MAX_VALUE);
    }

    /** Translates the restrictions of an enclosing block, as far as they can be applied before grouping and LIMIT. */
    private List<Conjunct> pushDownRestrictions(List<Restriction> restrictions) {
        List<Conjunct> conjuncts = new ArrayList<>();
        for (SourceTable table : joins.getAllTables()) {
            BitSet slots = new BitSet();
            table.getRelation().collectSlots(slots);
            for (Restriction restriction : restrictions) {
                // Omitting rows of an outer-joined table creates NULL-extended rows, which the predicate must reject.
                Restriction pushed = restriction
                        .retainPredicates(predicate -> slots.get(predicate.slot())
                                && commutesWithFilter(predicate.slot())
                                && (predicate.rejectsNull() || !table.isOuterJoined()))
                        .mapPredicates(ColumnPredicate::pushDown);
                if (!pushed.isEmpty()) {
                    long dependencies = pushed.streamPredicates()
                            .mapToLong(ColumnPredicate::dependencies)
                            .reduce(table.getMask(), (left, right) -> left | right);
                    conjuncts.add(new Conjunct(null, dependencies, pushed, null, false));
                }
            }
        }
        return conjuncts;
    }

    private boolean commutesWithFilter(int slot) {
        return limit == null
                && (grouping == null || (grouping.rollup() == null && containsSlot(grouping.keys(), slot)))
                && windows.stream().allMatch(window -> containsSlot(window.partitionKeys(), slot));
    }

    private static boolean containsSlot(List<Expression> keys, int slot) {
        return keys.stream().anyMatch(key -> key instanceof RowValue value && value.index() == slot);
    }

    @Override
    public void addDeterminedColumns(BitSet columnPositions) {
        Set<TableColumn> known = new HashSet<>();
        columnPositions.stream()
                .forEach(position -> known.addAll(outputs.get(position).getEqualColumns()));
        FunctionalDependencies.addDeterminedColumns(joins, known);
        for (int position = 0; position < outputs.size(); position++) {
            if (outputs.get(position).isDeterminedBy(known)) {
                columnPositions.set(position);
            }
        }
        if (keyOutputs != null && keyOutputs.stream().allMatch(columnPositions::get)) {
            columnPositions.set(0, outputs.size());
        }
    }
}
