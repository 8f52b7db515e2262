package io.blipdb.sql.executor.write.sequence;

import org.jspecify.annotations.Nullable;

/**
 * A statement's request for consecutive values. It outlives the statement's restarts, so that a repeated execution finds
 * the values for which it has waited, and leaves no gap. The lock of {@link #sequence} guards the mutable fields.
 */
public final class ValueClaim {
    final AutoIncrementSequence sequence;
    final long valueCount;

    @Nullable
    ValueBlock values;

    /** Whether an execution has received {@link #values}. */
    boolean isDelivered;

    public ValueClaim(AutoIncrementSequence sequence, long valueCount) {
        this.sequence = sequence;
        this.valueCount = valueCount;
    }

    public boolean matches(AutoIncrementSequence otherSequence, long otherValueCount) {
        return sequence.equals(otherSequence) && valueCount == otherValueCount;
    }
}
