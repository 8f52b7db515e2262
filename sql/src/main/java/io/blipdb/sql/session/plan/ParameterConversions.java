package io.blipdb.sql.session.plan;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.DeferredValue;
import io.blipdb.sql.expression.DerivedType;
import io.blipdb.sql.expression.DerivedType.Usage;
import io.blipdb.sql.expression.TextConversion;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.NumericRange;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.ZeroDates;
import io.blipdb.sql.type.convert.Conversions;
import io.blipdb.sql.type.convert.IrregularDate;
import io.blipdb.sql.type.convert.NumericPrefix;
import io.blipdb.sql.type.convert.TemporalConversions;
import io.blipdb.sql.type.convert.TemporalParser;
import io.blipdb.sql.type.convert.TextFormat;
import io.blipdb.sql.type.json.JsonReader;
import io.blipdb.sql.type.json.JsonWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Converts parameters to their derived types. As in MySQL, a string is converted, and a number stays a number unless it stands for a date or time. */
final class ParameterConversions {
    private static final BigDecimal MAX_ROW_COUNT = BigDecimal.valueOf(Long.MAX_VALUE);

    /** No column can hold a nanosecond. */
    private static final LocalDateTime UNMATCHED_DATETIME = LocalDateTime.of(1, 1, 1, 0, 0, 0, 1);

    /** A number with more than eight digits has a time of day. */
    private static final double MIN_DATETIME_NUMBER = 1e8;

    private static final SqlType DIVIDEND_TYPE = SqlType.WIDEST_DECIMAL.withoutPadding();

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
            case COMPARED, NULL_SAFE_COMPARED -> {
                if (type.hasDate() && isInvalidDate(text)) {
                    // It matches nothing and gives a warning, where a literal is an error.
                    yield derived.usage() == Usage.COMPARED ? deferConversion(text, type) : toUnmatchedDate(text);
                }
                yield isExactNumber(type) ? toExactNumber(text, derived) : text;
            }
            case TEXT_RESULT -> type.isNumeric() && isNumber(text) ? convertOperand(text, derived) : text;
            case OPERAND, DIVIDEND -> convertOperand(text, derived);
        };
    }

    /** Returns {@code bytes} as text if they are valid in the character set of {@code derived}, and else as bytes. */
    static Object convertBytes(byte[] bytes, DerivedType derived) {
        TextConversion conversion = derived.textConversion();
        CharacterSet characterSet =
                conversion != null && conversion.isDecodedInTarget() ? conversion.target() : derived.characterSet();
        if (characterSet == null) {
            return bytes;
        }
        String text = characterSet.decode(bytes);
        if (Arrays.equals(bytes, characterSet.encode(text))) {
            checkTextConversion(text, characterSet, conversion);
            return text;
        }
        boolean isCompared =
                derived.usage() != DerivedType.Usage.OPERAND || (conversion != null && conversion.isCompared());
        return isCompared ? bytes : new DeferredValue(SqlType.MALFORMED_TEXT, _ -> bytes);
    }

    /** Throws an error if converting {@code text} from {@code source} to a character set of {@code derived} loses a character. A placeholder without a type has {@code connection}. */
    static void checkConvertible(String text, CharacterSet source, DerivedType derived, CharacterSet connection) {
        CharacterSet target = derived.type().kind() == TypeKind.NULL ? connection : derived.characterSet();
        if (target != null && losesCharacter(text, source, target)) {
            throw new SqlException(
                    ErrorCode.IMPOSSIBLE_STRING_CONVERSION,
                    source.getDefaultCollation().getName(),
                    target.getDefaultCollation().getName());
        }
        checkTextConversion(text, source, derived.textConversion());
    }

    private static void checkTextConversion(String text, CharacterSet source, @Nullable TextConversion conversion) {
        if (conversion == null
                || conversion.operation() == TextConversion.Operation.LOOKUP
                || !losesCharacter(text, source, conversion.target())) {
            return;
        }
        CharacterSet target = conversion.target();
        if (conversion.operation() != TextConversion.Operation.CONCATENATION) {
            throw new SqlException(
                    ErrorCode.CANNOT_CONVERT_STRING,
                    Ascii.truncate(text, 64, "..."),
                    source.getName(),
                    target.getName());
        }
        if (!target.isUnicode()) {
            throw new SqlException(
                    ErrorCode.CANT_AGGREGATE_2COLLATIONS,
                    target.getDefaultCollation().getName(),
                    Coercibility.IMPLICIT,
                    source.getDefaultCollation().getName(),
                    Coercibility.LITERAL,
                    "concat");
        }
    }

    private static boolean losesCharacter(String text, CharacterSet source, CharacterSet target) {
        return target != source && !target.replaceUnsupported(text).equals(text);
    }

    private static Object convertOperand(String text, DerivedType derived) {
        SqlType type = derived.type();
        if (type.kind() == TypeKind.JSON) {
            return convertDocument(text, derived.role());
        }
        Object converted = type.isNumeric() && type.family() != TypeFamily.DOUBLE
                ? toExactNumber(text, derived)
                : deferConversion(text, type);
        return converted instanceof DeferredValue deferred ? refuseInvalidResult(deferred, text, derived) : converted;
    }

    /**
     * MySQL lets the reader of a conditional convert a result, which matters if {@code text} is no value of the derived type.
     * An empty date or time, as a form sends it, is NULL for every reader.
     */
    private static DeferredValue refuseInvalidResult(DeferredValue value, String text, DerivedType derived) {
        SqlType type = derived.type();
        return derived.role() == DerivedType.Role.OTHER
                        || (type.isTemporal() ? text.isEmpty() || isValidTemporal(text, type) : isNumber(text))
                ? value
                : value.refuseAs(RefusedOperands.CONDITIONAL_WITH_INVALID_PARAMETER);
    }

    /** MySQL passes on text that is no JSON, unless a conditional is read as JSON. It sends a client any text unchanged. */
    private static Object convertDocument(String text, DerivedType.Role role) {
        if (role != DerivedType.Role.RESULT && !JsonReader.isDocument(text)) {
            return text;
        }
        return new DeferredValue(SqlType.JSON, context -> {
            context.reserveValueMemory(text, JsonReader.estimateDocumentBytes(text));
            JsonValue document = JsonReader.parseArgument(text, 1, "cast_as_json");
            if (role == DerivedType.Role.SELECTED_RESULT
                    && !JsonWriter.formatDocument(document).equals(text)) {
                throw RefusedOperands.CONDITIONAL_WITH_JSON_PARAMETER.createError();
            }
            return document;
        });
    }

    private static boolean isNumber(String text) {
        NumericPrefix prefix = NumericPrefix.parseNumber(text);
        return prefix.isPresent() && prefix.isComplete();
    }

    /** Converts a number that a conditional mixes with dates or times. Any other keeps its value. */
    static Object convertNumber(Number number, DerivedType derived) {
        SqlType type = derived.type();
        if (derived.usage() != Usage.OPERAND || !type.isTemporal()) {
            return number instanceof BigDecimal decimal ? convertDecimal(decimal, derived) : number;
        }
        boolean needsDateTime =
                type.kind() == TypeKind.TIMESTAMP || (type.hasDate() && number.doubleValue() >= MIN_DATETIME_NUMBER);
        SqlType target = needsDateTime ? SqlType.ofDateTime(SqlType.MAX_TEMPORAL_SCALE) : type;
        if (type.hasDate() && number.doubleValue() == 0) {
            return new DeferredValue(SqlType.ofDateTime(SqlType.MAX_TEMPORAL_SCALE), _ -> ZeroDates.DATETIME);
        }
        if (type.hasDate() && hasZeroPart(number.toString())) {
            return number;
        }
        SqlType source = Values.inferType(number, Collation.BINARY);
        String text = type.hasDate() && Double.isFinite(number.doubleValue())
                ? TemporalConversions.formatNumericDate(new BigDecimal(number.toString()))
                : TextFormat.formatValue(source, number, ZoneOffset.UTC);
        return refuseInvalidResult(
                new DeferredValue(
                        target,
                        context -> Conversions.convert(number, source, target, context),
                        target.kind() == TypeKind.DATE && text.length() == 8),
                text,
                derived);
    }

    /** An unsigned integer above 2^63 - 1 arrives as a decimal too. As a row count it means all rows. */
    private static Object convertDecimal(BigDecimal number, DerivedType derived) {
        return switch (derived.usage()) {
            case ROW_COUNT -> number.compareTo(MAX_ROW_COUNT) > 0 ? Long.MAX_VALUE : number;
            case OPERAND, TEXT_RESULT ->
                needsUnsignedType(number, derived.type())
                        ? new DeferredValue(SqlType.BIGINT_UNSIGNED, _ -> number.longValue())
                        : number;
            case DIVIDEND ->
                NumericRange.containsDecimal(DIVIDEND_TYPE, number)
                        ? new DeferredValue(DIVIDEND_TYPE, _ -> number)
                        : number;
            case ASSIGNED, SELECTED, COMPARED, NULL_SAFE_COMPARED -> number;
        };
    }

    /** A bitwise operator would clamp such a {@code number} to the signed range if it stayed a decimal. */
    private static boolean needsUnsignedType(BigDecimal number, SqlType type) {
        return type.family() == TypeFamily.INTEGER
                && type.unsigned()
                && number.scale() == 0
                && !NumericRange.BIGINT.contains(number)
                && NumericRange.BIGINT_UNSIGNED.contains(number);
    }

    private static DeferredValue toUnmatchedDate(String text) {
        return new DeferredValue(SqlType.ofDateTime(SqlType.MAX_TEMPORAL_SCALE), context -> {
            context.reportInvalidData(ErrorCode.INCORRECT_TEMPORAL_VALUE, "datetime", text);
            return UNMATCHED_DATETIME;
        });
    }

    private static boolean isExactNumber(SqlType type) {
        return type.isInteger() || type.family() == TypeFamily.DECIMAL;
    }

    /** MySQL reads the digits at the start as an unsigned integer, so a negative count wraps around. */
    private static Long toRowCount(String text) {
        BigDecimal count = NumericPrefix.parseInteger(text).value();
        return count.signum() < 0 ? Long.MAX_VALUE : count.min(MAX_ROW_COUNT).longValue();
    }

    private static Object toExactNumber(String text, DerivedType derived) {
        SqlType type = derived.type();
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
            return number instanceof BigDecimal exact ? convertDecimal(exact, derived) : number;
        }
        return new DeferredValue(ParameterTypes.inferType(number, type.collation()), context -> {
            context.reportInvalidData(ErrorCode.TRUNCATED_WRONG_VALUE, isInteger ? "INTEGER" : "DECIMAL", text);
            return number;
        });
    }

    /** MySQL passes on a date with a zero part under every SQL mode, so it stays text. */
    private static Object deferConversion(String text, SqlType type) {
        if ((type.family() != TypeFamily.DOUBLE && !type.isTemporal()) || (type.hasDate() && hasZeroPart(text))) {
            return text;
        }
        SqlType target = type.kind() == TypeKind.TIMESTAMP || (type.kind() == TypeKind.DATE && hasTime(text))
                ? SqlType.ofDateTime(SqlType.MAX_TEMPORAL_SCALE)
                : type;
        boolean hasOriginalFields = target.isTemporal()
                && isValidTemporal(text, target)
                && (!target.hasDate() || hasTime(text) != (target.kind() == TypeKind.DATE));
        return new DeferredValue(
                target, context -> Conversions.convert(text, SqlType.LONGTEXT, target, context), hasOriginalFields);
    }

    private static boolean isValidTemporal(String text, SqlType type) {
        if (type.hasDate()) {
            return !isInvalidDate(text);
        }
        TemporalParser.Result<Duration> time = TemporalParser.parseTime(text, ZoneOffset.UTC);
        return time != null
                && !time.isTruncated()
                && !TemporalParser.isDateTime(text)
                && time.value().abs().compareTo(Temporals.MAX_TIME) <= 0;
    }

    private static boolean isInvalidDate(String text) {
        return TemporalParser.parseDateTime(text) == null && TemporalParser.parseIrregularDate(text) == null;
    }

    private static boolean hasZeroPart(String text) {
        TemporalParser.Result<LocalDateTime> parsed = TemporalParser.parseDateTime(text);
        if (parsed != null) {
            return ZeroDates.isZero(parsed.value());
        }
        IrregularDate irregular = TemporalParser.parseIrregularDate(text);
        return irregular != null && irregular.hasZeroPart();
    }

    private static boolean hasTime(String text) {
        TemporalParser.Result<?> parsed = TemporalParser.parseDateTime(text);
        return parsed != null && parsed.hasTime();
    }
}
