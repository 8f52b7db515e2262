package io.blipdb.sql.type.convert;

import com.google.common.math.IntMath;
import io.blipdb.sql.type.BinaryFormat;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.Members;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The values for which a change of a column's type either fails here, or stores what MySQL and MariaDB store. The three
 * differ in how they round, truncate and parse, so a conversion that is not listed is not replicated.
 */
public final class EqualConversions {
    public static final Predicate<Object> ALL_VALUES = _ -> true;
    public static final Predicate<Object> NO_VALUES = _ -> false;

    private static final Pattern INTEGER_TEXT = Pattern.compile("-?\\d+");
    private static final Pattern DECIMAL_TEXT = Pattern.compile("-?\\d+(\\.\\d+)?");
    private static final Pattern DATE_TEXT = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
    private static final Pattern DATETIME_TEXT = Pattern.compile(DATE_TEXT + "( \\d\\d:\\d\\d:\\d\\d)?");
    private static final LocalTime LAST_SECOND = LocalTime.of(23, 59, 59);

    private EqualConversions() {}

    /** Returns a test for values of {@code from} that are not NULL. */
    public static Predicate<Object> findEqualValues(SqlType from, SqlType to) {
        if (from.equals(to) || from.kind() == TypeKind.NULL) {
            return ALL_VALUES;
        }
        if (to.collation() == Collation.UUID && isText(from)) {
            return value -> {
                String text = BinaryFormat.UUID_VALUE.findCanonicalText(value, (String) value);
                return text == null || !BinaryFormat.isUuidInvalidInMariaDb(text);
            };
        }
        if (from.collation().findBinaryFormat() != null || to.collation().findBinaryFormat() != null) {
            return selectAllIf(isText(from) || isText(to));
        }
        if (to.hasMembers()) {
            return from.family() == TypeFamily.STRING ? value -> hasMembers(to, from, (String) value) : NO_VALUES;
        }
        if (to.isString()) {
            return selectAllIf(
                    from.isString() || isExactNumber(from) || from.isTemporal() || from.kind() == TypeKind.JSON);
        }
        if (isText(from)) {
            return findEqualTexts(to);
        }
        if (to.isTemporal()) {
            return (from.hasDate() && to.hasDate()) || from.kind() == to.kind()
                    ? value -> roundsDown(value, to)
                    : NO_VALUES;
        }
        if (from.hasMembers() && to.isInteger()) {
            // An empty text can be the number 0 or a member.
            return value -> !value.equals("");
        }
        if (from.kind() == TypeKind.JSON && to.isInteger()) {
            return value -> value instanceof JsonValue.Numeric number && number.family() == TypeFamily.INTEGER;
        }
        if (to.isScaledFloat() && from.kind() == to.kind() && from.scale() > to.scale()) {
            // The source changes only the definition, and so does not round.
            return NO_VALUES;
        }
        if (to.isInteger() || to.kind() == TypeKind.BIT) {
            return selectAllIf(
                    from.family() == TypeFamily.INTEGER || (from.kind() == TypeKind.DECIMAL && to.isInteger()));
        }
        return selectAllIf((to.kind() == TypeKind.DECIMAL || to.family() == TypeFamily.DOUBLE)
                && (isExactNumber(from) || from.family() == TypeFamily.DOUBLE));
    }

    private static Predicate<Object> findEqualTexts(SqlType to) {
        return switch (to.kind()) {
            case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT -> selectMatches(INTEGER_TEXT);
            case DECIMAL, FLOAT, DOUBLE -> selectMatches(DECIMAL_TEXT);
            case DATE -> selectMatches(DATE_TEXT);
            case DATETIME, TIMESTAMP -> selectMatches(DATETIME_TEXT);
            default -> selectAllIf(to.kind() == TypeKind.JSON);
        };
    }

    /** Text that is no member may count as a member's number, or become the invalid value. */
    private static boolean hasMembers(SqlType to, SqlType from, String value) {
        if (to.kind() == TypeKind.ENUM) {
            return to.members().contains(value) || (value.isEmpty() && from.kind() == TypeKind.ENUM);
        }
        for (String member : Members.splitSet(value)) {
            if (!to.members().contains(member)) {
                return false;
            }
        }
        return true;
    }

    /** MySQL rounds a fraction that MariaDB truncates, so they agree on one that rounds down. */
    private static boolean roundsDown(Object value, SqlType to) {
        if (to.kind() == TypeKind.DATE
                && value instanceof LocalDateTime moment
                && moment.toLocalTime().isBefore(LAST_SECOND)) {
            return true;
        }
        int nanos = switch (value) {
            case TemporalAccessor moment
            when moment.isSupported(ChronoField.NANO_OF_SECOND) -> moment.get(ChronoField.NANO_OF_SECOND);
            case Duration time -> time.abs().toNanosPart();
            default -> 0;
        };
        int unitNanos = IntMath.pow(10, 9 - to.scale());
        return nanos % unitNanos < unitNanos / 2;
    }

    private static boolean isText(SqlType type) {
        return type.family() == TypeFamily.STRING
                && !type.hasMembers()
                && !type.collation().belongsToType();
    }

    private static boolean isExactNumber(SqlType type) {
        return type.isInteger() || type.kind() == TypeKind.DECIMAL;
    }

    private static Predicate<Object> selectAllIf(boolean condition) {
        return condition ? ALL_VALUES : NO_VALUES;
    }

    private static Predicate<Object> selectMatches(Pattern pattern) {
        return value -> pattern.matcher((String) value).matches();
    }
}
