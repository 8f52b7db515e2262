package io.blipdb.sql.session.plan;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.blipdb.sql.expression.DeferredValue;
import io.blipdb.sql.expression.DerivedType;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Gives parameter values wide types, so that few plans serve all executions of a prepared statement. */
final class ParameterTypes {
    private static final int STRING_LENGTH = 16_383;

    /** Sessions share equal lists, so that checking the types of an execution reads no memory of its own. */
    private static final Interner<List<SqlType>> INTERNER = Interners.newWeakInterner();

    private ParameterTypes() {}

    static boolean canHold(List<SqlType> types, @Nullable Object[] values, List<DerivedType> derivedTypes) {
        for (int i = 0; i < values.length; i++) {
            Object value = values[i];
            SqlType type = types.get(i);
            if (!(value == null ? type.equals(getNullType(derivedTypes.get(i), type)) : canHold(type, value))) {
                return false;
            }
        }
        return true;
    }

    /**
     * The type of a NULL must not depend on earlier executions wherever it can affect a result. In an assignment it
     * cannot, and there it stays {@code previousType}, or each combination of NULLs in an INSERT would need a plan.
     */
    static SqlType getNullType(DerivedType derived, SqlType previousType) {
        return derived.usage() == DerivedType.Usage.ASSIGNED && previousType.kind() != TypeKind.NULL
                ? previousType
                : derived.type();
    }

    static List<SqlType> inferTypes(
            @Nullable Object[] values, IntFunction<SqlType> nullTypeResolver, Collation collation) {
        List<SqlType> types = new ArrayList<>(values.length);
        for (int i = 0; i < values.length; i++) {
            Object value = values[i];
            types.add(value == null ? nullTypeResolver.apply(i) : inferType(value, collation));
        }
        return INTERNER.intern(List.copyOf(types));
    }

    private static boolean canHold(SqlType type, Object value) {
        return switch (value) {
            case Long _ -> type.kind() == TypeKind.BIGINT && !type.unsigned();
            case String _ -> type.family() == TypeFamily.STRING;
            default -> type.equals(inferType(value, Collation.BINARY));
        };
    }

    static SqlType inferType(Object value, Collation collation) {
        if (value instanceof DeferredValue deferred) {
            return deferred.type();
        }
        SqlType exactType = Values.inferType(value, collation);
        return switch (exactType.family()) {
            case INTEGER -> SqlType.BIGINT;
            case STRING, BINARY -> exactType.withLength(STRING_LENGTH);
            case DECIMAL -> {
                SqlType type = exactType.withLength(SqlType.MAX_DECIMAL_PRECISION);
                yield ((BigDecimal) value).scale() > type.scale() ? type.withoutPadding() : type;
            }
            case TIME, DATETIME, TIMESTAMP ->
                SqlType.of(exactType.kind(), 0, exactType.scale() == 0 ? 0 : SqlType.MAX_TEMPORAL_SCALE);
            case NULL, DOUBLE, DATE, JSON -> exactType;
        };
    }
}
