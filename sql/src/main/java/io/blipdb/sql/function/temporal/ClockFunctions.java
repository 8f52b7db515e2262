package io.blipdb.sql.function.temporal;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.FractionScales;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.StatementInputs.Kind;
import io.blipdb.sql.expression.StatementInputs.Source;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TimeZones;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.convert.Conversions;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;

/** Functions of the current time, Unix time and time zones. */
public final class ClockFunctions {
    /** 3001-01-18 23:59:59 UTC, the last time that MySQL converts between zones. */
    private static final long MAX_UNIX_SECONDS = 32_536_771_199L;

    private ClockFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define(
                "now, current_timestamp, localtime, localtimestamp, sysdate",
                0,
                1,
                call -> bindCurrentTime(call, TypeKind.DATETIME, false));
        registry.define("curdate, current_date", 0, call -> bindCurrentTime(call, TypeKind.DATE, false));
        registry.define("curtime, current_time", 0, 1, call -> bindCurrentTime(call, TypeKind.TIME, false));
        registry.define("utc_timestamp", 0, 1, call -> bindCurrentTime(call, TypeKind.DATETIME, true));
        registry.define("utc_date", 0, call -> bindCurrentTime(call, TypeKind.DATE, true));
        registry.define("utc_time", 0, 1, call -> bindCurrentTime(call, TypeKind.TIME, true));
        registry.define("at time zone", 2, ClockFunctions::bindUtcValue);
        registry.define("unix_timestamp", 0, 1, ClockFunctions::bindUnixTimestamp);
        registry.define(
                "from_unixtime",
                1,
                2,
                call -> call.size() == 1
                        ? bindFromUnixTime(call)
                        : DateFormatting.createDateFormat(call, bindFromUnixTime(call)));
        registry.define(
                "convert_tz",
                3,
                call -> Derivation.of(SqlType.ofDateTime(FractionScales.getDateOrTimeScale(call.get(0))))
                        .apply(call.asDateTime(0), asZone(call, 1), asZone(call, 2), (value, source, target, _) -> {
                            Instant instant = Temporals.toInstant(value, source);
                            return isConvertible(instant) ? LocalDateTime.ofInstant(instant, target) : value;
                        }));
    }

    private static Expression bindCurrentTime(Call call, TypeKind kind, boolean isUtc) {
        // A precision that is a placeholder is known only at run time.
        Call complete = call.withDefault(0, 0L);
        SqlType type = SqlType.of(kind, 0, checkScale(complete.getConstantOr(0, SqlType.MAX_TEMPORAL_SCALE), call));
        boolean readsClock = call.name().equals("sysdate");
        return Derivation.of(type)
                .withVariability(readsClock ? Variability.VOLATILE : Variability.STATEMENT)
                .withInheritedNullability()
                .apply(complete.asLong(0), (scale, context) -> {
                    LocalDateTime now = Temporals.truncateDateTime(
                            LocalDateTime.ofInstant(
                                    readsClock ? readClock(context) : context.getStatementTime(),
                                    isUtc ? ZoneOffset.UTC : context.getTimeZone()),
                            checkScale(scale, call));
                    return Conversions.convert(now, SqlType.DATETIME, type, context);
                });
    }

    private static Instant readClock(EvaluationContext context) {
        return context.getInputs().getValue(new Source(Kind.CLOCK), Instant.class, Instant::now);
    }

    private static int checkScale(long scale, Call call) {
        if (scale < 0 || scale > SqlType.MAX_TEMPORAL_SCALE) {
            throw new SqlException(ErrorCode.TOO_BIG_PRECISION, scale, call.name(), SqlType.MAX_TEMPORAL_SCALE);
        }
        return (int) scale;
    }

    private static Expression bindUnixTimestamp(Call call) {
        if (call.size() == 0) {
            return Derivation.of(SqlType.BIGINT)
                    .withVariability(Variability.STATEMENT)
                    .withNullable(false)
                    .build(List.of(), (_, context) -> context.getStatementTime().getEpochSecond());
        }
        SqlType source = call.getType(0);
        int scale = FractionScales.getDateScale(call.get(0));
        return Derivation.of(scale == 0 ? SqlType.BIGINT : SqlType.ofDecimalDigits(12, scale))
                .apply(Operand.asValue(call.get(0)), (value, context) -> {
                    long micros =
                            Conversions.convert(value, source, SqlType.TIMESTAMP, context) instanceof Instant instant
                                            && isConvertible(instant)
                                    ? Temporals.toMicros(instant)
                                    : 0;
                    return scale == 0
                            ? (Object) (micros / Temporals.MICROS_PER_SECOND)
                            : BigDecimal.valueOf(micros, SqlType.MAX_TEMPORAL_SCALE);
                });
    }

    /**
     * Binds the operand of {@code CAST(timestamp AT TIME ZONE 'UTC' AS DATETIME)}. MySQL accepts no other zone, and
     * drops the fraction.
     */
    private static Expression bindUtcValue(Call call) {
        if (call.get(1) instanceof Constant(String zone, SqlType _) && !zone.equals("+00:00") && !zone.equals("UTC")) {
            throw new SqlException(ErrorCode.UNKNOWN_TIME_ZONE, zone);
        }
        if (call.getType(0).kind() != TypeKind.TIMESTAMP && call.getType(0).kind() != TypeKind.NULL) {
            throw new SqlException(ErrorCode.INVALID_CAST, "TIMESTAMP WITH TIME ZONE");
        }
        return Derivation.of(SqlType.DATETIME)
                .apply(
                        Operand.asValue(call.get(0)),
                        (value, _) -> Temporals.toDateTime((Instant) value, ZoneOffset.UTC)
                                .withNano(0));
    }

    private static Expression bindFromUnixTime(Call call) {
        return Derivation.of(SqlType.ofDateTime(Temporals.getFractionScale(call.getType(0))))
                .apply(call.asDecimal(0), (seconds, context) -> {
                    boolean isInRange =
                            seconds.signum() >= 0 && seconds.compareTo(BigDecimal.valueOf(MAX_UNIX_SECONDS + 1)) < 0;
                    return isInRange
                            ? LocalDateTime.ofInstant(
                                    Temporals.toInstant(TemporalOperands.toMicros(seconds)), context.getTimeZone())
                            : null;
                });
    }

    private static Operand<ZoneId> asZone(Call call, int index) {
        return call.asText(index).mapCached((name, _) -> TimeZones.findZone(name));
    }

    private static boolean isConvertible(Instant instant) {
        return instant.getEpochSecond() >= 1 && instant.getEpochSecond() <= MAX_UNIX_SECONDS;
    }
}
