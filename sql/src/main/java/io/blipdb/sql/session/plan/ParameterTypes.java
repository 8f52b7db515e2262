package io.blipdb.sql.session.plan;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives parameter values wide types, so that few plans serve all executions of a prepared statement. */
final class ParameterTypes {
    private static final int STRING_LENGTH = 16_383;

    /** Sessions share equal lists, so that checking the types of an execution reads no memory of its own. */
    private static final Interner<List<SqlType>> INTERNER = Interners.newWeakInterner();

    private ParameterTypes() {}

    static boolean canHold(List<SqlType> types, @Nullable Object[] values) {
        for (int i = 0; i < values.length; i++) {
            if (!canHold(types.get(i), values[i])) {
                return false;
            }
        }
        return true;
    }

    /** A NULL keeps the previous type of its parameter, or each combination of NULLs would need a plan. */
    static List<SqlType> inferTypes(@Nullable Object[] values, List<SqlType> previousTypes, Collation collation) {
        List<SqlType> types = new ArrayList<>(values.length);
        for (int i = 0; i < values.length; i++) {
            Object value = values[i];
            types.add(value == null ? previousTypes.get(i) : inferType(value, collation));
        }
        return INTERNER.intern(List.copyOf(types));
    }

    private static boolean canHold(SqlType type, @Nullable Object value) {
        return switch (value) {
            case null -> true;
            case Long _ -> type.family() == TypeFamily.INTEGER;
            case String _ -> type.family() == TypeFamily.STRING;
            default -> type.equals(inferType(value, Collation.BINARY));
        };
    }

    private static SqlType inferType(Object value, Collation collation) {
        SqlType exactType = Values.inferType(value, collation);
        return switch (exactType.family()) {
            case INTEGER -> SqlType.BIGINT;
            case STRING, BINARY -> exactType.withLength(STRING_LENGTH);
            case DECIMAL -> exactType.withLength(SqlType.MAX_DECIMAL_PRECISION);
            case TIME, DATETIME, TIMESTAMP ->
                SqlType.of(exactType.kind(), 0, exactType.scale() == 0 ? 0 : SqlType.MAX_TEMPORAL_SCALE);
            case NULL, DOUBLE, DATE, JSON -> exactType;
        };
    }
}
