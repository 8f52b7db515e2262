package io.blipdb.sql.parser;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.SqlException;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Finds the boundaries of tokens. It runs over every text statement, cached or not, so it allocates nothing;
 * {@link TokenValues} extracts values on demand.
 */
final class Lexer {
    /** Version comments up to this version are executed. */
    static final int SERVER_VERSION = 80499;

    /** SET_VAR of anything but a tuning variable. */
    private static final Pattern SEMANTIC_HINT =
            Pattern.compile("SET_VAR(?!\\s*\\(\\s*(optimizer_\\w+|\\w+_size)\\s*=)", Pattern.CASE_INSENSITIVE);

    private static final int VERSION_DIGIT_COUNT = 5;
    private static final char BYTE_ORDER_MARK = 0xFEFF;

    private final String sql;
    private final ParserOptions options;
    private final boolean executesAllComments;
    private TokenType type = TokenType.END;
    private int start;
    private int position;
    private boolean insideVersionComment;
    private boolean afterQualifier;

    Lexer(String sql, int offset, ParserOptions options) {
        this(sql, offset, options, false);
    }

    /** With {@code executesAllComments}, a version comment is executed whatever its version, and so is MariaDB's form. */
    Lexer(String sql, int offset, ParserOptions options, boolean executesAllComments) {
        this.executesAllComments = executesAllComments;
        this.sql = sql;
        this.options = options;
        this.position = getCharacter(offset) == BYTE_ORDER_MARK ? offset + 1 : offset;
    }

    int getStart() {
        return start;
    }

    int getEnd() {
        return position;
    }

    /** Returns whether the current token is one of {@code keywords}. */
    boolean isKeyword(String... keywords) {
        for (String keyword : keywords) {
            if (Keywords.matchesKeyword(sql, start, position, keyword)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the current token, which has {@code tokenType}, ends a statement. */
    boolean isTerminator(TokenType tokenType) {
        return tokenType == TokenType.END || sql.charAt(start) == ';';
    }

    /** Moves to the next token and returns its type. */
    TokenType scanToken() {
        int previousEnd = position;
        skipWhitespaceAndComments();
        start = position;
        if (position >= sql.length()) {
            if (insideVersionComment) {
                throw SyntaxErrors.createError(sql, position, "unterminated comment");
            }
            type = TokenType.END;
        } else if (afterQualifier) {
            afterQualifier = false;
            position = findWordEnd(position);
            type = TokenType.QUALIFIED_WORD;
        } else if (start == previousEnd
                && (type == TokenType.QUALIFIED_WORD || type == TokenType.QUOTED_IDENTIFIER)
                && isQualifierPeriod(start)) {
            afterQualifier = true;
            position++;
            type = TokenType.SYMBOL;
        } else {
            type = scanFrom(sql.charAt(position));
        }
        return type;
    }

    private TokenType scanFrom(char first) {
        if (isDigit(first) || (first == '.' && isDigit(getCharacter(position + 1)))) {
            return scanNumber();
        }
        if (isWordCharacter(first)) {
            return getCharacter(position + 1) == '\'' ? scanPrefixedLiteral(first) : scanWord();
        }
        if (isQuote(first)) {
            return scanQuoted();
        }
        return first == '@' ? scanAtSign() : scanSymbol(first);
    }

    private TokenType scanWord() {
        position = findWordEnd(start);
        return isQualifierPeriod(position) ? TokenType.QUALIFIED_WORD : TokenType.WORD;
    }

    private TokenType scanPrefixedLiteral(char prefix) {
        int radix = getRadix(Ascii.toLowerCase(prefix));
        if (radix == 0) {
            return scanWord();
        }
        int end = findDigitsEnd(start + 2, radix);
        if (getCharacter(end) != '\'' || (radix == 16 && (end - start) % 2 != 0)) {
            throw SyntaxErrors.createError(sql, start, "malformed hexadecimal or bit literal");
        }
        position = end + 1;
        return radix == 16 ? TokenType.HEXADECIMAL : TokenType.BIT;
    }

    /** An identifier may start with digits, so text such as {@code 1st} or {@code 0xZ} is a word. */
    private TokenType scanNumber() {
        int radix = sql.charAt(start) == '0' ? getRadix(getCharacter(start + 1)) : 0;
        if (radix != 0) {
            position = findDigitsEnd(start + 2, radix);
            if (position == start + 2 || isWordCharacter(getCharacter(position))) {
                return scanWord();
            }
            return radix == 16 ? TokenType.HEXADECIMAL : TokenType.BIT;
        }
        position = findDigitsEnd(start, 10);
        boolean hasPoint = getCharacter(position) == '.';
        if (hasPoint) {
            position = findDigitsEnd(position + 1, 10);
        }
        if (Ascii.toLowerCase(getCharacter(position)) == 'e') {
            char sign = getCharacter(position + 1);
            int exponentStart = position + (sign == '+' || sign == '-' ? 2 : 1);
            if (isDigit(getCharacter(exponentStart))) {
                position = findDigitsEnd(exponentStart, 10);
                return TokenType.DOUBLE;
            }
            if (hasPoint) {
                throw SyntaxErrors.createError(sql, start, "exponent without digits");
            }
        }
        if (hasPoint) {
            return TokenType.DECIMAL;
        }
        return isWordCharacter(getCharacter(position)) ? scanWord() : TokenType.INTEGER;
    }

    private TokenType scanQuoted() {
        char quote = sql.charAt(position);
        boolean identifier = quote == '`' || (quote == '"' && options.ansiQuotes());
        boolean backslashEscapes = !identifier && !options.noBackslashEscapes();
        int index = position + 1;
        // Long strings are most of a typical INSERT, and indexOf is vectorized.
        int quoteIndex = sql.indexOf(quote, index);
        while (quoteIndex >= 0) {
            int escapeIndex = backslashEscapes ? sql.indexOf('\\', index, quoteIndex) : -1;
            if (escapeIndex < 0 && getCharacter(quoteIndex + 1) != quote) {
                position = quoteIndex + 1;
                return identifier ? TokenType.QUOTED_IDENTIFIER : TokenType.STRING;
            }
            index = (escapeIndex < 0 ? quoteIndex : escapeIndex) + 2;
            quoteIndex = index > quoteIndex ? sql.indexOf(quote, index) : quoteIndex;
        }
        throw SyntaxErrors.createError(sql, start, "missing closing " + quote);
    }

    private TokenType scanAtSign() {
        char next = getCharacter(++position);
        if (next == '@') {
            position++;
            return TokenType.SYMBOL;
        }
        if (isQuote(next)) {
            scanQuoted();
            return TokenType.AT_NAME;
        }
        while (isWordCharacter(getCharacter(position)) || getCharacter(position) == '.') {
            position++;
        }
        return TokenType.AT_NAME;
    }

    private TokenType scanSymbol(char first) {
        char second = getCharacter(position + 1);
        position += switch (first) {
            case '<' ->
                sql.startsWith("=>", position + 1) ? 3 : second == '=' || second == '>' || second == '<' ? 2 : 1;
            case '>' -> second == '=' || second == '>' ? 2 : 1;
            case '-' -> sql.startsWith(">>", position + 1) ? 3 : second == '>' ? 2 : 1;
            case '!', ':' -> second == '=' ? 2 : 1;
            case '|', '&' -> second == first ? 2 : 1;
            default -> 1;
        };
        return TokenType.SYMBOL;
    }

    private void skipWhitespaceAndComments() {
        while (true) {
            char character = getCharacter(position);
            if (character > '/') {
                return;
            } else if (character == ' ' || (character >= '\t' && character <= '\r')) {
                position++;
            } else if (character == '#'
                    || (character == '-' && getCharacter(position + 1) == '-' && getCharacter(position + 2) <= ' ')) {
                int lineEnd = sql.indexOf('\n', position);
                position = lineEnd < 0 ? sql.length() : lineEnd;
            } else if (character == '/' && getCharacter(position + 1) == '*') {
                scanCommentStart();
            } else if (insideVersionComment && sql.startsWith("*/", position)) {
                insideVersionComment = false;
                position += 2;
            } else {
                return;
            }
        }
    }

    private void scanCommentStart() {
        char marker = getCharacter(position + 2);
        if (marker == '!' || (executesAllComments && sql.startsWith("M!", position + 2))) {
            int versionStart = sql.indexOf('!', position) + 1;
            int versionEnd = findVersionEnd(versionStart);
            if (executesAllComments
                    || versionEnd == versionStart
                    || Integer.parseInt(sql, versionStart, versionEnd, 10) <= SERVER_VERSION) {
                insideVersionComment = true;
                position = versionEnd;
                return;
            }
        }
        int commentEnd = sql.indexOf("*/", position + 2);
        if (commentEnd < 0) {
            throw SyntaxErrors.createError(sql, position, "unterminated comment");
        }
        // Other optimizer hints cannot change a result, so they are comments.
        if (marker == '+'
                && SEMANTIC_HINT.matcher(sql).region(position, commentEnd).find()) {
            throw SqlException.unsupported("the SET_VAR hint");
        }
        position = commentEnd + 2;
    }

    /** A version has five digits, or six if whitespace follows, as in MariaDB's dumps. */
    private int findVersionEnd(int versionStart) {
        int digitsEnd = findDigitsEnd(versionStart, 10);
        int digitCount = digitsEnd - versionStart;
        if (digitCount == VERSION_DIGIT_COUNT + 1 && (executesAllComments || getCharacter(digitsEnd) <= ' ')) {
            return digitsEnd;
        }
        return digitCount < VERSION_DIGIT_COUNT ? versionStart : versionStart + VERSION_DIGIT_COUNT;
    }

    private int findWordEnd(int offset) {
        int end = offset;
        while (isWordCharacter(getCharacter(end))) {
            end++;
        }
        return end;
    }

    private int findDigitsEnd(int offset, int radix) {
        int end = offset;
        while (radix == 16 ? HexFormat.isHexDigit(getCharacter(end)) : (char) (getCharacter(end) - '0') < radix) {
            end++;
        }
        return end;
    }

    private boolean isQualifierPeriod(int offset) {
        return getCharacter(offset) == '.' && isWordCharacter(getCharacter(offset + 1));
    }

    /** Returns NUL beyond the end of the text. */
    private char getCharacter(int offset) {
        return offset < sql.length() ? sql.charAt(offset) : '\0';
    }

    private static int getRadix(char prefix) {
        return prefix == 'x' ? 16 : prefix == 'b' ? 2 : 0;
    }

    static boolean isQuote(char character) {
        return character == '\'' || character == '"' || character == '`';
    }

    static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    static boolean isWordCharacter(char character) {
        return Ascii.isLowerCase((char) (character | ' '))
                || character == '_'
                || isDigit(character)
                || character == '$'
                || character > Ascii.MAX;
    }
}
