package io.blipdb.sql.function.temporal;

import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.NumericRange;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.ZeroDates;
import io.blipdb.sql.type.convert.Conversions;
import io.blipdb.sql.type.convert.IrregularDate;
import io.blipdb.sql.type.convert.NumericConversions;
import io.blipdb.sql.type.convert.TemporalConversions;
import io.blipdb.sql.type.convert.TemporalParser;
import io.blipdb.sql.type.convert.TextFormat;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Properties and conversions of the arguments of temporal functions. */
final class TemporalOperands {
    private TemporalOperands() {}

    /**
     * Converts for a function that only reads fields, for which MySQL accepts the number 0 and zero parts under any SQL
     * mode.
     */
    static Operand<LocalDateTime> asDateFields(Expression operand) {
        SqlType source = operand.type();
        if (source.isTemporal()) {
            return Operand.asDateTimeOrZero(operand);
        }
        return Operand.asValue(operand).map((value, context) -> {
            IrregularDate irregular = TemporalConversions.parseIrregularDate(value, source, context);
            if (irregular != null && irregular.hasZeroPart()) {
                throw irregular.createError();
            }
            return TemporalConversions.isNumber(source)
                            && Math.floor(NumericConversions.toDouble(value, source, context)) == 0
                    ? ZeroDates.DATETIME
                    : TemporalConversions.toDateTime(value, source, context);
        });
    }

    /** Converts to a {@code LocalDateTime} if the value has a date, and to a {@code Duration} otherwise. */
    static Operand<Object> asDateTimeOrTime(Expression operand) {
        return asDateTimeOrTimeOrZero(operand).map((value, _) -> ZeroDates.isZero(value) ? null : value);
    }

    /** Like {@link #asDateTimeOrTime}, but keeps the zero date, which is then valid under any SQL mode. */
    static Operand<Object> asDateTimeOrTimeOrZero(Expression operand) {
        SqlType source = operand.type();
        return Operand.asValue(operand).map((value, context) -> {
            boolean hasDate = source.isTemporal()
                    ? source.hasDate()
                    : TemporalParser.isDateTime(Conversions.toUnquotedText(value, source, context));
            TemporalParser.Result<LocalDateTime> parsed =
                    hasDate ? TemporalConversions.parseDateTime(value, source, context) : null;
            if (parsed != null) {
                PartialDates.refusePartial(parsed.value());
            }
            return parsed != null && !parsed.isTruncated()
                    ? parsed.value()
                    : Conversions.convert(value, source, hasDate ? SqlType.DATETIME : SqlType.TIME, context);
        });
    }

    /** Rounds {@code seconds} to microseconds, saturating at the range of a long. */
    static long toMicros(BigDecimal seconds) {
        return NumericRange.BIGINT
                .clamp(seconds.movePointRight(SqlType.MAX_TEMPORAL_SCALE))
                .setScale(0, RoundingMode.HALF_UP)
                .longValue();
    }

    /** Formats the result of arithmetic on a string, which shows a fraction only if it has one. */
    static @Nullable String formatResult(@Nullable Object value) {
        return value == null
                ? null
                : TextFormat.formatValue(Values.inferType(value, Collation.DEFAULT), value, ZoneOffset.UTC);
    }
}
