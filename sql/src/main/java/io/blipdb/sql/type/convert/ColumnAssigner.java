package io.blipdb.sql.type.convert;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.BinaryFormat;
import io.blipdb.sql.type.ConversionContext;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.NumericRange;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import org.jspecify.annotations.Nullable;

/** Converts values for storage in one column. Immutable. NULL passes through: NOT NULL is the caller's check. */
public record ColumnAssigner(String columnName, SqlType type) {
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
            case CHAR, VARCHAR, BINARY, VARBINARY -> true;
            default -> false;
        };
        if (takesDigits && source.zerofillWidth() != null && source.kind() != TypeKind.YEAR && !source.isUnpadded()) {
            return assign(value, source.withZerofillWidth(null), rowNumber, context);
        }
        if (source.kind() == TypeKind.BIT && (type.isTemporal() || takesDigits)) {
            // Functions read a BIT value as text, but a column takes its number.
            return assign(value, SqlType.BIGINT_UNSIGNED, rowNumber, context);
        }
        if (value instanceof JsonValue.Numeric && type.isTemporal()) {
            throw new SqlException(
                    ErrorCode.INVALID_JSON_VALUE_FOR_CAST, "DATE/TIME/DATETIME/TIMESTAMP", "", columnName, rowNumber);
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
            case ENUM -> StringAssignment.toEnumMember(assigned);
            case SET -> StringAssignment.toSetMembers(assigned);
            case JSON -> StringAssignment.toDocument(assigned);
            case DATE, DATETIME, TIMESTAMP -> TemporalAssignment.toDate(assigned);
            case TIME -> assignTime(assigned);
        };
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
                && !StringAssignment.INTEGER_TEXT.matcher(text.value()).matches()) {
            throw new SqlException(ErrorCode.INVALID_JSON_VALUE_FOR_CAST, "INTEGER", "", columnName, 1);
        }
        if (value instanceof JsonValue.Numeric number && type.isTemporal()) {
            return assign(number.value().toPlainString(), SqlType.LONGTEXT, 1, context);
        }
        return value instanceof JsonValue.Text text && type.kind() != TypeKind.JSON
                ? assign(text.value(), SqlType.LONGTEXT, 1, context)
                : assign(value, SqlType.JSON, 1, context);
    }

    private Object assignTime(AssignedValue assigned) {
        if (!(assigned.value() instanceof String text)) {
            return TemporalAssignment.toTime(assigned);
        }
        TemporalAssignment.checkTimeText(text, assigned);
        return TemporalAssignment.toTime(new AssignedValue(
                TemporalAssignment.normalizeTimeText(text),
                assigned.source(),
                type,
                columnName,
                assigned.rowNumber(),
                assigned.context()));
    }
}
