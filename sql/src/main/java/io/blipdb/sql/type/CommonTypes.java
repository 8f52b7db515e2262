package io.blipdb.sql.type;

import com.google.common.collect.Comparators;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The type that holds the values of several types, as for UNION, CASE and COALESCE. */
public final class CommonTypes {
    private CommonTypes() {}

    public static SqlType unify(SqlType left, SqlType right) {
        if (left.kind() == TypeKind.NULL || right.kind() == TypeKind.NULL || left.equals(right)) {
            SqlType type = left.kind() == TypeKind.NULL ? right : left;
            return toResultType(type);
        }
        if (left.kind() == TypeKind.YEAR && right.kind() == TypeKind.YEAR) {
            return SqlType.COMPUTED_YEAR;
        }
        if (left.kind() == TypeKind.BIGINT && right.kind() == TypeKind.FLOAT) {
            return keepScale(SqlType.DOUBLE, left, right); // MySQL's table of merged types is asymmetric here.
        }
        if (left.isNumeric() && right.isNumeric()) {
            return left.kind().compareTo(right.kind()) <= 0
                    ? unifyNumbers(left, right)
                    : unifyNumbers(/* narrow= */ right, /* wide= */ left);
        }
        if (left.isTemporal() && right.isTemporal()) {
            return SqlType.of(
                    left.kind() == right.kind() ? left.kind() : TypeKind.DATETIME,
                    0,
                    Math.max(left.scale(), right.scale()));
        }
        return unifyAsStrings(left, right);
    }

    /** Drops what only a column or a predicate itself has. */
    private static SqlType toResultType(SqlType type) {
        if (type.hasMembers()) {
            return SqlType.ofVarchar(type.length(), type.collation());
        }
        return type.kind() == TypeKind.YEAR
                ? SqlType.COMPUTED_YEAR
                : type.withoutTruthMarker().withZerofillWidth(null);
    }

    /** Returns the collation to which two operands of equal coercibility are converted, or null if there is none. */
    public static @Nullable Collation findCommonCollation(Collation left, Collation right) {
        if (left == right) {
            return left;
        }
        if (left.getId() == right.getId()) {
            return left.getNamedCollation();
        }
        if (left == Collation.BINARY || right == Collation.BINARY) {
            return Collation.BINARY;
        }
        if (left.belongsToType() || right.belongsToType()) {
            return left.belongsToType() ? left : right;
        }
        if (left == Collation.WIDE_GENERAL_CI || right == Collation.WIDE_GENERAL_CI) {
            Collation other = left == Collation.WIDE_GENERAL_CI ? right : left;
            return other.getCharacterSet() == CharacterSet.UTF8MB4 ? other : Collation.WIDE_GENERAL_CI;
        }
        if (left.getCharacterSet() != right.getCharacterSet()) {
            // Character sets are declared from the largest repertoire to the smallest.
            return left.getCharacterSet().compareTo(right.getCharacterSet()) < 0 ? left : right;
        }
        if (left.name().endsWith("_BIN")) {
            return left;
        }
        return right.name().endsWith("_BIN") ? right : null;
    }

    /** Returns the maximum number of digits before the decimal point of a value used as an exact number. */
    public static long countIntegerDigits(SqlType type) {
        return switch (type.kind()) {
            case DATE -> 8;
            case TIME -> 7;
            case DATETIME, TIMESTAMP -> 14;
            case BIT -> NumericRange.of(type).maximum().precision();
            default -> type.length() - type.scale();
        };
    }

    private static SqlType unifyNumbers(SqlType narrow, SqlType wide) {
        if (wide.family() == TypeFamily.DOUBLE) {
            boolean fitsFloat = wide.kind() == TypeKind.FLOAT
                    && narrow.kind() != TypeKind.INT
                    && narrow.kind() != TypeKind.DECIMAL
                    && narrow.kind() != TypeKind.BIT;
            return keepScale(fitsFloat ? SqlType.FLOAT : SqlType.DOUBLE, narrow, wide);
        }
        if (narrow.kind() == TypeKind.BIT && wide.kind() == TypeKind.BIT) {
            return wide.withLength(Math.max(narrow.length(), wide.length()));
        }
        long integerDigits = Math.max(countIntegerDigits(narrow), countIntegerDigits(wide));
        SqlType decimal = SqlType.ofDecimalDigits(integerDigits, Math.max(narrow.scale(), wide.scale()));
        if (wide.kind() == TypeKind.BIT && narrow.unsigned()) {
            return SqlType.BIGINT_UNSIGNED;
        }
        if (wide.kind() == TypeKind.DECIMAL || wide.kind() == TypeKind.BIT) {
            return decimal;
        }
        TypeKind kind = Comparators.max(narrow.kind(), wide.kind() == TypeKind.YEAR ? TypeKind.SMALLINT : wide.kind());
        if (narrow.unsigned() != wide.unsigned() && (narrow.unsigned() ? narrow : wide).kind() == kind) {
            if (kind == TypeKind.BIGINT) {
                return decimal;
            }
            kind = TypeKind.values()[kind.ordinal() + 1];
        }
        return SqlType.of(kind, integerDigits, 0).withUnsigned(narrow.unsigned() && wide.unsigned());
    }

    /** Gives {@code floatingType} the larger scale of two types, if both have a fixed one. */
    private static SqlType keepScale(SqlType floatingType, SqlType first, SqlType second) {
        int scale = Math.max(first.scale(), second.scale());
        return scale == SqlType.FLOATING_SCALE
                ? floatingType
                : SqlType.of(
                        floatingType.kind(),
                        Math.max(countIntegerDigits(first), countIntegerDigits(second)) + scale,
                        scale);
    }

    private static SqlType unifyAsStrings(SqlType left, SqlType right) {
        Collation collation = findCollation(left);
        Collation rightCollation = findCollation(right);
        if (collation == null) {
            collation = Objects.requireNonNullElse(rightCollation, Collation.DEFAULT);
        } else if (rightCollation != null) {
            collation = Objects.requireNonNullElse(findCommonCollation(collation, rightCollation), collation);
        }
        long length = Math.max(left.getDisplayLength(), right.getDisplayLength());
        if (left.isLargeObject() || right.isLargeObject() || length > SqlType.LOB_BYTES) {
            return SqlType.ofText(length, collation);
        }
        return left.kind() == right.kind() && !left.hasMembers()
                ? left.withLength(length).withCollation(collation)
                : SqlType.ofVarchar(length, collation);
    }

    /** Returns the collation of a value used as a string, or null if it takes that of the other operands. */
    public static @Nullable Collation findCollation(SqlType type) {
        if (type.kind() == TypeKind.JSON) {
            return Collation.UTF8MB4_BIN;
        }
        return type.isString() || type.kind() == TypeKind.BIT ? type.collation() : null;
    }
}
