package io.blipdb.sql.parser.tree;

/** A prefix operator. */
public enum UnaryOperator {
    NEGATE,
    NOT,
    BITWISE_NOT
}
