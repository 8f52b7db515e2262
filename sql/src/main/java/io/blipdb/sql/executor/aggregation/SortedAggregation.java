package io.blipdb.sql.executor.aggregation;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.operator.MemoryReservation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * GROUP BY over input whose equal keys are adjacent. It holds one group at a time, or one per level with ROLLUP.
 *
 * @param rollup the slots that ROLLUP writes, or null
 */
public record SortedAggregation(
        RowSource input,
        List<Expression> keys,
        GroupLayout layout,
        @Nullable Rollup rollup) implements RowSource {
    /**
     * The output of ROLLUP.
     *
     * @param keySlots receive each key, or NULL where the row aggregates over that key
     * @param levelSlot receives the number of leading keys that are not aggregated over, for GROUPING()
     */
    public record Rollup(int[] keySlots, int levelSlot) {}

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        OpenGroups groups = new OpenGroups(this, frame, context, consumer);
        boolean completed = input.produceRows(frame, context, groups) && groups.emitGroups(0);
        groups.reservations.forEach(MemoryReservation::releaseAll);
        return completed;
    }

    /** A stack of the open groups. The level of a group is the number of leading keys that its rows share. */
    private static final class OpenGroups implements RowConsumer {
        private final SortedAggregation plan;
        private final @Nullable Object[] frame;
        private final StatementContext context;
        private final RowConsumer consumer;
        private final List<GroupState> groups = new ArrayList<>();
        private final List<MemoryReservation> reservations = new ArrayList<>();
        private final List<Comparator<@Nullable Object>> comparators = new ArrayList<>();
        private final int lowestLevel;
        private final @Nullable Object[] groupKeys;
        private final @Nullable Object[] rowKeys;

        OpenGroups(SortedAggregation plan, @Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
            this.plan = plan;
            this.frame = frame;
            this.context = context;
            this.consumer = consumer;
            this.lowestLevel = plan.rollup == null ? plan.keys.size() : 0;
            this.groupKeys = new @Nullable Object[plan.keys.size()];
            this.rowKeys = new @Nullable Object[plan.keys.size()];
            for (Expression key : plan.keys) {
                comparators.add(Values.getComparator(key.type()));
            }
        }

        @Override
        public boolean acceptRow() {
            int sharedKeyCount = evaluateKeys();
            if (groups.isEmpty() || sharedKeyCount < rowKeys.length) {
                // Emitting overwrites slots that the input's enclosing loops still use.
                @Nullable Object[] currentRow = plan.layout.inputSlots().saveValues(frame);
                if (!emitGroups(sharedKeyCount + 1)) {
                    return false;
                }
                plan.layout.inputSlots().restoreValues(currentRow, frame);
                openGroups();
            }
            for (int index = 0; index < groups.size(); index++) {
                groups.get(index).addRow(frame, context, reservations.get(index));
            }
            return true;
        }

        /** Evaluates the keys of the current row, and returns how many leading keys equal those of the open group. */
        private int evaluateKeys() {
            int sharedKeyCount = 0;
            long heldBytes = 0;
            for (int index = 0; index < rowKeys.length; index++) {
                rowKeys[index] = plan.keys.get(index).evaluate(frame, context);
                heldBytes = context.reserveElementMemory(plan, heldBytes, rowKeys[index]);
                if (sharedKeyCount == index && comparators.get(index).compare(rowKeys[index], groupKeys[index]) == 0) {
                    sharedKeyCount++;
                }
            }
            return sharedKeyCount;
        }

        private void openGroups() {
            System.arraycopy(rowKeys, 0, groupKeys, 0, rowKeys.length);
            while (lowestLevel + groups.size() <= rowKeys.length) {
                reservations.add(new MemoryReservation(context));
                groups.add(new GroupState(plan.layout, frame, reservations.getLast()));
            }
        }

        /** Closes and produces the groups from the highest level down to {@code lastLevel}. */
        boolean emitGroups(int lastLevel) {
            for (int level = rowKeys.length; level >= lastLevel && !groups.isEmpty(); level--) {
                context.countComparisons(groupKeys.length);
                groups.removeLast().writeResults(frame, context);
                reservations.removeLast().releaseAll();
                if (plan.rollup != null) {
                    frame[plan.rollup.levelSlot] = (long) level;
                    for (int index = 0; index < groupKeys.length; index++) {
                        frame[plan.rollup.keySlots[index]] = index < level ? groupKeys[index] : null;
                    }
                }
                if (!consumer.acceptRow()) {
                    return false;
                }
            }
            return true;
        }
    }
}
