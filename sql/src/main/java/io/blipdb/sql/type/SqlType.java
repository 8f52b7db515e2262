package io.blipdb.sql.type;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The static type of a column or expression. {@link TypeFamily} lists the Java class of its values.
 *
 * @param length decimal digits for integers and DECIMAL (1 marks a truth value), bits for BIT, characters for
 *     CHAR, VARCHAR, ENUM and SET, bytes for the binary types and TEXT, and 0 for temporal types
 * @param scale fractional digits of a number or of seconds; {@link #FLOATING_SCALE} for plain FLOAT and DOUBLE
 * @param unsigned on VARBINARY, marks a hexadecimal or bit literal, whose bytes are an integer in a numeric context
 * @param collation {@link Collation#BINARY} unless the family is STRING
 * @param members the values of an ENUM or SET
 * @param zerofillWidth the width to which the text of a ZEROFILL number is padded; 0 for {@link #withoutPadding}
 */
public record SqlType(
        TypeKind kind,
        long length,
        int scale,
        boolean unsigned,
        Collation collation,
        List<String> members,
        @Nullable Integer zerofillWidth) {
    public static final int FLOATING_SCALE = 31;
    public static final int MAX_DECIMAL_PRECISION = 65;
    public static final int MAX_DECIMAL_SCALE = 30;
    public static final int MAX_TEMPORAL_SCALE = 6;
    public static final long TINY_LOB_BYTES = 0xFF;
    public static final long LOB_BYTES = 0xFFFF;
    public static final long MEDIUM_LOB_BYTES = 0xFF_FFFF;
    public static final long LONG_LOB_BYTES = 0xFFFF_FFFFL;

    public static final SqlType NULL = of(TypeKind.NULL, 0, 0);
    public static final SqlType BOOLEAN = of(TypeKind.TINYINT, 1, 0);
    /** The type of a comparison or another predicate. */
    public static final SqlType PREDICATE = of(TypeKind.BIGINT, 1, 0);

    public static final SqlType INT = ofInteger(TypeKind.INT, false);
    public static final SqlType INT_UNSIGNED = ofInteger(TypeKind.INT, true);
    public static final SqlType BIGINT = ofInteger(TypeKind.BIGINT, false);
    public static final SqlType BIGINT_UNSIGNED = ofInteger(TypeKind.BIGINT, true);
    public static final SqlType YEAR = of(TypeKind.YEAR, 4, 0).withUnsigned(true);

    /** Unlike a column, a computed year is not padded to four digits. */
    public static final SqlType COMPUTED_YEAR = YEAR.withZerofillWidth(1);

    public static final SqlType WIDEST_DECIMAL = ofDecimal(MAX_DECIMAL_PRECISION, MAX_DECIMAL_SCALE);
    public static final SqlType FLOAT = of(TypeKind.FLOAT, 12, FLOATING_SCALE);
    public static final SqlType DOUBLE = of(TypeKind.DOUBLE, 22, FLOATING_SCALE);
    public static final SqlType DATE = of(TypeKind.DATE, 0, 0);
    public static final SqlType TIME = ofTime(0);
    public static final SqlType DATETIME = ofDateTime(0);
    public static final SqlType TIMESTAMP = ofTimestamp(0);
    public static final SqlType JSON = of(TypeKind.JSON, LONG_LOB_BYTES, 0);
    public static final SqlType POINT = of(TypeKind.POINT, Points.SIZE_BYTES, 0);
    public static final SqlType TEXT = ofText(LOB_BYTES, Collation.DEFAULT);
    public static final SqlType LONGTEXT = ofText(LONG_LOB_BYTES, Collation.DEFAULT);
    public static final SqlType JSON_TEXT = ofText(LONG_LOB_BYTES, Collation.UTF8MB4_BIN);
    public static final SqlType LONGBLOB = ofText(LONG_LOB_BYTES, Collation.BINARY);

    /** The bytes of a parameter that stands for text but is not valid in its character set. Only the scale marks it. */
    public static final SqlType MALFORMED_TEXT = of(TypeKind.VARBINARY, 16_383, FLOATING_SCALE);

    public SqlType {
        members = List.copyOf(members);
    }

    /** Returns a signed type that has no collation. */
    public static SqlType of(TypeKind kind, long length, int scale) {
        return new SqlType(kind, length, scale, false, Collation.BINARY, List.of(), null);
    }

    public static SqlType ofInteger(TypeKind kind, boolean unsigned) {
        int digitCount = switch (kind) {
            case TINYINT -> 3;
            case SMALLINT -> 5;
            case MEDIUMINT -> unsigned ? 8 : 7;
            case INT -> 10;
            case BIGINT -> unsigned ? 20 : 19;
            default -> throw new IllegalArgumentException("kind is not an integer kind: " + kind);
        };
        return of(kind, digitCount, 0).withUnsigned(unsigned);
    }

    public static SqlType ofDecimal(int precision, int scale) {
        return of(TypeKind.DECIMAL, precision, scale);
    }

    /** Returns the DECIMAL with the given digit counts, each reduced to what DECIMAL can hold. */
    public static SqlType ofDecimalDigits(long integerDigits, int scale) {
        int boundedScale = Math.min(scale, MAX_DECIMAL_SCALE);
        return ofDecimal(Math.clamp(integerDigits + boundedScale, 1, MAX_DECIMAL_PRECISION), boundedScale);
    }

    public static SqlType ofBit(int bitCount) {
        return of(TypeKind.BIT, bitCount, 0).withUnsigned(true);
    }

    /** Returns CHAR, or BINARY for the binary collation. */
    public static SqlType ofChar(long length, Collation collation) {
        return ofCollated(collation == Collation.BINARY ? TypeKind.BINARY : TypeKind.CHAR, length, collation);
    }

    public static SqlType ofVarchar(long length) {
        return ofVarchar(length, Collation.DEFAULT);
    }

    /** Returns VARCHAR, or VARBINARY for the binary collation. */
    public static SqlType ofVarchar(long length, Collation collation) {
        return ofCollated(collation == Collation.BINARY ? TypeKind.VARBINARY : TypeKind.VARCHAR, length, collation);
    }

    public static SqlType ofVarbinary(long lengthBytes) {
        return ofVarchar(lengthBytes, Collation.BINARY);
    }

    /** Returns the smallest TEXT type, or BLOB type for the binary collation, that holds {@code lengthBytes}. */
    public static SqlType ofText(long lengthBytes, Collation collation) {
        long capacityBytes = TINY_LOB_BYTES;
        while (capacityBytes < Math.min(lengthBytes, LONG_LOB_BYTES)) {
            capacityBytes = (capacityBytes << Byte.SIZE) | 0xFF;
        }
        return ofCollated(collation == Collation.BINARY ? TypeKind.BLOB : TypeKind.TEXT, capacityBytes, collation);
    }

    /** Returns the type of a computed string: VARCHAR, or a TEXT type if {@code length} characters need one. */
    public static SqlType ofString(long length, Collation collation) {
        long lengthBytes =
                Math.min(length, LONG_LOB_BYTES) * collation.getCharacterSet().getMaxBytesPerCharacter();
        return lengthBytes > LOB_BYTES ? ofText(lengthBytes, collation) : ofVarchar(length, collation);
    }

    public static SqlType ofEnum(List<String> members, Collation collation) {
        int length = members.stream().mapToInt(String::length).max().orElse(0);
        return new SqlType(TypeKind.ENUM, length, 0, false, collation, members, null);
    }

    public static SqlType ofSet(List<String> members, Collation collation) {
        return new SqlType(TypeKind.SET, String.join(",", members).length(), 0, false, collation, members, null);
    }

    public static SqlType ofTime(int scale) {
        return of(TypeKind.TIME, 0, scale);
    }

    public static SqlType ofDateTime(int scale) {
        return of(TypeKind.DATETIME, 0, scale);
    }

    public static SqlType ofTimestamp(int scale) {
        return of(TypeKind.TIMESTAMP, 0, scale);
    }

    private static SqlType ofCollated(TypeKind kind, long length, Collation collation) {
        return new SqlType(kind, length, 0, false, collation, List.of(), null);
    }

    public SqlType withUnsigned(boolean isUnsigned) {
        return new SqlType(kind, length, scale, isUnsigned, collation, members, null);
    }

    /** Returns this DECIMAL type for values whose text has their own scale, which may be less than the type's. */
    public SqlType withoutPadding() {
        return withZerofillWidth(0);
    }

    public boolean isUnpadded() {
        return kind == TypeKind.DECIMAL && zerofillWidth != null && zerofillWidth == 0;
    }

    public SqlType withZerofillWidth(@Nullable Integer width) {
        return new SqlType(kind, length, scale, unsigned, collation, members, width);
    }

    /** Returns the type in which a BIT or ZEROFILL value has its digits as text. Any other type is unchanged. */
    public SqlType withoutDisplayFormat() {
        if (kind == TypeKind.BIT) {
            return BIGINT_UNSIGNED;
        }
        return withoutZerofill();
    }

    public SqlType withoutZerofill() {
        return zerofillWidth != null && kind != TypeKind.YEAR && !isUnpadded() ? withZerofillWidth(null) : this;
    }

    /** Turns {@link #PREDICATE} into a plain integer, which in JSON is a number and not a boolean. */
    public SqlType withoutTruthMarker() {
        return equals(PREDICATE) ? withLength(2) : this;
    }

    public SqlType withLength(long newLength) {
        return new SqlType(kind, newLength, scale, unsigned, collation, members, null);
    }

    /** Returns this string type under {@code newCollation}; the binary collation selects the binary kinds. */
    public SqlType withCollation(Collation newCollation) {
        return switch (kind) {
            case CHAR, BINARY -> ofChar(length, newCollation);
            case VARCHAR, VARBINARY -> ofVarchar(length, newCollation);
            case TEXT, BLOB -> ofText(length, newCollation);
            case ENUM, SET -> new SqlType(kind, length, scale, unsigned, newCollation, members, null);
            default -> this;
        };
    }

    public TypeFamily family() {
        return kind.getFamily();
    }

    /** Returns whether this is TINYINT to BIGINT, unlike YEAR and BIT, which only share their representation. */
    public boolean isInteger() {
        return family() == TypeFamily.INTEGER && kind != TypeKind.YEAR && kind != TypeKind.BIT;
    }

    public boolean isNumeric() {
        return family() == TypeFamily.INTEGER || family() == TypeFamily.DECIMAL || family() == TypeFamily.DOUBLE;
    }

    /** Returns whether values are character strings or byte strings. */
    public boolean isString() {
        return family() == TypeFamily.STRING || family() == TypeFamily.BINARY;
    }

    /** Returns whether this is the type of a hexadecimal or bit literal. */
    public boolean isBinaryLiteral() {
        return unsigned && kind == TypeKind.VARBINARY;
    }

    /** Returns whether this is FLOAT or DOUBLE with a declared number of fractional digits. */
    public boolean isScaledFloat() {
        return family() == TypeFamily.DOUBLE && scale < FLOATING_SCALE;
    }

    public boolean isLargeObject() {
        return kind == TypeKind.TEXT || kind == TypeKind.BLOB;
    }

    public boolean isTemporal() {
        return hasDate() || kind == TypeKind.TIME;
    }

    public boolean hasDate() {
        return kind == TypeKind.DATE || kind == TypeKind.DATETIME || kind == TypeKind.TIMESTAMP;
    }

    public boolean hasMembers() {
        return kind == TypeKind.ENUM || kind == TypeKind.SET;
    }

    /** Returns the maximum number of characters in the text form of a value. */
    public long getDisplayLength() {
        if (zerofillWidth != null) {
            return Math.max(zerofillWidth, withZerofillWidth(null).getDisplayLength());
        }
        int signLength = unsigned ? 0 : 1;
        int fractionLength = scale > 0 ? scale + 1 : 0;
        return switch (kind) {
            case TINYINT, SMALLINT, INT, BIGINT -> length == 1 ? 1 : length + signLength;
            case MEDIUMINT -> 8L + signLength;
            case DECIMAL -> length - scale + fractionLength + signLength;
            case DATE -> 10;
            case TIME -> 10L + fractionLength;
            case DATETIME, TIMESTAMP -> 19L + fractionLength;
            default -> length;
        };
    }

    /** Returns the lower-case name without parameters, as in {@code information_schema.COLUMNS.DATA_TYPE}. */
    public String getName() {
        String name = collation.findBinaryFormat() == null ? Ascii.toLowerCase(kind.name()) : collation.getName();
        if (!isLargeObject() || length == LOB_BYTES) {
            return name;
        }
        return (length == TINY_LOB_BYTES ? "tiny" : length == MEDIUM_LOB_BYTES ? "medium" : "long") + name;
    }

    /** Returns the type as SHOW CREATE TABLE prints it, without the collation. */
    @Override
    public String toString() {
        if (collation.findBinaryFormat() != null) {
            return getName();
        }
        if (zerofillWidth != null) {
            return (isInteger()
                            ? getName() + "(" + zerofillWidth + ") unsigned"
                            : withZerofillWidth(null).toString()) + " zerofill";
        }
        String parameters = switch (kind) {
            case TINYINT -> length == 1 && !unsigned ? "(1)" : "";
            case BIT, CHAR, VARCHAR, BINARY, VARBINARY -> "(" + length + ")";
            case DECIMAL, FLOAT, DOUBLE -> scale == FLOATING_SCALE ? "" : "(" + length + "," + scale + ")";
            case TIME, DATETIME, TIMESTAMP -> scale == 0 ? "" : "(" + scale + ")";
            case ENUM, SET ->
                members.stream()
                        .map(member -> "'" + member.replace("\\", "\\\\").replace("'", "''") + "'")
                        .collect(Collectors.joining(",", "(", ")"));
            default -> "";
        };
        boolean showsUnsigned = unsigned && isNumeric() && kind != TypeKind.YEAR && kind != TypeKind.BIT;
        return getName() + parameters + (showsUnsigned ? " unsigned" : "");
    }
}
