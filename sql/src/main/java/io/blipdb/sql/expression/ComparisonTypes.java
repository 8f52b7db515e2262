package io.blipdb.sql.expression;

import static io.blipdb.sql.expression.Coercions.isColumnAndConstant;

import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.CommonTypes;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.List;

/** MySQL's rules for the type in which two operands are compared. */
final class ComparisonTypes {
    private ComparisonTypes() {}

    static SqlType resolve(Expression left, Expression right) {
        SqlType leftType = left.type();
        SqlType rightType = right.type();
        if (leftType.kind() == TypeKind.NULL || rightType.kind() == TypeKind.NULL) {
            return CommonTypes.unify(leftType, rightType);
        }
        if (leftType.kind() == TypeKind.JSON || rightType.kind() == TypeKind.JSON) {
            return SqlType.JSON;
        }
        if ((leftType.kind() == TypeKind.YEAR && isColumnAndConstant(left, right))
                || (rightType.kind() == TypeKind.YEAR && isColumnAndConstant(right, left))) {
            return SqlType.WIDEST_DECIMAL;
        }
        if (leftType.isTemporal() || rightType.isTemporal()) {
            boolean isLeftDecisive =
                    leftType.isTemporal() && !(rightType.isTemporal() && isColumnAndConstant(right, left));
            return isLeftDecisive ? resolveTemporal(left, right) : resolveTemporal(right, left);
        }
        if (leftType.isString() && rightType.isString()) {
            return SqlType.LONGTEXT.withCollation(
                    Coercions.resolveCollation(List.of(left, right), "=", Collation.DEFAULT));
        }
        return resolveNumeric(left, right);
    }

    private static SqlType resolveTemporal(Expression temporal, Expression other) {
        TypeKind kind = temporal.type().kind();
        boolean convertsOther = isColumnAndConstant(temporal, other);
        if (kind == other.type().kind() || (convertsOther && (kind == TypeKind.TIMESTAMP || kind == TypeKind.TIME))) {
            return kind == TypeKind.DATE ? SqlType.DATE : SqlType.of(kind, 0, SqlType.MAX_TEMPORAL_SCALE);
        }
        boolean isYearAndDate =
                other.type().kind() == TypeKind.YEAR && temporal.type().hasDate();
        if (other.type().isNumeric() && !convertsOther && !isYearAndDate) {
            return SqlType.DOUBLE;
        }
        if (kind == TypeKind.TIME && other.type().isString()) {
            return SqlType.LONGTEXT.withCollation(other.type().collation());
        }
        // Unless one side is a constant, MySQL casts a string to DATE, which drops its time of day.
        boolean dropsTime = kind == TypeKind.DATE
                && other.type().isString()
                && !temporal.variability().isFixedInStatement()
                && !other.variability().isFixedInStatement();
        return dropsTime ? SqlType.DATE : SqlType.ofDateTime(SqlType.MAX_TEMPORAL_SCALE);
    }

    private static SqlType resolveNumeric(Expression first, Expression second) {
        SqlType firstType = Coercions.getNumericType(first.type());
        SqlType secondType = Coercions.getNumericType(second.type());
        if (firstType.isInteger() && secondType.isInteger()) {
            if (firstType.unsigned() && secondType.unsigned()) {
                return SqlType.BIGINT_UNSIGNED;
            }
            return exceedsSignedRange(firstType) || exceedsSignedRange(secondType)
                    ? SqlType.WIDEST_DECIMAL
                    : SqlType.BIGINT;
        }
        boolean isFirstExact = firstType.kind() != TypeKind.DOUBLE;
        boolean isSecondExact = secondType.kind() != TypeKind.DOUBLE;
        boolean isExact = (isFirstExact && (isSecondExact || comparesExactly(first, second)))
                || (isSecondExact && comparesExactly(second, first));
        int scale = Math.max(firstType.scale(), secondType.scale());
        if (!(isFirstExact && isSecondExact) && scale < SqlType.FLOATING_SCALE) {
            // A FLOAT(10,2) equals 19.99, although it holds 19.9899998.
            return SqlType.of(TypeKind.DOUBLE, SqlType.DOUBLE.length(), scale);
        }
        return isExact ? SqlType.WIDEST_DECIMAL : SqlType.DOUBLE;
    }

    /**
     * Text keeps all its digits against an id, since adjacent 64-bit ids are equal as doubles. MySQL does so only for a
     * constant or an index lookup. Against a DECIMAL with a fraction, it does so for a constant beside a value of the row.
     */
    private static boolean comparesExactly(Expression exact, Expression other) {
        return isColumnAndConstant(exact, other)
                || (other.type().isString()
                        && (Coercions.needsExactText(List.of(exact))
                                || (!exact.variability().isFixedInStatement()
                                        && other.variability().isFixedInStatement())));
    }

    private static boolean exceedsSignedRange(SqlType integerType) {
        return integerType.unsigned() && integerType.length() >= SqlType.BIGINT.length();
    }
}
