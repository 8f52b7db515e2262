package io.blipdb.sql.executor.operator;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.expression.operator.ComparisonOperands;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The inner side of a hash join. It reads its input once per statement into a hash table, and produces the rows whose
 * {@code buildKey} equals the current {@code probeKey}. With empty keys it only materializes the input.
 *
 * @param input must not depend on any other table of the statement
 * @param stateSlot holds the hash table
 * @param conditions filter the rows of the hash table
 * @param fallback produces the same filtered rows without a hash table, and takes over if memory is scarce. It need not
 *     fill the slots that only {@code conditions} read. Without it, the table moves to disk.
 */
public record HashLookup(
        RowSource input,
        HashKey buildKey,
        HashKey probeKey,
        FrameSlots slots,
        int stateSlot,
        Expression[] conditions,
        @Nullable RowSource fallback)
        implements RowSource {
    /** Creates a lookup of the rows in which each of {@code buildValues} equals that of {@code probeValues}. */
    public static HashLookup of(
            RowSource input,
            List<? extends Expression> buildValues,
            List<Expression> probeValues,
            FrameSlots slots,
            int stateSlot) {
        List<Expression> buildParts = new ArrayList<>();
        List<Expression> probeParts = new ArrayList<>();
        for (int index = 0; index < buildValues.size(); index++) {
            SqlType type = Coercions.getComparisonType(probeValues.get(index), buildValues.get(index));
            buildParts.add(toKeyPart(buildValues.get(index), probeValues.get(index), type));
            probeParts.add(toKeyPart(probeValues.get(index), buildValues.get(index), type));
        }
        return new HashLookup(
                input, new HashKey(buildParts), new HashKey(probeParts), slots, stateSlot, new Expression[0], null);
    }

    private static Expression toKeyPart(Expression operand, Expression other, SqlType comparisonType) {
        return Coercions.coerceTo(ComparisonOperands.convertOperand(operand, other, comparisonType), comparisonType);
    }

    public HashLookup withFallback(RowSource source) {
        return new HashLookup(input, buildKey, probeKey, slots, stateSlot, conditions, source);
    }

    public HashLookup withConditions(List<Expression> newConditions) {
        return new HashLookup(
                input, buildKey, probeKey, slots, stateSlot, newConditions.toArray(Expression[]::new), fallback);
    }

    /** Creates a source that runs {@code input} once, and from then on repeats the values of its {@code columns}. */
    public static RowSource ofAllRows(RowSource input, List<RowValue> columns, int stateSlot) {
        return of(input, List.of(), List.of(), FrameSlots.ofColumns(columns), stateSlot);
    }

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        Object key = probeKey.computeJoinKey(frame, context);
        if (key == null) {
            return true;
        }
        if (frame[stateSlot] == null) {
            frame[stateSlot] = buildTable(frame, context);
        }
        RowConsumer filter = Filter.filterRows(conditions, frame, context, consumer);
        if (!(frame[stateSlot] instanceof JoinHashTable table)) {
            return frame[stateSlot] instanceof SpilledHashTable spilled
                    ? slots.replayRows(() -> spilled.findRows(key), frame, context, filter)
                    : requireNonNull(fallback).produceRows(frame, context, consumer);
        }
        int hash = JoinHashTable.computeHash(key);
        for (int index = table.getFirstIndex(hash);
                index != JoinHashTable.NO_INDEX;
                index = table.getNextIndex(index)) {
            context.countWork(RowWork.BUFFERED);
            if (table.hasKeyAt(index, hash, key)) {
                slots.restoreValues(table.getRow(index), frame);
                if (!filter.acceptRow()) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Returns the hash table, or {@link #fallback} if building it was abandoned. */
    private @Nullable Object buildTable(@Nullable Object[] frame, StatementContext context) {
        JoinHashTable.Builder builder = new JoinHashTable.Builder();
        MemoryReservation memory = new MemoryReservation(context);
        KeyedRows overflow = new KeyedRows(slots.size(), context);
        boolean isComplete = input.produceRows(frame, context, () -> {
            Object key = buildKey.computeJoinKey(frame, context);
            if (key != null && overflow.isEmpty()) {
                @Nullable Object[] row = slots.saveValues(frame);
                memory.reserveRow(row);
                memory.reserveHashEntry(key);
                builder.addRow(key, row);
                if (fallback == null && memory.shouldSpill(Fallback.HASH_TABLE_SPILL)) {
                    builder.moveRows(overflow);
                    memory.releaseAll();
                }
            } else if (key != null) {
                overflow.addRow(key, slots.saveValues(frame));
            }
            return fallback == null
                    || (context.getMemoryAccount().hasSpareCapacity()
                            && !context.isForced(Fallback.HASH_TABLE_ABANDONMENT));
        });
        if (!isComplete) {
            memory.releaseAll();
            return fallback;
        }
        try (overflow) {
            return overflow.isEmpty() ? builder.buildTable() : new SpilledHashTable(overflow, context);
        }
    }
}
