package io.blipdb.replication;

import com.google.common.collect.Multiset;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates guarded deltas. Every node calls it in the total order, so it must be a pure, thread-safe function of its
 * arguments: no catalog, session, clock or locale.
 */
@FunctionalInterface
public interface DeltaEvaluator {
    /** Rejects every delta; for users of the key-value layer that never call {@link Transaction#addDelta}. */
    DeltaEvaluator REJECT_ALL = (value, delta) -> null;

    /** Returns {@code value} after {@code delta}, or null if the guard is false or a result is out of range. */
    byte @Nullable [] applyDelta(byte[] value, byte[] delta);

    /**
     * Returns a short encoding of the guards and the effect of {@code delta}, or null if it reserves nothing. The reservation does
     * not apply after another that changes a column of {@code readMask}.
     */
    default byte @Nullable [] createReservation(byte[] delta, long readMask) {
        return null;
    }

    /** Returns true only if each of {@code reservations} applies to {@code value} after every subset of the others. */
    default boolean areApplicableInAnyOrder(byte[] value, Multiset<RowKey> reservations) {
        return true;
    }

    /** Like {@link #areApplicableInAnyOrder}, but ignores the read masks of {@code reservations}. */
    default boolean areGuardsSatisfiedInAnyOrder(byte[] value, Multiset<RowKey> reservations) {
        return areApplicableInAnyOrder(value, reservations);
    }

    /**
     * Returns the {@link ColumnMask} of the columns that differ between two unequal values of {@code key}, or ALL if
     * they are not rows. It validates transactions that are older than the certification window.
     */
    default long findChangedColumns(byte[] key, byte[] oldValue, byte[] newValue) {
        return ColumnMask.ALL;
    }
}
