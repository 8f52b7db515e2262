package io.blipdb.sql.catalog;

import io.blipdb.replication.ColumnMask;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table.
 *
 * @param slot the number under which rows store the value. It survives renaming and reordering and is never reused.
 * @param encodedMissingValue the value of rows that were written before the column was added; null for SQL NULL
 */
public record Column(
        String name,
        int slot,
        SqlType type,
        boolean nullable,
        ValueSource source,
        @Nullable String onUpdateExpression,
        Visibility visibility,
        String comment,
        byte @Nullable [] encodedMissingValue) {

    public static final int UNASSIGNED_SLOT = -1;

    private static final int MAX_DERIVED_VARCHAR_LENGTH = 512;

    /** Where a column can be seen. */
    public enum Visibility {
        VISIBLE,
        /** Omitted from {@code *} and from INSERT without a column list, but accessible by name. */
        INVISIBLE,
        /** The {@link HiddenRowId} or the value of a functional key part, which SQL cannot name. */
        HIDDEN
    }

    /** Returns the column, without a slot, that a view or CREATE TABLE AS SELECT derives from a select item. */
    public static Column ofComputedValue(String name, SqlType valueType, boolean nullable) {
        SqlType type = valueType.kind() == TypeKind.NULL ? SqlType.ofVarbinary(0) : valueType;
        if (type.isString()
                && !type.hasMembers()
                && !type.isLargeObject()
                && type.length() > MAX_DERIVED_VARCHAR_LENGTH) {
            type = SqlType.ofText(
                    type.length() * type.collation().getCharacterSet().getMaxBytesPerCharacter(), type.collation());
        } else if (type.isInteger() && !type.equals(SqlType.BOOLEAN) && type.zerofillWidth() == null) {
            boolean fitsInt = type.kind() == TypeKind.BIGINT && type.getDisplayLength() < SqlType.INT.length();
            type = SqlType.ofInteger(fitsInt ? TypeKind.INT : type.kind(), type.unsigned());
        }
        boolean hasDefault = !nullable && !type.isLargeObject() && (type.isNumeric() || type.isString());
        ValueSource source =
                hasDefault ? ValueSource.ofConstant(type, Values.getImplicitDefault(type)) : ValueSource.NONE;
        return new Column(name, UNASSIGNED_SLOT, type, nullable, source, null, Visibility.VISIBLE, "", null);
    }

    public boolean isVisible() {
        return visibility == Visibility.VISIBLE;
    }

    public boolean isHidden() {
        return visibility == Visibility.HIDDEN;
    }

    /** Returns whether a statement must supply a value. */
    public boolean lacksDefault() {
        return source.kind() == ValueSource.Kind.NONE && (!nullable || source.isDropped());
    }

    public boolean isRowId() {
        return source.kind() == ValueSource.Kind.ROW_ID;
    }

    public boolean isAutoIncrement() {
        return source.kind() == ValueSource.Kind.AUTO_INCREMENT;
    }

    public boolean isGenerated() {
        return source.kind() == ValueSource.Kind.GENERATED_VIRTUAL
                || source.kind() == ValueSource.Kind.GENERATED_STORED;
    }

    /** Returns the literal default as a stored value, or null if the source is of another kind. */
    public @Nullable Object decodeConstantDefault() {
        return StoredValues.decodeValue(type, source.encodedConstant());
    }

    public @Nullable Object decodeMissingValue() {
        return StoredValues.decodeValue(type, encodedMissingValue);
    }

    public Column withName(String newName) {
        return new Column(
                newName, slot, type, nullable, source, onUpdateExpression, visibility, comment, encodedMissingValue);
    }

    public Column withType(SqlType newType, boolean isNullable) {
        return new Column(
                name, slot, newType, isNullable, source, onUpdateExpression, visibility, comment, encodedMissingValue);
    }

    public Column withSource(ValueSource newSource) {
        return new Column(
                name, slot, type, nullable, newSource, onUpdateExpression, visibility, comment, encodedMissingValue);
    }

    public Column withVisibility(boolean isVisible) {
        return new Column(
                name,
                slot,
                type,
                nullable,
                source,
                onUpdateExpression,
                isVisible ? Visibility.VISIBLE : Visibility.INVISIBLE,
                comment,
                encodedMissingValue);
    }

    public Column withSlot(int newSlot, byte @Nullable [] newMissingValue) {
        return new Column(
                name, newSlot, type, nullable, source, onUpdateExpression, visibility, comment, newMissingValue);
    }

    /** Returns the bit of this column in a {@link ColumnMask}. */
    public long getMask() {
        return ColumnMask.ofSlot(slot);
    }
}
