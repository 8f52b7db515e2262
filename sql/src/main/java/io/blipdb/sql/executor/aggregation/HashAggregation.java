package io.blipdb.sql.executor.aggregation;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.operator.HashKey;
import io.blipdb.sql.executor.operator.KeyedRows;
import io.blipdb.sql.executor.operator.MemoryReservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * GROUP BY over unordered input. The groups that fit in memory come first, in the order of their first rows. The rows
 * of all other groups wait on disk. A group that grows while memory is scarce is suspended: its further rows wait there
 * too, and the first of them has the group's index as an additional value.
 */
public record HashAggregation(RowSource input, HashKey key, GroupLayout layout) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        List<@Nullable GroupState> suspendedGroups = new ArrayList<>();
        try (MemoryReservation memory = new MemoryReservation(context);
                KeyedRows overflow = new KeyedRows(layout.inputSlots().size() + 1, context)) {
            if (!emitGroups(
                    collectGroups(frame, context, memory, overflow, suspendedGroups), frame, context, consumer)) {
                return false;
            }
            if (suspendedGroups.isEmpty()) {
                memory.releaseAll();
            }
            return overflow.isEmpty() || groupOverflow(overflow, suspendedGroups, frame, context, consumer);
        }
    }

    private Collection<GroupState> collectGroups(
            @Nullable Object[] frame,
            StatementContext context,
            MemoryReservation memory,
            KeyedRows overflow,
            List<@Nullable GroupState> suspendedGroups) {
        Map<Object, GroupState> groups = new LinkedHashMap<>();
        input.produceRows(frame, context, () -> {
            Object rowKey = key.computeGroupKey(frame, context);
            GroupState group = groups.get(rowKey);
            if (group != null && group.hasGrown() && memory.shouldSpill(Fallback.GROUP_SUSPENSION)) {
                overflow.addRow(rowKey, saveRow(frame, (long) suspendedGroups.size()));
                suspendedGroups.add(groups.remove(rowKey));
                return true;
            }
            if (group == null) {
                if (!overflow.isEmpty() || memory.shouldSpill(Fallback.GROUP_SPILL)) {
                    overflow.addRow(rowKey, saveRow(frame, null));
                    return true;
                }
                memory.reserveHashEntry(rowKey);
                group = new GroupState(layout, frame, memory);
                groups.put(rowKey, group);
            }
            group.addRow(frame, context, memory);
            return true;
        });
        return groups.values();
    }

    private @Nullable Object[] saveRow(@Nullable Object[] frame, @Nullable Long suspendedIndex) {
        @Nullable Object[] row = new @Nullable Object[layout.inputSlots().size() + 1];
        layout.inputSlots().copyValues(frame, row);
        row[row.length - 1] = suspendedIndex;
        return row;
    }

    private boolean groupOverflow(
            KeyedRows overflow,
            List<@Nullable GroupState> suspendedGroups,
            @Nullable Object[] frame,
            StatementContext context,
            RowConsumer consumer) {
        List<GroupState> openGroup = new ArrayList<>();
        try (MemoryReservation memory = new MemoryReservation(context)) {
            return overflow.visitRows((row, isFirstOfKey) -> {
                        if (isFirstOfKey && !emitGroups(openGroup, frame, context, consumer)) {
                            return false;
                        }
                        layout.inputSlots().restoreValues(row, frame);
                        if (isFirstOfKey) {
                            memory.releaseAll();
                            openGroup.clear();
                            openGroup.add(
                                    row[layout.inputSlots().size()] instanceof Long index
                                            ? requireNonNull(suspendedGroups.set(index.intValue(), null))
                                            : new GroupState(layout, frame, memory));
                        }
                        openGroup.getFirst().addRow(frame, context, memory);
                        return true;
                    })
                    && emitGroups(openGroup, frame, context, consumer);
        }
    }

    private static boolean emitGroups(
            Collection<GroupState> groups, @Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        for (GroupState group : groups) {
            context.countWork(RowWork.BUFFERED);
            group.writeResults(frame, context);
            if (!consumer.acceptRow()) {
                return false;
            }
        }
        return true;
    }
}
