package io.blipdb.sql.type.convert;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.ConversionContext;
import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** Implicit conversion. Invalid input is reported through {@link ConversionContext#reportInvalidData}. */
@SuppressWarnings("DoNotCallSuggester")
public final class Conversions {
    private Conversions() {}

    /** Converts {@code value} to the family of {@code target}, without enforcing its length or range. */
    public static @Nullable Object convert(
            @Nullable Object value, SqlType source, SqlType target, ConversionContext context) {
        throw SqlException.unsupported("conversion");
    }
}
