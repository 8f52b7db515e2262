package io.blipdb.sql.session.plan;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.expression.DeferredValue;
import io.blipdb.sql.expression.DerivedType;
import io.blipdb.sql.expression.DerivedType.Usage;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.convert.Conversions;
import io.blipdb.sql.type.convert.NumericPrefix;
import io.blipdb.sql.type.convert.TemporalParser;
import io.blipdb.sql.type.json.JsonReader;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Converts parameters to their derived types. As in MySQL, a string is converted, and a number keeps its own type. */
final class ParameterConversions {
    private static final BigDecimal MAX_ROW_COUNT = BigDecimal.valueOf(Long.MAX_VALUE);

    private ParameterConversions() {}

    /** {@code characterSet} is the one from which {@code text} was decoded. */
    static Object convertString(String text, CharacterSet characterSet, DerivedType derived) {
        SqlType type = derived.type();
        if (type.family() == TypeFamily.BINARY) {
            return characterSet.getValueBytes(text);
        }
        return switch (derived.usage()) {
            case ASSIGNED, SELECTED -> text;
            case ROW_COUNT -> toRowCount(text);
            case COMPARED -> {
                if (type.hasDate() && isInvalidDate(text)) {
                    // It becomes NULL with a warning, where a literal is an error.
                    yield deferConversion(text, type);
                }
                yield isExactNumber(type) ? toExactNumber(text, type) : text;
            }
            case OPERAND ->
                type.isNumeric() && type.family() != TypeFamily.DOUBLE
                        ? toExactNumber(text, type)
                        : deferConversion(text, type);
        };
    }

    /** An unsigned integer above 2^63 - 1 arrives as a decimal. As a row count it means all rows. */
    static Object convertDecimal(BigDecimal number, DerivedType derived) {
        return derived.usage() == Usage.ROW_COUNT && number.compareTo(MAX_ROW_COUNT) > 0 ? Long.MAX_VALUE : number;
    }

    private static boolean isExactNumber(SqlType type) {
        return type.isInteger() || type.family() == TypeFamily.DECIMAL;
    }

    /** MySQL reads the digits at the start as an unsigned integer, so a negative count wraps around. */
    private static Long toRowCount(String text) {
        BigDecimal count = NumericPrefix.parseInteger(text).value();
        return count.signum() < 0 ? Long.MAX_VALUE : count.min(MAX_ROW_COUNT).longValue();
    }

    private static Object toExactNumber(String text, SqlType type) {
        NumericPrefix prefix = NumericPrefix.parseNumber(text);
        BigDecimal decimal = prefix.value();
        if (decimal.precision() - decimal.scale() > SqlType.MAX_DECIMAL_PRECISION) {
            return text;
        }
        boolean isInteger = type.family() == TypeFamily.INTEGER
                && decimal.scale() == 0
                && decimal.unscaledValue().bitLength() < Long.SIZE
                && (decimal.signum() >= 0 || !type.unsigned());
        Object number = isInteger
                ? decimal.longValue()
                : decimal.setScale(Math.clamp(decimal.scale(), 0, SqlType.MAX_DECIMAL_SCALE), RoundingMode.HALF_UP);
        if (prefix.isPresent() && prefix.isComplete()) {
            return number;
        }
        return new DeferredValue(ParameterTypes.inferType(number, type.collation()), context -> {
            context.reportInvalidData(ErrorCode.TRUNCATED_WRONG_VALUE, isInteger ? "INTEGER" : "DECIMAL", text);
            return number;
        });
    }

    private static Object deferConversion(String text, SqlType type) {
        if (type.kind() == TypeKind.JSON) {
            return new DeferredValue(type, context -> {
                context.reserveValueMemory(text, JsonReader.estimateDocumentBytes(text));
                return JsonReader.parseArgument(text, 1, "cast_as_json");
            });
        }
        if (type.family() != TypeFamily.DOUBLE && !type.isTemporal()) {
            return text;
        }
        SqlType target = type.kind() == TypeKind.TIMESTAMP || (type.kind() == TypeKind.DATE && hasTime(text))
                ? SqlType.ofDateTime(SqlType.MAX_TEMPORAL_SCALE)
                : type;
        return new DeferredValue(target, context -> Conversions.convert(text, SqlType.LONGTEXT, target, context));
    }

    private static boolean isInvalidDate(String text) {
        return TemporalParser.parseDateTime(text) == null && TemporalParser.parseIrregularDate(text) == null;
    }

    private static boolean hasTime(String text) {
        TemporalParser.Result<?> parsed = TemporalParser.parseDateTime(text);
        return parsed != null && parsed.hasTime();
    }
}
