package io.blipdb.sql.executor.write.delta;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.RowKey;
import io.blipdb.sql.executor.write.delta.RowDelta.ColumnRead;
import io.blipdb.sql.executor.write.delta.RowDelta.Guard;
import io.blipdb.sql.executor.write.delta.RowDelta.Increment;
import io.blipdb.sql.executor.write.delta.RowDelta.Replacement;
import io.blipdb.sql.executor.write.delta.RowDelta.Step;
import io.blipdb.sql.executor.write.delta.RowDelta.Term;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.codec.RowCells;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates a {@link RowDelta} on an encoded row. It uses only integer arithmetic, so all nodes agree. */
public final class RowDeltaEvaluator implements DeltaEvaluator {
    /** Nothing changes it. */
    private static final ReservedChanges NO_CHANGES = new ReservedChanges();

    @Override
    public byte @Nullable [] applyDelta(byte[] value, byte[] delta) {
        RowCells cells = RowCells.split(value);
        try {
            return cells != null && applySteps(RowDelta.decode(delta), cells, NO_CHANGES) ? cells.joinCells() : null;
        } catch (ArithmeticException overflow) {
            return null;
        }
    }

    /** Omits the cells of replacements, which may be long and differ for each sale, unless a guard reads them. */
    @Override
    public byte[] createReservation(byte[] delta, long readMask) {
        List<Step> steps = RowDelta.decode(delta).steps();
        List<Step> reservedSteps = new ArrayList<>(steps.size() + 1);
        for (Step step : steps) {
            reservedSteps.add(
                    step instanceof Replacement replacement && !isGuarded(replacement.slot(), steps)
                            ? new Replacement(replacement.slot(), new byte[0])
                            : step);
        }
        reservedSteps.add(new ColumnRead(readMask));
        return new RowDelta(reservedSteps).encode();
    }

    private static boolean isGuarded(int slot, List<Step> steps) {
        return steps.stream()
                .anyMatch(step ->
                        step instanceof Guard guard && guard.terms().stream().anyMatch(term -> term.slot() == slot));
    }

    @Override
    public boolean areApplicableInAnyOrder(byte[] value, Multiset<RowKey> reservations) {
        var changes = new ReservedChanges();
        List<RowDelta> deltas = new ArrayList<>();
        try {
            for (Multiset.Entry<RowKey> entry : reservations.entrySet()) {
                deltas.add(RowDelta.decode(entry.getElement().bytes()));
                changes.addDeltas(deltas.getLast(), entry.getCount());
            }
            for (RowDelta delta : deltas) {
                RowCells cells = RowCells.split(value);
                changes.addDeltas(delta, -1);
                if (cells == null || !applySteps(delta, cells, changes)) {
                    return false;
                }
                changes.addDeltas(delta, 1);
            }
            return true;
        } catch (ArithmeticException overflow) {
            return false;
        }
    }

    @Override
    public boolean areGuardsSatisfiedInAnyOrder(byte[] value, Multiset<RowKey> reservations) {
        Multiset<RowKey> withoutReads = HashMultiset.create();
        reservations.forEachEntry((reservation, count) -> {
            List<Step> steps = RowDelta.decode(reservation.bytes()).steps().stream()
                    .filter(step -> !(step instanceof ColumnRead))
                    .toList();
            withoutReads.add(new RowKey(new RowDelta(steps).encode()), count);
        });
        return areApplicableInAnyOrder(value, withoutReads);
    }

    /** Returns false if a step is rejected, with or without some of {@code changes}. Those do not reach {@code cells}. */
    private static boolean applySteps(RowDelta delta, RowCells cells, ReservedChanges changes) {
        for (Step step : delta.steps()) {
            if (!applyStep(step, cells, changes)) {
                return false;
            }
        }
        return true;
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
    private static boolean applyStep(Step step, RowCells cells, ReservedChanges changes) {
        return switch (step) {
            case Guard guard -> isSatisfied(guard, cells, changes);
            case Increment(int slot, long amount) -> {
                Long number = cells.findNumber(slot);
                yield number != null
                        && !changes.isReplaced(slot)
                        && cells.replaceCell(slot, RowCells.encodeCell(SqlType.BIGINT, Math.addExact(number, amount)));
            }
            case Replacement(int slot, byte[] cell) -> cells.replaceCell(slot, cell);
            case ColumnRead(long columnMask) -> !changes.changesColumn(columnMask);
        };
    }

    private static boolean isSatisfied(Guard guard, RowCells cells, ReservedChanges changes) {
        long minSum = 0;
        long maxSum = 0;
        for (Term term : guard.terms()) {
            Long number = cells.findNumber(term.slot());
            if (number == null || changes.isReplaced(term.slot())) {
                return false;
            }
            long minNumber = Math.addExact(number, changes.getMinChange(term.slot()));
            long maxNumber = Math.addExact(number, changes.getMaxChange(term.slot()));
            minSum = term.negated() ? Math.subtractExact(minSum, maxNumber) : Math.addExact(minSum, minNumber);
            maxSum = term.negated() ? Math.subtractExact(maxSum, minNumber) : Math.addExact(maxSum, maxNumber);
        }
        return guard.minimum() <= minSum && maxSum <= guard.maximum();
    }
}
