package io.blipdb.sql.type.convert;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.ConversionContext;
import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** Converts values for storage in one column. Immutable. NULL passes through: NOT NULL is the caller's check. */
@SuppressWarnings("DoNotCallSuggester")
public record ColumnAssigner(String columnName, SqlType type) {
    /** Returns the canonical stored value; {@code rowNumber} starts at 1 and appears in errors and warnings. */
    public @Nullable Object assign(@Nullable Object value, SqlType source, long rowNumber, ConversionContext context) {
        throw SqlException.unsupported("assignment");
    }
}
