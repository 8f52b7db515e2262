package io.blipdb.replication.transaction;

import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.GuardedDelta;
import org.jspecify.annotations.Nullable;

/**
 * One buffered write of a key or deletion of a range.
 *
 * @param index the number of earlier writes of the transaction
 * @param access its mask includes the columns changed by earlier writes of the key
 * @param value the new value; null for a deletion and for a delta
 * @param delta all deltas on the key so far; present exactly for the kind DELTA
 * @param previous the write of the same key that this one replaces
 */
record Write(
        int index,
        TableEntry entry,
        Access access,
        byte @Nullable [] value,
        @Nullable GuardedDelta delta,
        @Nullable Write previous) {
    private static final int ENCODING_OVERHEAD_BYTES = 8;

    int estimateEncodedBytes() {
        int operandBytes = value == null ? 0 : value.length;
        if (delta != null) {
            operandBytes = delta.result().length + delta.steps().getLast().length;
        }
        return ENCODING_OVERHEAD_BYTES + access.key().length + operandBytes;
    }
}
