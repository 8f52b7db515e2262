package io.blipdb.sql.expression.operator;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import java.math.BigInteger;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;

/** The bitwise operators, on 64-bit integers and on binary strings such as IPv6 addresses. */
public final class BitwiseOperators {
    private BitwiseOperators() {}

    public static Expression createNot(Expression operand) {
        return isBinaryString(operand)
                ? deriveBytes(operand)
                        .apply(Operand.asBytes(operand), (bytes, _) -> combineBytes(bytes, bytes, (bits, _) -> ~bits))
                : deriveInteger().apply(Operand.asBits(operand), (bits, _) -> ~bits);
    }

    public static Expression createBitCount(Expression operand) {
        Derivation derivation = Derivation.of(SqlType.BIGINT).withInheritedNullability();
        return isBinaryString(operand)
                ? derivation.apply(Operand.asBytes(operand), (bytes, _) -> (long) new BigInteger(1, bytes).bitCount())
                : derivation.apply(Operand.asBits(operand), (bits, _) -> (long) Long.bitCount(bits));
    }

    /** Converts the operand of a bitwise aggregate. */
    public static Operand<Long> asIntegerOperand(Expression operand) {
        if (isBinaryString(operand)) {
            throw SqlException.unsupported("bitwise aggregates of binary strings");
        }
        return Operand.asBits(operand);
    }

    static Expression createCombination(Expression left, Expression right, LongBinaryOperator operation) {
        boolean areBytes = Stream.of(left, right)
                .allMatch(operand -> operand.type().family() == TypeFamily.BINARY
                        || operand.type().kind() == TypeKind.NULL);
        if (areBytes && (isBinaryString(left) || isBinaryString(right))) {
            return deriveBytes(left)
                    .apply(
                            Operand.asBytes(left),
                            Operand.asBytes(right),
                            (first, second, _) -> combineBytes(first, second, operation));
        }
        return deriveInteger()
                .apply(
                        Operand.asBits(left),
                        Operand.asBits(right),
                        (first, second, _) -> operation.applyAsLong(first, second));
    }

    static Expression createShift(Expression operand, Expression distance, boolean shiftsLeft) {
        if (isBinaryString(operand)) {
            return deriveBytes(operand)
                    .apply(
                            Operand.asBytes(operand),
                            Operand.asBits(distance),
                            (bytes, count, _) -> shiftBytes(bytes, count, shiftsLeft));
        }
        return deriveInteger()
                .apply(
                        Operand.asBits(operand),
                        Operand.asBits(distance),
                        (bits, count, _) ->
                                count < 0 || count >= Long.SIZE ? 0L : shiftsLeft ? bits << count : bits >>> count);
    }

    private static boolean isBinaryString(Expression operand) {
        return operand.type().family() == TypeFamily.BINARY && !operand.type().isBinaryLiteral();
    }

    private static byte[] combineBytes(byte[] first, byte[] second, LongBinaryOperator operation) {
        if (first.length != second.length) {
            throw new SqlException(ErrorCode.INVALID_BITWISE_OPERANDS_SIZE);
        }
        byte[] result = new byte[first.length];
        for (int index = 0; index < result.length; index++) {
            result[index] = (byte) operation.applyAsLong(first[index], second[index]);
        }
        return result;
    }

    private static byte[] shiftBytes(byte[] bytes, long bitCount, boolean shiftsLeft) {
        byte[] result = new byte[bytes.length];
        if (bitCount >= 0 && bitCount < (long) bytes.length * Byte.SIZE) {
            byte[] shifted = new BigInteger(1, bytes)
                    .shiftLeft((int) (shiftsLeft ? bitCount : -bitCount))
                    .toByteArray();
            int length = Math.min(shifted.length, result.length);
            System.arraycopy(shifted, shifted.length - length, result, result.length - length, length);
        }
        return result;
    }

    private static Derivation deriveBytes(Expression operand) {
        return Derivation.of(SqlType.ofString(operand.type().length(), Collation.BINARY));
    }

    private static Derivation deriveInteger() {
        return Derivation.of(SqlType.BIGINT_UNSIGNED).withInheritedNullability();
    }
}
