package io.blipdb.sql.parser;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;

/** Creates the tokens of one statement on demand. A lifted literal becomes a {@code ?} symbol that keeps its value. */
final class TokenReader {
    /** Bounds the size of a syntax tree, which is many times that of its text. */
    private static final int MAX_TOKEN_COUNT = 8_000_000;

    private final String sql;
    private final ParserOptions options;
    private final Lexer lexer;
    private final int startOffset;
    private final int[] liftedOffsets;
    private final boolean placeholdersAllowed;
    private int liftedCount;
    private int tokenCount;

    TokenReader(String sql, int offset, ParserOptions options, int[] liftedOffsets, boolean placeholdersAllowed) {
        this.sql = sql;
        this.options = options;
        this.lexer = new Lexer(sql, offset, options);
        this.startOffset = offset;
        this.liftedOffsets = liftedOffsets;
        this.placeholdersAllowed = placeholdersAllowed;
    }

    int getStartOffset() {
        return startOffset;
    }

    String getSql() {
        return sql;
    }

    ParserOptions getOptions() {
        return options;
    }

    Token readToken() {
        if (++tokenCount > MAX_TOKEN_COUNT) {
            throw SqlException.withMessage(
                    ErrorCode.CAPACITY_EXCEEDED, "The statement exceeds the limit of " + MAX_TOKEN_COUNT + " tokens");
        }
        TokenType type = lexer.scanToken();
        int start = lexer.getStart();
        int end = lexer.getEnd();
        if (liftedCount < liftedOffsets.length && liftedOffsets[liftedCount] == start) {
            liftedCount++;
            return new Token(
                    TokenType.SYMBOL, start, end, "?", "", TokenValues.readLiteral(type, sql, start, end, options));
        }
        if (type == TokenType.SYMBOL) {
            return createSymbol(start, end);
        }
        String name = TokenValues.readName(type, sql, start, end);
        String keyword = type == TokenType.WORD ? Ascii.toUpperCase(name) : "";
        return new Token(type, start, end, keyword, name, TokenValues.readLiteral(type, sql, start, end, options));
    }

    private Token createSymbol(int start, int end) {
        String symbol = sql.charAt(start) == ',' ? "," : sql.substring(start, end);
        if (symbol.equals("?") && !placeholdersAllowed) {
            throw SyntaxErrors.createError(sql, start, "a placeholder requires a prepared statement");
        }
        return new Token(symbol.equals(";") ? TokenType.END : TokenType.SYMBOL, start, end, symbol, "", null);
    }
}
