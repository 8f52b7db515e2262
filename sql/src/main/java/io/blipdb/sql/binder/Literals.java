package io.blipdb.sql.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.ParsePhaseException;
import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.parser.StoredDefinitions;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.LiteralKind;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.TemporalParser;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The types and values of literals. */
public final class Literals {
    private static final int PARAMETER_STRING_LENGTH = 16_383;

    private Literals() {}

    /** Binds {@code literal}. One with a UTC offset is no constant, because its value depends on the time zone. */
    static Expression bindLiteral(ExpressionNode.Literal literal, Collation connectionCollation) {
        if (literal.kind() != LiteralKind.TIMESTAMP
                || !(literal.value() instanceof String text)
                || TemporalParser.removeOffset(text).equals(text)) {
            return toConstant(literal, connectionCollation);
        }
        TemporalParser.Result<LocalDateTime> utc = TemporalParser.parseZonedDateTime(text, ZoneOffset.UTC);
        if (utc == null || utc.isTruncated()) {
            throw new ParsePhaseException(ErrorCode.WRONG_VALUE, "DATETIME", text);
        }
        return Derivation.of(SqlType.ofDateTime(utc.scale()))
                .withVariability(Variability.PARAMETER)
                .withNullable(false)
                .build(
                        List.of(),
                        (_, context) ->
                                LocalDateTime.ofInstant(utc.value().toInstant(ZoneOffset.UTC), context.getTimeZone()));
    }

    /** Returns the value of {@code literal} with the narrowest type that holds it. */
    public static Constant toConstant(ExpressionNode.Literal literal, Collation connectionCollation) {
        Object value = toValue(literal);
        SqlType inferred = Values.inferType(value, connectionCollation);
        return new Constant(
                value,
                switch (literal.kind()) {
                    case BOOLEAN -> SqlType.PREDICATE;

                    case UNSIGNED_INTEGER -> SqlType.BIGINT_UNSIGNED;
                    case HEXADECIMAL, BIT -> inferred.withUnsigned(true);
                    case DECIMAL ->
                        value instanceof BigDecimal number && number.scale() > inferred.scale()
                                ? inferred.withoutPadding()
                                : inferred;
                    case TIME, TIMESTAMP ->
                        SqlType.of(inferred.kind(), 0, parseTemporal(literal).scale());
                    default -> inferred;
                });
    }

    /** Returns the type of the parameter that replaces {@code literal}; it holds every literal of the same shape. */
    public static SqlType getParameterType(ExpressionNode.Literal literal, Collation connectionCollation) {
        SqlType type = toConstant(literal, connectionCollation).type();
        return switch (literal.kind()) {
            case INTEGER -> SqlType.BIGINT;
            case STRING, HEXADECIMAL, BIT, BINARY_STRING -> type.withLength(PARAMETER_STRING_LENGTH);
            case TIME, TIMESTAMP -> SqlType.of(type.kind(), 0, SqlType.MAX_TEMPORAL_SCALE);
            default -> type;
        };
    }

    public static @Nullable Object toValue(ExpressionNode.Literal literal) {
        return switch (literal.kind()) {
            case HEXADECIMAL, BIT -> HexFormat.of().parseHex((String) requireNonNull(literal.value()));
            case DATE -> ((LocalDateTime) parseTemporal(literal).value()).toLocalDate();
            case TIME, TIMESTAMP -> parseTemporal(literal).value();
            default -> literal.value();
        };
    }

    /** An introducer declares the character set of the literal's bytes; it does not convert them. */
    static Constant toIntroducedConstant(ExpressionNode.IntroducedLiteral node, Collation connectionCollation) {
        CharacterSet characterSet = CharacterSet.forName(node.characterSet());
        Object given = requireNonNull(toValue(node.literal()));
        byte[] bytes = given instanceof String text
                ? connectionCollation.getCharacterSet().encode(text)
                : (byte[]) given;
        Object value = characterSet == CharacterSet.BINARY ? bytes : characterSet.decode(bytes);
        if (characterSet == CharacterSet.ASCII
                && !CharMatcher.ascii().matchesAllOf((String) value)
                && !(given instanceof String)
                && !StoredDefinitions.isReading()) {
            throw RefusedOperands.NON_ASCII_BYTE.createError();
        }
        return new Constant(value, Values.inferType(value, characterSet.getDefaultCollation()));
    }

    private static TemporalParser.Result<?> parseTemporal(ExpressionNode.Literal literal) {
        String text = (String) requireNonNull(literal.value());
        TemporalParser.Result<?> parsed = TemporalParser.parseDateTime(text);
        if (literal.kind() == LiteralKind.TIME) {
            parsed = TemporalParser.isDateTime(text) ? null : TemporalParser.parseTime(text, ZoneOffset.UTC);
        }
        if (parsed == null
                || parsed.isTruncated()
                || parsed.hasTime() == (literal.kind() == LiteralKind.DATE)
                || (parsed.value() instanceof Duration time && time.abs().compareTo(Temporals.MAX_TIME) > 0)) {
            throw new ParsePhaseException(
                    ErrorCode.WRONG_VALUE, literal.kind() == LiteralKind.TIMESTAMP ? "DATETIME" : literal.kind(), text);
        }
        return parsed;
    }
}
