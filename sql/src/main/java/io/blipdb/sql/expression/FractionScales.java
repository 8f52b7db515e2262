package io.blipdb.sql.expression;

import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.convert.TemporalParser;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/** The number of fractional second digits that an expression has as a date or time. */
public final class FractionScales {
    private FractionScales() {}

    /** Returns the fractional second digits of {@code operand}. Those of a constant string are read from its text. */
    public static int getScale(Expression operand) {
        if (ConstantFolding.foldIfConstant(operand) instanceof Constant(String text, SqlType _)) {
            TemporalParser.Result<Duration> parsed = TemporalParser.parseTime(text, ZoneOffset.UTC);
            if (parsed != null || TemporalParser.parseDateTime(text) != null) {
                return parsed == null ? 0 : parsed.scale();
            }
        }
        return Temporals.getFractionScale(operand.type());
    }

    /** Like {@link #getScale} for an argument that must have a date. */
    public static int getDateScale(Expression operand) {
        return getDateScale(operand, SqlType.MAX_TEMPORAL_SCALE);
    }

    /** Like {@link #getDateScale(Expression)}, but a constant string that is no date has the scale of a time. */
    public static int getDateOrTimeScale(Expression operand) {
        return getDateScale(operand, getScale(operand));
    }

    private static int getDateScale(Expression operand, int fallback) {
        int timeScale = getScale(operand);
        if (!(ConstantFolding.foldIfConstant(operand) instanceof Constant(String text, SqlType _))) {
            return timeScale;
        }
        TemporalParser.Result<LocalDateTime> parsed = TemporalParser.parseDateTime(text);
        if (parsed == null) {
            return fallback;
        }
        return parsed.scale() > timeScale ? parsed.scale() : timeScale;
    }
}
