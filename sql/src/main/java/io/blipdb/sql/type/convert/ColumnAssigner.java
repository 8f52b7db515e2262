package io.blipdb.sql.type.convert;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.BinaryFormat;
import io.blipdb.sql.type.ConversionContext;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.NumericRange;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.time.Instant;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Converts values for storage in one column. Immutable. NULL passes through: NOT NULL is the caller's check.
 *
 * @param usesVersion3Rules assigns BIT and ZEROFILL values as they are displayed, and a repeated local time as its first
 *     occurrence, like release 0.2.0
 */
public record ColumnAssigner(String columnName, SqlType type, boolean usesVersion3Rules) {
    public ColumnAssigner(String columnName, SqlType type) {
        this(columnName, type, false);
    }

    /** Returns the canonical stored value; {@code rowNumber} starts at 1 and appears in errors and warnings. */
    public @Nullable Object assign(@Nullable Object value, SqlType source, long rowNumber, ConversionContext context) {
        if (value == null) {
            return null;
        }
        if (value instanceof Long number
                && type.isInteger()
                && NumericRange.containsInteger(type, number, source.unsigned())) {
            return value;
        }
        boolean takesDigits = switch (type.kind()) {
            case CHAR, VARCHAR, BINARY, VARBINARY -> !usesVersion3Rules;
            default -> false;
        };
        if (takesDigits && source.zerofillWidth() != null && source.kind() != TypeKind.YEAR && !source.isUnpadded()) {
            return assign(value, source.withZerofillWidth(null), rowNumber, context);
        }
        if (source.kind() == TypeKind.BIT && ((type.isTemporal() && !usesVersion3Rules) || takesDigits)) {
            // Functions read a BIT value as text, but a column takes its number.
            return assign(value, SqlType.BIGINT_UNSIGNED, rowNumber, context);
        }
        AssignedValue assigned = new AssignedValue(value, source, type, columnName, rowNumber, context);
        return switch (type.kind()) {
            case NULL -> null;
            case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT -> NumericAssignment.toInteger(assigned);
            case YEAR -> NumericAssignment.toYear(assigned);
            case BIT -> NumericAssignment.toBits(assigned);
            case DECIMAL -> NumericAssignment.toDecimal(assigned);
            case FLOAT, DOUBLE -> NumericAssignment.toFloatingPoint(assigned);
            case CHAR, VARCHAR, TEXT -> {
                BinaryFormat format = type.collation().findBinaryFormat();
                yield format == null
                        ? StringAssignment.toCharacters(assigned)
                        : StringAssignment.toCanonicalText(assigned, format);
            }
            case BINARY, VARBINARY, BLOB -> StringAssignment.toBytes(assigned);
            case POINT -> StringAssignment.toPoint(assigned);
            case ENUM -> applyRules(() -> StringAssignment.toEnumMember(assigned));
            case SET -> applyRules(() -> StringAssignment.toSetMembers(assigned));
            case JSON -> StringAssignment.toDocument(assigned);
            case DATE, DATETIME, TIMESTAMP -> {
                Object stored = applyRules(() -> TemporalAssignment.toDate(assigned));
                yield usesVersion3Rules && stored instanceof Instant instant && !(value instanceof Instant)
                        ? instant.atZone(context.getTimeZone())
                                .withEarlierOffsetAtOverlap()
                                .toInstant()
                        : stored;
            }
            case TIME -> applyRules(() -> TemporalAssignment.toTime(assigned));
        };
    }

    /** Without {@link #usesVersion3Rules}, the rules of an enclosing stored expression stay in effect. */
    private Object applyRules(Supplier<Object> conversion) {
        return usesVersion3Rules ? Version3Rules.callAction(true, conversion) : conversion.get();
    }

    /**
     * Like {@link #assign}, for a value that a statement writes. The other conversions must keep the results that earlier
     * releases have stored in generated columns and functional indexes.
     */
    public @Nullable Object assignWrittenValue(
            @Nullable Object value, SqlType source, long rowNumber, ConversionContext context) {
        if (type.kind() != TypeKind.TIME || !(value instanceof String text)) {
            return assign(value, source, rowNumber, context);
        }
        TemporalAssignment.checkTimeText(text, new AssignedValue(value, source, type, columnName, rowNumber, context));
        return assign(TemporalAssignment.normalizeTimeText(text), source, rowNumber, context);
    }

    /**
     * Assigns a part of a document, as JSON_TABLE and JSON_VALUE do: null is SQL NULL, and a string loses its quotes.
     */
    public @Nullable Object assignJsonScalar(JsonValue value, ConversionContext context) {
        if (value == JsonValue.Literal.NULL) {
            return null;
        }

        if (value instanceof JsonValue.Text text
                && (type.isInteger() || type.kind() == TypeKind.YEAR)
                && !StringAssignment.INTEGER_TEXT.matcher(text.value()).matches()
                && !Version3Rules.isEnabled()) {
            throw new SqlException(ErrorCode.INVALID_JSON_VALUE_FOR_CAST, "INTEGER", "", columnName, 1);
        }
        return value instanceof JsonValue.Text text && type.kind() != TypeKind.JSON
                ? assign(text.value(), SqlType.LONGTEXT, 1, context)
                : assign(value, SqlType.JSON, 1, context);
    }
}
