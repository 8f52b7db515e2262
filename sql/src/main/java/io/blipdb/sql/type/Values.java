package io.blipdb.sql.type;

import io.blipdb.sql.error.SqlException;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Ordering and equality of values of one type. */
@SuppressWarnings("DoNotCallSuggester")
public final class Values {
    private Values() {}

    /** Returns the ORDER BY order of {@code type}: NULL first, ENUM and SET by number, strings by collation. */
    public static Comparator<@Nullable Object> getComparator(SqlType type) {
        throw SqlException.unsupported("comparison");
    }

    /** Returns an object whose {@code equals} and {@code hashCode} follow SQL equality, for hash tables. */
    public static Object toHashKey(SqlType type, @Nullable Object value) {
        throw SqlException.unsupported("comparison");
    }

    /** Returns the type of a literal with {@code value}; a string gets {@code collation}. */
    public static SqlType inferType(@Nullable Object value, Collation collation) {
        throw SqlException.unsupported("literal");
    }

    /** Returns the value that a NOT NULL column without a default takes: zero, empty, or the first ENUM member. */
    public static Object getImplicitDefault(SqlType type) {
        throw SqlException.unsupported("default");
    }
}
