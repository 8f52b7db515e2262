package io.blipdb.sql.expression.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.JsonOperands;
import io.blipdb.sql.expression.MemberText;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.ParameterValue;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.type.BinaryFormat;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.CommonTypes;
import io.blipdb.sql.type.NumericRange;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.Conversions;
import io.blipdb.sql.type.convert.NumericConversions;
import io.blipdb.sql.type.convert.NumericPrefix;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** CAST, CONVERT and COLLATE. Unlike an implicit conversion, a cast enforces the length and scale of its target. */
public final class Casts {
    private Casts() {}

    /** Creates a cast; {@code hasLength} tells whether the statement gave the length of a string {@code target}. */
    public static Expression createCast(Expression operand, SqlType target, boolean hasLength) {
        Derivation derivation = Derivation.of(target)
                .withCoercibility(Coercibility.IMPLICIT)
                .withNullable(operand.nullable() || !target.isNumeric() || target.kind() == TypeKind.YEAR);
        BinaryFormat format = target.collation().findBinaryFormat();
        if (format != null) {
            return derivation.apply(Operand.asValue(operand), (value, context) -> {
                String text = Conversions.toUnquotedText(value, operand.type(), context);
                String canonicalText = format.findCanonicalText(value, text);
                if (canonicalText == null) {
                    context.reportInvalidData(ErrorCode.TRUNCATED_WRONG_VALUE, target.getName(), text);
                }
                return canonicalText;
            });
        }
        return switch (target.family()) {
            case NULL, INTEGER ->
                target.kind() == TypeKind.YEAR
                        ? Derivation.of(SqlType.COMPUTED_YEAR).apply(asYearNumber(operand), Casts::toYear)
                        : Coercions.coerceTo(operand, target);
            case DECIMAL ->
                derivation.apply(Operand.asDecimal(operand), (value, context) -> fitDecimal(value, target, context));
            case DOUBLE ->
                derivation.apply(
                        Operand.asDouble(operand),
                        (value, _) -> target.kind() == TypeKind.FLOAT ? roundToFloat(value) : value);
            case STRING -> {
                // A computed number has the text that a string function reads, and a BIT value its bytes.
                Expression source = operand.type().isNumeric() && !(operand instanceof RowValue)
                        ? Coercions.coerceTo(operand, SqlType.LONGBLOB)
                        : operand;
                yield derivation.apply(
                        Operand.asValue(source),
                        (value, context) -> toCharacters(value, source.type(), target, hasLength, context));
            }
            case BINARY ->
                derivation.apply(
                        Operand.asBytes(operand),
                        (bytes, context) -> hasLength ? fitBytes(bytes, target, context) : bytes);
            case TIME ->
                derivation.apply(
                        Operand.asTime(ParameterValue.normalizeIsoDateTime(operand)),
                        (time, _) -> Temporals.toTime(Temporals.roundMicros(Temporals.toMicros(time), target.scale())));
            case DATE -> derivation.apply(Operand.asDateTimeOrZero(operand), (value, _) -> value.toLocalDate());
            case DATETIME, TIMESTAMP ->
                derivation.apply(Operand.asDateTimeOrZero(operand), (value, _) -> {
                    LocalDateTime rounded = Temporals.roundDateTime(value, target.scale());
                    return rounded.getYear() > Temporals.MAX_YEAR ? null : rounded;
                });
            case JSON ->
                derivation.apply(
                        operand.type().family() == TypeFamily.STRING
                                        && !operand.type().hasMembers()
                                        && !(operand instanceof MemberText)
                                ? JsonOperands.asDocument(operand, 1, "cast_as_json")
                                : JsonOperands.asScalar(operand),
                        (document, _) -> document);
        };
    }

    public static Expression createCollate(Expression operand, Collation collation) {
        Collation current = CommonTypes.findCollation(operand.type());
        if (current != null && current.getCharacterSet() != collation.getCharacterSet()) {
            throw new SqlException(
                    ErrorCode.COLLATION_CHARSET_MISMATCH,
                    collation.getName(),
                    current.getCharacterSet().getName());
        }
        SqlType type = SqlType.ofString(operand.type().getDisplayLength(), collation);
        return Derivation.of(type)
                .withCoercibility(Coercibility.EXPLICIT)
                .withInheritedNullability()
                .build(List.of(operand), Coercions.coerceFamily(operand, type)::evaluate);
    }

    private static Operand<Long> asYearNumber(Expression operand) {
        if (operand.type().isString()
                && !operand.type().hasMembers()
                && !operand.type().isBinaryLiteral()) {
            return Operand.asString(operand, Collation.DEFAULT)
                    .map((text, context) -> NumericPrefix.parseInteger(text).isPresent()
                            ? NumericConversions.toLong(text, SqlType.TEXT, false, context)
                            : null)
                    .map((year, _) -> year == 0 ? Temporals.expandTwoDigitYear(0) : (long) year);
        }
        return operand.type().isTemporal()
                ? Operand.asDateTimeUnlessPartial(operand).map((value, _) -> (long) value.getYear())
                : Operand.asLong(operand);
    }

    private static @Nullable Long toYear(long number, EvaluationContext context) {
        long year = number > 0 && number < 100 ? Temporals.expandTwoDigitYear((int) number) : number;
        if (Temporals.isValidYearValue(year)) {
            return year;
        }
        context.reportInvalidData(ErrorCode.TRUNCATED_WRONG_VALUE, "YEAR", number);
        return null;
    }

    private static BigDecimal fitDecimal(BigDecimal value, SqlType target, EvaluationContext context) {
        BigDecimal rounded = value.setScale(target.scale(), RoundingMode.HALF_UP);
        if (NumericRange.containsDecimal(target, rounded)) {
            return rounded;
        }
        context.reportInvalidData(ErrorCode.WARN_DATA_OUT_OF_RANGE, "cast as " + target, 1);
        return NumericRange.of(target).clamp(rounded);
    }

    private static double roundToFloat(double value) {
        if (Math.abs(value) > Float.MAX_VALUE) {
            throw new SqlException(ErrorCode.DATA_OUT_OF_RANGE, "DOUBLE", "cast(" + value + " as float)");
        }
        return (float) value;
    }

    private static @Nullable String toCharacters(
            Object value, SqlType source, SqlType target, boolean hasLength, EvaluationContext context) {
        CharacterSet characterSet = target.collation().getCharacterSet();
        String text = characterSet.replaceUnsupported(
                (String) requireNonNull(Conversions.convert(value, source, target, context)));
        byte[] bytes = Conversions.isByteString(source) ? Conversions.toBytes(value, source, context) : null;
        if (bytes != null && !Arrays.equals(bytes, characterSet.encode(text))) {
            if (characterSet == CharacterSet.ASCII) {
                // MySQL accepts any byte as ascii, which a string cannot hold.
                throw RefusedOperands.NON_ASCII_BYTE.createError();
            }
            context.reportInvalidData(
                    ErrorCode.INVALID_CHARACTER_STRING,
                    characterSet.getName(),
                    HexFormat.of().withUpperCase().formatHex(bytes, 0, Math.min(bytes.length, 32)));
            return null;
        }
        if (!hasLength || Values.countCharacters(text) <= target.length()) {
            return text;
        }
        context.reportInvalidData(ErrorCode.TRUNCATED_WRONG_VALUE, "CHAR(" + target.length() + ")", text);
        return text.substring(0, text.offsetByCodePoints(0, (int) target.length()));
    }

    private static byte[] fitBytes(byte[] bytes, SqlType target, EvaluationContext context) {
        if (bytes.length > target.length()) {
            context.reportInvalidData(
                    ErrorCode.TRUNCATED_WRONG_VALUE, "BINARY(" + target.length() + ")", new String(bytes, UTF_8));
        }
        return Arrays.copyOf(bytes, (int) target.length());
    }
}
