package io.blipdb.sql.executor.write.delta;

import com.google.common.math.LongMath;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.sql.executor.write.delta.RowDelta.Guard;
import io.blipdb.sql.executor.write.delta.RowDelta.Increment;
import io.blipdb.sql.executor.write.delta.RowDelta.Replacement;
import io.blipdb.sql.executor.write.delta.RowDelta.Step;
import io.blipdb.sql.executor.write.delta.RowDelta.Term;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.codec.RowCells;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates a {@link RowDelta} on an encoded row. It uses only integer arithmetic, so all nodes agree. */
public final class RowDeltaEvaluator implements DeltaEvaluator {
    /** A delta needs no reservation if its guards still hold after this many like it. */
    private static final long DISTANT_GUARD_DELTA_COUNT = 100_000;

    @Override
    public byte @Nullable [] applyDelta(byte[] value, byte[] delta) {
        return applyAfterReservations(value, delta, List.of());
    }

    @Override
    public byte @Nullable [] createReservation(byte[] value, byte[] delta) {
        List<Step> increments = new ArrayList<>();
        List<Step> repetitions = new ArrayList<>();
        for (Step step : RowDelta.decode(delta).steps()) {
            if (step instanceof Increment(int slot, long amount)) {
                increments.add(step);
                repetitions.add(new Increment(slot, LongMath.saturatedMultiply(amount, DISTANT_GUARD_DELTA_COUNT)));
            }
        }
        return applyAfterReservations(value, delta, List.of(new RowDelta(repetitions))) == null
                ? new RowDelta(increments).encode()
                : null;
    }

    @Override
    public boolean isApplicableAfter(byte[] value, byte[] delta, Collection<byte[]> reservations) {
        return applyAfterReservations(
                        value,
                        delta,
                        reservations.stream().map(RowDelta::decode).toList())
                != null;
    }

    /** Only the guards see {@code reservations}. */
    private static byte @Nullable [] applyAfterReservations(byte[] value, byte[] delta, List<RowDelta> reservations) {
        RowCells cells = RowCells.split(value);
        if (cells == null) {
            return null;
        }
        try {
            for (Step step : RowDelta.decode(delta).steps()) {
                if (!applyStep(step, cells, reservations)) {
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
    private static boolean applyStep(Step step, RowCells cells, List<RowDelta> reservations) {
        return switch (step) {
            case Guard guard -> isSatisfied(guard, cells, reservations);
            case Increment(int slot, long amount) -> {
                Long number = cells.findNumber(slot);
                yield number != null
                        && cells.replaceCell(slot, RowCells.encodeCell(SqlType.BIGINT, Math.addExact(number, amount)));
            }
            case Replacement(int slot, byte[] cell) -> cells.replaceCell(slot, cell);
        };
    }

    private static boolean isSatisfied(Guard guard, RowCells cells, List<RowDelta> reservations) {
        long sum = 0;
        for (Term term : guard.terms()) {
            Long number = cells.findNumber(term.slot());
            if (number == null) {
                return false;
            }
            sum = term.negated() ? Math.subtractExact(sum, number) : Math.addExact(sum, number);
        }
        long minSum = sum;
        long maxSum = sum;
        for (int index = 0; index < reservations.size(); index++) {
            long change = computeSumChange(guard, reservations.get(index));
            minSum = Math.addExact(minSum, Math.min(change, 0));
            maxSum = Math.addExact(maxSum, Math.max(change, 0));
        }
        return guard.minimum() <= minSum && maxSum <= guard.maximum();
    }

    private static long computeSumChange(Guard guard, RowDelta reservation) {
        long change = 0;
        for (Step step : reservation.steps()) {
            for (Term term : guard.terms()) {
                if (step instanceof Increment(int slot, long amount) && slot == term.slot()) {
                    change = term.negated() ? Math.subtractExact(change, amount) : Math.addExact(change, amount);
                }
            }
        }
        return change;
    }
}
