package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.LiteralKind;
import java.math.BigDecimal;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A literal that becomes a parameter, and its range {@code [start, end)} in the statement's text. */
record LiftedLiteral(Literal literal, int start, int end, boolean isAfterBinaryIntroducer) {
    /** Returns null if the token cannot be lifted. */
    static @Nullable LiftedLiteral read(
            TokenType type, String sql, int start, int end, ParserOptions options, boolean isAfterBinaryIntroducer) {
        Literal literal = TokenValues.readLiteral(type, sql, start, end, options);
        // The binder needs to see a bit literal, which is signed, and the magnitude of the least BIGINT.
        if (literal == null
                || type == TokenType.BIT
                || (literal.value() instanceof Long bits && bits == Long.MIN_VALUE)) {
            return null;
        }
        // The bytes of other non-ASCII text depend on the connection's character set, which is unknown here.
        if (type == TokenType.STRING
                && literal.value() instanceof String text
                && (SqlText.hasRawBytes(text)
                        || (isAfterBinaryIntroducer && CharMatcher.ascii().matchesAllOf(text)))) {
            Literal bytes = new Literal(LiteralKind.BINARY_STRING, SqlText.encode(text));
            return new LiftedLiteral(bytes, start, end, isAfterBinaryIntroducer);
        }
        return isAfterBinaryIntroducer ? null : new LiftedLiteral(literal, start, end, false);
    }

    /** Returns the value of the parameter. */
    Object getValue() {
        Object value = requireNonNull(literal.value());
        return literal.kind() == LiteralKind.HEXADECIMAL ? HexFormat.of().parseHex((String) value) : value;
    }

    /** Returns a number that is equal for literals that one parameter type can hold. */
    int getTypeCode() {
        return literal.value() instanceof BigDecimal decimal
                ? getTypeCode(decimal)
                : literal.kind().ordinal();
    }

    static int getTypeCode(BigDecimal decimal) {
        return (((decimal.precision() << Byte.SIZE) | decimal.scale()) << Byte.SIZE) | LiteralKind.DECIMAL.ordinal();
    }
}
