package io.blipdb.sql.type;

import org.jspecify.annotations.Nullable;

/** A value whose type is known only at run time, such as that of a variable. */
public record TypedValue(SqlType type, @Nullable Object value) {
    public static final TypedValue NULL = new TypedValue(SqlType.NULL, null);
}
