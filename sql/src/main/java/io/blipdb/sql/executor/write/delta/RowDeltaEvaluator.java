package io.blipdb.sql.executor.write.delta;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.sql.executor.write.delta.RowDelta.Guard;
import io.blipdb.sql.executor.write.delta.RowDelta.Increment;
import io.blipdb.sql.executor.write.delta.RowDelta.Replacement;
import io.blipdb.sql.executor.write.delta.RowDelta.Step;
import io.blipdb.sql.executor.write.delta.RowDelta.Term;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.codec.RowCells;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Evaluates a {@link RowDelta} on an encoded row. It uses only integer arithmetic, so all nodes agree. */
public final class RowDeltaEvaluator implements DeltaEvaluator {
    @Override
    public byte @Nullable [] applyDelta(byte[] value, byte[] delta) {
        RowCells cells = RowCells.split(value);
        if (cells == null) {
            return null;
        }
        try {
            for (Step step : RowDelta.decode(delta).steps()) {
                if (!applyStep(step, cells)) {
                    return null;
                }
            }
        } catch (ArithmeticException overflow) {
            return null;
        }
        return cells.joinCells();
    }

    @Override
    public long findChangedColumns(byte[] key, byte[] oldValue, byte[] newValue) {
        RowCells oldCells = RowCells.split(oldValue);
        RowCells newCells = RowCells.split(newValue);
        if (oldCells == null || newCells == null) {
            return ColumnMask.ALL;
        }
        long mask = 0;
        for (int slot = 0; slot < Math.max(oldCells.getSlotCount(), newCells.getSlotCount()); slot++) {
            if (!Arrays.equals(oldCells.findCell(slot), newCells.findCell(slot))) {
                mask |= ColumnMask.ofSlot(slot);
            }
        }
        return mask;
    }

    /** A step is rejected if it reads NULL, or uses a column that was added after the row was written. */
    private static boolean applyStep(Step step, RowCells cells) {
        return switch (step) {
            case Guard guard -> isSatisfied(guard, cells);
            case Increment(int slot, long amount) -> {
                Long number = cells.findNumber(slot);
                yield number != null
                        && cells.replaceCell(slot, RowCells.encodeCell(SqlType.BIGINT, Math.addExact(number, amount)));
            }
            case Replacement(int slot, byte[] cell) -> cells.replaceCell(slot, cell);
        };
    }

    private static boolean isSatisfied(Guard guard, RowCells cells) {
        long sum = 0;
        for (Term term : guard.terms()) {
            Long number = cells.findNumber(term.slot());
            if (number == null) {
                return false;
            }
            sum = term.negated() ? Math.subtractExact(sum, number) : Math.addExact(sum, number);
        }
        return guard.minimum() <= sum && sum <= guard.maximum();
    }
}
