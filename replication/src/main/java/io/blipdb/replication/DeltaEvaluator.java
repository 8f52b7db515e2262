package io.blipdb.replication;

import java.util.Collection;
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
     * Returns a short encoding of what {@code delta} adds to {@code value}, or null if the guard is too distant for concurrent
     * deltas to reach it.
     */
    default byte @Nullable [] createReservation(byte[] value, byte[] delta) {
        return null;
    }

    /** Returns whether {@code delta} applies to {@code value} after every subset of {@code reservations}. */
    default boolean isApplicableAfter(byte[] value, byte[] delta, Collection<byte[]> reservations) {
        return applyDelta(value, delta) != null;
    }

    /**
     * Returns the {@link ColumnMask} of the columns that differ between two unequal values of {@code key}, or ALL if
     * they are not rows. It validates transactions that are older than the certification window.
     */
    default long findChangedColumns(byte[] key, byte[] oldValue, byte[] newValue) {
        return ColumnMask.ALL;
    }
}
