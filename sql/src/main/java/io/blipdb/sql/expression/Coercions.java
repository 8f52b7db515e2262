package io.blipdb.sql.expression;

import com.google.common.collect.Comparators;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.StoredDefinitions;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.CommonTypes;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.convert.Conversions;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Inserts implicit conversions into expressions. */
public final class Coercions {

    private static final int EXACT_DOUBLE_DIGITS = 15;

    private Coercions() {}

    /** Returns {@code operand} converted to {@code target}, without enforcing the target's length or range. */
    public static Expression coerceTo(Expression operand, SqlType target) {
        SqlType source = operand.type();
        if (source.equals(target)) {
            return operand;
        }
        if (operand instanceof UserVariableValue variable && target.isNumeric()) {
            // In @sum := @sum + price, a variable that was planned as an integer holds a decimal from the second row
            // on.
            return new UserVariableValue(variable.name(), target);
        }
        if (operand instanceof UserVariableValue variable
                && variable.isUnset()
                && target.family() == TypeFamily.BINARY) {
            return new UserVariableValue(variable.name(), target);
        }
        if (operand instanceof CaseSelection selection
                && ((source.isNumeric() && target.isString()) || (source.isString() && target.isNumeric()))) {
            // MySQL converts the selected branch directly, so a number keeps its scale and all its digits.
            return selection.convertResults(target);
        }
        if (PlaceholderResults.needsCheck(operand, target)) {
            return coerceTo(PlaceholderResults.addCheck(operand, target), target);
        }
        if (target.isString() && !operand.getTextType().equals(source)) {
            return coerceTo(coerceTo(operand, operand.getTextType()), target);
        }
        if (operand instanceof TemporalText temporal && target.isNumeric()) {
            return coerceTo(temporal.number(), target);
        }
        if (source.isBinaryLiteral() && requiresValidText(target)) {
            return coerceResult(operand, target);
        }
        boolean canFail = target.isTemporal() && !source.isTemporal();
        Expression converted = Derivation.of(target)
                .withNullable(operand.nullable() || canFail)
                .apply(
                        Operand.asValue(operand),
                        (value, context) -> Conversions.convert(value, source, target, context));
        return source.isString() && source.family() != target.family()
                ? CachedValue.cacheIfFixed(converted)
                : converted;
    }

    private static boolean requiresValidText(SqlType target) {
        return target.family() == TypeFamily.STRING && target.collation().findBinaryFormat() == null;
    }

    /** Like {@link #coerceFamily} for an {@code operand} that a function returns. Bytes that are invalid text are error 3854. */
    public static Expression coerceResult(Expression operand, SqlType target) {
        if (operand.type().family() != TypeFamily.BINARY || !requiresValidText(target)) {
            return coerceFamily(operand, target);
        }
        CharacterSet characterSet = target.collation().getCharacterSet();
        return CachedValue.cacheIfFixed(Derivation.of(target)
                .withNullable(operand.nullable())
                .apply(Operand.asBytes(operand), (bytes, _) -> characterSet.decodeStrictly(bytes)));
    }

    /** Converts {@code operand} only if its values do not have the representation of {@code target} already. */
    public static Expression coerceFamily(Expression operand, SqlType target) {
        return operand.type().family() == target.family()
                ? Collations.requireConvertible(operand, target)
                : coerceTo(operand, target);
    }

    /** Converts an ENUM or SET to VARCHAR, so that it is no longer sorted or read as a number by its members. */
    public static Expression convertMembersToText(Expression operand) {
        return operand.type().hasMembers()
                ? coerceTo(operand, CommonTypes.unify(SqlType.NULL, operand.type()))
                : operand;
    }

    /** Drops the zeros of ZEROFILL, and gives a FLOAT the text of a DOUBLE. */
    public static Expression removeTextFormat(Expression operand) {
        SqlType type = operand.type().withoutZerofill();
        return type.kind() == TypeKind.FLOAT
                ? Derivation.of(type)
                        .withInheritedNullability()
                        .withDoubleText()
                        .build(List.of(operand), operand::evaluate)
                : coerceTo(operand, type);
    }

    /** Rounds away the digits that a computed DECIMAL carries beyond its type, before it is grouped or buffered. */
    public static Expression materialize(Expression expression) {
        return isLeaf(expression) ? expression : roundToScale(expression);
    }

    /** Like {@link #materialize}, but also for a value in a slot, such as the result of AVG. */
    public static Expression roundToScale(Expression expression) {
        SqlType type = expression.type();
        if (type.kind() != TypeKind.DECIMAL || (type.isUnpadded() && expression instanceof UserVariableValue)) {
            return expression;
        }
        return Derivation.of(type)
                .withInheritedNullability()
                .apply(Operand.asDecimal(expression), (value, _) -> value.setScale(type.scale(), RoundingMode.HALF_UP));
    }

    /**
     * Returns whether text is compared exactly with the numbers among {@code operands}. A double tells all values of a short
     * DECIMAL apart, and lets 19.99 equal the text 19.989999999999998 that a client prints for it.
     */
    public static boolean needsExactText(List<Expression> operands) {
        List<SqlType> types = operands.stream()
                .filter(operand -> operand.type().isNumeric() || operand.type().isBinaryLiteral())
                .map(operand -> getNumericType(operand.type()))
                .toList();
        return types.stream().noneMatch(type -> type.kind() == TypeKind.DOUBLE)
                && (types.stream().allMatch(type -> type.scale() == 0)
                        || types.stream().anyMatch(type -> type.length() > EXACT_DOUBLE_DIGITS));
    }

    /** Returns the type to which a comparison converts both operands. */
    public static SqlType getComparisonType(Expression left, Expression right) {
        return ComparisonTypes.resolve(left, right);
    }

    /** Returns the BIGINT, DECIMAL or DOUBLE type that a value of {@code type} has in arithmetic. */
    public static SqlType getNumericType(SqlType type) {
        if (type.isBinaryLiteral()) {
            return SqlType.BIGINT_UNSIGNED;
        }
        if (type.family() == TypeFamily.INTEGER || type.isTemporal()) {
            long digitCount = CommonTypes.countIntegerDigits(type);
            return type.scale() > 0
                    ? SqlType.ofDecimalDigits(digitCount, type.scale())
                    : SqlType.BIGINT.withLength(Math.max(2, digitCount)).withUnsigned(type.unsigned());
        }
        if (type.family() == TypeFamily.DOUBLE) {
            return SqlType.of(TypeKind.DOUBLE, SqlType.DOUBLE.length(), type.scale());
        }
        return type.kind() == TypeKind.DECIMAL ? type.withUnsigned(false) : SqlType.DOUBLE;
    }

    /**
     * Like {@link #getNumericType} for negation, ABS and rounding, which take a date, time or binary literal as a
     * DOUBLE.
     */
    public static SqlType getUnaryNumericType(SqlType type) {
        if (type.isTemporal()) {
            return SqlType.of(TypeKind.DOUBLE, SqlType.DOUBLE.length(), type.scale());
        }
        return type.isBinaryLiteral() ? SqlType.DOUBLE : getNumericType(type);
    }

    /** Returns the type that holds the value of any of {@code alternatives}. */
    public static SqlType unifyTypes(List<Expression> alternatives) {
        SqlType type = alternatives.stream().map(Expression::type).reduce(SqlType.NULL, CommonTypes::unify);
        return type.isString() ? type.withCollation(resolveResultCollation(alternatives, type.collation())) : type;
    }

    /** Returns the collation of the operand with the strongest coercibility, or {@code fallback} if none has one. */
    public static Collation resolveCollation(List<Expression> operands, String operationName, Collation fallback) {
        operands.forEach(Collations::refuseMalformedText);
        if (operands.size() > 1
                && findStrongestCoercibility(operands) == Coercibility.NONE
                && !StoredDefinitions.isReading()) {
            throw Collations.createMixError(operands.getFirst(), operands.getLast(), operationName);
        }
        return mergeCollations(operands, fallback, (left, right) -> {
            Coercibility strongest = findStrongestCoercibility(operands);
            throw new SqlException(
                    ErrorCode.CANT_AGGREGATE_2COLLATIONS,
                    left.getName(),
                    strongest,
                    right.getName(),
                    strongest,
                    operationName);
        });
    }

    /** Like {@link #resolveCollation} for operands that are not compared, so that their collations may conflict. */
    public static Collation resolveResultCollation(List<Expression> operands, Collation fallback) {
        return mergeCollations(
                operands, fallback, (left, _) -> left.getCharacterSet().getBinaryCollation());
    }

    static Coercibility findStrongestCoercibility(List<Expression> operands) {
        return operands.stream().map(Expression::coercibility).reduce(Coercibility.IGNORABLE, Comparators::min);
    }

    private static Collation mergeCollations(
            List<Expression> operands, Collation fallback, BinaryOperator<Collation> conflictHandler) {
        Collation resolved = fallback;
        Coercibility strongest = findStrongestCoercibility(operands);
        boolean isFirst = true;
        for (Expression operand : operands) {
            Collation collation = CommonTypes.findCollation(operand.type());
            if (collation != null && operand.coercibility() == strongest) {
                Collation common = isFirst ? collation : CommonTypes.findCommonCollation(resolved, collation);
                if (common == null && strongest == Coercibility.LITERAL) {
                    common = findComputedCollation(operands);
                }
                if (!isFirst && strongest == Coercibility.EXPLICIT) {
                    Collations.requireEqual(resolved, collation);
                }
                resolved = common == null ? conflictHandler.apply(resolved, collation) : common;
                isFirst = false;
            }
        }
        return resolved;
    }

    /**
     * Returns the only collation of the coercible {@code operands} that vary by row, or null. It prevails over that of a
     * literal, so that a view's text can be compared under any connection collation.
     */
    private static @Nullable Collation findComputedCollation(List<Expression> operands) {
        List<Collation> collations = operands.stream()
                .filter(operand -> operand.coercibility() == Coercibility.LITERAL
                        && !operand.variability().isFixedInStatement())
                .flatMap(operand -> Stream.ofNullable(CommonTypes.findCollation(operand.type())))
                .distinct()
                .toList();
        return collations.size() == 1 ? collations.getFirst() : null;
    }

    public static boolean isColumnAndConstant(Expression column, Expression constant) {
        // MySQL stores only a literal date in the type of a TIME column. For NOW() it puts the time on the current
        // date.
        boolean keepsDate = column.type().kind() == TypeKind.TIME
                && constant.type().hasDate()
                && constant.variability() == Variability.STATEMENT;
        return column instanceof RowValue && constant.variability().isFixedInStatement() && !keepsDate;
    }

    static boolean isLeaf(Expression expression) {
        return expression instanceof RowValue || expression instanceof Constant || expression instanceof ParameterValue;
    }
}
