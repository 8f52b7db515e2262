package io.blipdb.sql.parser;

/** The lexical class of a token. */
enum TokenType {
    /** A keyword or an unquoted identifier. */
    WORD,
    /** An unquoted word adjacent to a period, which is never a keyword. */
    QUALIFIED_WORD,
    QUOTED_IDENTIFIER,
    STRING,
    INTEGER,
    DECIMAL,
    DOUBLE,
    HEXADECIMAL,
    BIT,
    /** {@code @name}: a user variable or the host of an account. */
    AT_NAME,
    SYMBOL,
    END
}
