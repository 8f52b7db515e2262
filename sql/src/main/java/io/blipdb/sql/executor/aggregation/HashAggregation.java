package io.blipdb.sql.executor.aggregation;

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
 * of all other groups wait on disk.
 */
public record HashAggregation(RowSource input, HashKey key, GroupLayout layout) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        try (MemoryReservation memory = new MemoryReservation(context);
                KeyedRows overflow = new KeyedRows(layout.inputSlots().size(), context)) {
            return emitGroups(collectGroups(frame, context, memory, overflow), frame, context, consumer)
                    && groupOverflow(overflow, frame, context, memory, consumer);
        }
    }

    private Collection<GroupState> collectGroups(
            @Nullable Object[] frame, StatementContext context, MemoryReservation memory, KeyedRows overflow) {
        Map<Object, GroupState> groups = new LinkedHashMap<>();
        input.produceRows(frame, context, () -> {
            Object rowKey = key.computeGroupKey(frame, context);
            GroupState group = groups.get(rowKey);
            if (group == null) {
                if (!overflow.isEmpty() || memory.shouldSpill()) {
                    overflow.addRow(rowKey, layout.inputSlots().saveValues(frame));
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

    private boolean groupOverflow(
            KeyedRows overflow,
            @Nullable Object[] frame,
            StatementContext context,
            MemoryReservation memory,
            RowConsumer consumer) {
        List<GroupState> openGroup = new ArrayList<>();
        return overflow.visitRows((row, isFirstOfKey) -> {
                    if (isFirstOfKey && !emitGroups(openGroup, frame, context, consumer)) {
                        return false;
                    }
                    layout.inputSlots().restoreValues(row, frame);
                    if (isFirstOfKey) {
                        memory.releaseAll();
                        openGroup.clear();
                        openGroup.add(new GroupState(layout, frame, memory));
                    }
                    openGroup.getFirst().addRow(frame, context, memory);
                    return true;
                })
                && emitGroups(openGroup, frame, context, consumer);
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
