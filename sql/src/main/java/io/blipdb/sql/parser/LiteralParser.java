package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.IntroducedLiteral;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.LiteralKind;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Parses literals, both as expressions and where the grammar requires a plain string or number. */
final class LiteralParser {
    private LiteralParser() {}

    /** Returns null, and consumes nothing, if no literal or parameter starts at the current token. */
    static @Nullable ExpressionNode parseOptionalLiteral(TokenCursor tokens) {
        Token token = tokens.peek();
        if (token.type() == TokenType.STRING) {
            Literal literal = parseAdjacentStrings(tokens);
            return literal.kind() == LiteralKind.STRING
                    ? tokens.recordRange(literal, token.start())
                    : new IntroducedLiteral("binary", literal);
        }
        if (tokens.isAt("?")) {
            return tokens.parseParameter();
        }
        if (token.literal() != null) {
            return tokens.advance().literal();
        }
        return switch (token.keyword()) {
            case "NULL" -> consumeKeyword(tokens, Literal.NULL);
            case "TRUE" -> consumeKeyword(tokens, new Literal(LiteralKind.BOOLEAN, 1L));
            case "FALSE" -> consumeKeyword(tokens, new Literal(LiteralKind.BOOLEAN, 0L));
            case "DATE", "TIME", "TIMESTAMP" ->
                tokens.peek(1).type() == TokenType.STRING
                        ? new Literal(LiteralKind.valueOf(tokens.advance().keyword()), parseString(tokens))
                        : null;
            case "N" ->
                tokens.peek(1).type() == TokenType.STRING && tokens.peek(1).start() == token.end()
                        ? parseIntroduced(tokens, "utf8mb3")
                        : null;
            default ->
                Keywords.isIntroducer(token.keyword())
                        ? parseIntroduced(tokens, Ascii.toLowerCase(token.name().substring(1)))
                        : null;
        };
    }

    static String parseString(TokenCursor tokens) {
        if (!tokens.isAt(TokenType.STRING)) {
            throw tokens.createError("expected a string");
        }
        return tokens.advance().getString();
    }

    /** Parses a string that may also be written as a hexadecimal or bit literal. */
    static String parseEncodedString(TokenCursor tokens) {
        if (isAtDigitString(tokens)) {
            byte[] bytes = HexFormat.of().parseHex(tokens.advance().getString());
            return SqlText.decode(bytes, 0, bytes.length);
        }
        return parseString(tokens);
    }

    /** Parses an unsigned integer; a value beyond the range of a long becomes the maximum long. */
    static long parseLong(TokenCursor tokens) {
        if (!tokens.isAt(TokenType.INTEGER)) {
            throw tokens.createError("expected an integer");
        }
        return requireNonNull(tokens.advance().literal()).value() instanceof Long value && value >= 0
                ? value
                : Long.MAX_VALUE;
    }

    static int parseInt(TokenCursor tokens) {
        return Ints.saturatedCast(parseLong(tokens));
    }

    private static Literal consumeKeyword(TokenCursor tokens, Literal literal) {
        tokens.advance();
        return literal;
    }

    private static ExpressionNode parseIntroduced(TokenCursor tokens, String characterSet) {
        int start = tokens.advance().start();
        boolean lifted = tokens.isAt("?") && tokens.peek().literal() != null;
        if (lifted) {
            return tokens.parseParameter();
        }
        Literal literal =
                isAtDigitString(tokens) ? requireNonNull(tokens.advance().literal()) : parseAdjacentStrings(tokens);
        return tokens.recordRange(new IntroducedLiteral(characterSet, literal), start);
    }

    private static boolean isAtDigitString(TokenCursor tokens) {
        return tokens.isAt(TokenType.HEXADECIMAL) || tokens.isAt(TokenType.BIT);
    }

    private static Literal parseAdjacentStrings(TokenCursor tokens) {
        String value = parseString(tokens);
        if (tokens.isAt(TokenType.STRING)) {
            StringBuilder concatenation = new StringBuilder(value);
            while (tokens.isAt(TokenType.STRING)) {
                concatenation.append(parseString(tokens));
            }
            value = concatenation.toString();
        }
        return SqlText.hasRawBytes(value)
                ? new Literal(LiteralKind.HEXADECIMAL, HexFormat.of().formatHex(SqlText.encode(value)))
                : Literal.ofString(value);
    }
}
