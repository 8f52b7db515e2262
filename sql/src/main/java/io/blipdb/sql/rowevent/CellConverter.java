package io.blipdb.sql.rowevent;

import org.jspecify.annotations.Nullable;

/** Converts the cells of one column of the source to values of a local column. */
public interface CellConverter {
    @Nullable
    Object convertCell(@Nullable Object cell);

    /** Returns whether {@code storedValue} is the source's {@code value}, or what a dump of that loads as. */
    boolean matchesValue(@Nullable Object storedValue, @Nullable Object value);

    /** Like {@link #matchesValue}, but the last bits of a floating-point result depend on the mathematical library. */
    boolean matchesComputedValue(@Nullable Object computedValue, @Nullable Object value);
}
