package io.blipdb.sql.expression;

import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.convert.TemporalParser;
import java.time.Duration;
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
        return ConstantFolding.foldIfConstant(operand) instanceof Constant(String text, SqlType _)
                        && TemporalParser.parseDateTime(text) == null
                ? SqlType.MAX_TEMPORAL_SCALE
                : getScale(operand);
    }
}
