package io.blipdb.replication.lock;

import io.blipdb.replication.RowKey;
import org.jspecify.annotations.Nullable;

/**
 * What an uncommitted guarded delta reserves of the counter that its {@link Lock} is on.
 *
 * @param transactionId with {@code writeIndex}, identifies the delta. It stays when another attempt takes the lock over.
 * @param amount the guards and increments; see {@link io.blipdb.replication.DeltaEvaluator#createReservation}
 */
public record Escrow(long transactionId, int writeIndex, RowKey amount) {
    /** Returns whether {@code other} is the same delta, in any attempt of the transaction. */
    boolean isSameDelta(@Nullable Escrow other) {
        return other != null && writeIndex == other.writeIndex && amount.equals(other.amount);
    }
}
