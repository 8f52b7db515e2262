package io.blipdb.sql.executor.write.delta;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.replication.ColumnMask;
import io.blipdb.sql.executor.write.delta.RowDelta.ColumnRead;
import io.blipdb.sql.executor.write.delta.RowDelta.Guard;
import io.blipdb.sql.executor.write.delta.RowDelta.Increment;
import io.blipdb.sql.executor.write.delta.RowDelta.Replacement;
import io.blipdb.sql.executor.write.delta.RowDelta.Step;
import java.util.HashMap;
import java.util.Map;

/** Bounds what any subset of some uncommitted deltas does to each slot of a row. A sum that overflows throws. */
final class ReservedChanges {
    private final Map<Integer, Long> decreasesBySlot = new HashMap<>();
    private final Map<Integer, Long> increasesBySlot = new HashMap<>();
    private final Multiset<Integer> replacedSlots = HashMultiset.create();

    private final Multiset<Integer> changedSlots = HashMultiset.create();

    /** Adds {@code count} deltas that equal {@code delta}. A negative {@code count} removes them. */
    void addDeltas(RowDelta delta, int count) {
        for (Step step : delta.steps()) {
            switch (step) {
                case Guard _, ColumnRead _ -> {}
                case Increment(int slot, long amount) -> {
                    (amount < 0 ? decreasesBySlot : increasesBySlot)
                            .merge(slot, Math.multiplyExact(amount, count), Math::addExact);
                    changedSlots.setCount(slot, changedSlots.count(slot) + count);
                }
                case Replacement(int slot, byte[] _) -> {
                    replacedSlots.setCount(slot, replacedSlots.count(slot) + count);
                    changedSlots.setCount(slot, changedSlots.count(slot) + count);
                }
            }
        }
    }

    /** Returns whether a delta sets {@code slot} to a value that does not depend on its number. */
    boolean isReplaced(int slot) {
        return replacedSlots.contains(slot);
    }

    boolean changesColumn(long columnMask) {
        for (int slot : changedSlots.elementSet()) {
            if ((ColumnMask.ofSlot(slot) & columnMask) != 0) {
                return true;
            }
        }
        return false;
    }

    long getMinChange(int slot) {
        return decreasesBySlot.getOrDefault(slot, 0L);
    }

    long getMaxChange(int slot) {
        return increasesBySlot.getOrDefault(slot, 0L);
    }
}
