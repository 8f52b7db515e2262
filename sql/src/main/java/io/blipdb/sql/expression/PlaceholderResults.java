package io.blipdb.sql.expression;

import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.List;
import java.util.stream.Stream;

/**
 * Refuses the conversions of a conditional that MySQL starts from the client's value of a placeholder, or from a wider type.
 * The refusal waits for the execution, because Connector/J answers a failed PREPARE by sending the parameters as literals.
 */
public final class PlaceholderResults {
    private PlaceholderResults() {}

    /** Returns the placeholders that a conditional with these {@code results} can return. */
    public static List<ParameterValue> findPlaceholders(List<Expression> results) {
        return results.stream()
                .flatMap(result -> result instanceof ParameterValue parameter && parameter.isPlaceholder()
                        ? Stream.of(parameter)
                        : result.placeholderResults().stream())
                .toList();
    }

    static boolean needsCheck(Expression conditional, SqlType target) {
        SqlType source = conditional.type();
        return !conditional.placeholderResults().isEmpty()
                && (source.isTemporal()
                        ? target.isNumeric() || (target.hasDate() && !source.hasDate())
                        : target.isString() && (source.kind() == TypeKind.BIT || source.isScaledFloat()));
    }

    /** Returns {@code conditional} such that it fails if its conversion to {@code target} could differ from MySQL's. */
    static Expression addCheck(Expression conditional, SqlType target) {
        SqlType type = conditional.type();
        List<ParameterValue> placeholders = conditional.placeholderResults();
        return Derivation.of(type).withInheritedNullability().build(List.of(conditional), (row, context) -> {
            if (!type.isTemporal()) {
                throw RefusedOperands.COALESCED_PARAMETER_AS_TEXT.createError();
            }
            for (ParameterValue placeholder : placeholders) {
                Object value = context.getParameter(placeholder.index());
                if (value != null && !(target.isNumeric() && hasFieldsOf(type, placeholder.type(), value))) {
                    throw RefusedOperands.CONVERTED_TEMPORAL_PARAMETER.createError();
                }
            }
            return conditional.evaluate(row, context);
        });
    }

    /** Returns whether the client has sent {@code value} with exactly the date and time fields of {@code type}. */
    private static boolean hasFieldsOf(SqlType type, SqlType valueType, Object value) {
        return (!(value instanceof DeferredValue deferred) || deferred.hasOriginalFields())
                && valueType.isTemporal()
                && valueType.hasDate() == type.hasDate()
                && (valueType.kind() == TypeKind.DATE) == (type.kind() == TypeKind.DATE);
    }
}
