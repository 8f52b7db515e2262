package io.blipdb.sql.executor.write.delta;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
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

    /** Adds {@code count} deltas that equal {@code delta}. A negative {@code count} removes them. */
    void addDeltas(RowDelta delta, int count) {
        for (Step step : delta.steps()) {
            switch (step) {
                case Guard _ -> {}
                case Increment(int slot, long amount) ->
                    (amount < 0 ? decreasesBySlot : increasesBySlot)
                            .merge(slot, Math.multiplyExact(amount, count), Math::addExact);
                case Replacement replacement ->
                    replacedSlots.setCount(replacement.slot(), replacedSlots.count(replacement.slot()) + count);
            }
        }
    }

    /** Returns whether a delta sets {@code slot} to a value that does not depend on its number. */
    boolean isReplaced(int slot) {
        return replacedSlots.contains(slot);
    }

    long getMinChange(int slot) {
        return decreasesBySlot.getOrDefault(slot, 0L);
    }

    long getMaxChange(int slot) {
        return increasesBySlot.getOrDefault(slot, 0L);
    }
}
