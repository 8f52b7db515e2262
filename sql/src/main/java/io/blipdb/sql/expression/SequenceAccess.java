package io.blipdb.sql.expression;

import org.jspecify.annotations.Nullable;

/** One sequence, as the functions of a session see it. */
public interface SequenceAccess {
    long allocateValue();

    /** Returns null if the session has allocated no value. */
    @Nullable
    Long getLastValue();

    /** Returns false, and changes nothing, if the sequence has passed {@code value} in the cycle {@code cycleCount}. */
    boolean advanceTo(long value, boolean isUsed, long cycleCount);
}
