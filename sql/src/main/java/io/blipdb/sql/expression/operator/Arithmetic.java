package io.blipdb.sql.expression.operator;

import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.ConstantFolding;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.ParameterValue;
import io.blipdb.sql.parser.tree.ArithmeticOperator;
import io.blipdb.sql.type.CommonTypes;
import io.blipdb.sql.type.Decimals;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.math.BigDecimal;
import java.util.List;

/** The arithmetic and bitwise operators: their result types, and the choice of integer, decimal or double code. */
public final class Arithmetic {
    private Arithmetic() {}

    public static Expression create(ArithmeticOperator operator, Expression left, Expression right) {
        return switch (operator) {
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, INTEGER_DIVIDE, MODULO ->
                createNumeric(NumericOperator.valueOf(operator.name()), left, right, true);
            case BITWISE_AND -> BitwiseOperators.createCombination(left, right, (first, second) -> first & second);
            case BITWISE_OR -> BitwiseOperators.createCombination(left, right, (first, second) -> first | second);
            case BITWISE_XOR -> BitwiseOperators.createCombination(left, right, (first, second) -> first ^ second);
            case SHIFT_LEFT, SHIFT_RIGHT ->
                BitwiseOperators.createShift(left, right, operator == ArithmeticOperator.SHIFT_LEFT);
        };
    }

    /** Creates the subtraction of NO_UNSIGNED_SUBTRACTION. */
    public static Expression createSignedSubtraction(Expression left, Expression right) {
        return createNumeric(NumericOperator.SUBTRACT, left, right, false);
    }

    public static Expression createNegation(Expression operand) {
        SqlType type = Coercions.getUnaryNumericType(operand.type());
        if (operand instanceof Constant(Long value, SqlType _)
                && (value >= 0 || (value == Long.MIN_VALUE && type.unsigned()))) {
            return new Constant(-value, type.withUnsigned(false));
        }
        if (type.kind() == TypeKind.DOUBLE) {
            return Derivation.of(type)
                    .withInheritedNullability()
                    .apply(Operand.asDouble(operand), (value, _) -> -value);
        }
        if (type.kind() == TypeKind.DECIMAL
                || (ConstantFolding.foldIfConstant(operand) instanceof Constant(Long folded, SqlType _) && folded < 0)
                || (type.length() > SqlType.BIGINT.length() && operand instanceof ParameterValue)) {
            return Derivation.of(SqlType.ofDecimal((int) type.length(), type.scale()))
                    .withInheritedNullability()
                    .apply(Operand.asDecimal(operand), (value, _) -> value.negate());
        }
        IntegerOperation subtraction = new IntegerOperation(NumericOperator.SUBTRACT, false, type.unsigned(), false);
        return Derivation.of(type.withUnsigned(false))
                .withInheritedNullability()
                .apply(Operand.asBits(operand), (value, context) -> subtraction.apply(0L, value, context));
    }

    private static Expression createNumeric(
            NumericOperator operator, Expression left, Expression right, boolean mayBeUnsigned) {
        SqlType leftType = Coercions.getNumericType(left.type());
        SqlType rightType = Coercions.getNumericType(right.type());
        SqlType type = getResultType(
                operator, leftType, rightType, mayBeUnsigned && isResultUnsigned(operator, left.type(), right.type()));
        Derivation derivation =
                Derivation.of(type).withNullable(operator.isDivision() || left.nullable() || right.nullable());
        if (type.kind() == TypeKind.DOUBLE) {
            return derivation.apply(Operand.asDouble(left), Operand.asDouble(right), operator::applyToDoubles);
        }
        if (type.isInteger() && leftType.isInteger() && rightType.isInteger()) {
            return derivation.apply(
                    Operand.asBits(left),
                    Operand.asBits(right),
                    new IntegerOperation(operator, leftType.unsigned(), rightType.unsigned(), type.unsigned()));
        }
        Operand<BigDecimal> leftOperand = Operand.asDecimal(left);
        Operand<BigDecimal> rightOperand = Operand.asDecimal(right);
        // Only for decimals does MySQL skip the right operand, and so its errors, if the left one is NULL.
        return derivation.build(List.of(left, right), (row, context) -> {
            BigDecimal first = leftOperand.evaluate(row, context);
            BigDecimal second = first == null ? null : rightOperand.evaluate(row, context);
            return first == null || second == null ? null : operator.applyExactly(first, second, type, context);
        });
    }

    private static boolean isResultInteger(NumericOperator operator, SqlType left, SqlType right) {
        return operator == NumericOperator.INTEGER_DIVIDE
                || (operator != NumericOperator.DIVIDE
                        && Coercions.getNumericType(left).isInteger()
                        && Coercions.getNumericType(right).isInteger());
    }

    /** One unsigned operand makes an integer unsigned. Any other number is unsigned only if it cannot be negative. */
    private static boolean isResultUnsigned(NumericOperator operator, SqlType left, SqlType right) {
        if (operator == NumericOperator.MODULO) {
            return left.unsigned();
        }
        return isResultInteger(operator, left, right)
                ? left.unsigned() || right.unsigned()
                : left.unsigned() && right.unsigned() && operator != NumericOperator.SUBTRACT;
    }

    private static SqlType getResultType(NumericOperator operator, SqlType left, SqlType right, boolean isUnsigned) {
        if (isResultInteger(operator, left, right)) {
            SqlType widest = isUnsigned ? SqlType.BIGINT_UNSIGNED : SqlType.BIGINT;
            return widest.withLength(Math.clamp(countResultDigits(operator, left, right), 1, widest.length()));
        }
        return getFractionalType(operator, left, right).withUnsigned(isUnsigned);
    }

    /** Returns an upper bound on the digits of an integer result, which decides whether FLOOR of it fits BIGINT. */
    private static long countResultDigits(NumericOperator operator, SqlType left, SqlType right) {
        return switch (operator) {
            case ADD, SUBTRACT -> Math.max(left.length(), right.length()) + 1;
            case MULTIPLY -> left.length() + right.length();
            case MODULO -> Math.max(left.length(), right.length());
            case DIVIDE, INTEGER_DIVIDE ->
                left.kind() == TypeKind.DOUBLE || right.kind() == TypeKind.DOUBLE
                        ? Long.MAX_VALUE
                        : CommonTypes.countIntegerDigits(left) + right.scale();
        };
    }

    private static SqlType getFractionalType(NumericOperator operator, SqlType left, SqlType right) {
        int scale = Math.max(left.scale(), right.scale());
        if (left.kind() == TypeKind.DOUBLE || right.kind() == TypeKind.DOUBLE) {
            int increment = operator == NumericOperator.DIVIDE ? Decimals.DIVISION_SCALE_INCREMENT : 0;
            return SqlType.of(
                    TypeKind.DOUBLE, SqlType.DOUBLE.length(), Math.min(scale + increment, SqlType.FLOATING_SCALE));
        }
        long leftDigits = CommonTypes.countIntegerDigits(left);
        long rightDigits = CommonTypes.countIntegerDigits(right);
        return switch (operator) {
            case MULTIPLY -> SqlType.ofDecimalDigits(leftDigits + rightDigits, left.scale() + right.scale());
            case DIVIDE ->
                SqlType.ofDecimalDigits(leftDigits + right.scale(), left.scale() + Decimals.DIVISION_SCALE_INCREMENT);
            case MODULO -> SqlType.ofDecimalDigits(Math.max(left.length(), right.length()) - scale, scale);
            default -> SqlType.ofDecimalDigits(Math.max(leftDigits, rightDigits) + 1, scale);
        };
    }
}
