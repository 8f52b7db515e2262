package io.blipdb.sql.parser.tree;

/** The lexical form of a literal, which fixes the class of its value. */
public enum LiteralKind {
    NULL,
    /** TRUE or FALSE as the {@code Long} 1 or 0. */
    BOOLEAN,
    /** A {@code Long}. */
    INTEGER,
    /** A {@code Long} that holds the bits of a value from 2^63 to 2^64 - 1. */
    UNSIGNED_INTEGER,
    /** A {@code BigDecimal}. */
    DECIMAL,
    /** A {@code Double}. */
    DOUBLE,
    /** A {@code String} with its escape sequences resolved. */
    STRING,
    /** A {@code String} with an even number of hexadecimal digits; an array would lack structural equality. */
    HEXADECIMAL,
    /** {@code b'101'}, padded to whole bytes and represented like {@link #HEXADECIMAL}. */
    BIT,
    /** The {@code byte[]} of a lifted {@code _binary'...'}. It occurs only in a statement shape, never in a tree. */
    BINARY_STRING,
    /** The unvalidated {@code String} of {@code DATE '...'}. */
    DATE,
    /** The unvalidated {@code String} of {@code TIME '...'}. */
    TIME,
    /** The unvalidated {@code String} of {@code TIMESTAMP '...'}. */
    TIMESTAMP
}
