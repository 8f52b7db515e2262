package io.blipdb.sql.type;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** A value whose type is known only at run time, such as that of a variable. */
public record TypedValue(SqlType type, @Nullable Object value) {
    public static final TypedValue NULL = new TypedValue(SqlType.NULL, null);

    /** Returns the value in a form that needs no type: an unsigned integer above 2^63 - 1 becomes a decimal. */
    public @Nullable Object getSignedValue() {
        return value instanceof Long bits && bits < 0 && type.unsigned()
                ? new BigDecimal(Long.toUnsignedString(bits))
                : value;
    }
}
